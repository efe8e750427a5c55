package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/role"
)

// separatePlannerMemberCount is the number of metadata servers from which the planner is not the controller.
const separatePlannerMemberCount = 16

// delayPlan makes a plan that discards the unlisted copies of every volume, which is harmless on its base.
// The plan arrives when the fault ends, and claims to be from the planner of that time (R37).
func (c *cluster) delayPlan(*node) (heal func()) {
	base := c.maps.latest
	draft := clustermap.NewDraft(base)
	for volume := range base.Volumes.IterateVolumes() {
		draft.DiscardCopies(volume.ID)
	}
	return func() {
		c.Go(func() {
			_ = c.callAnyGateway(func(gateway *role.Gateway) error {
				plan := &controllerrpc.Plan{Planner: gateway.Watcher.GetMap().GetPlanner(), Changes: draft.BuildPlan()}
				sender := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.gateway == gateway })].process
				reply, err := controllerrpc.NewRouter(sender.GetEndpoint(), gateway.Watcher).Call(controllerrpc.Request{Plan: plan}, time.Second)
				if err == nil && reply.IsPlanStale {
					c.CountFault("reached: stale plan refused")
				}
				return nil
			})
		})
	}
}

// TestSeparatePlannerUnderFaults gives ordinary runs so many metadata servers that plans cross the network, and aims faults at the planner.
func TestSeparatePlannerUnderFaults(t *testing.T) {
	t.Parallel()
	aimAtPlanner := func(inject func(*cluster, *node) func()) func(*cluster, *node) func() {
		return func(c *cluster, _ *node) func() {
			planner := c.maps.latest.FindMember(c.maps.latest.Planner)
			for _, n := range c.listNodes(roleMetadata) {
				if planner != nil && n.name == planner.Name && n.isRunning() {
					c.CountFault("reached: fault of a separate planner")
					return inject(c, n)
				}
			}
			return nil
		}
	}
	metadata, storage := []roleName{roleMetadata}, []roleName{roleStorage}
	kinds := []faultKind{
		{"late plan", metadata, false, (*cluster).delayPlan},
		{"pause of the planner", metadata, false, aimAtPlanner((*cluster).pauseNode)},
		{"isolation of the planner", metadata, false, aimAtPlanner((*cluster).isolateNode)},
		{"power loss", []roleName{roleMetadata, roleStorage}, false, (*cluster).cutPower},
		{"drain", storage, false, (*cluster).drainNode},
	}
	var scenarios []Scenario
	for seed := *firstSeed; len(scenarios) < max(*seedCount/25, 4); seed++ {
		if scenario := NewScenario(seed); scenario.Mode == ModeOverlapping && scenario.FocusRole == "" && scenario.StorageCount >= 3 {
			scenario.MetadataCount, scenario.FaultSelectionProbability, scenario.faultKinds = separatePlannerMemberCount, 1, kinds
			scenario.Options.Controller.RepairDelay = 300 * time.Millisecond
			scenarios = append(scenarios, scenario)
		}
	}
	var summary Summary
	runScenarios(&summary, scenarios)
	require.NoError(t, summary.GetError())
	for _, path := range []string{"reached: stale plan refused", "reached: fault of a separate planner"} {
		require.Positive(t, summary.Counts[path], path)
	}
}
