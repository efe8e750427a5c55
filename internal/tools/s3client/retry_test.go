package s3client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/tools/s3client"
)

func TestRetryPoliciesEndThrottledRequests(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
		_, _ = writer.Write([]byte("<Error><Code>SlowDown</Code></Error>"))
	}))
	t.Cleanup(server.Close)
	base, err := s3client.New(getOptions(server.URL))
	require.NoError(t, err)
	t.Cleanup(base.Close)
	for policy, expectedAttemptCount := range map[s3client.RetryPolicy]int{s3client.RetryNever: 1, s3client.RetryErrors: 1, s3client.RetryImmediately: 3, s3client.RetrySDK: 3} {
		client, err := base.WithRetryPolicy(policy)
		require.NoError(t, err)
		var response s3client.Response
		err = client.Do(t.Context(), &s3client.Request{Method: http.MethodPut, Key: "key", Body: []byte("body")}, &response)
		require.ErrorIs(t, err, s3client.ErrThrottled, policy)
		require.ErrorIs(t, err, s3client.ErrNoAnswer, policy)
		require.Equal(t, expectedAttemptCount, response.AttemptCount, policy)
	}
	_, err = base.WithRetryPolicy("sometimes")
	require.ErrorContains(t, err, "sometimes")
}
