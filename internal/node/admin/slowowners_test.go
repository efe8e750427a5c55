package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/knownissue"
)

// markSlow moves the shards of the first count members to the last one.
func (f *fixture) markSlow(count int) {
	members := f.controller.Members
	receiver := &members[len(members)-1]
	for index := range count {
		members[index].Member.Slow, members[index].ShardCount = true, 0
	}
	for id := range count * shardsPerOwner {
		f.controller.Shards[id].Owner = receiver.Member.Incarnation
		receiver.ShardCount++
	}
}

func TestFewSlowOwnersWithoutShardsLeaveAClusterSettledButNotHealthy(t *testing.T) {
	for _, testCase := range []struct {
		metadataCount, slowCount int
		isSettled                bool
	}{{100, 8, true}, {100, 20, true}, {100, 21, false}, {5, 1, true}, {3, 1, false}} {
		f := newFixture(t, shape{3, testCase.metadataCount, 3, 3, 3})
		f.markSlow(testCase.slowCount)
		status := f.buildStatus()
		require.False(t, status.Healthy)
		require.Equal(t, testCase.isSettled, status.IsSettled(), "%+v: %s", testCase, status.FormatProblems())
	}
}

func TestSlowOwnerThatHoldsShardsOrHasStoppedIsNotSettled(t *testing.T) {
	f := newFixture(t, shape{3, 100, 3, 3, 3})
	f.controller.Members[0].Member.Slow = true
	require.False(t, f.buildStatus().IsSettled())
	f.markSlow(1)
	f.stopNodes("metadata-1")
	require.False(t, f.buildStatus().IsSettled())
}

func TestPlannedMoveAmongManyOwnersLeavesAClusterSettled(t *testing.T) {
	f := newFixture(t, shape{3, 100, 3, 3, 3})
	require.True(t, f.buildStatus().IsSettled())
	f.controller.Shards[0].Releasing = true
	var violation error
	if status := f.buildStatus(); !status.IsSettled() {
		violation = fmt.Errorf("status --wait does not return while a healthy owner releases one shard: %s", status.FormatProblems())
	}
	knownissue.Check(t, 1780, violation)
}
