package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestPartialCopiesUnderStorageFaults runs only the faults that lead to partial copies and interfere with them (R27).
// About one run in 14 releases a former server, since collection removes most such volumes before it returns.
func TestPartialCopiesUnderStorageFaults(t *testing.T) {
	t.Parallel()
	const rarePath, maxRunCount = "reached: former server released", 150
	scenarioCount := max(*seedCount/8, 100)
	if testing.Short() {
		scenarioCount = 30
	}
	var summary Summary
	// Any change of the schedule draws new runs, and one in nine sets of 30 has no release.
	for seed := *firstSeed; summary.RunCount == 0 || summary.Counts[rarePath] == 0 && summary.RunCount < maxRunCount; {
		seed = runPartialCopyScenarios(&summary, seed, scenarioCount)
	}
	require.NoError(t, summary.GetError())
	for _, path := range []string{"reached: partial copy", rarePath} {
		t.Logf("%s: %d times in %d runs", path, summary.Counts[path], summary.RunCount)
		require.Positive(t, summary.Counts[path], path)
	}
}

// runPartialCopyScenarios adds the results of scenarioCount runs to summary, and returns the next unused seed.
func runPartialCopyScenarios(summary *Summary, seed uint64, scenarioCount int) uint64 {
	var scenarios []Scenario
	for ; len(scenarios) < scenarioCount; seed++ {
		scenario := NewScenario(seed)
		if scenario.Mode != ModeOverlapping || scenario.FocusRole != "" || scenario.StorageCount < 3 {
			continue
		}
		scenario.Options.Controller.RepairDelay, scenario.FaultSelectionProbability = 300*time.Millisecond, 1
		scenario.FaultNames = []string{lateReturnName, "drain", "disk corruption", "disk errors"}
		scenarios = append(scenarios, scenario)
	}
	runScenarios(summary, scenarios)
	return seed
}
