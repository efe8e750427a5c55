package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

func (f *fixture) callBatch(batch *metadatarpc.Batch) (statuses []metadatarpc.Status, err error) {
	reply, err := metadatarpc.ExecuteBatch.Call(f.client.GetEndpoint(), f.server.Watcher.GetMap().Members[0].GetPeer(), f.timeout, batch)
	if err != nil {
		return nil, err
	}
	for _, element := range reply.Replies {
		statuses = append(statuses, element.Status)
	}
	return statuses, nil
}

func (f *fixture) requireBatchStatuses(requests []*metadatarpc.Request, expected ...metadatarpc.Status) {
	f.t.Helper()
	statuses, err := f.callBatch(&metadatarpc.Batch{Requests: requests})
	require.NoError(f.t, err)
	require.Equal(f.t, expected, statuses)
}

func (f *fixture) newCreate(key string) *metadatarpc.Request {
	request := f.newPut(key, "content")
	request.Write.Conditions = object.Conditions{IfNoneMatch: "*"}
	return request
}

func TestBatchIsDecidedInOrderAndItsStorageKeepsNothing(t *testing.T) {
	runFixture(t, func(*Options) {}, func(f *fixture) {
		first := f.newCreate("a")
		f.requireBatchStatuses([]*metadatarpc.Request{newLookup("a"), first, f.newCreate("a"), newLookup("a"), first},
			metadatarpc.StatusNoSuchKey, metadatarpc.StatusOK, metadatarpc.StatusPreconditionFailed, metadatarpc.StatusOK, metadatarpc.StatusOK)
		f.requireBatchStatuses([]*metadatarpc.Request{f.newPut("a", "other"), newLookup("b"), f.newPut("a", "third")},
			metadatarpc.StatusOK, metadatarpc.StatusNoSuchKey, metadatarpc.StatusOK)
		f.requireBatchStatuses(nil)
	})
}

func TestBatchIsAnsweredOnlyAfterItsCommit(t *testing.T) {
	runFixture(t, func(*Options) {}, func(f *fixture) {
		held := f.holdCalls(func(call backendtest.Call) bool { return call.Partition.Class == backend.ClassLog })
		startTime := f.client.Now()
		f.client.Go(func() {
			f.client.Sleep(time.Second)
			held.isReleased = true
		})
		f.requireBatchStatuses([]*metadatarpc.Request{f.newCreate("a"), newLookup("a")}, metadatarpc.StatusOK, metadatarpc.StatusOK)
		require.GreaterOrEqual(t, f.client.Now()-startTime, time.Second)
	})
}

func TestStalledIndexReadDefersOnlyItsOwnKey(t *testing.T) {
	runFixture(t, func(*Options) {}, func(f *fixture) {
		f.requireStatus(metadatarpc.StatusOK, f.newCreate("flushed"))
		f.Sleep(3 * time.Second)
		f.requireBatchStatuses([]*metadatarpc.Request{f.newCreate("flushed"), newLookup("flushed")}, metadatarpc.StatusPreconditionFailed, metadatarpc.StatusOK)
		held := f.holdCalls(func(call backendtest.Call) bool { return call.Partition.Class == backend.ClassIndex })
		startTime, replace := f.client.Now(), f.newPut("flushed", "new")
		f.requireBatchStatuses([]*metadatarpc.Request{replace, f.newCreate("new"), newLookup("flushed")},
			metadatarpc.StatusDeferred, metadatarpc.StatusOK, metadatarpc.StatusDeferred)
		require.Less(t, f.client.Now()-startTime, 2*maxBlockedTime)
		held.isReleased = true
		f.requireStatus(metadatarpc.StatusOK, replace)
		require.Equal(t, GetDefaultOptions().QueueBytes, f.server.owner.Load().queues.freeBytes.Load())
	})
}

func TestBatchNeitherWaitsForAMapNorRunsInAnotherIncarnation(t *testing.T) {
	runFixture(t, func(*Options) {}, func(f *fixture) {
		current, inNewBucket := f.server.Watcher.GetMap(), f.newCreate("a")
		inNewBucket.Bucket = 2
		statuses, err := f.callBatch(&metadatarpc.Batch{MapVersion: current.Version + 1, Requests: []*metadatarpc.Request{inNewBucket, f.newCreate("a")}})
		require.NoError(t, err)
		require.Equal(t, []metadatarpc.Status{metadatarpc.StatusDeferred, metadatarpc.StatusOK}, statuses)

		statuses, err = f.callBatch(&metadatarpc.Batch{Owner: current.Members[0].Incarnation + 1, Requests: []*metadatarpc.Request{f.newCreate("b")}})
		require.NoError(t, err)
		require.Equal(t, []metadatarpc.Status{metadatarpc.StatusRetry}, statuses)
		f.requireStatus(metadatarpc.StatusNoSuchKey, newLookup("b"))
	})
}

func TestMalformedBatchDecidesNothing(t *testing.T) {
	runFixture(t, func(*Options) {}, func(f *fixture) {
		for _, malformed := range []*metadatarpc.Request{nil, {}, f.newPatch("a", "[]"), f.newWrite("a", 200)} {
			_, err := f.callBatch(&metadatarpc.Batch{Requests: []*metadatarpc.Request{f.newCreate("a"), malformed}})
			require.Error(t, err)
		}
		f.requireStatus(metadatarpc.StatusNoSuchKey, newLookup("a"))
	})
}

// The read ends before maxBlockedTime, so the batch's own answer arrives, and no resend hides it.
func TestLookupAloneOrInABatchUsesTheCutoffsOfItsStart(t *testing.T) {
	for _, isBatched := range []bool{false, true} {
		runFixture(t, func(*Options) {}, func(f *fixture) {
			setTimes := func(now, cutoff clustermap.ClusterTime) {
				f.server.Watcher.(*clustermaptest.Watcher).UpdateMap(func(next *clustermap.Map) {
					next.ClusterTime = now
					next.Buckets = []clustermap.Bucket{{ID: 1, Retention: clustermap.Retention{Groups: []clustermap.Group{{Cutoff: cutoff}}}}}
				})
			}
			f.requireStatus(metadatarpc.StatusOK, f.newCreate("key"))
			f.Sleep(3 * time.Second)
			setTimes(100_000, 0)
			isReplaced := false
			f.store.Intercept = func(call backendtest.Call, execute func() error) error {
				if call.Method == "get" && call.Partition.Class == backend.ClassIndex {
					f.store.Intercept = nil
					f.requireBatchStatuses([]*metadatarpc.Request{f.newPut("key", "new")}, metadatarpc.StatusOK)
					setTimes(100_000, 50_000)
					isReplaced = true
				}
				return execute()
			}
			if isBatched {
				f.requireBatchStatuses([]*metadatarpc.Request{newLookup("key")}, metadatarpc.StatusOK)
			} else {
				f.requireStatus(metadatarpc.StatusOK, newLookup("key"))
			}
			require.True(t, isReplaced, "the owner has read nothing")
		})
	}
}
