package gateway_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	metadataclient "tenure/internal/metadata/client"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

func TestDeniedWriteOnlyGetsAnEarlierOutcome(t *testing.T) {
	runForEachWriteKind(t, func(f *fixture, sendWrite func(object.Caller) (any, error)) {
		permitted, denied := object.Caller{IdempotencyKey: "id"}, object.Caller{IdempotencyKey: "id", Denial: errors.New("no grant")}
		before, bodyCount := f.requireContent("key", "{}"), len(f.data.bodies)
		require.ErrorIs(f.t, getError(sendWrite(denied)), denied.Denial)
		require.Equal(f.t, before, f.requireContent("key", "{}"))
		require.Len(f.t, f.data.bodies, bodyCount)

		first, err := sendWrite(permitted)
		require.NoError(f.t, err)
		bodyCount = len(f.data.bodies)
		for _, changeBucket := range []func(){func() {}, func() { f.removeBucket("deletion") }, f.addBucket} {
			changeBucket()
			retried, err := sendWrite(denied)
			require.NoError(f.t, err)
			require.Equal(f.t, first, retried)
			require.ErrorIs(f.t, getError(sendWrite(object.Caller{IdempotencyKey: "other", Denial: denied.Denial})), denied.Denial)
		}
		require.Len(f.t, f.data.bodies, bodyCount)
	})
}

func TestRefusalForAnAbsentBucketIsAnOutcome(t *testing.T) {
	runForEachWriteKind(t, func(f *fixture, sendWrite func(object.Caller) (any, error)) {
		f.removeBucket("first")
		bodyCount, callers := len(f.data.bodies), []object.Caller{{IdempotencyKey: "early"}, {IdempotencyKey: "late"}}
		for _, caller := range callers {
			require.ErrorIs(f.t, getError(sendWrite(caller)), object.ErrNoSuchBucket)
			f.advanceTime(10 * time.Minute) // The placeholder must be renewed.
		}
		require.Len(f.t, f.data.bodies, bodyCount)
		require.Equal(f.t, 1, f.watcher.GetMap().CountPlaceholders())
		for _, deletionID := range []string{"second", "third"} {
			f.addBucket()
			f.requirePut(newPut("key", "{}", "", unconditional))
			for _, caller := range callers {
				require.ErrorIs(f.t, getError(sendWrite(caller)), object.ErrNoSuchBucket)
			}
			f.requireContent("key", "{}")
			f.removeBucket(deletionID)
		}
	})
}

func TestWriteThatSpansAChangeOfItsBucketKeepsItsFirstAnswer(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.data.afterWrite = func() { f.removeBucket("deletion") }
		f.requirePutError(object.ErrNoSuchBucket, newPut("key", "A", "id", unconditional))
		f.addBucket()
		f.requirePutError(object.ErrNoSuchBucket, newPut("key", "A", "id", unconditional))
		f.requirePutError(object.ErrRequestMismatch, newPut("key", "B", "id", unconditional))
		f.requireAbsent("key")
	})
}

// A delayed attempt reaches the placeholder after another attempt has found no outcome there, and so may have been applied.
func TestPlaceholderRecordsNothingAfterAQueryHasPassedIt(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.removeBucket("deletion")
		f.requirePutError(object.ErrNoSuchBucket, newPut("key", "A", "other", unconditional))
		earlierMap := f.watcher.GetMap()
		placeholder := earlierMap.FindPlaceholder(bucketName)
		draft := clustermap.NewDraft(earlierMap)
		draft.CreateBucket(bucketName, 0)
		f.watcher.SetMap(&draft.Map)
		sendToPlaceholder := func(operation metadatarpc.Operation) metadatarpc.Status {
			write := &metadatarpc.Write{Operation: operation, Details: &metadatarpc.WriteDetails{Status: metadatarpc.StatusNoSuchCopyBucket}}
			reply, err := metadataclient.NewRouter(f.process.GetEndpoint(), f.watcher).
				Call(earlierMap.GetShardID(placeholder, "key"), &metadatarpc.Request{Bucket: placeholder, Key: "key", Write: write}, f.process.Now()+time.Minute)
			require.NoError(t, err)
			return reply.Status
		}
		require.Equal(t, metadatarpc.StatusBucketUnavailable, sendToPlaceholder(metadatarpc.OperationFindOutcome), "the owner lacks the map with the bucket")
		f.publishMap(func(*clustermap.Map) {})
		require.Equal(t, metadatarpc.StatusUndecided, sendToPlaceholder(metadatarpc.OperationFindOutcome))
		f.watcher.SetMap(earlierMap)
		require.Equal(t, metadatarpc.StatusBucketUnavailable, sendToPlaceholder(metadatarpc.OperationRecordStatus))
	})
}
