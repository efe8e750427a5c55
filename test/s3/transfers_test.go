package s3_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
)

// sendBasic sends a request with Basic authentication to the first gateway. net/http sends a body of an unknown type with HTTP chunking.
func (f *fixture) sendBasic(ctx context.Context, accessKey, secret, method, path string, body io.Reader, headers ...string) (*http.Response, error) {
	request := mustSucceed(http.NewRequestWithContext(ctx, method, "http://"+f.GetEndpoints()[0]+"/"+*f.bucket+path, body))(f.t)
	request.SetBasicAuth(accessKey, secret)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	return transferClient.Do(request)
}

var transferClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}

func readPeakMemoryBytes(t *testing.T, pid int) int {
	status := mustSucceed(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))(t)
	return mustSucceed(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)[1])))(t) << 10
}

func TestBodiesWithoutALengthAreStreamed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, nil))
	_, secret := f.createAccessKey("--write", *f.bucket)
	putUnsized := func(path string, body io.Reader, headers ...string) (status int, tag string) {
		response, err := f.sendBasic(t.Context(), *f.bucket, secret, "PUT", path, io.MultiReader(body), headers...)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode, response.Header.Get("ETag")
	}
	const largeBytes = 384 << 20
	digest := md5.New()
	status, tag := putUnsized("/large", io.TeeReader(io.LimitReader(rand.NewChaCha8([32]byte{}), largeBytes), digest))
	require.Equal(t, 200, status)
	require.Equal(t, fmt.Sprintf(`"%x"`, digest.Sum(nil)), tag)
	require.EqualValues(t, largeBytes, *f.headObject("large").ContentLength)
	require.Less(t, readPeakMemoryBytes(t, f.GetProcesses(config.RoleGateway)[0].GetPID()), largeBytes/2)

	content := generateContent(1, 17<<20)
	for range 2 { // The second is a retry.
		status, tag = putUnsized("/key", bytes.NewReader(content), "If-None-Match", "*", "Idempotency-Key", "first")
		require.Equal(t, []any{200, formatETag(content)}, []any{status, tag})
	}
	other := generateContent(2, 17<<20)
	status, _ = putUnsized("/key", bytes.NewReader(other), "If-None-Match", "*")
	require.Equal(t, 412, status)
	status, _ = putUnsized("/key", bytes.NewReader(other), "Content-MD5", "AAAAAAAAAAAAAAAAAAAAAA==")
	require.Equal(t, 400, status)
	f.requireContent("key", content)
}

func TestDownloadsAreSharedBetweenAccessKeys(t *testing.T) {
	const heavyCount, objectBytes = 400, 8 << 20
	f := newFixture(t, startCluster(t, nil))
	f.requirePut("key", generateContent(1, objectBytes))
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	startDownloads := func(accessKey string, count int) *atomic.Int64 {
		var created map[string]string
		output := mustSucceed(f.RunCommand("key", "create", "--json", "--id", accessKey, "--read", *f.bucket))(t)
		require.NoError(t, json.Unmarshal([]byte(output), &created))
		secret := created["secret_key"]
		var receivedBytes atomic.Int64
		for range count {
			group.Go(func() {
				for scratch := make([]byte, 256<<10); ctx.Err() == nil; {
					response, err := f.sendBasic(ctx, accessKey, secret, "GET", "/key", nil)
					if err != nil {
						continue
					}
					for err == nil {
						var readCount int
						readCount, err = response.Body.Read(scratch)
						receivedBytes.Add(int64(readCount))
					}
					_ = response.Body.Close()
				}
			})
		}
		return &receivedBytes
	}
	light := startDownloads("light-key", 1)
	heavy := startDownloads("heavy-key", heavyCount)
	time.Sleep(2 * time.Second)
	heavy.Store(0)
	light.Store(0)
	time.Sleep(4 * time.Second)
	heavyBytes, lightBytes := heavy.Load(), light.Load()
	t.Logf("%d downloads: %d MiB/s; one download: %d MiB/s", heavyCount, heavyBytes/4>>20, lightBytes/4>>20)
	require.Greater(t, lightBytes, heavyBytes/25, "a share for each download would be 1/%d", heavyCount)
}
