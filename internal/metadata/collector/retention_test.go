package collector

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/metadata"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/metadata/usage"
	"tenure/internal/object"
)

const hour = clustermap.ClusterTime(3_600_000)

// applyToMap returns the map after one round of the bucket planner.
func applyToMap(current *clustermap.Map, change retentionChange) *clustermap.Map {
	draft := clustermap.NewDraft(current)
	change.options = new(GetDefaultOptions())
	change.applyChange(draft)
	return &draft.Map
}

func newRule(prefix string, dayCount int32) clustermap.LifecycleRule {
	return clustermap.LifecycleRule{Enabled: true, Prefix: prefix, ExpirationDays: dayCount}
}

func TestCutoffsFollowTheRulesAndNeverFall(t *testing.T) {
	const now = 100 * 24 * hour
	current := applyToMap(&clustermap.Map{ClusterTime: now, Buckets: []clustermap.Bucket{{ID: 1, LifecycleRules: []clustermap.LifecycleRule{
		newRule("a", 7), newRule("ab", 2), newRule("ab", 3), {Prefix: "disabled", ExpirationDays: 1}, newRule("long", math.MaxInt32),
	}}}}, retentionChange{})
	requireAge := func(key string, age clustermap.ClusterTime) {
		cutoff, _ := clustermap.GetCutoff(current, 1, key)
		require.LessOrEqual(t, cutoff, now-age-hour, key)
		require.Greater(t, cutoff, now-(age+hour)*65/64, key)
	}
	requireAge("a", 7*24*hour)
	requireAge("abc", 2*24*hour)
	for _, key := range []string{"disabled", "long", "other"} {
		cutoff, _ := clustermap.GetCutoff(current, 1, key)
		require.Zero(t, cutoff, key)
	}
	require.Equal(t, []clustermap.VolumeClass{clustermap.ClassExpiring, clustermap.ClassExpiring + 1, clustermap.ClassStable},
		[]clustermap.VolumeClass{current.GetVolumeClass(1, "abc"), current.GetVolumeClass(1, "a"), current.GetVolumeClass(1, "other")})

	current.Buckets[0].LifecycleRules = []clustermap.LifecycleRule{newRule("a", 30)}
	current.ClusterTime += 24 * hour
	current = applyToMap(current, retentionChange{})
	requireAge("a", 7*24*hour)
	requireAge("abc", 2*24*hour)
	require.Len(t, current.Buckets[0].Retention.Groups, 2, "a group that covers nothing is removed at once")
	require.False(t, current.ListUsedClasses()[clustermap.ClassExpiring+1])
}

func TestInactiveGroupsAreRemovedOnlyOnceTheyAreCleared(t *testing.T) {
	bucket := clustermap.Bucket{ID: 1}
	for number := range 20 {
		bucket.Retention.Groups = append(bucket.Retention.Groups, clustermap.Group{Prefix: fmt.Sprintf("%032d", number), Cutoff: clustermap.ClusterTime(1 + number)})
	}
	current := applyToMap(&clustermap.Map{ClusterTime: hour, Buckets: []clustermap.Bucket{bucket}}, retentionChange{})
	require.Equal(t, bucket, current.Buckets[0])
	due := listDueGroups(current)
	require.Len(t, due, 12)
	current.Buckets[0].Retention.Groups[0].Cutoff++ // The rule returned for a moment after the shards were cleared.
	current = applyToMap(current, retentionChange{clearedGroups: selectGroups(due, func(groupReference) bool { return true })})
	require.Len(t, current.Buckets[0].Retention.Groups, 9)
	require.Equal(t, current.Version, current.Buckets[0].Retention.GroupsChangedAt)
}

// newCache returns a map with a cache, and slots with 1,000 bytes in each of its first 100 minutes.
func newCache(limits clustermap.BucketLimits) (current *clustermap.Map, slots usage.Histogram) {
	for minute := range clustermap.ClusterTime(100) {
		slots.AddSlot(usage.Slot{Last: minute * 60_000, ObjectCount: 1, ByteCount: 1000})
	}
	return applyToMap(&clustermap.Map{ClusterTime: 100 * 60_000, Buckets: []clustermap.Bucket{{ID: 1, Limits: limits}}}, retentionChange{}), slots
}

func planRound(current *clustermap.Map, slots usage.Histogram, history *cacheHistory) retentionChange {
	counted := cacheUsage{slots: slices.Clone(slots), refreshedBefore: clustermap.EndOfTime, isComplete: true}
	planned := new(GetDefaultOptions()).planEviction(current, &current.Buckets[0], counted, cmp.Or(history, &cacheHistory{}))
	return retentionChange{evictions: map[clustermap.BucketID]eviction{1: planned}}
}

func getRetainedBytes(current *clustermap.Map, slots usage.Histogram) int64 {
	return slots.GetBytesSince(current.Buckets[0].Retention.Groups[0].Cutoff)
}

func TestEvictionProceedsInStepsAndKeepsTheMinimumAge(t *testing.T) {
	current, slots := newCache(clustermap.BucketLimits{CacheBytes: 5000, CacheMinAge: 20 * time.Minute})
	current = applyToMap(current, planRound(current, slots, nil))
	require.InDelta(t, 75_000, getRetainedBytes(current, slots), 2000)
	for range 20 {
		current = applyToMap(current, planRound(current, slots, nil))
	}
	require.InDelta(t, 21_000, getRetainedBytes(current, slots), 1000)
	current.Buckets[0].Limits.CacheMinAge = time.Second
	for range 20 {
		current = applyToMap(current, planRound(current, slots, nil))
	}
	require.EqualValues(t, 5000, getRetainedBytes(current, slots))
}

func TestPlanForAnEarlierLimitEvictsNothing(t *testing.T) {
	current, slots := newCache(clustermap.BucketLimits{CacheBytes: 5000})
	planned := planRound(current, slots, nil)
	current.Buckets[0].Limits.CacheBytes = 1 << 30
	current = applyToMap(current, planned)
	require.EqualValues(t, 100_000, getRetainedBytes(applyToMap(current, planRound(current, slots, nil)), slots))
}

func TestReadsAloneRefreshAtMostAQuarterOfACache(t *testing.T) {
	current, slots := newCache(clustermap.BucketLimits{CacheBytes: 100_000})
	history, refreshedBytes := &cacheHistory{}, int64(0)
	for range 10 {
		current = applyToMap(current, planRound(current, slots, history))
		// Every object that is due is read.
		dueBytes := 100_000 - slots.GetBytesSince(current.Buckets[0].Retention.RefreshBefore)
		slots.Prune(current.Buckets[0].Retention.RefreshBefore, current.ClusterTime)
		slots.AddSlot(usage.Slot{Last: current.ClusterTime, ObjectCount: 1, ByteCount: dueBytes})
		current.ClusterTime, refreshedBytes = current.ClusterTime+60_000, refreshedBytes+dueBytes
	}
	require.InDelta(t, 25_000, refreshedBytes, 2000)
}

func TestIdleCacheReachesItsSizeWithoutCreditForRefreshes(t *testing.T) {
	current, slots := newCache(clustermap.BucketLimits{CacheBytes: 70_000})
	history := &cacheHistory{}
	for range 10 {
		counted := cacheUsage{slots: slices.Clone(slots), refreshedBefore: current.Buckets[0].Retention.RefreshBefore, isComplete: true}
		planned := new(GetDefaultOptions()).planEviction(current, &current.Buckets[0], counted, history)
		current = applyToMap(current, retentionChange{evictions: map[clustermap.BucketID]eviction{1: planned}})
	}
	require.EqualValues(t, 70_000, getRetainedBytes(current, slots))
}

func TestUploadExpiresByItsOwnRule(t *testing.T) {
	options := GetDefaultOptions()
	current := &clustermap.Map{ClusterTime: 25*hour + 1, NextBucketID: 3, Buckets: []clustermap.Bucket{{ID: 1, LifecycleRules: []clustermap.LifecycleRule{
		{Enabled: true, Prefix: "a", AbortUploadDays: 1}, {Prefix: "b", AbortUploadDays: 1}, newRule("c", 1), {Enabled: true, Prefix: "d", AbortUploadDays: 2},
	}}}}
	for name, expected := range map[string]bool{"1/a": true, "1/b": false, "1/c": false, "1/d": false, "2/deleted": true, "3/newer-than-the-map": false} {
		bucket, key, _ := strings.Cut(name, "/")
		require.Equal(t, expected, options.isUploadExpired(current, &metadatarpc.Entry{Bucket: clustermap.BucketID(bucket[0] - '0'), Key: key}), name)
	}
}

func TestRuleRemovedDuringScanAbortsNoUpload(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
			c.changeMap(func(draft *clustermap.Map) {
				draft.ClusterTime, draft.Buckets[0].LifecycleRules = 26*hour, []clustermap.LifecycleRule{{Enabled: true, AbortUploadDays: 1}}
			})
			c.Sleep(time.Minute)
			owner := c.owners[1]
			owner.scanUploads = func(visit metadata.VisitFunc) error {
				if isRemoved {
					c.changeMap(func(draft *clustermap.Map) { draft.Buckets[0].LifecycleRules = nil })
				}
				return visit(&metadatarpc.Entry{Bucket: testBucket, Key: "key", UploadID: "upload"})
			}
			c.Sleep(time.Minute)
			require.Equal(t, isRemoved, owner.collector.GetStatistics().ExpiredCount == 0)
		})
	}
}

func TestOldestVolumesOfACacheAreLeftToEviction(t *testing.T) {
	current, _ := newCache(clustermap.BucketLimits{CacheBytes: 5000})
	counts, activity := &volumeCounts{volumes: map[clustermap.VolumeID]volumeUsage{}, countedAt: hour}, map[clustermap.VolumeID]volumeActivity{}
	for id := clustermap.VolumeID(1); id <= 11; id++ {
		current.Volumes = current.Volumes.PutVolume(clustermap.Volume{ID: id, State: clustermap.VolumeSealed, Class: clustermap.ClassExpiring})
		counts.volumes[id], activity[id] = volumeUsage{LiveBytes: 50, Lifetime: hour}, volumeActivity{storedBytes: 100, isMeasured: true}
	}
	counts.volumes[1] = volumeUsage{}
	clustermaptest.SetVolumeState(current, 11, clustermap.VolumeOpen)
	current.Members = make([]clustermap.Member, 1)
	listCondemned := func() []clustermap.VolumeID {
		return buildFirstPlan(current, counts, activity, storageSpace{relocatableBytes: 1 << 20}, new(GetDefaultOptions())).condemned
	}
	require.Equal(t, []clustermap.VolumeID{1, 4, 5, 6, 7, 8, 9, 10}, listCondemned())
	current.StorageFull = true
	require.Equal(t, []clustermap.VolumeID{1, 4, 5, 6, 7, 8, 9, 10}, listCondemned())
	current.Buckets[0].Limits = clustermap.BucketLimits{ExpireAfter: time.Hour}
	require.Len(t, listCondemned(), 10, "nothing evicts the objects of a bucket with a lifetime")
}

func TestShortageCopiesNoNearlyLiveVolumeOfACache(t *testing.T) {
	current, _ := newCache(clustermap.BucketLimits{CacheBytes: 5000})
	counts, activity := &volumeCounts{volumes: map[clustermap.VolumeID]volumeUsage{}, countedAt: hour}, map[clustermap.VolumeID]volumeActivity{}
	for id, class := range []clustermap.VolumeClass{1: clustermap.ClassExpiring, 2: clustermap.ClassStable} {
		if id := clustermap.VolumeID(id); id > 0 {
			current.Volumes = current.Volumes.PutVolume(clustermap.Volume{ID: id, State: clustermap.VolumeSealed, Class: class})
			counts.volumes[id], activity[id] = volumeUsage{LiveBytes: 94}, volumeActivity{storedBytes: 100, isMeasured: true}
		}
	}
	current.Members, current.StorageFull = make([]clustermap.Member, 1), true
	planned := buildFirstPlan(current, counts, activity, storageSpace{relocatableBytes: 1 << 20}, new(GetDefaultOptions()))
	require.Equal(t, []clustermap.VolumeID{2}, planned.condemned)
}

func TestRowWithoutLiveBytesKeepsItsVolume(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		id := c.fillSealedVolume(1)
		c.owners[0].countWeight, c.unreadable = 0, c.owners[0].entries["1/0"].Object.Pieces[0]
		c.requireLastingState(id, clustermap.VolumeCondemned)
	})
}

func TestChangedPartLeavesItsVolumeUnproven(t *testing.T) {
	options := GetDefaultOptions()
	options.Interval = time.Hour
	runFakeCluster(t, options, func(c *fakeCluster) {
		owner, part := c.owners[0], c.uploadBody("key")
		part.UploadID, part.PartNumber = "upload", 1
		owner.putEntry(part)
		c.Sleep(time.Second)
		c.changeMap(func(draft *clustermap.Map) { clustermaptest.SetVolumeState(draft, 1, clustermap.VolumeCondemned) })
		c.beforeOpen = func() { // The upload is completed meanwhile.
			delete(owner.entries, part.Key)
			c.beforeOpen = nil
		}
		shards := newRelocator(owner.collector.shared, newScanner(owner.collector.shared), nil)
		for _, expectedCount := range []int{0, 1} {
			finished, _ := shards.evacuateShards([]clustermap.VolumeID{1})
			require.Len(t, finished, expectedCount)
		}
	})
}

func TestScanSkipsObjectsThatExpireWhileItRuns(t *testing.T) {
	options := GetDefaultOptions()
	options.Interval, options.RelocationBytesPerSecond = time.Hour, minRelocationCostBytes
	runFakeCluster(t, options, func(c *fakeCluster) {
		c.Sleep(time.Second)
		id, shared := c.fillSealedVolume(100), c.owners[0].collector.shared
		c.beforeOpen = func() {
			c.changeMap(func(draft *clustermap.Map) {
				draft.Buckets[0].Retention.Groups = []clustermap.Group{{Cutoff: draft.ClusterTime + 1}}
			})
		}
		finished, _ := newRelocator(shared, newScanner(shared), nil).evacuateShards([]clustermap.VolumeID{id})
		require.Len(t, finished, 1)
		require.LessOrEqual(t, shared.counters.relocatedCount.Load(), int64(2))
	})
}

// A copy of a key onto itself gives the object a new write time, and keeps its pointer into the condemned volume.
func TestScanRelocatesObjectsThatAreCopiedOntoThemselvesWhileItRuns(t *testing.T) {
	options := GetDefaultOptions()
	options.Interval, options.RelocationBytesPerSecond = time.Hour, minRelocationCostBytes
	runFakeCluster(t, options, func(c *fakeCluster) {
		c.Sleep(time.Second)
		id, owner, cutoff := c.fillSealedVolume(20), c.owners[0], c.current.ClusterTime+1
		c.beforeOpen = func() {
			c.beforeOpen = nil
			for _, entry := range owner.entries {
				entry.Object.WrittenAt = cutoff
				owner.putEntry(entry)
			}
			c.changeMap(func(draft *clustermap.Map) { draft.Buckets[0].Retention.Groups = []clustermap.Group{{Cutoff: cutoff}} })
		}
		finished, _ := newRelocator(owner.collector.shared, newScanner(owner.collector.shared), nil).evacuateShards([]clustermap.VolumeID{id})
		require.Len(t, finished, 1)
		require.NotEmpty(t, owner.entries)
		for key, entry := range owner.entries {
			require.NotEqual(t, id, entry.Object.Pieces[0].Volume, "key=%q points into the evacuated volume", key)
		}
	})
}

func TestScanEndsOnceItsShardHasMoved(t *testing.T) {
	options := GetDefaultOptions()
	options.Interval = time.Hour
	// The pieces of a lost volume are copied one by one, and other small ones in groups.
	for isLost, maxCopyCount := range map[bool]int{true: floorCost + 1, false: maxGroupPieceCount} {
		runFakeCluster(t, options, func(c *fakeCluster) {
			c.Sleep(time.Second)
			for number := range 4 * maxGroupPieceCount {
				c.owners[0].putEntry(c.uploadBody(fmt.Sprint(number)))
			}
			id, shared, copyCount := c.sealOpenVolume(), c.owners[0].collector.shared, 0
			c.changeMap(func(draft *clustermap.Map) {
				clustermaptest.EditVolume(draft, id, func(volume *clustermap.Volume) { volume.Lost = isLost })
			})
			c.owners[0].relocationError, c.beforeOpen = commitlog.ErrFenced, func() { copyCount++ }
			shards := newRelocator(shared, newScanner(shared), nil)
			packer := &piecePacker{relocator: shards}
			evacuation, err := shards.scanShard(0, []clustermap.VolumeID{id}, packer)
			require.ErrorIs(t, err, commitlog.ErrFenced)
			packer.flushGroups()
			finished, _ := shards.finishEvacuation(evacuation)
			require.Empty(t, finished)
			require.LessOrEqual(t, copyCount, maxCopyCount)
			require.Zero(t, shared.counters.failureCount.Load())
		})
	}
}

func TestUnreadablePieceDoesNotCauseContinuousScans(t *testing.T) {
	options := GetDefaultOptions()
	options.ScannedEntriesPerSecond = 1
	runFakeCluster(t, options, func(c *fakeCluster) {
		id := c.fillSealedVolume(20)
		c.unreadable = object.Piece{Volume: id, Length: objectBytes}
		c.Sleep(time.Hour)
		require.InDelta(t, 360, c.owners[0].collector.GetStatistics().ScannedEntryCount, 60)
	})
}

func TestOpenVolumeIsSealedLongBeforeItsDataExpires(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		c.changeMap(func(draft *clustermap.Map) { draft.Buckets[0].Limits.ExpireAfter = 4 * time.Minute })
		c.Sleep(5 * time.Minute)
		id, start := c.fillVolume(100), c.Now()
		c.waitForState(id, clustermap.VolumeSealed)
		require.InDelta(t, 65, (c.Now() - start).Seconds(), 10)
	})
}
