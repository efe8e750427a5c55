package verify_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/tools/bench"
	"tenure/internal/tools/history"
	"tenure/internal/tools/s3client"
	"tenure/internal/tools/s3client/s3mock"
	"tenure/internal/tools/verify"
)

func TestEventsOfOtherRunsDoNotTestAvailability(t *testing.T) {
	verifier, err := verify.Start(t.Context(), s3mock.Start(t).NewClient(t), getTestOptions())
	require.NoError(t, err)
	verifier.AddEvents(bench.Event{Time: time.Now().Add(-time.Second * 30), Description: "earlier"}, bench.Event{Time: time.Now().Add(time.Hour), Description: "later"})
	require.Eventually(t, func() bool { return verifier.GetAnswerCount() >= 8000 }, 2*time.Minute, time.Millisecond)
	report := verifier.Finish(t.Context())
	require.Empty(t, report.Events)
	require.Equal(t, verify.ResultNotTested, report.Verdicts[4].Result)
}

// P5 assumes that a client leaves a gateway that is down. One that has lost power neither answers nor resets its connections.
func TestSilentEndpointIsNoOutage(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	clientOptions := s3mock.Start(t).GetClientOptions()
	clientOptions.Endpoints = append(clientOptions.Endpoints, "http://"+silent.Addr().String())
	clientOptions.AttemptTimeout = history.GetDefaultOptions().MaxOutage + time.Second
	client, err := s3client.New(clientOptions)
	require.NoError(t, err)
	defer client.Close()
	options := getTestOptions()
	options.GroupCount, options.FailoverTimeout, options.SkippedFeatures = 1, 20*time.Millisecond, []string{string(verify.FeaturePatch)}
	verifier, err := verify.Start(t.Context(), client, options)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return verifier.GetAnswerCount() >= 100 }, 2*time.Minute, time.Millisecond)
	require.NotContains(t, getBrokenPromises(verifier.Finish(t.Context())), history.PromiseAvailability)
}
