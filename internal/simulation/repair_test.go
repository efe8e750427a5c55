package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestPartialCopiesUnderStorageFaults runs only the faults that lead to partial copies and interfere with them (R27).
func TestPartialCopiesUnderStorageFaults(t *testing.T) {
	t.Parallel()
	var summary Summary
	// Few runs release a former server, so the search goes on past runCount until one has.
	const rarePath, maxRunFactor = "reached: former server released", 5
	for seed, runCount := *firstSeed, max(*seedCount/8, 25); summary.RunCount < runCount || summary.Counts[rarePath] == 0 && summary.RunCount < maxRunFactor*runCount; seed++ {
		scenario := NewScenario(seed)
		if scenario.Mode != ModeOverlapping || scenario.FocusRole != "" || scenario.StorageCount < 3 {
			continue
		}
		scenario.Options.Controller.RepairDelay, scenario.FaultSelectionProbability = 300*time.Millisecond, 1
		scenario.FaultNames = []string{lateReturnName, "drain", "disk corruption", "disk errors"}
		summary.AddResult(scenario, Run(scenario, getLogOutput()))
	}
	require.NoError(t, summary.GetError())
	for _, path := range []string{"reached: partial copy", rarePath} {
		t.Logf("%s: %d times in %d runs", path, summary.Counts[path], summary.RunCount)
		require.Positive(t, summary.Counts[path], path)
	}
}
