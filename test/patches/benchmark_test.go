package patches_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/tools/bench"
)

const (
	roundTrip   = 3 * time.Millisecond
	writerCount = 2000
)

// BenchmarkPatches patches one manifest over a delayed network, and loses 5% of the replies. Run it with -benchtime 1x.
func BenchmarkPatches(b *testing.B) {
	for _, run := range []struct {
		name         string
		patchedBytes int
		// rate is 0 for a closed loop of writerCount writers. An open loop has at most that many patches in flight.
		rate       float64
		duration   time.Duration
		killsOwner bool
	}{
		{"64KiB/5000-per-s", 64 << 10, 5000, 10 * time.Second, false},
		{"64KiB/5000-per-s-owner-dies", 64 << 10, 5000, time.Minute, true},
		{"64KiB/20000-per-s", 64 << 10, 20000, 10 * time.Second, false},
		{"64KiB/closed-loop", 64 << 10, 0, 10 * time.Second, false},
		{"64KiB/closed-loop-owner-dies", 64 << 10, 0, 10 * time.Second, true},
		{"1MiB/5000-per-s", 1 << 20, 5000, 10 * time.Second, false},
		{"1MiB/closed-loop-owner-dies", 1 << 20, 0, 10 * time.Second, true},
	} {
		b.Run(run.name, func(b *testing.B) {
			cluster, options := startDelayedCluster(b, roundTrip), getPatchOptions(run.duration)
			options.PatchedBytes, options.Rate, options.Warmup = run.patchedBytes, run.rate, 2*time.Second
			options.Concurrency, options.MaximumInFlight = writerCount, writerCount
			var report *bench.Report
			if run.killsOwner {
				report = runThroughOwnerDeath(b, cluster.Cluster, cluster.client, options, options.Warmup+run.duration/2, cluster.killProcess)
			} else {
				var err error
				report, err = bench.Run(b.Context(), cluster.client, options)
				require.NoError(b, err)
				require.NoError(b, report.GetError(), report.FormatText())
			}
			for _, figure := range []string{"patch_per_s", "patch_p50_ms", "patch_p99_ms", "longest_outage_ms", "unsent"} {
				b.ReportMetric(report.Summary[figure], figure)
			}
		})
	}
}

// BenchmarkProxyRoundTrip measures the round trip that the proxy really adds.
func BenchmarkProxyRoundTrip(b *testing.B) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	url := "http://" + clustertest.StartDelayProxy(b, "127.0.0.1:0", server.Listener.Addr().String(), roundTrip/2).Addr().String()
	samples := make([]time.Duration, 200)
	for index := range samples {
		request, err := http.NewRequestWithContext(b.Context(), http.MethodHead, url, nil)
		require.NoError(b, err)
		start := time.Now()
		response, err := server.Client().Do(request)
		require.NoError(b, err)
		samples[index] = time.Since(start)
		require.NoError(b, response.Body.Close())
	}
	slices.Sort(samples)
	b.ReportMetric(samples[len(samples)/2].Seconds()*1000, "median_ms")
}
