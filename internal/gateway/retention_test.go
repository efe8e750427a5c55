package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// longerThanRetention exceeds the default retry window and its margin.
const longerThanRetention = 3 * time.Hour

func neverPause(int) error { return nil }

func setFlushInterval(interval time.Duration) func(*metadata.Options) {
	return func(options *metadata.Options) { options.FlushInterval = interval }
}

// setGroups gives the bucket a group for each prefix, with the cutoff 0.
func (f *fixture) setGroups(prefixes ...string) {
	f.publishMap(func(next *clustermap.Map) {
		next.Buckets[0].Retention = clustermap.Retention{GroupsChangedAt: next.Version}
		for _, prefix := range prefixes {
			next.Buckets[0].Retention.Groups = append(next.Buckets[0].Retention.Groups, clustermap.Group{Prefix: prefix, Class: clustermap.ClassExpiring})
		}
	})
}

// stepTime starts a new slot, and returns its start.
func (f *fixture) stepTime() clustermap.ClusterTime {
	f.publishMap(func(next *clustermap.Map) { next.ClusterTime = (next.ClusterTime/4096 + 1) * 4096 })
	return f.watcher.GetMap().ClusterTime
}

// setCutoff sets the cutoff of the bucket's first group.
func (f *fixture) setCutoff(cutoff clustermap.ClusterTime) clustermap.Group {
	f.publishMap(func(next *clustermap.Map) { next.Buckets[0].Retention.Groups[0].Cutoff = cutoff })
	return f.watcher.GetMap().Buckets[0].Retention.Groups[0]
}

func (f *fixture) visitShards(visit func(*testServer, clustermap.ShardID)) {
	f.Sleep(100 * time.Millisecond) // Shards that were moved open meanwhile.
	for _, server := range f.listRunningServers() {
		for _, shard := range server.ListShards() {
			visit(server, shard.ID)
		}
	}
}

func (f *fixture) listRunningServers() []*testServer {
	return slices.DeleteFunc(slices.Clone(f.servers), func(server *testServer) bool { return server.process.IsPaused() })
}

// countShards returns the number of entries that it had to scan.
func (f *fixture) countShards() (scannedCount int) {
	f.visitShards(func(server *testServer, id clustermap.ShardID) {
		countEntries := func(entryCount int) error {
			scannedCount += entryCount
			return nil
		}
		require.NoError(f.t, server.CountShard(id, countEntries))
		require.NoError(f.t, server.RecountShard(id, countEntries))
	})
	return scannedCount
}

// clusterUsage is the sum over the shards whose counts are known.
type clusterUsage struct {
	shardCount            int
	entryCount, byteCount int64
	volumes               []clustermap.VolumeID
}

func (f *fixture) readUsage() (sum clusterUsage) {
	for _, server := range f.listRunningServers() {
		server.ReadBucketUsage(func(shard *metadata.ShardUsage) {
			for _, group := range shard.Table.Groups {
				entryCount, byteCount := group.Slots.GetTotals()
				sum.entryCount, sum.byteCount = sum.entryCount+entryCount, sum.byteCount+byteCount
			}
		})
		require.NoError(f.t, server.ReadVolumeUsage(func(shard *metadata.ShardUsage) {
			sum.shardCount++
			for _, group := range shard.Table.Groups {
				for _, row := range group.Volumes {
					sum.volumes = append(sum.volumes, row.ID)
				}
			}
		}))
	}
	slices.Sort(sum.volumes)
	sum.volumes = slices.Compact(sum.volumes)
	return sum
}

// putKeys creates count keys, enough for each shard's covered entries to start a merge. Each key is its own request ID.
func (f *fixture) putKeys(count int) (results []object.WriteResult) {
	for number := range count {
		results = append(results, f.requirePut(newPut(fmt.Sprint(number), "A", fmt.Sprint(number), ifAbsent)))
	}
	return results
}

func (f *fixture) countIndexEntries() (entryCount int64) {
	for _, server := range f.listRunningServers() {
		entryCount += server.GetStatistics().IndexEntries
	}
	return entryCount
}

// holdNextIndexRead delays the result of the next read of an index by the owner of key, until release is called.
func (f *fixture) holdNextIndexRead(key string) (release func()) {
	owner, _ := f.findOwner(key)
	isArmed, isHeld := true, true
	owner.store.Intercept = func(call backendtest.Call, execute func() error) error {
		err := execute()
		if isArmed && call.Method == "get" && call.Partition.Class == backend.ClassIndex {
			isArmed = false
			f.WaitUntil(time.Minute, func() bool { return !isHeld })
		}
		return err
	}
	return func() {
		require.False(f.t, isArmed, "the owner has read nothing")
		isHeld = false
	}
}

// startRequest runs request in the background, and returns a function that waits for its error.
func (f *fixture) startRequest(request func() error) (waitForError func() error) {
	var err error
	isFinished := false
	f.process.Go(func() { err, isFinished = request(), true })
	f.Sleep(20 * time.Millisecond)
	return func() error {
		require.True(f.t, f.WaitUntil(time.Minute, func() bool { return isFinished }))
		return err
	}
}

func TestCoveredObjectIsAbsentForEveryOperation(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setGroups("old/")
		created := f.requirePut(newPut("old/key", "{}", "", ifAbsent))
		f.requirePut(newPut("other", "A", "", ifAbsent))
		entry := &metadatarpc.Entry{Bucket: 1, Key: "old/key", Object: *f.requireContent("old/key", "{}")}
		f.publishMap(func(next *clustermap.Map) {
			next.Buckets[0].WriteRules = []clustermap.WriteRule{{Kind: clustermap.RuleCreateOnly}}
		})
		f.setCutoff(f.stepTime())

		f.requireAbsent("old/key")
		f.requirePutError(object.ErrNoSuchKey, newPut("old/key", "B", "", ifMatch(created)))
		require.ErrorIs(t, getError(f.PatchObject(&object.PatchInput{Write: *newWrite("old/key", "", unconditional), Patch: []byte("[]")})), object.ErrNoSuchKey)
		selfCopy := &object.CopyInput{Write: *newWrite("old/key", "", unconditional), Source: object.CopySource{Name: getName("old/key")}}
		require.ErrorIs(t, getError(f.CopyObject(selfCopy)), object.ErrNoSuchKey)
		listed, err := f.ListEntries(&object.ListInput{Bucket: bucketName, Delimiter: "/", Limit: 10})
		require.NoError(t, err)
		require.Len(t, listed.Entries, 1)
		owner, _ := f.findOwner("old/key")
		require.ErrorIs(t, owner.Relocate(entry, metadata.PieceMove{Old: entry.Object.Pieces[0], Replacement: entry.Object.Pieces}), metadata.ErrEntryChanged)

		f.requirePut(newPut("old/key", "C", "", ifAbsent))
		f.requireContent("old/key", "C")
	})
}

func TestWriteFromBeforeTheCutoffIsNotCovered(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setGroups("")
		f.data.afterWrite = func() { f.setCutoff(f.stepTime()) }
		f.requirePut(newPut("key", "A", "", ifAbsent))
		f.requireContent("key", "A")
	})
}

func TestRetryOfEvictedCreateGetsItsFirstOutcome(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setGroups("")
		f.stepTime()
		results := f.putKeys(64)
		f.setCutoff(f.stepTime())
		f.requirePut(newPut("0", "B", "", ifAbsent))
		// Further flushes cause merges within the retry window.
		for range 8 {
			for number := range 16 {
				f.requirePut(newPut(fmt.Sprint("filler/", number), "A", "", unconditional))
			}
			f.advanceTime(7 * time.Minute)
		}
		f.takeOver("0")
		require.Equal(t, results, f.putKeys(64))
		f.requireContent("0", "B")
		for number := 1; number < 64; number++ {
			f.requireAbsent(fmt.Sprint(number))
		}
		f.advanceTime(longerThanRetention)
		require.Less(t, f.countIndexEntries(), int64(64), "merges drop the covered entries after the retention")
	})
}

func TestLookupDoesNotMissAVersionThatWasReplacedInTime(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setGroups("")
		f.requirePut(newPut("key", "A", "", ifAbsent))
		f.Sleep(5 * time.Second)
		cutoff, release := f.stepTime(), f.holdNextIndexRead("key")
		waitForLookup := f.startRequest(func() error { return getError(f.HeadObject(getName("key"))) })
		f.requirePut(newPut("key", "B", "", unconditional))
		f.setCutoff(cutoff)
		release()
		require.NoError(t, waitForLookup(), "the key existed at every instant")
	})
}

func TestRefreshOutlivesTheCutoffOnlyIfItIsDecidedFirst(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setGroups("")
		var hits []*metadatarpc.Entry
		for _, server := range f.servers {
			server.SetHitListener(func(_ *clustermap.Map, bucket *clustermap.Bucket, key string, _ clustermap.ClusterTime) bool {
				hits = append(hits, &metadatarpc.Entry{Bucket: bucket.ID, Key: key})
				return false
			})
		}
		for _, key := range []string{"early", "late", "replaced", "expiring"} {
			f.requirePut(newPut(key, "A", "", ifAbsent))
		}
		cutoff := f.stepTime()
		f.requirePut(newPut("young", "A", "", ifAbsent))
		f.publishMap(func(next *clustermap.Map) {
			bucket := &next.Buckets[0]
			bucket.Limits.CacheBytes, bucket.Retention.MarkBefore = 1, cutoff
			bucket.LifecycleRules = []clustermap.LifecycleRule{{Enabled: true, Prefix: "expiring", ExpirationDays: 1}}
		})
		before := f.requireContent("early", "A")
		f.requirePutError(object.ErrPreconditionFailed, newPut("late", "B", "", ifAbsent))
		for _, key := range []string{"replaced", "expiring", "young"} {
			f.requireContent(key, "A")
		}
		require.Len(t, hits, 3, "a young object and one with a lifetime are not refreshed")
		for index, hit := range hits {
			owner, _ := f.findOwner(hit.Key)
			entry, err := owner.ReadEntry(hit.Bucket, hit.Key)
			require.NoError(t, err)
			hits[index] = entry
		}
		refresh := func(entry *metadatarpc.Entry) error {
			owner, _ := f.findOwner(entry.Key)
			return owner.Refresh(entry, entry.Object.Pieces)
		}
		require.NoError(t, refresh(hits[0]))
		f.requirePut(newPut("replaced", "B", "", unconditional))
		require.ErrorIs(t, refresh(hits[2]), metadata.ErrEntryChanged)
		f.setCutoff(cutoff)
		f.requireAbsent("late")
		require.ErrorIs(t, refresh(hits[1]), metadata.ErrEntryChanged)
		f.requireAbsent("late")
		f.requireContent("replaced", "B")
		after := f.requireContent("early", "A")
		after.WrittenAt = before.WrittenAt
		require.Equal(t, before, after)
	})
}

func TestCoveredVolumeHasNoRowAndNeedsNoScan(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setGroups("")
		f.countShards()
		f.putKeys(16)
		f.publishMap(func(next *clustermap.Map) { clustermaptest.SetVolumeState(next, 1, clustermap.VolumeCondemned) })
		cutoff := f.stepTime()
		f.requirePut(newPut("young", "BB", "", ifAbsent))
		require.Equal(t, clusterUsage{shardCount, 17, 18, []clustermap.VolumeID{1, 2}}, f.readUsage())
		f.setCutoff(cutoff)
		require.Equal(t, clusterUsage{shardCount, 1, 2, []clustermap.VolumeID{2}}, f.readUsage())
		f.visitShards(func(server *testServer, id clustermap.ShardID) {
			require.NoError(t, getError(server.ScanCondemned(id, []clustermap.VolumeID{1}, func(entryCount int) error {
				require.Zero(t, entryCount)
				return nil
			}, nil)))
		})
	})
}

func TestNarrowerRuleDoesNotDropTheRowOfAWiderOne(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setGroups("a/")
		f.countShards()
		f.requirePut(newPut("a/keep", "A", "", ifAbsent))
		f.requirePut(newPut("a/tmp/key", "A", "", ifAbsent))
		f.setGroups("a/tmp/")
		f.setCutoff(f.stepTime())
		require.Equal(t, []clustermap.VolumeID{1}, f.readUsage().volumes)
		require.Equal(t, 1, f.countShards(), "the recount skips the covered entry")
		require.Equal(t, clusterUsage{shardCount, 1, 1, []clustermap.VolumeID{1}}, f.readUsage())
	})
}

func TestNoCutoffCoversTheParts(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setGroups("")
		f.countShards()
		uploadID, err := f.CreateUpload(newWrite("key", "", unconditional), object.Attributes{})
		require.NoError(t, err)
		f.requireResult(f.UploadPart(newPart("key", "replaced", "", uploadID, 1)))
		part := f.requireResult(f.UploadPart(newPart("key", "part", "", uploadID, 1)))
		f.setCutoff(f.stepTime())
		require.Equal(t, clusterUsage{shardCount, 2, 4, []clustermap.VolumeID{1}}, f.readUsage())
		f.requireResult(f.CompleteUpload(&object.CompleteInput{
			Write: *newWrite("key", "", unconditional), UploadID: uploadID, Parts: []object.CompletedPart{{Number: 1, ETag: part.ETag.String()}},
		}))
		f.requireContent("key", "part")
		require.Equal(t, clusterUsage{shardCount, 1, 4, []clustermap.VolumeID{1}}, f.readUsage())
	})
}

func TestShardProvesNothingUntilItIsCounted(t *testing.T) {
	runFixture(t, func(f *fixture) {
		// No base is stored, as in format 1.
		f.putKeys(16)
		f.Sleep(5 * time.Second)
		f.takeOver("0")
		f.Sleep(time.Second)
		require.Zero(t, f.readUsage().shardCount)
		require.Equal(t, 16, f.countShards())
		require.Equal(t, clusterUsage{shardCount, 16, 16, []clustermap.VolumeID{1}}, f.readUsage())
	})
}

func TestCountsSurviveHandoffsWithoutAScan(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.countShards()
		f.putKeys(32)
		f.Sleep(2 * time.Second)
		f.publishMap(func(next *clustermap.Map) { clustermaptest.SetVolumeState(next, 1, clustermap.VolumeSealed) })
		// There are enough flushes for a new base.
		for round := range 12 {
			for number := range 16 {
				f.requirePut(newPut(fmt.Sprint(number), strings.Repeat("B", round), "", unconditional))
			}
			f.Sleep(1100 * time.Millisecond)
		}
		f.publishMap(f.releaseShard("0"))
		require.NoError(t, f.DeleteObject(newWrite("0", "", unconditional)))
		f.takeOver("0")
		require.Zero(t, f.countShards())
		require.Equal(t, clusterUsage{shardCount, 31, 15*11 + 16, []clustermap.VolumeID{1, 2}}, f.readUsage())
	})
}

func TestMaximaOfAFlushSurviveATakeover(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.countShards()
		f.requirePut(newPut("key", "A", "", ifAbsent))
		f.Sleep(2 * time.Second)
		f.publishMap(func(next *clustermap.Map) { clustermaptest.SetVolumeState(next, 1, clustermap.VolumeSealed) })
		f.requirePut(newPut("key", "B", "", unconditional))
		f.Sleep(3 * time.Second)
		f.takeOver("key")
		require.Zero(t, f.countShards())
		require.Contains(t, f.readUsage().volumes, clustermap.VolumeID(2))
	})
}

func TestReplayThatOverlapsItsCheckpointCountsOnce(t *testing.T) {
	const flushInterval = 10 * time.Second
	for turn := range time.Duration(shardCount) { // The shards are flushed in turn, and each has stored its rows in the first period.
		checkOverlappingReplay(t, flushInterval, flushInterval+flushInterval*(turn+1)/shardCount)
	}
}

// checkOverlappingReplay deletes a key shortly before flushTime, and then hands its shard over.
func checkOverlappingReplay(t *testing.T, flushInterval, flushTime time.Duration) {
	runFixture(t, func(f *fixture) {
		f.countShards()
		f.requirePut(newPut("0", "first", "", ifAbsent))
		// While puts are held, the batch of the next decisions stays open through the freeze.
		owner, _ := f.findOwner("0")
		key := "0"
		for number := 1; f.watcher.GetMap().GetShardID(1, key) != owner.ListShards()[0].ID; number++ {
			key = fmt.Sprint(number)
		}
		f.requirePut(newPut(key, "first", "", unconditional))
		expected := f.readUsage()
		f.Sleep(flushTime - time.Second - f.Now())
		owner.store.Intercept = func(call backendtest.Call, execute func() error) error {
			if call.Method == "put" && call.Partition.Class == backend.ClassLog {
				f.WaitUntil(time.Minute, func() bool { return f.Now() > flushTime+500*time.Millisecond })
			}
			return execute()
		}
		f.Sleep(800 * time.Millisecond)
		require.NoError(t, f.DeleteObject(newWrite(key, "", unconditional)))
		f.Sleep(100 * time.Millisecond)
		f.takeOver("0")
		require.Zero(t, f.countShards())
		expected.entryCount, expected.byteCount = expected.entryCount-1, expected.byteCount-5
		require.Equal(t, expected, f.readUsage())
	}, setFlushInterval(flushInterval), func(options *metadata.Options) { options.Log.MaxConcurrentPuts = 1 })
}

// removeGroup removes the bucket's only group, of which merges have dropped every covered entry.
func (f *fixture) removeGroup(group clustermap.Group) {
	f.visitShards(func(server *testServer, id clustermap.ShardID) {
		isClear, err := server.ScanCovered(id, 1, group, neverPause, func(*metadatarpc.Entry) error { return nil })
		require.NoError(f.t, err)
		require.True(f.t, isClear)
	})
	f.setGroups()
}

func TestCoveredEntriesDoNotReturnAfterTheirGroupIsRemoved(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setGroups("")
		f.stepTime()
		f.putKeys(64)
		f.Sleep(61 * time.Second)
		group := f.setCutoff(f.stepTime())
		owner, _ := f.findOwner("0")
		isClear, err := owner.ScanCovered(owner.ListShards()[0].ID, 1, group, neverPause, func(*metadatarpc.Entry) error { return nil })
		require.NoError(t, err)
		require.False(t, isClear)
		f.advanceTime(longerThanRetention)
		f.removeGroup(group)
		f.takeOver("0")
		f.requireAbsent("0")
	}, setFlushInterval(time.Minute))
}

func TestDelayedReadDoesNotReviveAnEntryOfARemovedGroup(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setGroups("")
		f.stepTime()
		created := f.putKeys(64)[0]
		f.advanceTime(longerThanRetention)
		release := f.holdNextIndexRead("0")
		waitForReplace := f.startRequest(func() error { return getError(f.PutObject(newPut("0", "B", "", ifMatch(created)))) })
		group := f.setCutoff(f.stepTime())
		f.Sleep(500 * time.Millisecond)
		f.removeGroup(group)
		f.requireAbsent("0")
		release()
		require.ErrorIs(t, waitForReplace(), object.ErrNoSuchKey)
	})
}

func TestQuotaCoversEveryWriteThatAddsBytes(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.publishMap(func(next *clustermap.Map) { next.Buckets[0].Limits.QuotaBytes = 10 })
		f.reportBucketSize(0, true)
		f.requirePut(newPut("key", `{"a":1}`, "", ifAbsent))
		f.requirePutError(object.ErrQuotaExceeded, newPut("key", "12345678901", "refused", unconditional))
		patch := &object.PatchInput{Write: *newWrite("key", "", unconditional), Patch: []byte(`[{"op":"add","path":"/b","value":2}]`)}
		require.ErrorIs(t, getError(f.PatchObject(patch)), object.ErrQuotaExceeded)
		uploadID, err := f.CreateUpload(newWrite("key", "", unconditional), object.Attributes{})
		require.NoError(t, err)
		require.ErrorIs(t, getError(f.UploadPart(newPart("key", "1234", "", uploadID, 1))), object.ErrQuotaExceeded)
		f.requireContent("key", `{"a":1}`)
		f.requirePut(newPut("key", "1234567890", "", unconditional))

		f.publishMap(func(next *clustermap.Map) { next.Buckets[0].Limits.QuotaBytes = 100 })
		f.requirePutError(object.ErrQuotaExceeded, newPut("key", "12345678901", "refused", unconditional))
		f.publishMap(func(next *clustermap.Map) { next.Buckets[0].Limits.QuotaBytes = 1 })
		f.requirePut(newPut("key", "123", "", unconditional))
	})
}
