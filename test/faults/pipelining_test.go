package faults_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each cluster of TestFaults has overloads, and so sends no chains. These faults interrupt the chains of a gateway or an owner.
func TestPipelinedChainsUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("the test starts a real cluster")
	}
	t.Parallel()
	scenarios := findScenarios(t, "kill: gateway", "kill: owner", "pause: controller", "one-way partition: owner", "stale gateway map: owner",
		"second failure in a takeover: owner", "drain and join: owner", "kill: storage")
	// The seed selects the other backend than that of TestTwoMetadataServersWithTLS, which also sends chains.
	report := runSeed(t, *firstSeed+3, scenarios, newSummary())
	require.NotContains(t, report.UntestedWrites, "pipelined replaces")
}

func findScenarios(t *testing.T, names ...string) (scenarios []scenario) {
	for _, name := range names {
		index := slices.IndexFunc(registeredScenarios, func(candidate scenario) bool { return candidate.name == name })
		require.GreaterOrEqual(t, index, 0, name)
		scenarios = append(scenarios, registeredScenarios[index])
	}
	return scenarios
}
