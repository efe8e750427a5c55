package controller

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

func TestOnlySevereLatenessEmptiesManyOwners(t *testing.T) {
	const memberCount, lateMemberCount = 24, 10
	for latePercent, expectedCount := range map[int]int{10: 1, 90: memberCount / membersPerSlowMember} {
		draft := clustermap.NewDraft(&clustermap.Map{})
		policy := slowMemberPolicy{summaries: map[clustermap.IncarnationID]latencySummary{}, logger: slog.New(slog.DiscardHandler)}
		var candidates []clustermap.IncarnationID
		for index := range memberCount {
			incarnation := clustermap.IncarnationID(index + 1)
			draft.AddMember(clustermap.Node{Name: fmt.Sprint("metadata-", index)}, incarnation)
			var summary latencySummary
			for ping := range 100 {
				if summary.total.answeredCount++; index < lateMemberCount && ping < latePercent {
					summary.total.lateCount++
					summary.hasLatePing[ping%latencyWindowSeconds] = true
				}
			}
			summary.observers = []pingBucket{summary.total}
			policy.summaries[incarnation], candidates = summary, append(candidates, incarnation)
		}
		policy.updateMembers(draft, candidates)
		slowCount := 0
		for _, member := range draft.Members {
			slowCount += countIf(member.Slow)
		}
		require.Equal(t, expectedCount, slowCount, "late_percent=%d", latePercent)
	}
}
