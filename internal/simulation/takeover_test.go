package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/simulation/simulator"
)

// takeoverRoundTrip is the mean round trip of every link in measureTakeover. A backend call on loaded machines takes about as long.
const takeoverRoundTrip = 50 * time.Millisecond

// takeoverResult holds the times from an owner's fault until the end of each stage, and the longest request.
type takeoverResult struct {
	assigned, opened, longestRequest time.Duration
}

// measureTakeover injects a fault into an owner that has a long log and many filters, and one shard for each other member.
func measureTakeover(t *testing.T, inject func(*simulator.Process)) (result takeoverResult) {
	const memberCount, createInterval = 8, 4 * time.Millisecond
	scenario := Scenario{
		BackendModel: backend.ModelOrdered, BackendCount: 3, GatewayCount: 2, MetadataCount: memberCount, StorageCount: 3, Options: role.GetDefaultOptions(),
	}
	scenario.Options.Controller.ShardCount, scenario.Options.Metadata.Index.SegmentEntryCount = memberCount*(memberCount-1), 16
	runScaleTest(t, scenario, 0, func(f *scaleFixture) {
		before := f.maps.latest
		failed := before.Members[slices.IndexFunc(before.Members, func(member clustermap.Member) bool { return member.Incarnation != before.Controller })].Incarnation
		failedNode, bucket := f.findMemberNode(failed), before.FindBucketByName(mainBucket).ID
		f.DegradeLinks(simulator.Degradation{Delay: takeoverRoundTrip * 2 / 5, Jitter: takeoverRoundTrip / 5})
		isAffected := func(key string) bool { return before.Shards[before.GetShardID(bucket, key)].Owner == failed }
		f.startSelectedCreates(createInterval, isAffected)
		f.Sleep(14 * time.Second)
		// The backlog's share of a gate depends on the successor's other requests, which need no history.
		f.startSelectedCreates(createInterval/(memberCount-1), func(key string) bool { return !isAffected(key) })
		f.Sleep(time.Second)

		faultTime := f.Now()
		inject(failedNode.process)
		f.nodes, f.longestRequest = slices.DeleteFunc(f.nodes, func(n *node) bool { return n == failedNode }), 0
		measureStage := func(hasEnded func() bool) time.Duration {
			for ; !hasEnded(); f.Sleep(time.Millisecond) {
				require.Less(t, f.Now()-faultTime, outageLimit)
			}
			return f.Now() - faultTime
		}
		result.assigned = measureStage(func() bool { return f.maps.latest.FindMember(failed) == nil })
		result.opened = measureStage(func() bool { return f.checkShardsOpened() == nil })
		f.Sleep(time.Second)
		f.stopCreates()
		result.longestRequest = f.longestRequest
	})
	return result
}

func TestSuccessorsServeSoonAfterTheSealOverSlowLinks(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*simulator.Process){"crash": (*simulator.Process).Crash, "pause": (*simulator.Process).Pause} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := measureTakeover(t, inject)
			t.Logf("the shards were assigned after %v and open after %v, and the longest request took %v", result.assigned, result.opened, result.longestRequest)
			// A successor reads the map in two round trips, possibly after an earlier read, and commits its checkpoint in three.
			require.Less(t, result.opened-result.assigned, 8*takeoverRoundTrip)
		})
	}
}
