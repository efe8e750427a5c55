package collector

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/metadata/usage"
)

// The map is always one handoff ahead of the second owner's report.
func TestOwnersGetBucketSizesWhileShardsKeepMoving(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		c.changeMap(func(draft *clustermap.Map) { draft.Shards[1].Epoch++ })
		c.fillVolume(10)
		c.Sleep(3 * time.Second)
		require.Equal(t, []usage.BucketSize{{Bucket: testBucket, ByteCount: 10 * objectBytes}}, c.owners[0].bucketSizes)
		clear(c.owners[1].entries)
		c.Sleep(3 * time.Second)
		require.Equal(t, []usage.BucketSize{{Bucket: testBucket, ByteCount: 5 * objectBytes}}, c.owners[0].bucketSizes)
	})
}

func TestSizeTableCountsTheLatestOwnerOfEachShardOnce(t *testing.T) {
	table := sizeTable{totals: map[clustermap.BucketID]int64{}}
	current := &clustermap.Map{Shards: make([]clustermap.Shard, 2), Buckets: []clustermap.Bucket{{ID: testBucket}}}
	recordSize := func(shard reportedShard, byteCount int64, receivedAt time.Duration) {
		table.recordReport(&sizeReport{Shards: []reportedShard{shard}, ShardSizes: [][]usage.BucketSize{{{Bucket: testBucket, ByteCount: byteCount}}}}, receivedAt)
	}
	recordSize(reportedShard{ID: 1, Epoch: 1}, 10, time.Second)
	_, isComplete := table.listTotals(current, 0)
	require.False(t, isComplete, "shard 0 has no report")

	recordSize(reportedShard{ID: 0, Epoch: 1}, 1, time.Second)
	recordSize(reportedShard{ID: 1, Epoch: 2}, 20, 2*time.Second)
	recordSize(reportedShard{ID: 1, Epoch: 1}, 30, 3*time.Second)
	totals, _ := table.listTotals(current, time.Second)
	require.Equal(t, []usage.BucketSize{{Bucket: testBucket, ByteCount: 21}}, totals)
	_, isComplete = table.listTotals(current, 2*time.Second)
	require.False(t, isComplete, "the report of shard 0 has expired")
}

// A quota is overshot by the writes between two reports. The sleep stands for counting the groups of 1,000 buckets.
func TestEarlyReportsAreNotDelayedByManyBuckets(t *testing.T) {
	const countDuration = 50 * time.Millisecond
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		owner := c.owners[0]
		owner.beforeCount = func() { c.Sleep(countDuration) }
		c.Sleep(3 * time.Second)
		for objectCount := int64(1); objectCount <= 2; objectCount++ {
			owner.putEntry(c.uploadBody(fmt.Sprint(objectCount)))
			owner.requestReport()
			startTime := c.Now()
			require.True(t, c.WaitUntil(time.Minute, func() bool { return owner.bucketSizes[0].ByteCount == objectCount*objectBytes }))
			require.LessOrEqual(t, c.Now()-startTime, 4*countDuration)
		}
	})
}

func TestPartialReportChangesOnlyItsBuckets(t *testing.T) {
	table := sizeTable{totals: map[clustermap.BucketID]int64{}}
	current := &clustermap.Map{Shards: make([]clustermap.Shard, 1), Buckets: []clustermap.Bucket{{ID: 1}, {ID: 2}, {ID: 3}}}
	const absent = -1
	for index, step := range []struct {
		epoch                clustermap.Version
		isPartial            bool
		byteCounts, expected []int64
	}{
		{1, true, []int64{absent, 5, absent}, nil},
		{1, false, []int64{10, absent, 30}, []int64{10, 0, 30}},
		{2, true, []int64{0, 20, absent}, []int64{0, 20, 30}},
		{2, true, []int64{0, 20, absent}, []int64{0, 20, 30}},
		{1, false, []int64{10, absent, 30}, []int64{0, 20, 30}},
		{2, false, []int64{absent, 21, absent}, []int64{0, 21, 0}},
	} {
		listSizes := func(byteCounts []int64) (sizes []usage.BucketSize) {
			for index, byteCount := range byteCounts {
				if byteCount != absent {
					sizes = append(sizes, usage.BucketSize{Bucket: current.Buckets[index].ID, ByteCount: byteCount})
				}
			}
			return sizes
		}
		table.recordReport(&sizeReport{Shards: []reportedShard{{Epoch: step.epoch}}, ShardSizes: [][]usage.BucketSize{listSizes(step.byteCounts)}, IsPartial: step.isPartial}, 0)
		totals, _ := table.listTotals(current, 0)
		require.Equal(t, listSizes(step.expected), totals, "step %d", index)
	}
}

func TestLongRecountDoesNotDelayTheSizesOfAMovedShard(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		owner := c.owners[1]
		owner.recount = func() { c.Sleep(time.Minute) }
		c.Sleep(3 * time.Second)
		owner.isUncounted = true
		owner.putEntry(c.uploadBody("key"))
		c.Sleep(4 * time.Second)
		require.Equal(t, []usage.BucketSize{{Bucket: testBucket, ByteCount: objectBytes}}, c.owners[0].bucketSizes)
	})
}

// Restarts may replace the controller every second, and each new process holds its writes until it has totals.
func TestNewControllerGetsTheSizesOfOpenedShardsAtOnce(t *testing.T) {
	for phase := range 4 {
		runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
			c.fillVolume(10)
			c.Sleep(3*time.Second + time.Duration(phase)*time.Second/4)
			moved, waiting := c.owners[0], c.owners[1]
			moved.isUncounted = true
			c.changeMap(func(draft *clustermap.Map) { draft.Controller, draft.Shards[0].Epoch = 2, 2 })
			c.Sleep(100 * time.Millisecond)
			moved.status.Epoch, waiting.bucketSizes = 2, nil
			c.Sleep(250 * time.Millisecond)
			waiting.requestReport()
			c.Sleep(150 * time.Millisecond)
			require.Equal(t, []usage.BucketSize{{Bucket: testBucket, ByteCount: 10 * objectBytes}}, waiting.bucketSizes, "phase %d", phase)
		})
	}
}

// Owner 0 runs the controller. After the pause, it handles a report that was read before the deletion.
func TestRefusalsReflectSpaceThatWasFreedDuringAPause(t *testing.T) {
	for pausedIndex := range 2 {
		runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
			c.fillVolume(10)
			c.Sleep(10 * time.Second)
			c.owners[pausedIndex].process.Pause()
			c.owners[1].requestReport()
			c.Sleep(20 * time.Millisecond)
			clear(c.owners[1].entries)
			c.owners[1].beforeCount = func() { c.Sleep(100 * time.Millisecond) }
			c.Sleep(2 * time.Second)
			require.True(t, c.owners[1-pausedIndex].isRefusalDeferred(), "pausedIndex=%d", pausedIndex)
			c.owners[pausedIndex].process.Resume()
			require.True(t, c.WaitUntil(time.Second, func() bool {
				c.owners[0].requestReport()
				return !c.owners[0].isRefusalDeferred()
			}))
			require.EqualValues(t, 5*objectBytes, c.owners[0].bucketSizes[0].ByteCount, "pausedIndex=%d", pausedIndex)
		})
	}
}

// A third server starts when the paused owner's report has expired, so it gets only the estimate of the controller's server.
func TestStartingServerDefersRefusalsUntilItHasRecentTotals(t *testing.T) {
	options := GetDefaultOptions()
	options.Interval, options.CallTimeout = time.Second, time.Second
	runFakeCluster(t, options, func(c *fakeCluster) {
		c.Sleep(10 * time.Second)
		c.owners[1].process.Pause()
		c.Sleep(3 * time.Second)
		process := c.StartProcess("started")
		started := &fakeOwner{watcher: clustermaptest.NewWatcher(process, c.current), process: process, isUncounted: true}
		startSizeReporter(&environment{ctx: t.Context(), options: options, Dependencies: Dependencies{
			Endpoint: process.GetEndpoint(), Watcher: started.watcher, Owner: started, Name: "started", Logger: slog.New(slog.DiscardHandler),
		}})
		c.Sleep(time.Second)
		require.True(t, c.owners[0].isRefusalDeferred())
		require.True(t, started.isRefusalDeferred())
		require.False(t, c.WaitUntil(30*time.Second, func() bool { return !started.isRefusalDeferred() }))
		c.owners[1].process.Resume()
		require.True(t, c.WaitUntil(3*time.Second, func() bool { return !started.isRefusalDeferred() }))
	})
}

// Bug 403. Owner 0 runs the planner.
func TestRefusalsReflectSpaceThatWasFreedDuringALongOutage(t *testing.T) {
	for pausedIndex := range 2 {
		runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
			c.fillVolume(10)
			c.Sleep(3 * time.Second)
			paused, other := c.owners[pausedIndex], c.owners[1-pausedIndex]
			paused.process.Pause()
			clear(paused.entries)
			c.Sleep(maxTotalsAge)
			isRefusing := func() bool { return !other.isRefusalDeferred() }
			require.False(t, c.WaitUntil(time.Minute, isRefusing), "pausedIndex=%d", pausedIndex)
			paused.process.Resume()
			require.True(t, c.WaitUntil(3*time.Second, isRefusing), "pausedIndex=%d", pausedIndex)
			require.EqualValues(t, 5*objectBytes, other.bucketSizes[0].ByteCount, "pausedIndex=%d", pausedIndex)
		})
	}
}

// Full reports are 4 s apart, and the map is always one handoff ahead of the second owner's report.
func TestSlowCountsAndHandoffsDeferRefusalsOnlyUntilTheNextReport(t *testing.T) {
	const countDuration = 400 * time.Millisecond
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		c.changeMap(func(draft *clustermap.Map) { draft.Shards[1].Epoch++ })
		c.owners[1].beforeCount = func() { c.Sleep(countDuration) }
		c.Sleep(3 * time.Second)
		for range 200 {
			if c.Sleep(100 * time.Millisecond); c.owners[0].isRefusalDeferred() {
				c.owners[0].requestReport()
				c.Sleep(20 * time.Millisecond)
				require.False(t, c.owners[0].isRefusalDeferred(), "time=%v", c.Now())
			}
		}
	})
}
