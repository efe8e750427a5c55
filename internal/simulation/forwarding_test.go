package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

// listForwardingFaultKinds returns faults that only a forwarded append meets, since every gateway still reaches every storage server.
func listForwardingFaultKinds() []faultKind {
	storage := []roleName{roleStorage}
	degradeLinks := func(c *cluster, n *node, degradation simulator.Degradation) func() {
		var restorers []func()
		for _, destination := range c.listAddresses(roleStorage) {
			degradation.Source, degradation.Destination = n.name, destination
			restorers = append(restorers, c.DegradeLinks(degradation))
		}
		return func() {
			for _, restore := range restorers {
				restore()
			}
		}
	}
	return []faultKind{
		{"cut between storage servers", storage, true, func(c *cluster, n *node) func() {
			return c.cutLinks([]string{n.name}, c.listAddresses(roleStorage), c.DrawChance(0.5))
		}},
		{"slow links between storage servers", storage, true, func(c *cluster, n *node) func() {
			return degradeLinks(c, n, simulator.Degradation{Delay: chooseOne(c.GetRandom(), 30*time.Millisecond, 400*time.Millisecond, 3*time.Second)})
		}},
		{"loss of large packets between storage servers", storage, true, func(c *cluster, n *node) func() {
			return degradeLinks(c, n, simulator.Degradation{MaxMessageBytes: 1400})
		}},
	}
}

// Half of the runs inject single faults of storage servers and their links, under P5. The others add those links to all faults of TestSeeds.
func TestForwardedAppendsUnderFaults(t *testing.T) {
	t.Parallel()
	stallNames := []string{"pause", "slow disk", "power loss"}
	stalls := slices.DeleteFunc(listProcessFaultKinds(), func(kind faultKind) bool {
		return !slices.Contains(stallNames, kind.name) || !slices.Contains(kind.roles, roleStorage)
	})
	for index := range stalls {
		stalls[index].roles = []roleName{roleStorage}
	}
	var scenarios []Scenario
	for seed := *firstSeed; len(scenarios) < max(*seedCount/10, 8); seed++ {
		scenario := NewScenario(seed)
		if scenario.FocusRole != "" || (scenario.Mode == ModeSingle) != (len(scenarios)%2 == 0) {
			continue
		}
		scenario.Options.Extent.AlwaysForwards = true
		if scenario.Mode == ModeSingle {
			scenario.FaultSelectionProbability, scenario.faultKinds = 1, slices.Concat(stalls, listForwardingFaultKinds())
		} else {
			scenario.faultKinds = slices.Concat(faultKinds, slices.Repeat(slices.Concat(stalls, listForwardingFaultKinds()), 3))
		}
		scenarios = append(scenarios, scenario)
	}
	var summary Summary
	runScenarios(&summary, scenarios)
	t.Log(summary.String())
	require.NoError(t, summary.GetError())
	require.Greater(t, summary.Counts["reached: append forwarded"], int64(20*summary.RunCount))
}

// As in TestSlowStorageServersAttractNoNewConnections, every message of 20 storage servers is delayed. Their data is then unacknowledged
// for over a second, which justifies a connection for probes. So a server's connections depend on its volumes, and not on the cluster's size.
func TestForwardersConnectOnlyToTheServersOfTheirVolumes(t *testing.T) {
	scenario := newPlacementScenario(3, 10, 24)
	scenario.StorageCount, scenario.Options.Extent.AlwaysForwards = 20, true
	runPlacementSeeds(t, scenario, 1, func(f *placementFixture) {
		servers, lanes := f.listAddresses(roleStorage), map[[2]string][]rpc.Lane{}
		f.SetRequestObserver(func(message simulator.Message) {
			pair := [2]string{message.Source.GetName(), message.Destination}
			if !message.OpensConnection || !slices.Contains(servers, pair[0]) || !slices.Contains(servers, pair[1]) {
				return
			}
			lanes[pair] = append(lanes[pair], message.Lane)
			require.True(t, f.maps.latest.Volumes.HasVolume(func(volume clustermap.Volume) bool {
				return volume.HasServer(pair[0]) && volume.HasServer(pair[1])
			}), "%s shares no volume with %s", pair[0], pair[1])
		})
		f.startCreates(5 * time.Millisecond)
		f.Sleep(3 * time.Second)
		for _, name := range servers {
			defer f.DegradeLinks(simulator.Degradation{Source: name, Delay: 700 * time.Millisecond})()
		}
		f.Sleep(3 * time.Second)
		require.NotEmpty(t, lanes)
		for pair, opened := range lanes {
			require.Contains(t, [][]rpc.Lane{{rpc.LaneInteractive}, {rpc.LaneInteractive, rpc.LaneLiveness}}, opened, "%v", pair)
		}
	})
}
