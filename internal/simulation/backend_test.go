package simulation

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/platform/sched"
)

// maxSeedFactor bounds the further seeds that a test runs until its fault has occurred often enough.
const maxSeedFactor = 10

// TestSeedsWithMissingBackendDirectories runs a tenth as many seeds as TestSeeds, with more servers than replicas (R24).
func TestSeedsWithMissingBackendDirectories(t *testing.T) {
	t.Parallel()
	var hiddenCount atomic.Int64
	runCount := max(*seedCount/10, 1)
	_ = sched.RunParallel(sched.NewSystem(), maxSeedFactor*runCount, *workerCount, func(index int) error {
		if index >= runCount && (runCount < 10 || hiddenCount.Load() >= int64(runCount/4)) {
			return nil
		}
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

// TestSeedsWithBackendRollbacks runs a tenth as many seeds as TestSeeds. Power losses make witnesses meet backends that have lost nothing (R32).
func TestSeedsWithBackendRollbacks(t *testing.T) {
	t.Parallel()
	var rollbackCount atomic.Int64
	runCount := max(*seedCount/10, 1)
	_ = sched.RunParallel(sched.NewSystem(), maxSeedFactor*runCount, *workerCount, func(index int) error {
		if index >= runCount && (runCount < 10 || rollbackCount.Load() >= int64(runCount/4)) {
			return nil
		}
		scenario := NewScenario(*firstSeed + uint64(index))
		scenario.BackendModel = []backend.Model{backend.ModelOrdered, backend.ModelWideColumn}[scenario.Seed%2]
		scenario.BackendCount, scenario.Mode, scenario.UsesOneGateway, scenario.MovesBackendSlots = 3, ModeOverlapping, false, false
		scenario.FocusRole, scenario.FaultSelectionProbability = "", 1
		scenario.FaultNames = []string{backendRollbackName, "backend restart while a peer is dead", "power loss of the whole cluster", "disk rollback", "disk wipe", "pause"}
		result := Run(scenario, getLogOutput())
		if result.Err != nil {
			t.Error(result.Err)
		}
		rollbackCount.Add(result.Counts["reached: backend rolled back under a running owner"])
		return nil
	})
	t.Logf("%d seeds rolled the backend back under %d owners", runCount, rollbackCount.Load())
	if runCount >= 10 {
		require.GreaterOrEqual(t, rollbackCount.Load(), int64(runCount/4))
	}
}
