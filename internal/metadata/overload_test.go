package metadata

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

const (
	statusOK         = metadatarpc.StatusOK
	statusOverloaded = metadatarpc.StatusOverloaded
)

func keepOptions(*Options) {}

func isIndexReadOfFirstShard(call backendtest.Call) bool {
	return call.Method == "get" && call.Partition == backend.Partition{Class: backend.ClassIndex, Name: "0"}
}

// storeFlushedKeys stores the first keyCount keys of every shard, so that each later request for one reads from the backend.
func (f *fixture) storeFlushedKeys(keyCount int) {
	counts := f.sendRequests(keyCount*testShardCount, func(number int) *metadatarpc.Request {
		return f.newPut(findKey(number%testShardCount, number/testShardCount), "[]")
	})
	f.Sleep(3 * time.Second)
	require.Equal(f.t, statusCounts{statusOK: keyCount * testShardCount}, counts)
}

func (f *fixture) requireFreeQueueBudget() {
	require.Equal(f.t, f.server.options.QueueBytes, f.server.owner.Load().queues.freeBytes.Load())
}

func TestRequestsThatWaitForOneShardOrKeyLeaveRoomForOthers(t *testing.T) {
	const floodCount, capacity = 300, 120
	floods := map[string]struct {
		build    func(f *fixture, number int) *metadatarpc.Request
		maxShare float64
	}{
		"lookups of a shard": {func(_ *fixture, number int) *metadatarpc.Request { return newLookup(findKey(0, number%50)) }, 1.0 / 2},
		"lookups of a key":   {func(*fixture, int) *metadatarpc.Request { return newLookup(findKey(0, 0)) }, 1.0 / 3},
		"writes of a key":    {func(f *fixture, _ int) *metadatarpc.Request { return f.newPut(findKey(0, 0), "") }, 1.0 / 3},
	}
	for name, flood := range floods {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(options *Options) { options.QueueBytes = capacity * waitingCallBytes }, func(f *fixture) {
				f.storeFlushedKeys(50)
				held := f.holdCalls(isIndexReadOfFirstShard)
				counts := f.sendRequests(floodCount, func(number int) *metadatarpc.Request { return flood.build(f, number) })
				f.Sleep(50 * time.Millisecond)
				waitingCount := floodCount - counts[statusOverloaded]
				require.InDelta(t, flood.maxShare*capacity, waitingCount, capacity/20)
				f.requireStatus(statusOK, f.newPut(findKey(0, 1000), "a new key of the same shard"))
				f.requireStatus(statusOK, f.newPut(findKey(1, 0), "a key that needs a read"))
				f.requireStatus(statusOK, newLookup(findKey(2, 0)))
				held.isReleased = true
				f.Sleep(time.Second)
				require.Equal(t, waitingCount, counts[statusOK])
				f.requireFreeQueueBudget()
			})
		})
	}
}

func TestExpiredWritesAreNotDecided(t *testing.T) {
	runFixture(t, keepOptions, func(f *fixture) {
		f.storeFlushedKeys(1)
		key, held := findKey(0, 0), f.holdCalls(isIndexReadOfFirstShard)
		f.sendRequests(1, func(int) *metadatarpc.Request { return f.newPatch(key, "[]") })
		f.Sleep(50 * time.Millisecond)
		f.timeout = 100 * time.Millisecond
		f.sendRequests(1, func(int) *metadatarpc.Request { return f.newWrite(key, metadatarpc.OperationDelete) })
		f.sendRequests(1, func(int) *metadatarpc.Request { return f.newPatch(key, "[]") })
		f.Sleep(time.Second)
		held.isReleased = true
		f.Sleep(time.Second)
		f.requireStatus(statusOK, newLookup(key))
		require.EqualValues(t, 1, f.server.GetStatistics().PatchCount)
		f.requireFreeQueueBudget()
	})
}

func TestFewListingsRunAtOnceAndExpiredOnesNeverStart(t *testing.T) {
	runFixture(t, keepOptions, func(f *fixture) {
		f.storeFlushedKeys(1)
		held := f.holdCalls(isIndexReadOfFirstShard)
		f.timeout = 100 * time.Millisecond
		f.sendRequests(100, func(int) *metadatarpc.Request {
			return &metadatarpc.Request{Bucket: 1, Shards: []clustermap.ShardID{0}, List: &metadatarpc.List{Limit: 1, KeyLimit: 1}}
		})
		f.requireStatus(statusOK, newLookup(findKey(1, 0)))
		f.Sleep(time.Second)
		held.isReleased = true
		f.Sleep(time.Second)
		require.Equal(t, pageReadConcurrency, held.count)
		f.requireFreeQueueBudget()
	})
}

func TestUnloggedRecordsAreBounded(t *testing.T) {
	const requestCount, recordBytes = 200, 64 << 10
	runFixture(t, keepOptions, func(f *fixture) {
		held := f.holdCalls(func(call backendtest.Call) bool { return call.Partition.Class == backend.ClassLog })
		counts := f.sendRequests(requestCount, func(number int) *metadatarpc.Request {
			request := f.newPut(findKey(0, number), "")
			request.Write.Object.Attributes.Headers = []object.Header{{Value: strings.Repeat("x", recordBytes)}}
			return request
		})
		f.Sleep(time.Second)
		require.Less(t, f.server.GetStatistics().LogBytes, uint64(5<<20))
		held.isReleased = true
		f.Sleep(time.Second)
		require.Equal(t, requestCount, counts[statusOK]+counts[statusOverloaded])
		f.requireStatus(statusOK, f.newPut("key", ""))
	})
}

func TestUnflushedBytesRefuseOnlyWritesThatAddData(t *testing.T) {
	runFixture(t, func(options *Options) { options.FlushBytes = 1 << 10 }, func(f *fixture) {
		held := f.holdCalls(func(call backendtest.Call) bool {
			return call.Method == "put" && call.Partition.Class == backend.ClassIndex
		})
		counts := f.sendRequests(200, func(number int) *metadatarpc.Request { return f.newPut(findKey(0, number), "[]") })
		f.Sleep(time.Second)
		require.Positive(t, counts[statusOverloaded])
		require.InDelta(t, unflushedLimitFactor<<10, f.server.GetStatistics().UnflushedBytes, 1<<9)
		f.requireStatus(statusOK, f.newWrite("key", metadatarpc.OperationDelete))
		f.requireStatus(metadatarpc.StatusUndecided, f.newWrite("key", metadatarpc.OperationFindOutcome))
		f.requireStatus(metadatarpc.StatusNoSuchKey, newLookup("key"))
		f.requireStatus(statusOverloaded, f.newPatch("key", "[]"))
		held.isReleased = true
		f.Sleep(time.Second)
		f.requireStatus(statusOK, f.newPut("key", ""))
	})
}

// Without credits, the first writes after a flush reach the limit again, and the others can lose that race each time.
func TestFlushAdmitsABoundedNumberOfRefusedWrites(t *testing.T) {
	runFixture(t, func(options *Options) { options.FlushBytes = 1 << 10 }, func(f *fixture) {
		for round := range 3 {
			held := f.holdCalls(func(call backendtest.Call) bool {
				return call.Method == "put" && call.Partition.Class == backend.ClassIndex
			})
			counts := f.sendRequests(300, func(number int) *metadatarpc.Request { return f.newPut(findKey(0, number), "[]") })
			f.Sleep(time.Second)
			require.Positive(t, counts[statusOverloaded])
			recordBytes := float64(f.server.GetStatistics().UnflushedBytes) / float64(counts[statusOK])
			expectedCount := unflushedLimitFactor<<10/recordBytes + float64(min(round, 1)*flushCreditCount)
			require.InDelta(t, expectedCount, counts[statusOK], 5, "round=%d", round)
			held.isReleased = true
			f.Sleep(time.Second)
		}
	})
}

// Creates read nothing, so they fill the room of each flush before a write that waits for the index is decided.
func TestAdmittedWriteIsNotRefusedAfterItsReads(t *testing.T) {
	runFixture(t, func(options *Options) { options.FlushBytes = 1 << 10 }, func(f *fixture) {
		f.requireStatus(statusOK, f.newPut("overwritten", "[]"))
		f.requireStatus(statusOK, f.newPut("patched", "[]"))
		f.Sleep(3 * time.Second)
		isReadHeld := true
		f.store.Intercept = func(call backendtest.Call, execute func() error) error {
			f.WaitUntil(time.Minute, func() bool { return call.Partition.Class != backend.ClassIndex || call.Method != "put" && !isReadHeld })
			return execute()
		}
		requests := []*metadatarpc.Request{f.newPut("overwritten", "[1]"), f.newPatch("patched", `[{"op":"add","path":"/-","value":1}]`)}
		admitted := f.sendRequests(len(requests), func(number int) *metadatarpc.Request { return requests[number] })
		f.Sleep(50 * time.Millisecond)
		creates := f.sendRequests(200, func(number int) *metadatarpc.Request { return f.newPut(findKey(0, number), "[]") })
		f.Sleep(50 * time.Millisecond)
		require.Positive(t, creates[statusOverloaded])
		require.Empty(t, admitted)
		isReadHeld = false
		f.Sleep(time.Second)
		require.Equal(t, statusCounts{statusOK: len(requests)}, admitted)
	})
}

func TestPatchedDocumentsStayWithinTheirBudget(t *testing.T) {
	const documentCount, budgetBytes, patch = 30, 1 << 20, `[{"op":"add","path":"/-","value":1}]`
	runFixture(t, func(options *Options) { options.DocumentBytes = budgetBytes }, func(f *fixture) {
		// Each is estimated at 160 KB once it is parsed, and the first bytes of its body do not show that.
		large := "[" + strings.Repeat("1,", 1000) + "1]"
		f.sendRequests(documentCount, func(number int) *metadatarpc.Request { return f.newPut(findKey(0, number), large) })
		f.requireStatus(statusOK, f.newPut("small", "[]"))
		storingCount, highestCount := 0, 0
		f.beforeTransfer = func(isRead bool) {
			if !isRead {
				storingCount++
				highestCount = max(highestCount, storingCount)
				f.Sleep(30 * time.Millisecond)
				storingCount--
			}
		}
		counts := f.sendRequests(documentCount, func(number int) *metadatarpc.Request { return f.newPatch(findKey(0, number), patch) })
		f.Sleep(5 * time.Millisecond)
		f.requireStatus(statusOK, f.newPatch("small", patch))
		f.Sleep(time.Second)
		require.Equal(t, statusCounts{statusOK: documentCount}, counts)
		require.LessOrEqual(t, highestCount, 1+budgetBytes/160_000)
		f.Sleep(2 * documentIdleTimeout)
		documents := f.server.owner.Load().documents
		require.Zero(t, documents.parsed.usedBytes+documents.loading.usedBytes)
	})
}

func TestDocumentThatOutgrowsTheFreeMemoryIsSentAgain(t *testing.T) {
	growth := `[{"op":"add","path":"/-","value":[` + strings.Repeat("1,", 1000) + `1]}]`
	runFixture(t, func(options *Options) { options.DocumentBytes = 300 << 10 }, func(f *fixture) {
		f.storeFlushedKeys(2)
		f.beforeTransfer = func(bool) { f.Sleep(10 * time.Millisecond) }
		counts := f.sendRequests(2, func(number int) *metadatarpc.Request { return f.newPatch(findKey(0, number), growth) })
		f.Sleep(time.Second)
		require.Equal(t, statusCounts{statusOK: 1, statusOverloaded: 1}, counts)
		f.requireStatus(statusOK, f.newPatch(findKey(1, 0), growth))
	})
}

func TestPatchOfAnUnreachableDocumentDoesNotWaitAtTheOwner(t *testing.T) {
	runFixture(t, func(*Options) {}, func(f *fixture) {
		const patch = `[{"op":"add","path":"/-","value":1}]`
		f.requireStatus(statusOK, f.newPut("key", "[]"))
		f.isStorageUnreachable, f.beforeTransfer = true, func(bool) { t.Error("the owner read the unreachable body") }
		f.requireStatus(metadatarpc.StatusRetry, f.newPatch("key", patch))
		f.isStorageUnreachable, f.beforeTransfer = false, nil
		f.requireStatus(statusOK, f.newPatch("key", patch))
	})
}
