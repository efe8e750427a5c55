package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/archive/store/storetest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
)

func (f *backupFixture) listPoints() []archive.PointID {
	ids, err := archive.ListPoints(f.archive.files)
	require.NoError(f.t, err)
	return ids
}

// requireNoPruning returns the restore points that are added within duration.
func (f *backupFixture) requireNoPruning(duration time.Duration) (added []archive.PointID) {
	before := f.listPoints()
	f.Sleep(duration)
	after := f.listPoints()
	require.Subset(f.t, after, before)
	return after[len(before):]
}

func runPruningTest(t *testing.T, test func(*backupFixture)) {
	runBackupTest(t, 200*time.Millisecond, func(*role.Options) {}, func(f *backupFixture) {
		f.settings.Keep = 4 * time.Second
		f.putObjects(mainBucket, "", 10)
		f.startBackup()
		f.waitForCondition("a pruning", time.Minute, func() bool { return f.GetFaultCounts()["reached: restore point pruned"] > 0 })
		test(f)
	})
}

// Bug 1335. The command arrives while the pruning waits for a listing.
func TestPruningObeysThePresentSettings(t *testing.T) {
	for name, change := range map[string]func(*backupFixture){
		"stop": func(f *backupFixture) {
			f.requireCall(func(gateway *role.Gateway) error { return gateway.ControllerClient.StopBackup() })
		},
		"longer period": func(f *backupFixture) {
			f.settings.Keep = time.Hour
			f.startBackup()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runPruningTest(t, func(f *backupFixture) {
				// The next listing is that of the audit, since a pruning lists the heads after the packs.
				require.True(t, f.WaitUntil(time.Minute, func() bool { return f.archive.lastListedPrefix == "heads/" }))
				f.archive.packListDelay = 10 * time.Second
				f.Sleep(25 * time.Second) // After that audit and its pruning, several points have expired for the next.
				change(f)
				f.requireNoPruning(15 * time.Second)
			})
		})
	}
}

// waitForIdleBackup returns a map whose head is published.
func (f *backupFixture) waitForIdleBackup() *clustermap.Map {
	previous := f.maps.latest.Backup.Progress.PointRound
	require.True(f.t, f.WaitUntil(time.Minute, func() bool { return f.maps.latest.Backup.Progress.PointRound > previous }))
	return f.maps.latest
}

// Bug 1333. The clone pauses between its claim and its point, so the original finds only the claim.
func TestOnlyOneCloneContinuesAnArchive(t *testing.T) {
	runPruningTest(t, func(f *backupFixture) {
		isPublished, err := f.archive.runClone(f.waitForIdleBackup(), func() { require.Empty(t, f.requireNoPruning(10*time.Second)) })
		require.NoError(t, err)
		require.True(t, isPublished)
		require.Empty(t, f.requireNoPruning(10*time.Second))
		require.Contains(t, f.maps.latest.Backup.Progress.Failure, "a second cluster")
		conflict, err := archive.FindConflict(f.archive.files)
		require.NoError(t, err)
		require.NotNil(t, conflict, "the clone must stop its pruning too")
	})
}

func TestLateCloneStopsOnlyThePruning(t *testing.T) {
	runPruningTest(t, func(f *backupFixture) {
		snapshot := f.waitForIdleBackup()
		f.waitForIdleBackup()
		isPublished, err := f.archive.runClone(snapshot, func() {})
		require.NoError(t, err)
		require.False(t, isPublished)
		f.Sleep(100 * time.Millisecond)
		require.NotEmpty(t, f.requireNoPruning(10*time.Second))
		require.Contains(t, f.maps.latest.Backup.Progress.PruneFailure, "a second cluster")

		oldest := f.listPoints()[0]
		require.NoError(t, f.archive.files.Delete(archive.GetChain(snapshot).GetConflict().GetName()))
		f.waitForCondition("the next pruning", time.Minute, func() bool { return f.listPoints()[0] != oldest && f.maps.latest.Backup.Progress.PruneFailure == "" })
	})
}

// The clone has run for so long that it has pruned the last common point, and its own claim on that.
func TestPrunedClaimHidesNoClone(t *testing.T) {
	runPruningTest(t, func(f *backupFixture) {
		snapshot, ids := f.waitForIdleBackup(), f.listPoints()
		_, err := f.archive.runClone(snapshot, func() {})
		require.NoError(t, err)
		claims, err := storetest.ListSortedFiles(f.archive.files, "claims/")
		require.NoError(t, err)
		require.NoError(t, f.archive.files.Delete(ids[len(ids)-1].GetName(), claims[len(claims)-1].Name))
		require.Empty(t, f.requireNoPruning(10*time.Second))
	})
}

// Bug 1338.
func TestHeaderIsRepairedOnlyBesideTheClustersOwnPoint(t *testing.T) {
	runPruningTest(t, func(f *backupFixture) {
		require.NoError(t, f.archive.files.Put(archive.HeaderName, []byte("damaged")))
		require.NoError(t, f.checkFinalPoint(f.settings))

		f.waitForIdleBackup()
		f.archive.checker.isSuspended = true
		require.NoError(t, store.VisitFiles(f.archive.files, "", func(file store.File) error { return f.archive.files.Delete(file.Name) }))
		f.waitForCondition("the report", time.Minute, func() bool { return strings.Contains(f.maps.latest.Backup.Progress.Failure, "mount it") })
		_, err := archive.ReadHeader(f.archive.files)
		require.ErrorIs(t, err, store.ErrNotFound)
	})
}
