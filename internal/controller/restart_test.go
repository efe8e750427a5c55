package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/simulation/backendmodel"
)

// The servers start together on a slow backend, so the first controller is often deposed before it has sealed anything.
func TestRestartOfAllServersIsNoTakeoverWhicheverCandidateWins(t *testing.T) {
	t.Parallel()
	for seed := range limitSeedCount(100) {
		runEmptyCluster(t, seed, func(c *cluster) {
			const metadataCount = 2
			c.startProcesses(shape{metadataCount: metadataCount})
			c.waitUntilBalanced(2*time.Second, metadataCount)
			earlier := c.getMap()
			for _, member := range earlier.Members {
				c.metadata[member.Name].Crash()
			}
			c.backend.SetFaults(backendmodel.Faults{DelayProbability: 1, MaxDelay: 40 * time.Millisecond})
			for index := range metadataCount {
				c.startMetadata(fmt.Sprint("metadata-", index))
			}
			c.waitForMap(time.Minute, "an earlier member remains", func(current *clustermap.Map) bool {
				return current.FindMember(earlier.Members[0].Incarnation) == nil && current.FindMember(earlier.Members[1].Incarnation) == nil
			})
			for _, handoff := range c.getMap().Handoffs {
				require.NotEqual(t, clustermap.HandoffTakeover, handoff.Kind, "seed=%d", seed)
			}
		})
	}
}
