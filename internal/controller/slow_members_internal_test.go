package controller

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

// memberLoad describes count members with the same pings and utilization.
type memberLoad struct {
	count, latePercent int
	utilization        float64
	isSlow             bool
}

// countSlowMembers returns how many members of each of loads are slow after one decision. requestRates has the rate of each member of the first loads.
func countSlowMembers(loads []memberLoad, requestRates ...float64) []int {
	draft, loadIndexes := clustermap.NewDraft(&clustermap.Map{}), map[clustermap.IncarnationID]int{}
	policy := slowMemberPolicy{
		summaries: map[clustermap.IncarnationID]latencySummary{}, logger: slog.New(slog.DiscardHandler),
		getUtilization: func(member clustermap.IncarnationID) float64 { return loads[loadIndexes[member]].utilization },
		requestRates:   map[clustermap.IncarnationID]float64{},
	}
	for loadIndex, load := range loads {
		for range load.count {
			incarnation := clustermap.IncarnationID(len(draft.Members) + 1)
			draft.AddMember(clustermap.Node{Name: fmt.Sprint("metadata-", incarnation)}, incarnation)
			draft.SetSlow(incarnation, load.isSlow, 0)
			if loadIndex < len(requestRates) {
				policy.requestRates[incarnation] = requestRates[loadIndex]
			}
			summary := latencySummary{pingWindow: pingWindow{total: pingBucket{answeredCount: 100, lateCount: load.latePercent}}}
			for second := range summary.seconds {
				summary.seconds[second] = summary.total
			}
			summary.observers = []pingWindow{summary.pingWindow}
			policy.summaries[incarnation], policy.candidates, loadIndexes[incarnation] = summary, append(policy.candidates, incarnation), loadIndex
		}
	}
	policy.updateMembers(draft)
	counts := make([]int, len(loads))
	for _, member := range draft.Members {
		counts[loadIndexes[member.Incarnation]] += countIf(member.Slow)
	}
	return counts
}

func TestMemberIsSlowOnlyIfTheMoveHelpsAndTheOthersHaveRoom(t *testing.T) {
	for name, testCase := range map[string]struct {
		loads    []memberLoad
		expected []int
	}{
		"late because of uniform load":      {[]memberLoad{{14, 0, 0.5, false}, {10, 10, 0.5, false}}, []int{0, 0}},
		"saturated beside idle members":     {[]memberLoad{{5, 0, 0.1, false}, {1, 100, 1, false}}, []int{0, 0}},
		"packet loss without load":          {[]memberLoad{{5, 0, 0.01, false}, {1, 5, 0.01, false}}, []int{0, 1}},
		"delayed under load":                {[]memberLoad{{23, 2, 0.75, false}, {1, 100, 0.75, false}}, []int{0, 1}},
		"delayed, and no room":              {[]memberLoad{{2, 0, 0.6, false}, {1, 100, 0.6, false}}, []int{0, 0}},
		"room for some of the delayed":      {[]memberLoad{{14, 0, 0.7, false}, {7, 90, 0.7, false}, {3, 100, 0.7, false}}, []int{0, 1, 3}},
		"an emptied member's load counts":   {[]memberLoad{{3, 0, 0.55, false}, {1, 100, 0.55, true}, {1, 100, 0.55, false}}, []int{0, 1, 0}},
		"the receivers are busy":            {[]memberLoad{{5, 0, 0.9, false}, {1, 100, 0, true}}, []int{0, 1}},
		"the receivers have been saturated": {[]memberLoad{{5, 0, 0.99, false}, {1, 100, 0, true}}, []int{0, 0}},
		"the last member":                   {[]memberLoad{{1, 100, 0, true}}, []int{0}},
	} {
		require.Equal(t, testCase.expected, countSlowMembers(testCase.loads), name)
	}
}

func TestOneStallAmongUniformlyLatePingsIsNotSlowness(t *testing.T) {
	var table latencyTable
	for second := range time.Duration(latencyWindowSeconds) {
		stalledCount := uint32(95 * countIf(second == 3))
		table.recordPings("gateway", []controllerrpc.PingCounts{{Member: 1, AnsweredCount: 100, LateCount: 1 + stalledCount}, {Member: 2, AnsweredCount: 100, LateCount: 1}}, second*time.Second)
	}
	policy := slowMemberPolicy{summaries: table.summarizeWindow((latencyWindowSeconds - 1) * time.Second), getUtilization: func(clustermap.IncarnationID) float64 { return 0 }}
	require.False(t, policy.isSlow(1, getMedianLateRatio([]clustermap.IncarnationID{1, 2}, policy.summaries)))
}

func TestUtilizationCoversTheWindowOfThePings(t *testing.T) {
	var meter utilizationMeter
	for second := range time.Duration(20) {
		require.InDelta(t, min(second, 1), meter.recordSample(second*time.Second, second*time.Second), 1e-9)
	}
	require.InDelta(t, 0.75, meter.recordSample(21*time.Second, 19*time.Second), 1e-9)
}
