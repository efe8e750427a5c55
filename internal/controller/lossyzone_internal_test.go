package controller

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// Each zone has one gateway. With 30% of the packets lost each way, half of the pings that enter or leave zone 0 are late.
func TestMembersOfALossyZoneAreSlow(t *testing.T) {
	const zoneCount, memberCount, pingCount = 3, 9, 100
	draft := clustermap.NewDraft(&clustermap.Map{})
	policy := slowMemberPolicy{
		summaries: map[clustermap.IncarnationID]latencySummary{}, logger: slog.New(slog.DiscardHandler),
		getUtilization: func(clustermap.IncarnationID) float64 { return 0.01 },
	}
	isInLossyZone := func(member clustermap.IncarnationID) bool { return member%zoneCount == 0 }
	for incarnation := clustermap.IncarnationID(1); incarnation <= memberCount; incarnation++ {
		draft.AddMember(clustermap.Node{Name: fmt.Sprint("metadata-", incarnation), Zone: fmt.Sprint(uint64(incarnation % zoneCount))}, incarnation)
		var summary latencySummary
		for gatewayZone := range zoneCount {
			pings := pingBucket{answeredCount: pingCount}
			if isInLossyZone(incarnation) != (gatewayZone == 0) {
				pings.lateCount = pingCount / 2
			}
			summary.observers = append(summary.observers, pings)
			summary.total = pingBucket{answeredCount: summary.total.answeredCount + pingCount, lateCount: summary.total.lateCount + pings.lateCount}
		}
		for second := range summary.seconds {
			summary.seconds[second] = summary.total
		}
		policy.summaries[incarnation], policy.candidates = summary, append(policy.candidates, incarnation)
	}
	policy.updateMembers(draft)
	for _, member := range draft.Members {
		require.Equal(t, isInLossyZone(member.Incarnation), member.Slow, member.Name)
	}
}
