package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
)

// TestSeedsDetectPlantedOutages injects faults that no cluster can hide, and requires that every run reports the violation of P5.
func TestSeedsDetectPlantedOutages(t *testing.T) {
	t.Parallel()
	pauseAll := func(role roleName) func(*cluster, *node) func() {
		return func(c *cluster, _ *node) func() {
			for _, n := range c.listNodes(role) {
				n.process.Pause()
			}
			return func() {
				for _, n := range c.listNodes(role) {
					n.process.Resume()
				}
			}
		}
	}
	for name, inject := range map[string]func(*cluster, *node) func(){
		"every owner is paused":          pauseAll(roleMetadata),
		"every storage server is paused": pauseAll(roleStorage),
		// A gateway that reaches any other node has a relay.
		"one gateway reaches no owner": func(c *cluster, _ *node) func() { return c.isolateNode(c.listNodes(roleGateway)[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			var scenarios []Scenario
			for seed := *firstSeed; len(scenarios) < max(*seedCount/20, 2); seed++ {
				if scenario := NewScenario(seed); scenario.Mode == ModeSingle {
					scenario.FaultSelectionProbability, scenario.faultKinds = 1, []faultKind{{name, []roleName{roleMetadata}, true, inject}}
					scenarios = append(scenarios, scenario)
				}
			}
			results := make([]Result, len(scenarios))
			_ = sched.RunParallel(sched.NewSystem(), len(scenarios), *workerCount, func(index int) error {
				results[index] = Run(scenarios[index], nil)
				return nil
			})
			for index, result := range results {
				require.ErrorContains(t, result.Err, "P5", "seed=%d", scenarios[index].Seed)
			}
		})
	}
}
