package clustermap_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// copiesFixture has the servers a to d on their own hosts, bucket 1, and the sealed volume 1 of three copies on a, b and c.
type copiesFixture struct{ *clustermap.Map }

func newCopiesFixture() *copiesFixture {
	f := &copiesFixture{&clustermap.Map{NextVolumeID: 1, NextBucketID: 1}}
	f.publishChange(func(draft *clustermap.Draft) {
		for _, name := range []string{"a", "b", "c", "d"} {
			draft.RegisterStorageServer(clustermap.StorageServer{Node: clustermap.Node{Name: name, Host: name}, BootID: 1}, 0)
		}
		draft.CreateBucket("bucket", 0)
		draft.AddVolume(clustermap.ClassVolatile.WithCopyCount(3), []string{"a", "b", "c"}, 1)
		draft.SealVolume(1)
	})
	return f
}

func (f *copiesFixture) publishChange(change func(*clustermap.Draft)) {
	draft := clustermap.NewDraft(f.Map)
	change(draft)
	f.Map = &draft.Map
}

func TestDemotionNeedsCountsThatFollowEveryChange(t *testing.T) {
	f := newCopiesFixture()
	finishDemotion := func(confirmedVersion clustermap.Version) clustermap.VolumeClass {
		f.publishChange(func(draft *clustermap.Draft) { draft.FinishDemotions([]clustermap.VolumeID{1}, confirmedVersion) })
		return f.FindVolume(1).Class
	}
	require.Equal(t, 3, finishDemotion(f.Version).GetCopyCount(), "owners still accept pointers of three copies")
	f.publishChange(func(draft *clustermap.Draft) { draft.StartDemotion(1) })
	demotingVersion := f.Version
	require.Equal(t, 2, f.FindVolume(1).GetAcceptedCopyCount())
	require.Equal(t, 3, finishDemotion(demotingVersion-1).GetCopyCount())
	f.publishChange(func(draft *clustermap.Draft) {
		bucket := *draft.FindBucket(1)
		bucket.Limits.CopyCount = 3
		draft.UpdateBucket(bucket)
	})
	require.Equal(t, 3, finishDemotion(demotingVersion).GetCopyCount())
	require.Equal(t, clustermap.ClassVolatile, finishDemotion(f.Version))
}

func TestOnlyAnExtraOrDrainingReplicaIsRemoved(t *testing.T) {
	f := newCopiesFixture()
	removeReplica := func(name string) []string {
		f.publishChange(func(draft *clustermap.Draft) { draft.RemoveReplica(*draft.FindVolume(1), name) })
		return f.FindVolume(1).ListServers()
	}
	require.Equal(t, []string{"a", "b", "c"}, removeReplica("b"))
	f.publishChange(func(draft *clustermap.Draft) {
		draft.SetDrained("a", true)
		draft.SetDrained("b", true)
	})
	require.Equal(t, []string{"a", "c"}, removeReplica("b"))
	require.Equal(t, []string{"a", "c"}, removeReplica("a"))

	copied := *f.FindVolume(1)
	f.publishChange(func(draft *clustermap.Draft) {
		require.False(t, draft.AddReplica(copied, "b"), "the server is draining")
		require.True(t, draft.AddReplica(copied, "d"))
		require.False(t, draft.AddReplica(copied, "d"), "the volume has changed")
	})
	require.Equal(t, []string{"a", "c", "d"}, f.FindVolume(1).ListServers())
}
