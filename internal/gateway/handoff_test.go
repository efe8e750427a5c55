package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/metadata"
	metadataclient "tenure/internal/metadata/client"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

func TestWokenOwnerAnswersNothing(t *testing.T) {
	requests := map[string]func(stale *fixture) error{
		"read": func(stale *fixture) error {
			_, err := stale.HeadObject(getName("key"))
			return err
		},
		"list": func(stale *fixture) error {
			_, err := stale.ListEntries(&object.ListInput{Bucket: bucketName, Limit: 10})
			return err
		},
		"write": func(stale *fixture) error { return stale.DeleteObject(newWrite("key", "", unconditional)) },
	}
	for name, sendRequest := range requests {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				created := f.requirePut(newPut("key", "old", "", ifAbsent))
				stale := &fixture{Gateway: f.newGateway(clustermaptest.NewWatcher(f.process, f.watcher.GetMap()))}
				paused := f.takeOver("key")
				incarnation := paused.GetReport().Incarnation
				f.requirePut(newPut("key", "new", "", ifMatch(created)))
				// The delay lets the request reach the owner before any renewal reveals the fence.
				paused.store.Intercept = func(_ backendtest.Call, execute func() error) error {
					paused.process.Sleep(100 * time.Millisecond)
					return execute()
				}
				paused.process.Resume()
				require.ErrorIs(t, sendRequest(stale), object.ErrUnavailable)
				require.NotEqual(t, incarnation, paused.GetReport().Incarnation)
				f.requireContent("key", "new")
			})
		})
	}
}

func TestReadWaitsForCommitOfWhatItSaw(t *testing.T) {
	runFixture(t, func(f *fixture) {
		owner, _ := f.findOwner("key")
		owner.store.Intercept = func(call backendtest.Call, execute func() error) error {
			if call.Method == "put" {
				owner.process.Sleep(time.Hour)
			}
			return execute()
		}
		f.Go(func() { _, _ = f.PutObject(newPut("key", "uncommitted", "", ifAbsent)) })
		f.Sleep(100 * time.Millisecond)
		_, err := f.HeadObject(getName("key"))
		require.ErrorIs(t, err, object.ErrUnavailable)
	})
}

func TestReleasedShardAnswersNothing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "A", "", ifAbsent))
		move := f.releaseShard("key")
		_, err := f.HeadObject(getName("key"))
		require.ErrorIs(t, err, object.ErrUnavailable)
		f.requirePutError(object.ErrUnavailable, newPut("key", "B", "", unconditional))
		f.publishMap(move)
		f.requireContent("key", "A")
		f.publishMap(f.releaseShard("key"))
		f.requireContent("key", "A")
	})
}

func TestRequestIsHeldThroughTakeover(t *testing.T) {
	runFixture(t, func(f *fixture) {
		owner, _ := f.findOwner("key")
		owner.process.Pause()
		f.Go(func() {
			f.Sleep(2 * time.Second)
			f.takeOver("key")
		})
		start := f.Simulator.Now()
		f.requirePut(newPut("key", "A", "", ifAbsent))
		require.Less(t, f.Simulator.Now()-start, 2300*time.Millisecond)
	})
}

func TestGatewayRelaysAroundBlockedLink(t *testing.T) {
	runFixture(t, func(f *fixture) {
		owner, other := f.findOwner("key")
		f.BlockLink("gateway", owner.process.GetName())
		f.requirePut(newPut("key", "A", "", ifAbsent))
		f.Sleep(3 * time.Second)
		f.requireContent("key", "A")
		require.Positive(t, other.process.GetRelayedCount())
		require.Equal(t, []clustermap.IncarnationID{owner.GetReport().Incarnation}, f.GetUnreachableOwners())
	})
}

func TestUnreadableIndexIsNeverAbsence(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "A", "", ifAbsent))
		f.Sleep(3 * time.Second)
		owner, _ := f.findOwner("key")
		owner.store.Intercept = func(call backendtest.Call, execute func() error) error {
			if call.Partition.Class == backend.ClassIndex {
				return nil // A get reads absent.
			}
			return execute()
		}
		_, err := f.HeadObject(getName("key"))
		require.ErrorIs(t, err, object.ErrUnavailable)
		f.requirePutError(object.ErrUnavailable, newPut("key", "B", "", ifAbsent))
	})
}

func TestStaleBucketIDIsNotServed(t *testing.T) {
	runFixture(t, func(f *fixture) {
		stale := f.newGateway(clustermaptest.NewWatcher(f.process, f.watcher.GetMap()))
		f.publishMap(func(next *clustermap.Map) { next.Buckets[0].ID = 2 })
		f.requirePut(newPut("key", "A", "", ifAbsent))
		_, err := stale.HeadObject(getName("key"))
		require.ErrorIs(t, err, object.ErrUnavailable)

		f.publishMap(func(next *clustermap.Map) { next.Buckets[0].Condemned = true })
		f.requirePutError(object.ErrUnavailable, newPut("other", "A", "", ifAbsent))
		for bucket, expected := range map[clustermap.BucketID]bool{1: true, 2: false} {
			empty, err := metadataclient.CheckBucket(f.process.GetEndpoint(), f.watcher, bucket, f.watcher.GetMap().Version, time.Second)
			require.NoError(t, err)
			require.Equal(t, expected, empty)
		}
	})
}

func TestBodyInCondemnedVolumeIsUploadedAgain(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.data.afterWrite = func() {
			f.publishMap(func(next *clustermap.Map) { clustermaptest.SetVolumeState(next, 1, clustermap.VolumeCondemned) })
		}
		f.requirePut(newPut("key", "A", "", ifAbsent))
		require.EqualValues(t, 2, f.requireContent("key", "A").Pieces[0].Volume)
	})
}

func (f *fixture) scanEntries(key string) []metadatarpc.Entry {
	shard, endpoint := f.watcher.GetMap().GetShardID(1, key), f.process.GetEndpoint()
	request := &metadatarpc.Request{Shards: []clustermap.ShardID{shard}, Scan: &metadatarpc.Scan{Limit: 100}}
	reply, err := metadataclient.NewRouter(endpoint, f.watcher).Call(shard, request, endpoint.Runtime.Now()+time.Second)
	require.NoError(f.t, err)
	return reply.Page.Entries
}

func TestReaderFollowsRelocation(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "A", "", ifAbsent))
		before := f.requireContent("key", "A")
		owner, _ := f.findOwner("key")
		entry, moved := &f.scanEntries("key")[0], before.Pieces[0]
		moved.Volume = 3
		require.ErrorIs(t, owner.Relocate(entry, metadata.PieceMove{Old: before.Pieces[0], Replacement: []object.Piece{moved}}), metadata.ErrVolumeRejected)
		moved.Volume = 2
		require.NoError(t, owner.Relocate(entry, metadata.PieceMove{Old: before.Pieces[0], Replacement: []object.Piece{moved}}))
		require.ErrorIs(t, owner.Relocate(entry, metadata.PieceMove{Old: before.Pieces[0], Replacement: []object.Piece{moved}}), metadata.ErrEntryChanged)
		f.publishMap(func(next *clustermap.Map) { next.Volumes = next.Volumes.RemoveVolume(1) })
		f.requireVersionContent("key", before, "A")

		f.requirePut(newPut("key", "B", "", unconditional))
		_, err := f.OpenObject(getName("key"), before, 0, 1)
		require.ErrorIs(t, err, object.ErrSuperseded)
	})
}

func TestExpiryLeavesRefreshedVersion(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "A", "", ifAbsent))
		owner, _ := f.findOwner("key")
		scanned := f.scanEntries("key")
		f.requirePut(newPut("key", "A", "", unconditional))
		require.ErrorIs(t, owner.Expire(&scanned[0]), metadata.ErrEntryChanged)
		require.NoError(t, owner.Expire(&f.scanEntries("key")[0]))
		f.requireAbsent("key")
	})
}
