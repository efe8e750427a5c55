package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/usage"
	"tenure/internal/object"
)

func (f *fixture) setQuota(quotaBytes int64) {
	f.publishMap(func(next *clustermap.Map) { next.Buckets[0].Limits.QuotaBytes = quotaBytes })
}

// reportBucketSize gives every server the controller's reply for a bucket of byteCount bytes.
func (f *fixture) reportBucketSize(byteCount int64, isComplete bool) {
	isReported := map[clustermap.ShardID]bool{}
	for index := range f.servers[0].Watcher.GetMap().Shards {
		isReported[clustermap.ShardID(index)] = true
	}
	f.reportShards(isReported, byteCount, isComplete)
}

func (f *fixture) reportShards(isReported map[clustermap.ShardID]bool, byteCount int64, isComplete bool) {
	for _, server := range f.servers {
		server.ExchangeBucketSizes(isReported, func() ([]usage.BucketSize, bool) {
			return []usage.BucketSize{{Bucket: 1, ByteCount: byteCount}}, isComplete
		})
	}
}

func (f *fixture) applyPatch(key, patch string) error {
	return getError(f.PatchObject(&object.PatchInput{Write: *newWrite(key, "", unconditional), Patch: []byte(patch)}))
}

// applyPatchGroup sends patches of "key" so that they form one group, after a patch that changes nothing. beforeBody runs before that group stores its body.
func (f *fixture) applyPatchGroup(beforeBody func(), patches ...string) []error {
	f.data.afterWrite = func() {
		f.Sleep(300 * time.Millisecond)
		beforeBody()
	}
	var waits []func() error
	for _, patch := range append([]string{"[]"}, patches...) {
		waits = append(waits, f.startRequest(func() error { return f.applyPatch("key", patch) }))
	}
	errs := make([]error, len(waits))
	for index, waitForError := range waits {
		errs[index] = waitForError()
	}
	require.NoError(f.t, errs[0])
	return errs[1:]
}

func formatAddPatch(member string, valueBytes int) string {
	return fmt.Sprintf(`[{"op":"add","path":"/%s","value":"%s"}]`, member, strings.Repeat("x", valueBytes))
}

// Until a moved shard is counted, the total has its previous owner's size.
func TestQuotaIncludesTheGrowthOfAnUncountedShard(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setQuota(10)
		f.reportBucketSize(0, true)
		f.requirePut(newPut("key", "12345678", "", ifAbsent))
		for range 2 {
			f.reportShards(nil, 0, true)
			require.ErrorIs(t, getError(f.PutObject(newPut("key", "12345678901", "", unconditional))), object.ErrQuotaExceeded)
		}
		f.reportBucketSize(8, true)
		f.requirePut(newPut("key", "1234567890", "", unconditional))
	})
}

func TestQuotaDecidesEachPatchOfAGroup(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", `{"a":"12345678","b":1}`, "", ifAbsent))
		f.setQuota(22)
		f.reportBucketSize(22, true)
		errs := f.applyPatchGroup(func() {},
			formatAddPatch("c", 1), `[{"op":"remove","path":"/a"}]`, formatAddPatch("d", 100), formatAddPatch("e", 1), `[{"op":"remove","path":"/d"}]`)
		for index, expected := range []error{object.ErrQuotaExceeded, nil, object.ErrQuotaExceeded, nil, object.ErrPatchPathNotFound} {
			require.ErrorIs(t, errs[index], expected, "patch %d", index)
		}
		f.requireContent("key", `{"b":1,"e":"x"}`)
	})
}

func TestPatchesAreDecidedAgainIfAnotherKeyTakesTheFreeQuota(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", `{"a":1}`, "", ifAbsent))
		f.setQuota(100)
		f.reportBucketSize(7, true)
		errs := f.applyPatchGroup(func() { f.data.afterWrite = func() { f.reportBucketSize(100, true) } },
			`[{"op":"remove","path":"/a"}]`, formatAddPatch("b", 50))
		require.NoError(t, errs[0])
		require.ErrorIs(t, errs[1], object.ErrQuotaExceeded)
		f.requireContent("key", `{}`)
	})
}

func TestFullStorageDoesNotChangeTheRefusalOfAnotherPatch(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", `{}`, "", ifAbsent))
		missing := `[{"op":"remove","path":"/missing"}]`
		errs := f.applyPatchGroup(func() { f.data.writeErr = object.ErrInsufficientStorage }, missing, formatAddPatch("a", 1), missing)
		for index, expected := range []error{object.ErrPatchPathNotFound, object.ErrInsufficientStorage, object.ErrPatchPathNotFound} {
			require.ErrorIs(t, errs[index], expected, "patch %d", index)
		}
	})
}

func TestWritesThatAddBytesWaitForTheSizeOfTheBucket(t *testing.T) {
	writes := map[string]func(*fixture) error{
		"put":   func(f *fixture) error { return getError(f.PutObject(newPut("new", "1", "", ifAbsent))) },
		"patch": func(f *fixture) error { return f.applyPatch("key", formatAddPatch("c", 1)) },
	}
	for name, write := range writes {
		for byteCount, expected := range map[int64]error{50: nil, 1000: object.ErrQuotaExceeded} {
			t.Run(fmt.Sprint(name, "/", byteCount), func(t *testing.T) {
				runFixture(t, func(f *fixture) {
					f.requirePut(newPut("key", `{"a":1,"b":2}`, "", ifAbsent))
					f.setQuota(100)
					isFinished := false
					waitForError := f.startRequest(func() error {
						defer func() { isFinished = true }()
						return write(f)
					})
					require.NoError(t, f.applyPatch("key", `[{"op":"remove","path":"/a"}]`))
					f.Sleep(time.Second)
					require.False(t, isFinished)
					f.reportBucketSize(byteCount, false)
					require.ErrorIs(t, waitForError(), expected)
				})
			})
		}
	}
}

func TestNewIncarnationForgetsTheSizesOfBuckets(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.reportBucketSize(5, true)
		paused := f.takeOver("key")
		require.Len(t, paused.GetBucketSizes(), 1)
		paused.process.Resume()
		require.True(t, f.WaitUntil(5*time.Second, func() bool { return paused.GetStatistics().FenceCount == 1 }))
		require.Empty(t, paused.GetBucketSizes())
	})
}

func TestPartialReadsOfBucketSizesCoverEachChangedShardOnce(t *testing.T) {
	runFixture(t, func(f *fixture) {
		requireSizes := func(isPartial bool, expectedShardCount int, expectedBytes int64) {
			t.Helper()
			readCount, byteCount := 0, int64(0)
			for _, server := range f.servers {
				server.ReadBucketSizes(isPartial, func(_ metadata.ShardStatus, sizes []usage.BucketSize) {
					readCount, byteCount = readCount+1, byteCount+usage.FindSize(sizes, 1)
				})
			}
			require.Equal(t, expectedShardCount, readCount)
			require.Equal(t, expectedBytes, byteCount)
		}
		f.setGroups("")
		f.setQuota(100)
		f.reportBucketSize(0, true)
		f.requirePut(newPut("key", "123", "", ifAbsent))
		requireSizes(true, 0, 0) // The shard is not counted yet.
		f.countShards()
		requireSizes(true, 1, 3)
		requireSizes(true, 0, 0)
		require.NoError(t, f.DeleteObject(newWrite("key", "", unconditional)))
		requireSizes(true, 1, 0)
		f.requirePut(newPut("key", "12345", "", ifAbsent))
		requireSizes(false, shardCount, 5)
		requireSizes(true, 1, 5) // The full read may be reported later than this one.
		requireSizes(true, 0, 0)
		f.setCutoff(f.stepTime())
		requireSizes(false, shardCount, 0)
	})
}

// Two scans of one shard would share usageTracker.sinceSnapshot, and one would miss pointers (R22).
func TestRecountDoesNotOverlapTheFirstCountOfAShard(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.putKeys(16)
		f.setGroups("")
		f.visitShards(func(server *testServer, id clustermap.ShardID) {
			require.NoError(t, server.RecountShard(id, neverPause))
		})
		require.Zero(t, f.readUsage().shardCount)
		require.Equal(t, 16, f.countShards())
		f.setGroups("", "1")
		f.visitShards(func(server *testServer, id clustermap.ShardID) { require.NoError(t, server.CountShard(id, neverPause)) })
		require.Equal(t, 16, f.countShards(), "CountShard has left the stale bucket to RecountShard")
	})
}

func TestWritesAboveTheQuotaWaitForRecentTotals(t *testing.T) {
	for byteCount, expected := range map[int64]error{7: nil, 99: object.ErrQuotaExceeded} {
		runFixture(t, func(f *fixture) {
			f.requirePut(newPut("key", `{"a":1}`, "", ifAbsent))
			f.setQuota(100)
			f.reportBucketSize(99, true)
			reportCount := 0
			for _, server := range f.servers {
				server.DeferQuotaRefusals(0)
				server.SetQuotaListener(func() { reportCount++ })
			}
			startTime := f.Now()
			waitForPut := f.startRequest(func() error { return getError(f.PutObject(newPut("new", "123", "", ifAbsent))) })
			waitForPatch := f.startRequest(func() error { return f.applyPatch("key", formatAddPatch("b", 1)) })
			f.requirePut(newPut("small", "1", "", ifAbsent))
			require.Less(t, f.Now()-startTime, time.Second, "a write within the quota was deferred")
			f.Sleep(time.Second)
			require.InDelta(t, 15, reportCount, 10)
			f.reportBucketSize(byteCount, true)
			for _, server := range f.servers {
				server.DeferQuotaRefusals(server.process.Now() + 2*time.Second)
			}
			require.ErrorIs(t, waitForPut(), expected)
			require.ErrorIs(t, waitForPatch(), expected)
		})
	}
}

// Bug 403.
func TestWriteAboveOldTotalsGetsNoRecordedRefusal(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setQuota(100)
		f.reportBucketSize(99, true)
		for _, server := range f.servers {
			server.DeferQuotaRefusals(0)
		}
		f.requirePutError(object.ErrUnavailable, newPut("key", "123", "id", ifAbsent))
		f.reportBucketSize(0, true)
		f.requirePut(newPut("key", "123", "id", ifAbsent))
	})
}
