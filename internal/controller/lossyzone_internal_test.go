package controller

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/knownissue"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	testZoneCount  = 3
	pingsPerSecond = 20
)

func newZonedNode(role string, index int) clustermap.Node {
	return clustermap.Node{Name: fmt.Sprintf("%s-%03d", role, index), Zone: fmt.Sprint(index % testZoneCount)}
}

// newZonedDraft has members whose incarnation is their index plus 1.
func newZonedDraft(memberCount int) *clustermap.Draft {
	draft := clustermap.NewDraft(&clustermap.Map{})
	for index := range memberCount {
		draft.AddMember(newZonedNode("metadata", index), clustermap.IncarnationID(index+1))
	}
	return draft
}

// listSlowIndexes returns the members of draft that are slow after a window in which each gateway has pinged the targets that it was assigned.
// getLateCount returns how many of pingsPerSecond were late.
func listSlowIndexes(t *testing.T, draft *clustermap.Draft, gatewayCount int, getLateCount func(gateway, member, second int) uint32) (slowIndexes []int) {
	t.Helper()
	var table latencyTable
	heartbeats := newHeartbeatTable(rpc.Endpoint{Runtime: sched.NewSystem()}, nil)
	for second := -1; second < latencyWindowSeconds; second++ { // The first heartbeats only register the gateways.
		for gateway := range gatewayCount {
			node := newZonedNode("gateway", gateway)
			index, count, err := heartbeats.storeHeartbeat(&controllerrpc.GatewayHeartbeat{Node: node})
			require.NoError(t, err)
			if second < 0 {
				continue
			}
			for _, target := range selectPingTargets(draft.Members, index, count) {
				counts := controllerrpc.PingCounts{Member: target, AnsweredCount: pingsPerSecond, LateCount: getLateCount(gateway, int(target)-1, second)}
				table.recordPings(node.Name, []controllerrpc.PingCounts{counts}, time.Duration(second)*time.Second)
			}
		}
	}
	policy := slowMemberPolicy{
		summaries: table.summarizeWindow((latencyWindowSeconds - 1) * time.Second), hasFullWindow: true, logger: slog.New(slog.DiscardHandler),
		getUtilization: func(clustermap.IncarnationID) float64 { return 0.01 },
	}
	for _, member := range draft.Members {
		policy.candidates = append(policy.candidates, member.Incarnation)
	}
	policy.updateMembers(draft)
	for index, member := range draft.Members {
		if member.Slow {
			slowIndexes = append(slowIndexes, index)
		}
	}
	return slowIndexes
}

// checkLossyZone returns an error unless exactly the members of zone 0 are slow.
// With 30% of the packets lost each way, half of the pings that enter or leave that zone are late.
func checkLossyZone(t *testing.T, gatewayCount, memberCount int) error {
	t.Helper()
	var expected []int
	for index := 0; index < memberCount; index += testZoneCount {
		expected = append(expected, index)
	}
	actual := listSlowIndexes(t, newZonedDraft(memberCount), gatewayCount, func(gateway, member, _ int) uint32 {
		return uint32(pingsPerSecond / 2 * countIf((gateway%testZoneCount == 0) != (member%testZoneCount == 0)))
	})
	if !slices.Equal(expected, actual) {
		return fmt.Errorf("gateway_count=%d member_count=%d: the slow members are %v, expected %v", gatewayCount, memberCount, actual, expected)
	}
	return nil
}

// No member has most of its observers in one zone (bugs 1371 and 1762).
func TestMembersOfALossyZoneAreSlow(t *testing.T) {
	for _, testCase := range []struct{ gatewayCount, memberCount int }{{3, 9}, {6, 6}, {9, 6}, {15, 12}, {40, 24}, {300, 24}} {
		require.NoError(t, checkLossyZone(t, testCase.gatewayCount, testCase.memberCount))
	}
}

func TestMembersOfALossyZoneWithThreeOfSevenGatewaysAreSlow(t *testing.T) {
	knownissue.Check(t, 1800, checkLossyZone(t, 7, 6))
}

// The answers after one stall of member 0 arrive within two seconds (bug 1760).
func TestOneStallBesideALossyGatewayIsNotSlowness(t *testing.T) {
	require.Empty(t, listSlowIndexes(t, newZonedDraft(5), 3, func(gateway, member, second int) uint32 {
		return uint32(5*countIf(gateway == 0) + 4*countIf(member == 0 && second/2 == 1))
	}))
}

// Two of five gateways find every member late (bug 1761).
func TestMemberRecoversBesideLossyGateways(t *testing.T) {
	draft := newZonedDraft(5)
	draft.SetSlow(1, true, 1)
	draft.ClusterTime = draft.ClusterTime.Add(firstSlowPeriod)
	require.Empty(t, listSlowIndexes(t, draft, 5, func(gateway, _, _ int) uint32 { return uint32(5 * countIf(gateway < 2)) }))
}
