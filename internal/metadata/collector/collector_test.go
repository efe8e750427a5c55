package collector

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

func TestMostlyDeadVolumesAreCollected(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		dead, mostlyDead, mostlyLive := c.fillSealedVolume(0), c.fillSealedVolume(60), c.fillSealedVolume(70)
		c.waitForRemoval(dead)
		c.waitForRemoval(mostlyDead)
		c.requireLastingState(mostlyLive, clustermap.VolumeSealed)
		statistics := c.owners[0].collector.GetStatistics()
		require.EqualValues(t, 2, statistics.RemovedVolumeCount)
		require.EqualValues(t, 30*objectBytes, statistics.RelocatedBytes)
		require.EqualValues(t, 130*objectBytes, statistics.LiveBytes)
		require.EqualValues(t, 160*objectBytes, statistics.StoredBytes)

		c.Sleep(5 * time.Minute)
		require.Equal(t, statistics, c.owners[0].collector.GetStatistics(), "an unchanged store is not scanned")
	})
}

func TestIdleOpenVolumeIsCollected(t *testing.T) {
	options := GetDefaultOptions()
	options.MinOpenGarbageBytes = 150 * objectBytes
	runFakeCluster(t, options, func(c *fakeCluster) {
		id := c.fillVolume(0)
		c.requireLastingState(id, clustermap.VolumeOpen)
		for range 10 {
			c.fillVolume(10)
			c.Sleep(options.GracePeriod / 2)
			require.Equal(t, id, c.getOpenVolume(), "a volume that grows stays open")
		}
		c.waitForRemoval(id)
	})
}

func TestRemovalWaitsForOwnerWithStaleMap(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		late := c.uploadBody("late")
		id := c.sealOpenVolume()
		c.owners[1].isMapStale = true
		c.changeMap(func(draft *clustermap.Map) {
			draft.Volumes[0].State, draft.Volumes[0].ChangedAt = clustermap.VolumeCondemned, draft.Version
		})
		c.requireLastingState(id, clustermap.VolumeCondemned)
		c.owners[1].putEntry(late)
		c.owners[1].isMapStale = false
		c.waitForRemoval(id)
	})
}

func TestRemovalWaitsForEveryShard(t *testing.T) {
	faults := map[string]func(c *fakeCluster) (undo func()){
		"failing scans": func(c *fakeCluster) func() {
			c.owners[1].afterSnapshot = func() error { return errors.New("the owner is fenced") }
			return func() { c.owners[1].afterSnapshot = nil }
		},
		"partition": func(c *fakeCluster) func() {
			c.BlockLink("metadata-1", "metadata-0")
			return func() { c.UnblockLink("metadata-1", "metadata-0") }
		},
		"new epoch": func(c *fakeCluster) func() {
			c.changeMap(func(draft *clustermap.Map) { draft.Shards[1].Epoch = draft.Version })
			return func() { c.owners[1].status.Epoch = c.current.Shards[1].Epoch }
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
				id := c.fillSealedVolume(10)
				c.waitForState(id, clustermap.VolumeCondemned)
				undo := injectFault(c)
				c.requireLastingState(id, clustermap.VolumeCondemned)
				undo()
				c.waitForRemoval(id)
			})
		})
	}
}

func TestCollectionResumesUnderNewController(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		id := c.fillSealedVolume(10)
		c.waitForState(id, clustermap.VolumeCondemned)
		c.changeMap(func(draft *clustermap.Map) { draft.Controller = 2 })
		c.waitForRemoval(id)
		require.EqualValues(t, 1, c.owners[1].collector.GetStatistics().RemovedVolumeCount)
	})
}

func TestUnreadablePieceKeepsOnlyItsVolume(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		damaged, intact := c.fillSealedVolume(10), c.fillSealedVolume(10)
		c.unreadable = object.Piece{Volume: damaged, Length: objectBytes}
		c.waitForRemoval(intact)
		c.requireLastingState(damaged, clustermap.VolumeCondemned)
		c.unreadable = object.Piece{}
		c.waitForRemoval(damaged)
	})
}

func TestVolumeOfUnfinishedUploadIsNotCondemned(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		id := c.fillSealedVolume(0)
		ctx, abandonUpload := context.WithCancel(context.Background())
		StartUploadReports(ctx, c.StartProcess("gateway").GetEndpoint(), c.owners[0].watcher,
			func() []clustermap.VolumeID { return []clustermap.VolumeID{id} }, GetDefaultOptions(), slog.New(slog.DiscardHandler))
		c.requireLastingState(id, clustermap.VolumeSealed)
		abandonUpload()
		c.waitForRemoval(id)
	})
}

func TestRelocationIsThrottledAndDeadestVolumeIsFirst(t *testing.T) {
	options := GetDefaultOptions()
	options.RelocationBytesPerSecond, options.RelocationBacklogBytes = minRelocationCostBytes/4, 1
	runFakeCluster(t, options, func(c *fakeCluster) {
		second, first := c.fillSealedVolume(50), c.fillSealedVolume(40)
		c.waitForState(first, clustermap.VolumeCondemned)
		condemnedAt := c.current.ClusterTime
		require.Equal(t, clustermap.VolumeSealed, c.current.FindVolume(second).State)
		c.waitForRemoval(first)
		require.GreaterOrEqual(t, c.current.ClusterTime, condemnedAt.Add(20*4*time.Second))
		c.waitForRemoval(second)
	})
}

func TestSlowCopiesLengthenThePause(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		const copyDuration = 200 * time.Millisecond
		owner := c.owners[0]
		c.beforeOpen = func() { c.Sleep(copyDuration) }
		entry := c.uploadBody("key")
		owner.putEntry(entry)
		tasks, start := newBatch(owner.collector), c.Now()
		tasks.appendTask(task{entry: entry, piece: entry.Object.Pieces[0]})
		tasks.executeTasks()
		require.EqualValues(t, objectBytes, owner.collector.GetStatistics().RelocatedBytes)
		require.InDelta(t, 4*copyDuration, c.Now()-start, float64(copyDuration/10))
	})
}

func setLifecycleRules(c *fakeCluster, rules ...clustermap.LifecycleRule) {
	c.changeMap(func(draft *clustermap.Map) { draft.Buckets[0].LifecycleRules = rules })
}

func TestUnchangedShardExpiresObjectsOnTime(t *testing.T) {
	options := GetDefaultOptions()
	options.DayLength = time.Minute
	runFakeCluster(t, options, func(c *fakeCluster) {
		owner := c.owners[1]
		owner.putEntry(c.uploadBody("cache/a"))
		owner.putEntry(c.uploadBody("release/a"))
		c.Sleep(options.DayLength)
		setLifecycleRules(c, clustermap.LifecycleRule{Enabled: true, Prefix: "cache/", ExpirationDays: 3})
		require.True(t, c.WaitUntil(time.Hour, func() bool { return len(owner.entries) < 2 }))
		require.InDelta(t, (3*options.DayLength + 2*options.Interval).Milliseconds(), int64(c.current.ClusterTime), float64(2*options.Interval.Milliseconds()))
		require.Contains(t, owner.entries, "release/a")

		c.changeMap(func(draft *clustermap.Map) { draft.Buckets = nil })
		require.True(t, c.WaitUntil(time.Minute, func() bool { return len(owner.entries) == 0 }), "entries of a deleted bucket are dropped")
	})
}

func TestRuleRemovedDuringScanExpiresNothing(t *testing.T) {
	options := GetDefaultOptions()
	options.DayLength = time.Second
	runFakeCluster(t, options, func(c *fakeCluster) {
		owner := c.owners[1]
		owner.putEntry(c.uploadBody("a"))
		c.Sleep(time.Minute)
		setLifecycleRules(c, clustermap.LifecycleRule{Enabled: true, ExpirationDays: 1})
		owner.afterSnapshot = func() error { setLifecycleRules(c); return nil }
		c.Sleep(time.Minute)
		require.Empty(t, c.current.Buckets[0].LifecycleRules)
		require.Contains(t, owner.entries, "a")
	})
}

func TestGetExpiryTime(t *testing.T) {
	const day, margin, writtenAt = 24_000, 1000, 5
	current := &clustermap.Map{NextBucketID: 3, Buckets: []clustermap.Bucket{{ID: 1, LifecycleRules: []clustermap.LifecycleRule{
		{Enabled: true, Prefix: "a", ExpirationDays: 7, AbortUploadDays: 1},
		{Enabled: true, Prefix: "ab", ExpirationDays: 2},
		{Enabled: false, Prefix: "b", ExpirationDays: 1},
		{Enabled: true, Prefix: "c", ExpirationDays: math.MaxInt32},
	}}}}
	for _, test := range []struct {
		name     string
		entry    metadatarpc.Entry
		expected clustermap.ClusterTime
	}{
		{"one rule", metadatarpc.Entry{Bucket: 1, Key: "a"}, writtenAt + 7*day + margin},
		{"earliest rule", metadatarpc.Entry{Bucket: 1, Key: "abc"}, writtenAt + 2*day + margin},
		{"disabled rule", metadatarpc.Entry{Bucket: 1, Key: "b"}, noExpiry},
		{"largest day count", metadatarpc.Entry{Bucket: 1, Key: "c"}, writtenAt + math.MaxInt32*day + margin},
		{"upload", metadatarpc.Entry{Bucket: 1, Key: "abc", UploadID: "u"}, writtenAt + day + margin},
		{"upload without an abort rule", metadatarpc.Entry{Bucket: 1, Key: "c", UploadID: "u"}, noExpiry},
		{"part", metadatarpc.Entry{Bucket: 1, Key: "a", UploadID: "u", PartNumber: 1}, noExpiry},
		{"deleted bucket", metadatarpc.Entry{Bucket: 2, Key: "a", UploadID: "u"}, 0},
		{"bucket newer than the map", metadatarpc.Entry{Bucket: 3, Key: "a"}, noExpiry},
	} {
		test.entry.Object.WrittenAt = writtenAt
		require.Equal(t, test.expected, getExpiryTime(current, &test.entry, day*time.Millisecond), test.name)
	}
}
