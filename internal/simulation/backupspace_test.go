package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive/store"
	"tenure/internal/node/role"
	"tenure/internal/object"
)

// Bug 1120. The shard of the remaining object has lost nothing, and the other shard of its owner needs nothing of their pack.
func TestPackIsFreedWhenOnlyOtherShardsHaveDeletedBodies(t *testing.T) {
	const keep, objectBytes = 5 * time.Second, 4000
	runBackupTest(t, time.Second, func(*role.Options) {}, func(f *backupFixture) {
		kept, _ := f.putObjects(mainBucket, "kept/", 1)
		others, _ := f.putObjects(mainBucket, "deleted/", 60)
		current := f.maps.latest
		bucket := current.FindBucketByName(mainBucket).ID
		isBesideKept := func(name object.Name) bool {
			return current.GetShardID(bucket, name.Key) == current.GetShardID(bucket, kept[0].Key)
		}
		// The objects of the same shard never reach the archive.
		f.deleteObjects(slices.DeleteFunc(slices.Clone(others), func(name object.Name) bool { return !isBesideKept(name) }))
		f.settings.Keep = keep
		f.startBackup()
		f.waitForCondition("the first restore point", keep, func() bool { return f.maps.latest.Backup.Progress.PointRound != 0 })

		f.deleteObjects(slices.DeleteFunc(others, isBesideKept))
		f.Sleep(4 * keep)
		var packBytes int64
		require.NoError(t, store.VisitFiles(f.archive.files, "packs/", func(file store.File) error { packBytes += file.SizeBytes; return nil }))
		require.Less(t, packBytes, int64(2*objectBytes))
		require.NoError(t, f.checkFinalPoint(f.settings))
	})
}
