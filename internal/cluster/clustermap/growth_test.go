package clustermap_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tenure/internal/cluster/clustermap"
)

// settleGrowthStep is settleShards under the GrowthLimit that starts at current.
func settleGrowthStep(current *clustermap.Map, step int) *clustermap.Map {
	limit := clustermap.GrowthLimit{BaseWeights: current.CountShards(), Step: step}
	for {
		draft := clustermap.NewDraft(current)
		for _, member := range current.Members {
			draft.ApplyReport(buildReport(current, member.Incarnation))
		}
		draft.GrowthLimit = limit
		draft.AssignShards(listEligible(&draft.Map))
		draft.RequestReleases(listEligible(&draft.Map), 8)
		if !draft.IsChanged() {
			return current
		}
		current = &draft.Map
	}
}

func TestNewMembersReachTheirShareInLimitedSteps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shardCount, memberCount := rapid.IntRange(1, 300).Draw(t, "shards"), rapid.IntRange(1, 30).Draw(t, "members")
		joinedCount, step := rapid.IntRange(1, memberCount).Draw(t, "joined"), rapid.IntRange(1, 5).Draw(t, "step")
		current := applyTransition(newSettledMap(t, shardCount, memberCount), func(draft *clustermap.Draft) {
			for index := memberCount; index < memberCount+joinedCount; index++ {
				draft.AddMember(newNode(index), clustermap.IncarnationID(index+1))
			}
		})
		for next := settleGrowthStep(current, step); next != current; current, next = next, settleGrowthStep(next, step) {
			for member, count := range next.CountShards() {
				require.LessOrEqual(t, count, current.CountShards()[member]+step+1)
			}
		}
		counts := slices.Collect(maps.Values(current.CountShards()))
		require.Len(t, counts, min(shardCount, memberCount+joinedCount))
		require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1)
	})
}

func TestGrowingMemberTakesOnlyItsPartOfATakeover(t *testing.T) {
	const joined, step = 100, 1
	current := applyTransition(newSettledMap(t, 200, 10), func(draft *clustermap.Draft) {
		draft.GrowthLimit = clustermap.GrowthLimit{BaseWeights: draft.CountShards(), Step: step}
		draft.AddMember(newNode(joined), joined)
		draft.SealMember(1, 10, nil)
		draft.AssignShards(listEligible(&draft.Map))
	})
	require.Zero(t, current.CountShards()[0], "shards without an owner")
	require.LessOrEqual(t, current.CountShards()[joined], 20/10+step+1)
}
