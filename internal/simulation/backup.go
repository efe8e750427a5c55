package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/archive/store/storetest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/archiver"
	"tenure/internal/node/role"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

const (
	simulatedClusterID = "simulated"
	simulatedArchiveID = 1
	archiveLatency     = 2 * time.Millisecond
)

var (
	errInjectedArchiveFailure = errors.New("injected failure of the archive")
	markMethod                = rpc.ComputeMethodID("archiver.mark")
)

// simulatedArchive is the store of a backup, with its faults.
type simulatedArchive struct {
	files *storetest.Memory
	// errorProbability is the share of the calls that fail, before or after their effect. maxDelay bounds the extra latency of a call.
	errorProbability float64
	maxDelay         time.Duration
	// capacityBytes, unless it is 0, is the size from which puts fail.
	capacityBytes int64
	// hidesCapacity makes the store report no limit, like a bucket with a quota.
	hidesCapacity bool
	// putDelay is added to each put.
	putDelay time.Duration
	// packListDelay is added to each listing of the packs, which precedes a pruning.
	packListDelay    time.Duration
	lastListedPrefix string
	// maxMarkDelay bounds the time for which a coordinator pauses before it marks an owner (R48).
	maxMarkDelay time.Duration
	markCount    int
	checker      archiveChecker
}

// NewBackupScenario is NewScenario with a backup, and clients that check it.
func NewBackupScenario(seed uint64) Scenario {
	scenario, random := NewScenario(seed), rand.New(rand.NewPCG(seed, 2))
	scenario.HasBackup, scenario.Mode = true, ModeOverlapping
	scenario.Options.Controller.ShardCount = max(scenario.Options.Controller.ShardCount, 2)
	scenario.Options.Metadata.Index.MaxJournalRunCount = chooseOne(random, 2, 256, 256)
	options := &scenario.Options.Archiver
	options.MinHoldTimeout = chooseOne(random, 20*time.Millisecond, 200*time.Millisecond)
	options.ScanDuration = chooseOne(random, 0, time.Minute)
	options.MaxPinDuration = chooseOne(random, 0, time.Minute)
	options.StoreTimeout = 2 * time.Second
	options.FileBytes, options.BlockBytes, options.BatchBytes = chooseOne(random, 2<<10, 1<<20), chooseOne(random, 400, 64<<10), chooseOne(random, 1, 1<<20)
	return scenario
}

func newSimulatedArchive(c *cluster) *simulatedArchive {
	created := &simulatedArchive{files: storetest.NewMemory()}
	created.checker = archiveChecker{cluster: c, files: created.files, points: map[string]map[string]bool{}}
	if err := archive.WriteHeader(created.files, 0, &archive.Header{ID: simulatedArchiveID, ClusterID: simulatedClusterID}); err != nil {
		c.Fail(err)
	}
	return created
}

func (a *simulatedArchive) measureBytes(prefix string) (byteCount int64) {
	_ = store.VisitFiles(a.files, prefix, func(file store.File) error { byteCount += file.SizeBytes; return nil })
	return byteCount
}

// limitedStore reports the free space of archive, as a directory does.
type limitedStore struct {
	store.Store
	archive *simulatedArchive
}

func (l limitedStore) GetFreeBytes() (int64, error) {
	if l.archive.capacityBytes == 0 || l.archive.hidesCapacity {
		return store.UnlimitedBytes, nil
	}
	return max(0, l.archive.capacityBytes-l.archive.measureBytes("")), nil
}

// connectArchive gives the process of a metadata server its access to the archive.
func (c *cluster) connectArchive(process *simulator.Process, environment *role.Environment) {
	a := c.archive
	intercept := func(operation storetest.Operation, name string, execute func() error) error {
		a.checker.recordMapVersion()
		process.Sleep(c.DrawDuration(0, archiveLatency) + c.DrawSkewedDuration(a.maxDelay))
		if operation == storetest.OperationPut && a.putDelay > 0 {
			process.Sleep(a.putDelay)
		}
		if operation == storetest.OperationList {
			if a.lastListedPrefix = name; name == "packs/" && a.packListDelay > 0 {
				process.Sleep(a.packListDelay)
			}
		}
		if operation == storetest.OperationPut && a.capacityBytes > 0 && a.measureBytes("") >= a.capacityBytes {
			return errInjectedArchiveFailure
		}
		hasFailed := c.DrawChance(a.errorProbability)
		if hasFailed && c.DrawChance(0.5) {
			return errInjectedArchiveFailure
		}
		err := execute()
		if a.checker.checkCall(operation, name); hasFailed {
			c.CountFault("archive call failed")
			return errInjectedArchiveFailure
		}
		return err
	}
	environment.ArchiveAccess = archiver.Access{ClusterID: simulatedClusterID, OpenStore: func(*clustermap.BackupSettings, bool) (store.Store, error) {
		return storetest.Interceptor{Store: limitedStore{a.files, a}, Intercept: intercept}, nil
	}}
	environment.Endpoint.Transport = markDelayer{process, c}
}

// markDelayer is a transport that sends some marks late, so that clients write between those of one cut.
type markDelayer struct {
	*simulator.Process
	cluster *cluster
}

func (d markDelayer) Send(call rpc.Call) {
	if call.Method == markMethod {
		d.cluster.archive.markCount++
	}
	if call.Method != markMethod || !d.cluster.DrawChance(0.3) {
		d.Process.Send(call)
		return
	}
	d.Go(func() {
		d.Sleep(d.cluster.DrawDuration(0, d.cluster.archive.maxMarkDelay))
		d.Process.Send(call)
	})
}

// runClone acts like a clone of the cluster as it was in snapshot, which has shipped one round, and reaches only the archive (R63).
// It returns whether the clone has published that round.
func (a *simulatedArchive) runClone(snapshot *clustermap.Map, pause func()) (isPublished bool, err error) {
	chain := archive.GetChain(snapshot)
	a.checker.hasClone = true
	point, _, err := archive.ReadHead(a.files, chain.Head)
	if err != nil {
		return false, err
	}
	point.Round, point.Time, chain.Head.Nonce = chain.LastRound+1, point.Time+1, ^chain.Head.Nonce
	isContested, err := chain.ClaimSuccessor(a.files)
	if err != nil || isContested {
		return false, cmp.Or(err, a.files.Put(chain.GetConflict().GetName()))
	}
	pause()
	return true, archive.WritePoint(a.files, point.GetID().GetName(), uint32(archive.ClaimVersion), point)
}

// runArchiveFaults alternates between a healthy archive, a slow one, and one that fails some or all calls.
func (w *workload) runArchiveFaults() {
	for a := w.archive; !w.isStopping; w.Sleep(w.DrawDuration(0, 3*time.Second)) {
		a.errorProbability = chooseOne(w.GetRandom(), 0, 0, 0, 0, 0.2, 1)
		a.maxDelay = chooseOne(w.GetRandom(), 0, 0, 0, 300*time.Millisecond, 3*time.Second)
		a.maxMarkDelay = chooseOne(w.GetRandom(), 15*time.Millisecond, 150*time.Millisecond)
	}
	w.archive.errorProbability, w.archive.maxDelay, w.archive.maxMarkDelay = 0, 0, 0
}

func (w *workload) startBackupClients() {
	const firstClientID = 200
	w.startTask(w.runArchiveFaults)
	w.startTask((&client{workload: w, id: firstClientID}).runBackupOperator)
	for index := range publisherCount {
		w.startTask((&client{workload: w, id: firstClientID + 1 + index, gatewayIndex: index}).runPublisher)
	}
}

func newBackupSettings(interval, keep time.Duration, buckets ...string) clustermap.BackupSettings {
	return clustermap.BackupSettings{ArchiveID: simulatedArchiveID, ClusterID: simulatedClusterID, Interval: interval, Keep: keep, Buckets: buckets}
}

// runBackupOperator starts the backup, and then keeps stopping it and changing its buckets.
func (c *client) runBackupOperator() {
	random := c.GetRandom()
	settings := newBackupSettings(chooseOne(random, 100*time.Millisecond, time.Second), chooseOne(random, 2*time.Second, time.Hour))
	c.finalChecks = append(c.finalChecks, func() error { return c.checkFinalPoint(settings) })
	for !c.isStopping {
		settings.Buckets = chooseOne(random, nil, []string{cacheBucket, mainBucket}, []string{cacheBucket, mainBucket})
		started := settings
		_ = c.sendUnrecorded(func(gateway *role.Gateway) error { return gateway.ControllerClient.StartBackup(started) })
		if c.WaitUntil(c.DrawDuration(0, 30*time.Second), func() bool { return c.isStopping }); !c.isStopping && c.DrawChance(0.5) {
			_ = c.callAnyGateway(func(gateway *role.Gateway) error { return gateway.ControllerClient.StopBackup() })
			c.Sleep(c.DrawDuration(0, 2*time.Second))
		}
	}
}

// createPoint starts the backup with settings, and returns a restore point whose cut follows that.
func (c *cluster) createPoint(settings clustermap.BackupSettings) (point *archive.Point, err error) {
	var requestedAt clustermap.Version
	err = c.waitForSuccess("creating a restore point", func() error {
		// A delayed request may stop or change the backup.
		if backup := c.maps.latest.Backup; requestedAt == 0 || !backup.IsRunning || !slices.Equal(backup.Settings.Buckets, settings.Buckets) {
			if err := c.callAnyGateway(func(gateway *role.Gateway) error { return gateway.ControllerClient.StartBackup(settings) }); err != nil {
				return err
			}
			requestedAt = c.maps.latest.Backup.RequestedAt
		}
		if progress := c.maps.latest.Backup.Progress; progress.PointRound < requestedAt {
			return fmt.Errorf("the backup has the progress %+v", progress)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	ids, err := archive.ListPoints(c.archive.files)
	if err == nil {
		point, _, err = archive.ReadPoint(c.archive.files, ids[len(ids)-1])
	}
	return point, err
}
