package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/collector"
)

// newThreeCopyFixture has one volume, on the first three storage servers.
func newThreeCopyFixture(t *testing.T, size shape) *fixture {
	f := newFixture(t, size)
	f.current.Volumes = clustermap.VolumeList{}.PutVolume(clustermap.Volume{
		ID: 1, Class: clustermap.ClassStable.WithCopyCount(3), Replicas: clustermaptest.NewReplicas("storage-1", "storage-2", "storage-3"),
	})
	for index := range f.controller.StorageServers {
		f.controller.StorageServers[index].VolumeCount = 1
	}
	return f
}

// Each server holds 1 TiB, so each of three lacks a third of the 1.5 TiB.
func TestThirdCopyNeedsSpaceOnEachOfThreeHosts(t *testing.T) {
	const bucketBytes = 3 << 39
	f := newFixture(t, getThreeHostShape())
	f.usage = &collector.Usage{Buckets: []collector.BucketUsage{{ID: 1, Name: "registry", ObjectBytes: bucketBytes}}}
	require.NoError(t, f.buildStatus().checkThirdCopy(bucketBytes))
	f.getStorage("storage-2").FreeBytes = 336 << 30
	require.ErrorContains(t, f.buildStatus().checkThirdCopy(bucketBytes), "need about 1.5 TiB, and 256 GiB is missing")
	require.NoError(t, f.buildStatus().checkThirdCopy(bucketBytes/4))

	f.usage.Buckets[0].Limits.CopyCount, f.usage.Buckets[0].UnconvertedBytes = 3, bucketBytes
	require.ErrorContains(t, f.buildStatus().checkThirdCopy(0), "256 GiB is missing", "a conversion in progress needs its space first")
	*f.getStorage("storage-3") = controllerrpc.StorageStatus{Server: f.getStorage("storage-3").Server}
	require.ErrorContains(t, f.buildStatus().checkThirdCopy(0), "the free space is unknown: the planner has no report of storage-3")
	f.stopNodes("storage-3")
	require.ErrorContains(t, f.buildStatus().checkThirdCopy(0), "on 3 hosts, and they are on 2")
}

func TestStatusShowsTheProgressOfAConversion(t *testing.T) {
	f := newFixture(t, getThreeHostShape())
	f.usage = &collector.Usage{Buckets: []collector.BucketUsage{
		{ID: 1, Name: "registry", Limits: clustermap.BucketLimits{CopyCount: 3}, ObjectBytes: 4 << 30, UnconvertedBytes: 1 << 30},
	}}
	f.controller.Volumes.MissingReplicaCount = 4
	status := f.buildStatus()
	require.Contains(t, status.FindProblem(KindBucketsConverting).Message, "registry to 3 (75% done), with 1.0 GiB left")
	require.Equal(t, "4 volumes have two copies in place of three; repair adds the third", status.FindProblem(KindCopiesMissing).Message)
}

func TestTwoOfThreeCopiesAreSafeToStopIfTheThirdIsComplete(t *testing.T) {
	f := newThreeCopyFixture(t, shape{3, 3, 5, 3, 5})
	findRisk := func(names ...string) string {
		risk, err := f.buildStatus().FindStopRisk(names)
		require.NoError(t, err)
		return risk
	}
	require.Empty(t, findRisk("storage-1", "storage-2"))
	require.Contains(t, findRisk("storage-1", "storage-2", "storage-3"), "hold all copies")
	f.stopNodes("storage-2")
	require.Empty(t, findRisk("storage-1"))
	f.getStorage("storage-3").IncompleteVolumeCount = 1
	require.Contains(t, findRisk("storage-1"), "the last copy of some volumes is on storage-3")
}

func TestDrainOfOneOfThreeHostsNeedsNoSpaceForThirdCopies(t *testing.T) {
	f := newThreeCopyFixture(t, getThreeHostShape())
	f.getStorage("storage-1").FreeBytes, f.getStorage("storage-2").FreeBytes = 1<<20, 1<<20
	status := f.buildStatus()
	require.NoError(t, status.CheckDrainTargets(status.FindNode("storage-3")))
	require.Equal(t, 1, status.CountReducedVolumes(status.FindNode("storage-3")))
}
