package s3

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/accesskey"
	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/http1"
	"tenure/internal/gateway/traffic"
	"tenure/internal/object"
)

// createKey adds key to the store, and returns its credentials.
func (f *fixture) createKey(key *clustermap.AccessKey) aws.Credentials {
	key.Salt = []byte("salt")
	f.store.runLocked(func() { f.store.accessKeys[key.ID] = key })
	secret, err := accesskey.ResolveSecret(getTestOptions().ClusterSecret, key.ID, key.GetSecret())
	require.NoError(f.t, err)
	return aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: secret}
}

func TestOneSenderCannotTakeAllMemory(t *testing.T) {
	const limitBytes = 16 << 20
	large, small := strings.Repeat("a", 32<<20), strings.Repeat("a", 20<<10)
	for name, test := range map[string]struct {
		encodeRequest func(f *fixture) string
		count         int
	}{
		"downloads":        {func(f *fixture) string { return f.encodeSigned("GET", "/bucket/large", "") }, 20},
		"small uploads":    {func(f *fixture) string { return strings.TrimSuffix(f.encodeSigned("PUT", "/bucket/key", small), "a") }, 320},
		"unfinished heads": {func(*fixture) string { return "GET / HTTP/1.1\r\n" }, 200},
	} {
		t.Run(name, func(t *testing.T) {
			var refusedKeys sync.Map
			f := startFixture(t, func(options *testOptions) {
				options.MaxBufferedBytes, options.HeaderTimeout, options.StallTimeout = limitBytes, time.Hour, time.Hour
				options.RecordRefusal = func(accessKey, _ string) { refusedKeys.Store(accessKey, true) }
			})
			f.sendSigned("PUT", "/bucket/large", large, unsignedPayloadHeader).requireStatus(t, 200, "")
			for range test.count {
				f.openConnection().sendText(test.encodeRequest(f))
			}
			waitUntil(t, func() bool { return f.server.GetStatistics().RefusalCounts[traffic.RefusalOverload] > 0 })
			f.credentials = f.createKey(&clustermap.AccessKey{ID: "light", Administrator: true})
			for range 3 {
				f.sendSigned("PUT", "/bucket/light", strings.Repeat("a", 100<<10)).requireStatus(t, 200, "")
				f.sendSigned("GET", "/bucket/large", "", "Range: bytes=0-2000000").requireStatus(t, 206, "")
			}
			_, isRootRefused := refusedKeys.Load(rootCredentials.AccessKeyID)
			require.Equal(t, name != "unfinished heads", isRootRefused)
		})
	}
}

func TestLargeRequestWaitsForMemory(t *testing.T) {
	const limitBytes = 16 << 20
	f := startFixture(t, func(options *testOptions) { options.MaxBufferedBytes = limitBytes })
	f.sendSigned("PUT", "/bucket/large", strings.Repeat("a", 2<<20)).requireStatus(t, 200, "")
	taken := f.takeMemory(limitBytes * 15 / 16)
	connection := f.openConnection().sendText(f.encodeSigned("GET", "/bucket/large", ""))
	waitUntil(t, func() bool { return f.memory.GetWaitingBytes() > 0 })
	taken.Release()
	connection.readReply().requireStatus(t, 200, "")
}

func TestHeldListingsLeaveMemoryForTheirSendersDownloads(t *testing.T) {
	const limitBytes = 256 << 20
	f := startFixture(t, func(options *testOptions) { options.MaxBufferedBytes = limitBytes })
	f.sendSigned("PUT", "/bucket/large", strings.Repeat("a", 2<<20)).requireStatus(t, 200, "")
	listings := f.takeMemory(0)
	require.NoError(t, listings.IdentifySender(rootCredentials.AccessKeyID, admission.KindSmall, admission.KindListing))
	for listings.ReserveMemory(object.ListEntryBytes*100, 0) {
		require.Less(t, listings.GetByteCount(), int64(limitBytes))
	}
	f.sendSigned("GET", "/bucket/large", "").requireStatus(t, 200, "")
	// A further listing reaches the Store, where it can wait for its page's memory.
	f.takeMemory(1 << 20)
	f.sendSigned("GET", "/bucket?list-type=2", "").requireStatus(t, 200, "")
}

// Each request asks for more memory only after all have their bodies, as the comparisons of identical puts do.
func TestRequestsThatWaitForMemoryCannotFillTheBudget(t *testing.T) {
	const limitBytes, stepBytes = 4 << 20, 1 << 20
	f := startFixture(t, func(options *testOptions) { options.MaxBufferedBytes = limitBytes })
	var requests []*request
	for {
		r := f.server.acquireRequest(noDeadlines{}, &http1.Peer{})
		if r.api.Memory.Grow(admission.RequestBytes) != nil || r.growReceived(initialReceiveBytes) != nil {
			r.release()
			break
		}
		requests = append(requests, r)
	}
	for _, r := range requests {
		(*requestMemory)(r).ReleaseBody()
		require.EqualValues(t, admission.RequestBytes, r.api.Memory.GetByteCount())
	}
	// The memory of the bodies is taken again, so that only a refusal can make room.
	for _, r := range requests {
		require.True(t, r.api.Memory.ReserveMemory(initialReceiveBytes, 0))
	}
	for _, r := range requests {
		_ = r.admitMemory(false) // The budget is full, so most are beyond their share. They are identified all the same.
	}
	startedAt := time.Now()
	var servedCount atomic.Int64
	var group sync.WaitGroup
	for _, r := range requests {
		group.Go(func() {
			defer r.release()
			if (*requestMemory)(r).ReserveMemory(stepBytes, time.Minute) {
				servedCount.Add(1)
			}
		})
	}
	group.Wait()
	require.Greater(t, servedCount.Load(), int64(len(requests)/3))
	require.Less(t, time.Since(startedAt), time.Minute/2)
}

func TestAnonymousSendersLeaveMemoryForHandshakes(t *testing.T) {
	const limitBytes = 16 << 20
	reference := httptest.NewTLSServer(nil)
	reference.Close()
	for _, kind := range []admission.Kind{admission.KindSmall, admission.KindHead, admission.KindHandshake} {
		f := startFixture(t, func(options *testOptions) {
			options.MaxBufferedBytes, options.TLS = limitBytes, &tls.Config{Certificates: reference.TLS.Certificates}
			if kind == admission.KindHandshake { // The handshake waits that long for memory.
				options.HeaderTimeout = 100 * time.Millisecond
			}
		})
		anonymous := f.fillShare("", kind, limitBytes*3/4)
		client := tls.Client(f.openConnection(), &tls.Config{InsecureSkipVerify: true})
		if _, err := io.WriteString(client, f.encodeSigned("GET", "/", "")); kind == admission.KindHandshake {
			require.Error(t, err)
			require.EqualValues(t, 1, f.server.GetStatistics().RejectedRequests)
		} else {
			require.NoError(t, err)
			f.readReply(http.ReadResponse(bufio.NewReader(client), nil)).requireStatus(t, 200, "")
		}
		anonymous.Release()
	}
}
