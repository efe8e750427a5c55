package faults_test

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/tools/bench"
)

func init() {
	addScenarios("kill during eviction", false, runKillDuringEviction, ownerTarget, controllerTarget, storageTarget)
}

// runKillDuringEviction kills faultTarget while a cache turns over. The workload fails if an
// object disappears before the minimum age, returns after it was absent, or has wrong bytes.
func runKillDuringEviction(f *fixture, faultTarget *process) {
	const minimumAge, loadDuration = time.Second, 10 * time.Second
	bucket := fmt.Sprintf("cache-%016x", f.random.Uint64())
	client := f.NewClient(bucket)
	f.requireCommand("bucket", "set", bucket, "--yes", "--cache-size", "1MiB", "--cache-min-age", minimumAge.String())
	options := bench.GetDefaultOptions()
	options.Workload, options.MinimumAge, options.Rate, options.Seed = bench.WorkloadSteady, minimumAge, 200, f.random.Uint64()
	options.Warmup, options.Duration, options.ReadRatio = 0, loadDuration, 0.5
	result := make(chan error, 1)
	go func() {
		report, err := bench.Run(f.t.Context(), client, options)
		if err == nil {
			err = report.GetError()
		}
		if err == nil && report.Summary["miss_per_s"] == 0 {
			err = fmt.Errorf("no lookup in bucket %q found an evicted object", bucket)
		}
		result <- err
	}()
	f.WaitForMap(func(current *clustermap.Map) bool {
		cache := current.FindBucketByName(bucket)
		return cache != nil && cache.Retention.EvictedCount > 0
	})
	runKill(f, faultTarget)
	require.NoError(f.t, <-result)
}
