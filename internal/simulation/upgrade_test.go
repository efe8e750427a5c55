package simulation

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/simulation/simulator"
)

// TestUpgradeUnderFaults mixes two releases, takes nodes back, and finalizes at any time, beside the faults of processes, links and disks.
func TestUpgradeUnderFaults(t *testing.T) {
	t.Parallel()
	otherNames := []string{"crash", "power loss", "pause", "isolation", "disk wipe"}
	kinds := slices.DeleteFunc(listProcessFaultKinds(), func(kind faultKind) bool { return !slices.Contains(otherNames, kind.name) })
	kinds = slices.Concat(kinds, listUpgradeFaultKinds(), listUpgradeFaultKinds())
	var scenarios []Scenario
	for seed := *firstSeed; len(scenarios) < max(*seedCount/16, 12); seed++ {
		if scenario := NewScenario(seed); scenario.Mode == ModeOverlapping && scenario.FocusRole == "" {
			scenario.UpgradesCluster, scenario.FaultSelectionProbability, scenario.faultKinds = true, 1, kinds
			scenario.FaultDuration, scenario.MeanFaultInterval = 15*time.Second, 400*time.Millisecond
			scenario.UpgradesFromOldest = len(scenarios)%4 < 2
			if len(scenarios)%2 == 0 { // Only backend servers pass versions on. With the fault-injecting backend, the map must do that.
				scenario.BackendModel, scenario.BackendCount = backend.ModelOrdered, max(3, scenario.HostCount)
			}
			scenarios = append(scenarios, scenario)
		}
	}
	var summary Summary
	runScenarios(&summary, scenarios)
	t.Log(summary.String())
	require.NoError(t, summary.GetError())
	for _, kind := range []string{
		"reached: previous release refused", "reached: migration interrupted", "reached: upgrade finalized under faults",
		"reached: compact outcome", "reached: shard with objects of both forms",
	} {
		require.Positive(t, summary.Counts[kind], "too little coverage of %q", kind)
	}
}

// A controller may fail after its first frame of the new version, and a recovery may lose the map that has finalized. Only some disks then have the version.
func TestVersionOfOneDiskFinalizesTheUpgrade(t *testing.T) {
	t.Parallel()
	scenario := Scenario{
		BackendModel: backend.ModelOrdered, BackendCount: 3, GatewayCount: 1, MetadataCount: 2, StorageCount: 3, UpgradesCluster: true,
		Options: role.GetDefaultOptions(),
	}
	scenario.Options.Controller.ShardCount = 2
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
		require.NoError(t, c.waitForFormation())
		server := c.chooseNode(roleStorage)
		c.isFinalizeRequested, server.hasNextRelease = true, true
		restart := c.crashNode(server)
		server.directory.identity.RaiseFormat(nextVersion, nil)
		server.directory.convertedFileCount = migratedFileCount
		restart()
		require.True(t, s.WaitUntil(recoveryTimeout, func() bool { return c.maps.latest.ClusterVersion == nextVersion }))
		require.NoError(t, c.waitForSuccess("convergence", c.checkConvergence))
		require.False(t, slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.hasNextRelease }))
	}))
}
