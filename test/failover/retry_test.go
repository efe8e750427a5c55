package failover_test

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/sdktest"
)

// replyDropper discards the first reply, runs beforeRetry, and sends the SDK's retry to another gateway.
type replyDropper struct {
	s3.HTTPClient
	retryEndpoint string
	beforeRetry   func(dropped putResult)
	dropped       *putResult
}

func (d *replyDropper) Do(request *http.Request) (*http.Response, error) {
	if d.dropped != nil {
		request.Host, request.URL.Host = request.URL.Host, d.retryEndpoint
		return d.HTTPClient.Do(request)
	}
	response, err := d.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	d.dropped = &putResult{response.StatusCode, response.Header.Get("ETag")}
	_ = response.Body.Close()
	d.beforeRetry(*d.dropped)
	return nil, syscall.ECONNRESET
}

// requireSameOutcome sends a put whose reply is lost, and checks that the SDK's own retry gets the lost outcome.
func (f *fixture) requireSameOutcome(key, content, ifMatch string, expectedStatus int, beforeRetry func(dropped putResult)) {
	f.t.Helper()
	dropper := &replyDropper{HTTPClient: f.clients[0].Options().HTTPClient, retryEndpoint: f.GetEndpoints()[1], beforeRetry: beforeRetry}
	result, err := putObject(f.t.Context(), f.clients[0], key, []byte(content), ifMatch, func(options *s3.Options) { options.HTTPClient = dropper })
	require.NoError(f.t, err)
	require.Equal(f.t, *dropper.dropped, result)
	require.Equal(f.t, expectedStatus, result.status)
}

func TestRetryAfterDroppedReplyGetsOriginalOutcome(t *testing.T) {
	runOnBothBackends(t, func(t *testing.T, f *fixture) {
		takeOver := func(key string) {
			owner := f.FindOwner(bucket, key)
			f.Restart(owner)
			f.WaitForBalance()
		}
		deleteKey := func(key string) {
			_, err := f.clients[0].DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(bucket), Key: &key})
			require.NoError(t, err)
		}
		requireAbsent := func(key string) {
			_, _, err := getObject(t.Context(), f.clients[0], key)
			require.Equal(t, http.StatusNotFound, sdktest.GetStatusCode(err))
		}

		f.requireSameOutcome("unchanged", "A", "", http.StatusOK, func(putResult) { takeOver("unchanged") })

		f.requireSameOutcome("replaced", "A", "", http.StatusOK, func(dropped putResult) {
			f.requirePut("replaced", "B", dropped.etag)
			takeOver("replaced")
		})
		f.requireContent("replaced", []byte("B"))

		f.requireSameOutcome("deleted", "A", "", http.StatusOK, func(putResult) {
			deleteKey("deleted")
			takeOver("deleted")
		})
		requireAbsent("deleted")

		f.requireSameOutcome("cycle", "B", f.requirePut("cycle", "A", ""), http.StatusOK, func(dropped putResult) {
			f.requirePut("cycle", "A", dropped.etag)
			takeOver("cycle")
		})
		f.requireContent("cycle", []byte("A"))

		f.requirePut("refused", "A", "")
		f.requireSameOutcome("refused", "B", "", http.StatusPreconditionFailed, func(putResult) {
			deleteKey("refused")
			takeOver("refused")
		})
		requireAbsent("refused")
	})
}
