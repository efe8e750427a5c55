package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

func TestUtilizationExplainsLatePingsOnlyBesideAHigherRequestRate(t *testing.T) {
	peers := memberLoad{count: 9, utilization: 0.4}
	for name, testCase := range map[string]struct {
		latePercent  int
		requestRates []float64
		expected     int
	}{
		"the rate of its peers":   {20, []float64{1000, 1100}, 1},
		"few late pings":          {10, []float64{1000, 1000}, 0},
		"a higher rate":           {70, []float64{1000, 1300}, 0},
		"no answer to the poll":   {70, []float64{1000}, 0},
		"no request on any owner": {70, []float64{0, 0}, 0},
	} {
		loads := []memberLoad{peers, {count: 1, latePercent: testCase.latePercent, utilization: 0.8}}
		require.Equal(t, []int{0, testCase.expected}, countSlowMembers(loads, testCase.requestRates...), name)
	}
}

func TestRelapsesExpireWhileAMemberIsNotSlow(t *testing.T) {
	member := clustermap.Member{SlowCount: maxSlowPeriodDoublings + 1, SlowChangedAt: 5000}
	for elapsed, expected := range map[time.Duration]uint8{0: 6, 59 * time.Second: 6, 3 * time.Minute: 4, 20 * time.Minute: 0, 1000 * time.Hour: 0} {
		require.Equal(t, expected, countRelapses(member.SlowChangedAt.Add(elapsed), member), elapsed)
	}
}
