package simulation

import (
	"flag"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
)

var backupSeedCount = flag.Int("backup-seed-count", 40, "the number of seeds that TestBackupSeeds runs")

func TestBackupSeeds(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var summary Summary
	_ = sched.RunParallel(sched.NewSystem(), *backupSeedCount, *workerCount, func(index int) error {
		mutex.Lock()
		isStopped := len(summary.Errors) > 0
		mutex.Unlock()
		if isStopped {
			return nil
		}
		scenario := NewBackupScenario(*firstSeed + uint64(index))
		result := Run(scenario, getLogOutput())
		mutex.Lock()
		defer mutex.Unlock()
		summary.AddResult(scenario, result)
		return nil
	})
	t.Log(summary.String())
	require.NoError(t, summary.GetError())
	if summary.RunCount >= 40 {
		require.Greater(t, summary.Counts["reached: restore point"], int64(5*summary.RunCount))
		require.Greater(t, summary.Counts["reached: restore point pruned"], int64(summary.RunCount))
	}
}

func TestBackupSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		require.Equal(t, Run(NewBackupScenario(seed), nil).TraceHash, Run(NewBackupScenario(seed), nil).TraceHash, "seed=%d", seed)
	}
}
