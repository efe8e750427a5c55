package archiverestore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/archive/store/storetest"
	"tenure/internal/cluster/clustermap"
)

// Bug 1332.
func TestPointOfAnotherClusterIsNeverSelected(t *testing.T) {
	memory := writeArchive(t)
	foreign := &archive.Point{Round: 4, Time: 4000, IsConsistent: true, Shards: make([]archive.Shard, 1)}
	foreign.Map = clustermap.Map{CreationID: 7, Shards: make([]clustermap.Shard, 1)}
	require.NoError(t, archive.WritePoint(memory, foreign.GetID().GetName(), 11, foreign))
	source, err := OpenSource(memory, "memory")
	require.NoError(t, err)
	for _, moment := range []time.Time{{}, time.UnixMilli(foreign.Time)} {
		id, err := source.SelectPoint(moment)
		require.NoError(t, err)
		require.EqualValues(t, 3, id.Round)
	}
	result, err := verifyArchive(t, memory)
	require.NoError(t, err)
	require.Equal(t, []archive.PointID{foreign.GetID()}, result.damaged)
	_, err = archive.Prune(memory, archive.Chain{LastRound: 4}, 0, time.Now())
	require.ErrorIs(t, err, archive.ErrForeignPoint)
}

// Bug 1333. A clone and its original share the point of round 1. A pointRound of 0 stands for a command without a cluster.
func TestDisputedPointNeedsItsExactTime(t *testing.T) {
	for _, test := range []struct {
		isRecorded bool
		pointRound clustermap.Version
		isDisputed bool
	}{{true, 0, true}, {true, 1, true}, {true, 3, false}, {false, 1, true}, {false, 3, false}} {
		memory := writeArchive(t)
		if test.isRecorded {
			require.NoError(t, memory.Put(archive.Chain{LastRound: 1}.GetConflict().GetName()))
		}
		source, err := OpenSource(memory, "memory")
		require.NoError(t, err)
		if test.pointRound != 0 {
			source.CompareWithMap(&clustermap.Map{Backup: &clustermap.Backup{Progress: clustermap.BackupProgress{PointRound: test.pointRound}}}, "")
		}
		_, err = source.SelectPoint(time.Time{})
		require.Equal(t, test.isDisputed, err != nil, "%+v: %v", test, err)
		for _, moment := range []int64{1500, 3000} {
			_, err = source.SelectPoint(time.UnixMilli(moment))
			require.NoError(t, err, test)
		}
	}
}

// Bug 1341. Every file is absent from the first read of the newest point on.
func TestUnmountedArchiveFailsTheVerification(t *testing.T) {
	memory := writeArchive(t)
	ids, err := archive.ListPoints(memory)
	require.NoError(t, err)
	result, err := verifyArchive(t, storetest.Interceptor{Store: memory, Intercept: func(_ storetest.Operation, name string, execute func() error) error {
		if name == ids[2].GetName() {
			require.NoError(t, store.VisitFiles(memory, "", func(file store.File) error { return memory.Delete(file.Name) }))
		}
		return execute()
	}})
	require.NoError(t, err)
	require.Equal(t, ids[2:], result.damaged)
}

// Bug 1338.
func TestDamagedHeaderCostsNoRestorePoint(t *testing.T) {
	header := &archive.Header{ID: 1, ClusterID: "cluster", SecretCheck: archive.ComputeSecretCheck([]byte("secret"))}
	for _, hasCopy := range []bool{true, false} {
		memory := writeArchive(t)
		if hasCopy {
			require.NoError(t, archive.ClaimOwnership(memory, 13, header))
		}
		require.NoError(t, memory.Put(archive.HeaderName, []byte("damaged")))
		source, err := OpenSource(memory, "memory")
		require.NoError(t, err)
		_, err = source.SelectPoint(time.Time{})
		require.NoError(t, err)
		require.NoError(t, source.CheckSecret("secret"))
		require.Equal(t, hasCopy, source.CheckSecret("other") != nil)
		result, err := verifyArchive(t, memory)
		require.ErrorIs(t, err, archive.ErrDamaged)
		require.Len(t, result.intact, 3)
	}
}
