package simulation

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive/store/storetest"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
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
		require.Less(t, f.archive.measureBytes("packs/"), int64(2*objectBytes))
		require.NoError(t, f.checkFinalPoint(f.settings))
	})
}

// Bug 1339. The first round needs more than the archive's capacity.
func TestFullArchiveIsFreedOfAFailedRound(t *testing.T) {
	runBackupTest(t, time.Second, func(options *role.Options) { options.Archiver.FileBytes, options.Archiver.BatchBytes = 1, 1 }, func(f *backupFixture) {
		names, _ := f.putObjects(mainBucket, "", 120)
		f.archive.capacityBytes = 120_000
		f.startBackup()
		f.waitForCondition("the failure", time.Minute, func() bool { return f.maps.latest.Backup.Progress.Failure != "" })
		f.deleteObjects(names[10:])
		require.NoError(t, f.checkFinalPoint(f.settings))
	})
}

// runUnreadableBodyTest calls repair after the rounds have failed at one object for two minutes. Its key is between the others of its shard.
func runUnreadableBodyTest(t *testing.T, repair func(f *backupFixture, unreadable []object.Name, restarts []func())) {
	scenario := newPlacementScenario(1, 1, 1)
	scenario.HasBackup, scenario.StorageCount, scenario.Options.Archiver.BatchBytes = true, 4, 1
	runPlacementTest(t, scenario, func(placement *placementFixture) {
		f := &backupFixture{placement, newBackupSettings(time.Second, time.Hour)}
		unreadable, volumes := f.putObjects(mainBucket, "m", 1)
		_, restarts := f.crashReplicas(slices.Collect(maps.Keys(volumes))[0])
		f.Sleep(10 * time.Second)
		earlier, _ := f.putObjects(mainBucket, "a", 20)
		f.putObjects(mainBucket, "z", 5)
		f.startBackup()
		f.Sleep(2 * time.Minute)
		require.Contains(t, f.maps.latest.Backup.Progress.Failure, "read the body")
		require.Zero(t, f.maps.latest.Backup.Progress.PointRound)
		require.InDelta(t, 4000*len(earlier), f.archive.measureBytes("packs/"), 8000)
		repair(f, unreadable, restarts)
		require.NoError(t, f.checkFinalPoint(f.settings))
	})
}

// Bug 1339.
func TestUnreadableObjectShipsNoOtherTwice(t *testing.T) {
	runUnreadableBodyTest(t, func(f *backupFixture, unreadable []object.Name, _ []func()) { f.deleteObjects(unreadable) })
}

func TestBodyThatWasUnreadableReachesTheNextPoint(t *testing.T) {
	runUnreadableBodyTest(t, func(_ *backupFixture, _ []object.Name, restarts []func()) {
		for _, restart := range restarts {
			restart()
		}
	})
}

// Bug 1345.
func TestOneDeletedBodyLeavesTheArchiveWithinThreePeriods(t *testing.T) {
	const keep = 20 * time.Second
	runBackupTest(t, time.Second, func(*role.Options) {}, func(f *backupFixture) {
		names, _ := f.putObjects(mainBucket, "", 60)
		f.settings.Keep = keep
		require.NoError(t, f.checkFinalPoint(f.settings))
		f.deleteObjects(names[:1])
		f.Sleep(3 * keep)
		packs, err := storetest.ListSortedFiles(f.archive.files, "packs/")
		require.NoError(t, err)
		require.Equal(t, int64(len(names)-1)*(4000+8), f.archive.measureBytes("packs/"))
		f.Sleep(2 * keep)
		later, err := storetest.ListSortedFiles(f.archive.files, "packs/")
		require.NoError(t, err)
		require.Equal(t, packs, later, "a pack without a deleted body was copied")
		require.NoError(t, f.checkFinalPoint(f.settings))
	})
}

// runSparseArchiveTest deletes bodies from every pack of an archive whose free space is half of its bodies, and later adds more.
// The copies must continue as pruning frees the earlier packs, and the map must count the packs that wait.
func runSparseArchiveTest(t *testing.T, hidesCapacity bool) {
	const keep, bodyBytes, batchCount, batchSize = 8 * time.Second, 4000 + 8, 6, 60
	scenario := newPlacementScenario(1, 1, 6)
	scenario.HasBackup = true
	runPlacementTest(t, scenario, func(placement *placementFixture) {
		f := &backupFixture{placement, newBackupSettings(time.Second, keep)}
		var deleted []object.Name
		for batch := range batchCount {
			names, _ := f.putObjects(mainBucket, fmt.Sprint(batch, "/"), batchSize)
			require.NoError(t, f.checkFinalPoint(f.settings))
			deleted = append(deleted, names[:batchSize/6]...)
		}
		f.Sleep(2 * keep)
		f.archive.capacityBytes, f.archive.hidesCapacity = f.archive.measureBytes("")+f.archive.measureBytes("packs/")/2, hidesCapacity
		f.deleteObjects(deleted)
		isReported := false
		for range 4 * keep / time.Second {
			f.Sleep(time.Second)
			isReported = isReported || f.maps.latest.Backup.Progress.PostponedPackCount > 0
		}
		require.True(t, isReported, "the map has counted no postponed pack")
		later, _ := f.putObjects(mainBucket, "later/", batchSize)
		require.NoError(t, f.checkFinalPoint(f.settings))
		liveBytes := int64(batchCount*batchSize-len(deleted)+len(later)) * bodyBytes
		f.waitForCondition("the removal of the deleted bodies", 20*keep, func() bool { return f.archive.measureBytes("packs/") == liveBytes })
		require.Zero(t, f.maps.latest.Backup.Progress.PostponedPackCount)
	})
}

// Bug 1510.
func TestCopiesOfLiveBodiesLeaveSpaceForNewOnes(t *testing.T) { runSparseArchiveTest(t, false) }

// Bug 1513.
func TestCopiesOfLiveBodiesFillNoQuota(t *testing.T) { runSparseArchiveTest(t, true) }

func TestCrashedProbeLeavesNoFullArchive(t *testing.T) {
	runBackupTest(t, time.Second, func(*role.Options) {}, func(f *backupFixture) {
		require.NoError(t, f.checkFinalPoint(f.settings))
		f.archive.capacityBytes = f.archive.measureBytes("") + 1<<20
		require.NoError(t, f.archive.files.Put("packs/filler/0000000000000001-0", make([]byte, 1<<20)))
		f.waitForCondition("the removal of the probe's file", 2*time.Minute, func() bool { return f.archive.measureBytes("packs/filler/") == 0 })
		require.NoError(t, f.checkFinalPoint(f.settings))
	})
}

// One shard stops the restore points for many periods, while clients replace the objects of the others.
func TestSupersededRoundsLeaveNoFullArchive(t *testing.T) {
	var violation error
	scenario := newPlacementScenario(1, 1, 6)
	scenario.HasBackup, scenario.StorageCount = true, 4
	runPlacementTest(t, scenario, func(placement *placementFixture) {
		f := &backupFixture{placement, newBackupSettings(time.Second, 2*time.Second)}
		unreadable, volumes := f.putObjects(mainBucket, "unreadable", 1)
		f.crashReplicas(slices.Collect(maps.Keys(volumes))[0])
		f.Sleep(10 * time.Second)
		f.archive.capacityBytes = 500_000
		f.startBackup()
		for range 15 {
			f.putObjects(mainBucket, "replaced", 15)
			f.Sleep(20 * time.Second)
		}
		f.deleteObjects(unreadable)
		_, violation = f.createPoint(f.settings)
	})
	knownissue.Check(t, 1511, violation)
}

func TestCrashedRoundLeavesNoFullArchive(t *testing.T) {
	var violation error
	runBackupTest(t, time.Second, func(options *role.Options) { options.Archiver.FileBytes, options.Archiver.BatchBytes = 1, 1 }, func(f *backupFixture) {
		names, _ := f.putObjects(mainBucket, "", 120)
		f.archive.capacityBytes, f.archive.putDelay = 120_000, time.Second
		f.startBackup()
		require.True(t, f.WaitUntil(time.Minute, func() bool { return f.archive.measureBytes("") >= f.archive.capacityBytes }))
		for _, n := range f.listNodes(roleMetadata) {
			f.crashNode(n)()
		}
		f.archive.putDelay = 0
		f.Sleep(15 * time.Second)
		f.deleteObjects(names[10:])
		_, violation = f.createPoint(f.settings)
	})
	knownissue.Check(t, 1470, violation)
}
