package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestBusyClusterReturnsAShareInSteps restarts one of three owners under 8,000 requests/s, so that its share of 8 shards has 2,700 (bug 1061).
func TestBusyClusterReturnsAShareInSteps(t *testing.T) {
	runPlacementSeeds(t, newPlacementScenario(3, 2, 24), 1, func(f *placementFixture) {
		restarted := f.findMetadataNode(false)
		f.cutPower(restarted)
		require.True(t, f.WaitUntil(time.Minute, func() bool { return f.maps.latest.FindMemberByName(restarted.name) == nil }))
		f.startReads(time.Second/8000, func() string { return f.generateName("absent-") })
		f.Sleep(2 * f.scenario.Options.Controller.LoadInterval)
		f.startNode(restarted)
		f.waitForCondition("the first shard", 10*time.Second, func() bool {
			return f.maps.latest.FindMemberByName(restarted.name) != nil && f.countShards(restarted) > 0
		})
		require.Greater(t, f.waitUntilEven(10*time.Second), f.scenario.Options.Controller.LoadInterval, "the time from the first shard to the whole share")
	})
}
