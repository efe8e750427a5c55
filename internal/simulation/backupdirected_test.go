package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive"
	"tenure/internal/archive/archivetest"
	"tenure/internal/archive/store/storetest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/node/role"
	"tenure/internal/object"
)

type backupFixture struct {
	*placementFixture
	settings clustermap.BackupSettings
}

func runBackupTest(t *testing.T, interval time.Duration, configure func(*role.Options), test func(*backupFixture)) {
	scenario := newPlacementScenario(3, 1, 6)
	scenario.HasBackup, scenario.MaxThinkTime = true, time.Second
	configure(&scenario.Options)
	runPlacementTest(t, scenario, func(placement *placementFixture) {
		test(&backupFixture{placement, newBackupSettings(interval, time.Hour)})
	})
}

func collectQuickly(options *role.Options) {
	options.Controller.VolumeCapacityBytes = 64 << 10
	options.Collector.Interval, options.Collector.GracePeriod = 250*time.Millisecond, time.Second
	options.Collector.MinScanYieldBytes, options.Collector.MinOpenGarbageBytes, options.Collector.MinAgeMargin = 0, 1, 0
}

func (f *backupFixture) requireCall(call func(*role.Gateway) error) {
	require.NoError(f.t, f.callAnyGateway(call))
}

func (f *backupFixture) startBackup() {
	f.requireCall(func(gateway *role.Gateway) error { return gateway.ControllerClient.StartBackup(f.settings) })
}

// putObjects returns the names of count new objects, and the volumes of their bodies.
func (f *backupFixture) putObjects(bucket, prefix string, count int) (names []object.Name, volumes map[clustermap.VolumeID]bool) {
	volumes = map[clustermap.VolumeID]bool{}
	for index := range count {
		name := object.Name{Bucket: bucket, Key: fmt.Sprint(prefix, index)}
		f.requireCall(func(gateway *role.Gateway) error {
			if _, err := gateway.Store.PutObject(f.newPayloadOfSize(4000).newInput(object.Write{Name: name})); err != nil {
				return err
			}
			version, err := gateway.Store.HeadObject(name)
			volumes[version.Pieces[0].Volume] = true
			return err
		})
		names = append(names, name)
	}
	return names, volumes
}

func (f *backupFixture) deleteObjects(names []object.Name) {
	for _, name := range names {
		f.requireCall(func(gateway *role.Gateway) error { return gateway.Store.DeleteObject(&object.Write{Name: name}) })
	}
}

func (f *backupFixture) crashReplicas(id clustermap.VolumeID) (replicas []clustermap.Replica, restarts []func()) {
	replicas = f.maps.latest.FindVolume(id).Replicas
	for _, n := range f.listNodes(roleStorage) {
		if slices.ContainsFunc(replicas, func(replica clustermap.Replica) bool { return replica.Server == n.name }) {
			restarts = append(restarts, f.crashNode(n))
		}
	}
	return replicas, restarts
}

func (f *backupFixture) countListed(volumes map[clustermap.VolumeID]bool) (count int) {
	for id := range volumes {
		if f.maps.latest.FindVolume(id) != nil {
			count++
		}
	}
	return count
}

func (f *backupFixture) countScans() (count int64) {
	for _, n := range f.listNodes(roleMetadata) {
		count += n.metadata.Archiver.GetStatistics().ScanCount
	}
	return count
}

func (f *backupFixture) createCache() {
	f.requireCall(func(gateway *role.Gateway) error { return gateway.Store.CreateBucket(object.Caller{}, cacheBucket) })
	f.requireCall(func(gateway *role.Gateway) error {
		return gateway.ControllerClient.SetBucketLimits(cacheBucket, controllerrpc.LimitsChange{CacheBytes: new(int64(1 << 30))})
	})
	f.Sleep(5 * time.Second) // The planner opens volumes of the cache's class.
}

func TestCutHasTheArtifactOfEachManifest(t *testing.T) {
	runBackupTest(t, 100*time.Millisecond, func(options *role.Options) { options.Archiver.MaxHoldTimeout = 100 * time.Millisecond }, func(f *backupFixture) {
		for index := range 4 {
			f.startTask((&client{workload: f.workload, id: index}).runPublisher)
		}
		f.startBackup()
		for _, delay := range []time.Duration{90 * time.Millisecond, 300 * time.Millisecond} {
			f.archive.maxMarkDelay = delay
			f.Sleep(8 * time.Second)
		}
		require.Greater(t, f.GetFaultCounts()["reached: restore point"], int64(20))
	})
}

func TestSlowCoordinatorDelaysRequestsOnlyByTheHold(t *testing.T) {
	runBackupTest(t, 100*time.Millisecond, func(*role.Options) {}, func(f *backupFixture) {
		f.startCreates(50 * time.Millisecond)
		f.startBackup()
		_, longest := f.measureLatencies(func() { f.Sleep(3 * time.Second) })
		require.Less(t, longest, 20*time.Millisecond)
		f.archive.maxMarkDelay = 3 * time.Second
		_, longest = f.measureLatencies(func() { f.Sleep(15 * time.Second) })
		require.InDelta(t, 260*time.Millisecond, longest, float64(170*time.Millisecond))
		f.requireNoSeal()
	})
}

func TestCutOfASealedOwnerIsNotConfirmed(t *testing.T) {
	runBackupTest(t, time.Hour, func(*role.Options) {}, func(f *backupFixture) {
		owner, errs := f.findMetadataNode(false), []error(nil)
		server := owner.metadata.Server
		owner.process.Go(func() {
			cut, startErr := server.StartCut(time.Minute)
			_, sealErr := commitlog.Seal(owner.process, f.faultyBackend.Connect(owner.process), nil, server.GetReport().Incarnation)
			errs = []error{startErr, sealErr, cut.Release()}
		})
		require.True(t, f.WaitUntil(time.Minute, func() bool { return errs != nil }))
		require.Equal(t, []error{nil, nil, commitlog.ErrFenced}, errs)
	})
}

func TestArchiveOutageCostsAGapAndNoSpace(t *testing.T) {
	for name, startOutage := range map[string]func(*simulatedArchive){
		"it fails": func(a *simulatedArchive) { a.errorProbability = 1 },
		"it hangs": func(a *simulatedArchive) { a.putDelay = time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			runBackupTest(t, time.Second, func(options *role.Options) {
				collectQuickly(options)
				options.Metadata.FlushInterval, options.Metadata.Index.MaxJournalRunCount = time.Second, 2
				options.Archiver.StoreTimeout, options.Archiver.MaxPinDuration = 20*time.Second, 5*time.Second
			}, func(f *backupFixture) {
				deleted, volumes := f.putObjects(mainBucket, "deleted/", 30)
				require.NoError(t, f.checkFinalPoint(f.settings))
				scanCount := f.countScans()
				startOutage(f.archive)
				f.deleteObjects(deleted)
				stop := f.startCreates(200 * time.Millisecond)
				f.waitForCondition("collection", 15*time.Second, func() bool { return f.countListed(volumes) == 0 })
				f.waitForCondition("the report", time.Minute, func() bool { return f.archive.putDelay > 0 || f.maps.latest.Backup.Progress.Failure != "" })
				f.Sleep(20 * time.Second)
				stop()
				f.archive.errorProbability, f.archive.putDelay = 0, 0
				require.NoError(t, f.checkFinalPoint(f.settings))
				progress := f.maps.latest.Backup.Progress
				require.Greater(t, progress.GapEnd-progress.GapStart, int64(20_000))
				require.Empty(t, progress.Failure)
				require.Greater(t, f.countScans(), scanCount, "the journals must have been dropped")
			})
		})
	}
}

func TestSlowRoundPinsItsVolumesAndNotThoseOfACache(t *testing.T) {
	runBackupTest(t, time.Hour, func(options *role.Options) {
		collectQuickly(options)
		options.Archiver.FileBytes, options.Archiver.BatchBytes = 1, 1
	}, func(f *backupFixture) {
		f.createCache()
		names, volumes := f.putObjects(mainBucket, "", 60)
		cachedNames, cachedVolumes := f.putObjects(cacheBucket, "", 30)
		f.archive.putDelay = 2 * time.Second
		f.startBackup()
		f.Sleep(time.Second)
		f.deleteObjects(append(cachedNames, names...))
		f.waitForCondition("collection of the cache", 15*time.Second, func() bool { return f.countListed(cachedVolumes) == 0 })
		require.Positive(t, f.countListed(volumes))
		f.waitForCondition("the restore point", time.Minute, func() bool { return f.maps.latest.Backup.Progress.PointRound != 0 })
		ids, err := archive.ListPoints(f.archive.files)
		require.NoError(t, err)
		point, _, err := archive.ReadPoint(f.archive.files, ids[0])
		require.NoError(t, err)
		objects, err := archivetest.ReadObjects(f.archive.files, point)
		require.NoError(t, err)
		require.Len(t, objects, len(names))
		f.waitForCondition("collection", 15*time.Second, func() bool { return f.countListed(volumes) == 0 })
	})
}

func TestChangesReachTheArchiveThroughHandoffsWithoutAScan(t *testing.T) {
	runBackupTest(t, time.Hour, func(options *role.Options) { options.Metadata.FlushInterval = 2 * time.Second }, func(f *backupFixture) {
		f.createCache()
		f.putObjects(cacheBucket, "", 10)
		require.NoError(t, f.checkFinalPoint(f.settings))
		for round, n := range f.listNodes(roleMetadata) {
			// Some of these are deleted before their first flush, and after a restore point has had them.
			names, _ := f.putObjects(mainBucket, fmt.Sprint(round, "/"), 20)
			require.NoError(t, f.checkFinalPoint(f.settings))
			f.deleteObjects(names[:10])
			f.Sleep(3 * time.Second)
			f.deleteObjects(names[10:15])
			restart := f.crashNode(n)
			f.Sleep(5 * time.Second)
			restart()
			f.Sleep(time.Second)
			f.waitUntilEven(time.Minute)
			scanCount := f.countScans()
			require.NoError(t, f.checkFinalPoint(f.settings))
			require.Equal(t, scanCount, f.countScans())
		}
		f.settings.Buckets = []string{cacheBucket, mainBucket}
		require.NoError(t, f.checkFinalPoint(f.settings))
	})
}

func TestExpiredObjectStaysAbsentOnceItsGroupIsGone(t *testing.T) {
	runBackupTest(t, time.Hour, func(options *role.Options) {
		collectQuickly(options)
		options.SetRetryWindow(time.Second)
		options.Controller.DayLength, options.Controller.ClusterTimeStep = 5*time.Second, 500*time.Millisecond
		options.Metadata.RequestAgeLimit, options.Metadata.FlushInterval = 3*time.Second, time.Second
	}, func(f *backupFixture) {
		prefix := strings.Repeat("p", ruleSuffixBytes)
		setRules := func(rules ...clustermap.LifecycleRule) {
			f.requireCall(func(gateway *role.Gateway) error {
				return gateway.Store.SetLifecycleRules(object.Caller{}, mainBucket, rules)
			})
		}
		setRules(clustermap.LifecycleRule{Enabled: true, Prefix: prefix, ExpirationDays: 1})
		f.putObjects(mainBucket, prefix, 30)
		f.Sleep(1500 * time.Millisecond)
		require.NoError(t, f.checkFinalPoint(f.settings))
		f.Sleep(15 * time.Second) // Merges drop the expired entries.
		setRules()
		f.waitForCondition("the removal of the group", time.Minute, func() bool { return len(f.maps.latest.Buckets[0].Retention.Groups) == 0 })
		require.NoError(t, f.checkFinalPoint(f.settings))
	})
}

func TestDamagedRunIsReplacedByANewCopy(t *testing.T) {
	runBackupTest(t, time.Hour, func(*role.Options) {}, func(f *backupFixture) {
		for _, prefix := range []string{"runs/", "heads/"} {
			f.putObjects(mainBucket, prefix, 40)
			require.NoError(t, f.checkFinalPoint(f.settings))
			files, err := storetest.ListSortedFiles(f.archive.files, prefix)
			require.NoError(t, err)
			for _, file := range files {
				require.NoError(t, f.archive.files.Put(file.Name, make([]byte, file.SizeBytes)))
			}
			require.NoError(t, f.checkFinalPoint(f.settings))
		}
	})
}

func TestLostPacksAreShippedAgain(t *testing.T) {
	runBackupTest(t, time.Hour, func(*role.Options) {}, func(f *backupFixture) {
		f.putObjects(mainBucket, "", 40)
		require.NoError(t, f.checkFinalPoint(f.settings))
		f.requireCall(func(gateway *role.Gateway) error { return gateway.ControllerClient.StopBackup() })
		packs, err := storetest.ListSortedFiles(f.archive.files, "packs/")
		require.NoError(t, err)
		require.NoError(t, f.archive.files.Delete(packs[0].Name))
		require.NoError(t, f.archive.files.Put(packs[1].Name, []byte("truncated")))
		scanCount := f.countScans()
		f.archive.checker.isSuspended = true // The start's first round may precede its audit.
		f.startBackup()
		f.waitForCondition("the repair", time.Minute, func() bool { return f.maps.latest.Backup.Progress.DamageTime != 0 })
		f.archive.checker.isSuspended = false
		require.NoError(t, f.checkFinalPoint(f.settings))
		require.Equal(t, scanCount, f.countScans())
	})
}

func TestManyOwnersShareOneCut(t *testing.T) {
	scenario := newPlacementScenario(40, 1, 80)
	scenario.HasBackup = true
	runPlacementTest(t, scenario, func(placement *placementFixture) {
		f := &backupFixture{placement, newBackupSettings(time.Hour, time.Hour)}
		f.putObjects(mainBucket, "", 400)
		require.NoError(t, f.checkFinalPoint(f.settings))
		require.EqualValues(t, 80, f.countScans(), "the first round must succeed")
		require.NotEqual(t, f.maps.latest.Controller, f.maps.latest.GetPlanner())
	})
}

func TestUnreachableBodyStopsRestorePointsUntilItIsDeclaredLost(t *testing.T) {
	scenario := newPlacementScenario(2, 1, 4)
	scenario.HasBackup, scenario.StorageCount = true, 4
	runPlacementTest(t, scenario, func(placement *placementFixture) {
		f := &backupFixture{placement, newBackupSettings(time.Second, time.Hour)}
		names, volumes := f.putObjects(mainBucket, "", 1)
		replicas, _ := f.crashReplicas(slices.Collect(maps.Keys(volumes))[0])
		f.startBackup()
		f.waitForCondition("the report", time.Minute, func() bool { return strings.Contains(f.maps.latest.Backup.Progress.Failure, "read the body") })
		require.Zero(t, f.maps.latest.Backup.Progress.PointRound)

		f.archive.checker.allowsLostBodies = true
		for _, replica := range replicas {
			f.requireCall(func(gateway *role.Gateway) error { return gateway.ControllerClient.DeclareServerLost(replica.Server) })
		}
		point, err := f.createPoint(f.settings)
		require.NoError(t, err)
		objects, err := archivetest.ReadObjects(f.archive.files, point)
		require.NoError(t, err)
		require.True(t, objects[names[0]].IsLost)
		require.NotZero(t, f.maps.latest.Backup.Progress.LossTime)
	})
}
