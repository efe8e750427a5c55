package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// scanUpload returns the only upload of the bucket, whose key is "key".
func (f *fixture) scanUpload() (upload *metadatarpc.Entry, activity metadata.UploadActivity) {
	owner, _ := f.findOwner("key")
	shard, selectAll := f.watcher.GetMap().GetShardID(1, "key"), func(clustermap.BucketID) bool { return true }
	err := owner.ScanUploadActivity(shard, selectAll, neverPause, func(entry *metadatarpc.Entry, found metadata.UploadActivity) error {
		upload, activity = entry, found
		return nil
	})
	require.NoError(f.t, err)
	return upload, activity
}

func TestPartAfterTheScanKeepsItsUploadFromEviction(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.countShards()
		raiseAbortBefore := func() clustermap.ClusterTime {
			abortBefore := f.stepTime()
			f.publishMap(func(next *clustermap.Map) { next.Buckets[0].Retention.AbortBefore = abortBefore })
			return abortBefore
		}
		owner, _ := f.findOwner("key")
		uploadID, err := f.CreateUpload(newWrite("key", "", unconditional), object.Attributes{})
		require.NoError(t, err)
		upload, _ := f.scanUpload()
		require.ErrorIs(t, owner.EvictUpload(upload), metadata.ErrEntryChanged, "AbortBefore is 0")

		f.requireResult(f.UploadPart(newPart("key", "AA", "", uploadID, 1)))
		abortBefore := raiseAbortBefore()
		upload, activity := f.scanUpload()
		require.Less(t, activity.LastWrite, abortBefore)
		f.requireResult(f.UploadPart(newPart("key", "BBB", "", uploadID, 2)))
		require.ErrorIs(t, owner.EvictUpload(upload), metadata.ErrEntryChanged)
		_, activity = f.scanUpload()
		require.GreaterOrEqual(t, activity.LastWrite, abortBefore)
		require.EqualValues(t, 5, activity.ByteCount)

		raiseAbortBefore()
		require.NoError(t, owner.EvictUpload(upload))
		require.ErrorIs(t, getError(f.UploadPart(newPart("key", "C", "", uploadID, 3))), object.ErrNoSuchUpload)
	})
}
