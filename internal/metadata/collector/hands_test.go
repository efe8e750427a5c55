package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

func TestHandCrossesAWideSlotGraduallyUnlessEvictionWaits(t *testing.T) {
	const slotWidth clustermap.ClusterTime = 1 << 20
	current := &clustermap.Map{ClusterTime: 200 * slotWidth, Buckets: []clustermap.Bucket{{ID: 1, Limits: clustermap.BucketLimits{CacheBytes: 1}}}}
	retention := &current.Buckets[0].Retention
	retention.Groups, retention.RefreshBefore = []clustermap.Group{{Cutoff: 100 * slotWidth}}, 104*slotWidth
	var hands refreshHands
	var now time.Duration
	advanceHand := func() clustermap.ClusterTime {
		now += refreshRoundPause
		hands.advanceHands(current, now, time.Second)
		return hands.times[1]
	}
	require.Equal(t, retention.RefreshBefore-maxHandLagSlots*slotWidth, advanceHand())
	for previous := hands.times[1]; previous < retention.RefreshBefore; previous = hands.times[1] {
		require.Less(t, advanceHand()-previous, clustermap.ClusterTime(1500))
	}
	require.InEpsilon(t, int64(maxHandLagSlots*slotWidth)*refreshSpreadPercent/100, now.Milliseconds(), 0.01)

	retention.Groups[0].Cutoff, retention.RefreshBefore = 104*slotWidth, 106*slotWidth
	require.Equal(t, 105*slotWidth, advanceHand(), "eviction waits for this slot")
	retention.RefreshBefore = current.ClusterTime - 40_000
	require.Equal(t, retention.RefreshBefore, advanceHand(), "a young slot is narrower than a step")
	retention.RefreshBefore = 0
	require.Zero(t, advanceHand())
}
