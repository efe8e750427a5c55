// Package operations tests the binary as an operator uses it: real processes, signals and commands.
package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/tools/s3client"
)

const (
	waitTimeout  = clustertest.ReadyTimeout
	pollInterval = 50 * time.Millisecond
)

func newClient(t *testing.T, endpoints []string, bucket, accessKey, secretKey string) *s3client.Client {
	options := s3client.GetDefaultOptions()
	options.Endpoints, options.Bucket, options.AccessKey, options.SecretKey = endpoints, bucket, accessKey, secretKey
	client, err := s3client.New(options)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func sendRequest(t *testing.T, client *s3client.Client, request s3client.Request) s3client.Response {
	t.Helper()
	var response s3client.Response
	require.NoError(t, client.Do(t.Context(), &request, &response))
	return response
}

func buildBody(key string) []byte { return []byte(strings.Repeat(key, 1+8192/len(key))) }

func createObject(t *testing.T, client *s3client.Client, key string) (status int) {
	t.Helper()
	return sendRequest(t, client, s3client.Request{Method: http.MethodPut, Key: key, IfAbsent: true, Body: buildBody(key)}).Status
}

func createObjects(t *testing.T, client *s3client.Client, count int) (keys []string) {
	t.Helper()
	for index := range count {
		keys = append(keys, fmt.Sprintf("object-%d", index))
		require.Equal(t, http.StatusOK, createObject(t, client, keys[index]))
	}
	return keys
}

func requireObjects(t *testing.T, client *s3client.Client, keys ...string) {
	t.Helper()
	for index, key := range keys {
		response := sendRequest(t, client, s3client.Request{Method: http.MethodGet, Key: key, EndpointIndex: index})
		require.Equal(t, http.StatusOK, response.Status, key)
		require.Equal(t, buildBody(key), response.Body, key)
	}
}

// startLoad creates objects until the returned function is called, which returns their keys. Every create must succeed.
func startLoad(t *testing.T, client *s3client.Client, allowRetries *atomic.Bool) (stop func() []string) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	var mutex sync.Mutex
	var keys []string
	for worker := range 4 {
		group.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				key := fmt.Sprintf("load-%d-%d", worker, index)
				request := s3client.Request{Method: http.MethodPut, Key: key, IfAbsent: true, Body: buildBody(key), EndpointIndex: worker, SingleAttempt: !allowRetries.Load()}
				var response s3client.Response
				if !assert.NoError(t, client.Do(context.WithoutCancel(ctx), &request, &response)) || !assert.Equal(t, http.StatusOK, response.Status) {
					return
				}
				mutex.Lock()
				keys = append(keys, key)
				mutex.Unlock()
				time.Sleep(5 * time.Millisecond) // Bounds the data that the test writes.
			}
		})
	}
	stop = func() []string {
		cancel()
		group.Wait()
		return keys
	}
	t.Cleanup(func() { stop() })
	return stop
}

func runCommand(t *testing.T, cluster *clustertest.Cluster, arguments ...string) string {
	t.Helper()
	output, err := cluster.RunCommand(arguments...)
	require.NoError(t, err, output)
	return output
}

func requireCommandError(t *testing.T, cluster *clustertest.Cluster, expected string, arguments ...string) {
	t.Helper()
	_, err := cluster.RunCommand(arguments...)
	require.ErrorContains(t, err, expected)
}

// readJSON runs a command with --json. It ignores the exit status, which also reports problems in the cluster.
func readJSON[Result any](t *testing.T, cluster *clustertest.Cluster, arguments ...string) (result Result) {
	t.Helper()
	output, err := cluster.RunCommand(append(arguments, "--json")...)
	require.NoError(t, json.Unmarshal([]byte(output), &result), "command error: %v", err)
	return result
}

func fetchURL(t *testing.T, url string) (status int, body string) {
	t.Helper()
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}
