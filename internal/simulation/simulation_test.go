package simulation

import (
	"flag"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
)

var (
	firstSeed    = flag.Uint64("first-seed", 0, "the first seed that TestSeeds runs")
	seedCount    = flag.Int("seed-count", 200, "the number of seeds that TestSeeds runs")
	workerCount  = flag.Int("workers", runtime.GOMAXPROCS(0), "the number of seeds that run in parallel")
	maxFailures  = flag.Int("max-failures", 10, "the number of failed seeds after which TestSeeds stops")
	processCount = flag.Int("processes", 1000, "the number of processes in TestLargeClusterFormsAndSurvivesLosses, at least 100")
	printLog     = flag.Bool("log", false, "print the log of each run; use it with -seed-count=1")
)

func TestMain(m *testing.M) {
	// A run allocates much and retains little, so collection at the default rate takes a sixth of the time.
	debug.SetGCPercent(600)
	// A sync.Pool field keeps its finished cluster reachable for one more collection. Without a limit, that garbage raises each next heap goal.
	debug.SetMemoryLimit(8 << 30)
	if flag.Parse(); testing.Short() {
		*seedCount, *processCount = min(*seedCount, 10), 100
	}
	m.Run()
}

// getLogOutput returns nil without the flag -log.
func getLogOutput() io.Writer {
	if *printLog {
		return os.Stdout
	}
	return nil
}

// runScenarios runs -workers scenarios at a time, and adds their results to summary in the order of scenarios.
func runScenarios(summary *Summary, scenarios []Scenario) {
	results := make([]Result, len(scenarios))
	_ = sched.RunParallel(sched.NewSystem(), len(scenarios), *workerCount, func(index int) error {
		results[index] = Run(scenarios[index], getLogOutput())
		return nil
	})
	for index, result := range results {
		summary.AddResult(scenarios[index], result)
	}
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var summary Summary
	_ = sched.RunParallel(sched.NewSystem(), *seedCount, *workerCount, func(index int) error {
		mutex.Lock()
		isStopped := len(summary.Errors) >= *maxFailures
		mutex.Unlock()
		if isStopped {
			return nil
		}
		scenario := NewScenario(*firstSeed + uint64(index))
		result := Run(scenario, getLogOutput())
		if result.Err != nil {
			t.Error(result.Err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		summary.AddResult(scenario, result)
		return nil
	})
	t.Log(summary.String())
	if summary.RunCount >= 100 {
		for kind, minimumPerRun := range map[string]float64{
			"requests: acknowledged writes": 30, "requests: refused writes": 10, "requests: replayed writes": 10, "requests: reads": 30,
			"reached: job revoked": 0.05, "reached: verified content": 0.2,
			"reached: grant revoked":       0.2,
			"reached: shard moved by seal": 0.2, "reached: shard moved by release": 0.2, "reached: volume copied": 0.1, "reached: bucket deleted": 0.2,
			"reached: read of an evicted object": 1, "reached: cached object refreshed": 0.05, "reached: group removed": 0.02,
			"reached: volume of three replicas copied": 0.05, "reached: self-copy": 1, "reached: identical put": 1,
			"reached: replica added": 0.2, "reached: replica removed": 0.01, "reached: volume promoted": 0.05, "reached: volume demoted": 0.005,
			"reached: shard weight raised": 0.01, "reached: unflushed shard moved by seal": 0.02,
		} {
			require.GreaterOrEqual(t, float64(summary.Counts[kind]), minimumPerRun*float64(summary.RunCount), "too little coverage of %q", kind)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	require.NoError(t, sched.RunParallel(sched.NewSystem(), max(*seedCount/10, 1), *workerCount, func(index int) error {
		scenario := NewScenario(*firstSeed + uint64(index))
		first, second := Run(scenario, nil), Run(scenario, io.Discard)
		if first.TraceHash != second.TraceHash {
			t.Errorf("%v: the trace hashes %x and %x differ", &scenario, first.TraceHash, second.TraceHash)
		}
		return nil
	}))
}
