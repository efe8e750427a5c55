package clustermap_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tenure/internal/cluster/clustermap"
)

func TestWeightedBalancingEndsWhenNoMoveHelps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shardCount, memberCount := rapid.IntRange(1, 100).Draw(t, "shards"), rapid.IntRange(2, 12).Draw(t, "members")
		extraWeights := rapid.MapOf(rapid.IntRange(0, shardCount-1), rapid.Uint16Range(1, 40)).Draw(t, "extra_weights")
		current, moveCount := settleShards(t, applyTransition(newSettledMap(t, shardCount, memberCount), func(draft *clustermap.Draft) {
			for id, extraWeight := range extraWeights {
				draft.SetExtraWeight(clustermap.ShardID(id), extraWeight)
			}
		}), rapid.IntRange(1, 8).Draw(t, "move_limit"))
		require.LessOrEqual(t, moveCount, 4*shardCount)
		weights := map[clustermap.IncarnationID]int{}
		for _, member := range current.Members {
			weights[member.Incarnation] = 0
		}
		for id, shard := range current.Shards {
			require.Equal(t, extraWeights[id], shard.ExtraWeight)
			weights[shard.Owner] += shard.GetWeight()
		}
		lowestWeight := slices.Min(slices.Collect(maps.Values(weights)))
		for _, shard := range current.Shards {
			require.LessOrEqual(t, weights[shard.Owner]-lowestWeight, shard.GetWeight())
		}
	})
}
