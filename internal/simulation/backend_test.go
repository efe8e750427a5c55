package simulation

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/platform/sched"
)

// TestSeedsWithMissingBackendDirectories runs a tenth as many seeds as TestSeeds, with more servers than replicas (R24).
func TestSeedsWithMissingBackendDirectories(t *testing.T) {
	t.Parallel()
	var hiddenCount atomic.Int64
	runCount := max(*seedCount/10, 1)
	_ = sched.RunParallel(sched.NewSystem(), runCount, *workerCount, func(index int) error {
		scenario := NewScenario(*firstSeed + uint64(index))
		scenario.BackendModel = []backend.Model{backend.ModelOrdered, backend.ModelWideColumn}[scenario.Seed%2]
		scenario.BackendCount, scenario.Mode, scenario.UsesOneGateway = 4+int(scenario.Seed/2%3), ModeOverlapping, false
		scenario.FaultNames = []string{"missing directories of one replica set", "backend restart while a peer is dead", "backend join", "backend drain", "crash"}
		result := Run(scenario, getLogOutput())
		if result.Err != nil {
			t.Error(result.Err)
		}
		hiddenCount.Add(result.Counts["reached: a replica set lacks its disks"])
		return nil
	})
	if runCount >= 10 {
		require.GreaterOrEqual(t, hiddenCount.Load(), int64(runCount/4))
	}
}

// TestSeedsWhileBackendSlotsMove runs a tenth as many seeds as TestSeeds, so that fences and takeovers meet moving logs (R26).
func TestSeedsWhileBackendSlotsMove(t *testing.T) {
	t.Parallel()
	var movedCount atomic.Int64
	runCount := max(*seedCount/10, 1)
	_ = sched.RunParallel(sched.NewSystem(), runCount, *workerCount, func(index int) error {
		scenario := NewScenario(*firstSeed + uint64(index))
		scenario.BackendModel = []backend.Model{backend.ModelOrdered, backend.ModelWideColumn}[scenario.Seed%2]
		scenario.BackendCount, scenario.MovesBackendSlots = max(3, scenario.HostCount), true
		result := Run(scenario, getLogOutput())
		if result.Err != nil {
			t.Error(result.Err)
		}
		movedCount.Add(result.Counts["reached: backend slot moved"])
		return nil
	})
	t.Logf("%d seeds moved %d slots that are in use", runCount, movedCount.Load())
	if runCount >= 10 {
		require.Greater(t, movedCount.Load(), int64(5*runCount))
	}
}
