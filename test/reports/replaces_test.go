package reports_test

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"testing"

	"tenure/internal/cli/localcluster"
	"tenure/internal/tools/s3client"
)

func TestRefusedBodiesAreNotStoredAndHotOnesNotFetched(t *testing.T) {
	f := createFixture(t, localcluster.Options{MetadataServers: 1, StorageServers: 2}).start()
	first, baseline := []byte("[0]"), f.scrape("gateway")
	replace := s3client.Request{Method: http.MethodPut, Key: "list", Body: []byte("[1]"), IfMatch: fmt.Sprintf("%x", md5.Sum(first))}
	f.send(http.StatusOK, s3client.Request{Method: http.MethodPut, Key: "list", Body: first})
	f.send(http.StatusOK, replace)
	for range 20 {
		f.send(http.StatusPreconditionFailed, replace)
	}
	// A large body counts once its last chunk is stored.
	f.send(http.StatusPreconditionFailed, s3client.Request{Method: http.MethodPut, Key: "list", Body: make([]byte, 256<<20), IfAbsent: true})

	f.send(http.StatusOK, *s3client.NewPatch("list", []byte(`[{"op":"add","path":"/-","value":2}]`)))
	f.send(http.StatusOK, s3client.Request{Method: http.MethodGet, Key: "list"})
	f.requireIncrease("gateway", baseline, bounds{
		"tenure_gateway_bodies_total": expectExactly(2), "tenure_gateway_cache_hits_total": expectExactly(1), "tenure_gateway_cache_misses_total": expectExactly(0),
	})
}
