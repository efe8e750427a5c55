package bench

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/tools/s3client"
	"tenure/internal/tools/s3client/s3mock"
)

// newEvictingClient returns a client of a store that hides an artifact from a read whenever isHidden says so.
func newEvictingClient(t *testing.T, isHidden func(key string) bool) *s3client.Client {
	store := s3mock.Start(t)
	options := store.GetClientOptions()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.URL.Path = strings.Replace(request.URL.Path, ManifestBucketSuffix, "", 1)
		if request.Method != http.MethodPut && strings.Contains(request.URL.Path, artifactPrefix) && isHidden(request.URL.Path) {
			writer.WriteHeader(http.StatusNotFound)
			return
		}
		store.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	options.Endpoints = []string{server.URL}
	client, err := s3client.New(options)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func TestSteadyWorkloadChecksRemovals(t *testing.T) {
	var readCount atomic.Int64
	hideSomeKeys := func(key string) bool { return key[len(key)-1]%2 == 0 }
	for name, test := range map[string]struct {
		isHidden          func(key string) bool
		minimumAge        time.Duration
		expectedViolation string
	}{
		"timely removal": {hideSomeKeys, time.Nanosecond, ""},
		"early removal":  {hideSomeKeys, time.Hour, "was absent at an age of at most"},
		"return":         {func(string) bool { return readCount.Add(1)%3 == 0 }, time.Nanosecond, "returned after a read had found it absent"},
	} {
		t.Run(name, func(t *testing.T) {
			client, options := newEvictingClient(t, test.isHidden), getTestOptions(WorkloadSteady)
			options.MinimumAge, options.DuplicateRatio = test.minimumAge, 0
			report := runUntil(t, options, func(options Options) *Report { return requireRun(t, client, options) }, func(report *Report) bool {
				return report.GetError() != nil || test.expectedViolation == "" && report.getOperation(operationMiss).Succeeded > 0
			})
			if test.expectedViolation != "" {
				require.Contains(t, report.FormatText(), test.expectedViolation)
				return
			}
			require.NoError(t, report.GetError(), report.FormatText())
			result, err := Check(t.Context(), client, []*Report{reloadReport(t, report)}, GetDefaultCheckOptions())
			require.NoError(t, err)
			require.NoError(t, result.GetError(), result.FormatText())
			require.Positive(t, result.Summary["removed"])
			require.Positive(t, result.Summary["manifests_verified"])
		})
	}
}

// A store that ignores If-None-Match, or reads the previous version, answers a race as a cache does that has evicted the winner.
func TestRaceAllowsEvictionOnlyAfterTheMinimumAge(t *testing.T) {
	for _, defect := range []s3mock.Defect{s3mock.DefectIgnoredIfAbsent, s3mock.DefectStaleRead} {
		for minimumAge, expectsViolation := range map[time.Duration]bool{time.Nanosecond: false, time.Hour: true} {
			server, options := s3mock.Start(t), getTestOptions(WorkloadSteady)
			server.SetDefect(defect)
			options.MinimumAge, options.Prefill, options.Count, options.Duration, options.Concurrency = minimumAge, 0, 100, 0, 1
			options.DuplicateRatio, options.ManifestRatio, options.ReadRatio = 1, 0, 0
			report := requireRun(t, server.NewClient(t), options)
			require.Equal(t, expectsViolation, report.Violations.Count > 0, "%s with minimum age %v: %v", defect, minimumAge, report.Violations)
		}
	}
}
