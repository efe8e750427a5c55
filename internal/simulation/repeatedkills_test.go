package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/knownissue"
)

// handoffTracker finds the latest kill that started or interrupted the handoff of each shard. P5's limit applies from then.
type handoffTracker struct {
	*placementFixture
	// killedAt has the time of each incarnation's kill, or of a later kill of the controller that had to seal it.
	killedAt  map[clustermap.IncarnationID]time.Duration
	startedAt map[clustermap.ShardID]time.Duration
}

func (h *handoffTracker) killNode(n *node) {
	if n.metadata != nil {
		h.killedAt[n.metadata.Server.GetReport().Incarnation] = h.Now()
		for _, member := range h.maps.latest.Members {
			if h.killedAt[member.Incarnation] > 0 && n.metadata.Controller.IsLeading() {
				h.killedAt[member.Incarnation] = h.Now()
			}
		}
	}
	n.process.Crash()
}

// measureWait returns the time since waitingSince, or since the start of the shard's latest handoff if that is later.
func (h *handoffTracker) measureWait(shard clustermap.ShardID, waitingSince time.Duration) time.Duration {
	h.startedAt[shard] = max(h.startedAt[shard], h.killedAt[h.maps.latest.Shards[shard].Owner])
	return h.Now() - max(waitingSince, h.startedAt[shard])
}

// A takeover on these saturated CPUs lasts longer than the interval between kills, so one write can wait through several handoffs (bug 1109).
func TestRepeatedKillsOfBusyMetadataServersKeepP5(t *testing.T) {
	const shardCount = 12
	runPlacementTest(t, newNetworkedScenario(3, shardCount), func(f *placementFixture) {
		f.useNetworkLatency()
		f.limitCPU(roleMetadata)
		handoffs := handoffTracker{f, map[clustermap.IncarnationID]time.Duration{}, map[clustermap.ShardID]time.Duration{}}
		succeededAt := slices.Repeat([]time.Duration{f.Now()}, shardCount)
		var longestWait, longestOutage, longestWrite time.Duration
		stop := f.startLoad(2*time.Millisecond, func(*client) {
			key, startedAt := f.generateName(coldPrefix), f.Now()
			shard := f.getShardID(key)
			longestOutage = max(longestOutage, handoffs.measureWait(shard, succeededAt[shard]))
			if f.putDiskObject(mainBucket, key) == nil {
				longestOutage, succeededAt[shard] = max(longestOutage, handoffs.measureWait(shard, succeededAt[shard])), f.Now()
			}
			longestWait, longestWrite = max(longestWait, handoffs.measureWait(shard, startedAt)), max(longestWrite, f.Now()-startedAt)
		})
		for range 8 {
			killed := chooseOne(f.GetRandom(), f.listNodes(roleMetadata)...)
			handoffs.killNode(killed)
			f.Sleep(time.Second)
			f.startNode(killed)
			f.Sleep(time.Second)
		}
		stop()
		require.True(t, f.WaitUntil(recoveryTimeout, func() bool { return f.runningCount == 0 }))
		for shard := range clustermap.ShardID(shardCount) {
			require.Greater(t, succeededAt[shard], handoffs.startedAt[shard], "shard=%d has served no write since its last handoff", shard)
		}
		t.Logf("longest_wait=%v longest_outage=%v longest_write=%v", longestWait, longestOutage, longestWrite)
		require.Less(t, longestWrite, 13*time.Second, "a gateway holds a write for at most 12 s, through any number of handoffs")
		require.LessOrEqual(t, max(longestWait, longestOutage), maxOutage)
		var violation error
		if longestWrite > maxOutage {
			violation = fmt.Errorf("a write waited %v through several handoffs", longestWrite)
		}
		t.Cleanup(func() { knownissue.Report(t, 1109, violation) })
	})
}
