package storage

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

const handOverPollInterval = 10 * time.Millisecond

const startRetryInterval = 50 * time.Millisecond

// Dependencies holds what a Server needs from its process.
type Dependencies struct {
	Endpoint rpc.Endpoint
	Watcher  clustermap.Watcher
	Disk     Disk
	// Name is the server's name in the map. The process acts only on maps that give the name to BootID (R23).
	Name   string
	BootID clustermap.BootID
	Logger *slog.Logger
}

// Server is a running storage server. It connects parts that each do one job, and reports their state.
type Server struct {
	isStopping   atomic.Bool
	dependencies Dependencies
	options      *Options
	ctx          context.Context
	runtime      sched.Runtime
	table        *replicaTable
	health       *diskHealth
	prober       *diskProber
}

// Start registers the server's handlers and returns without blocking. The server runs until ctx is canceled.
func Start(ctx context.Context, dependencies Dependencies, options Options) *Server {
	endpoint, runtime, disk, logger := dependencies.Endpoint, dependencies.Endpoint.Runtime, dependencies.Disk, dependencies.Logger
	files, health := &fileCache{runtime: runtime, disk: disk, capacity: options.MaxOpenFiles, files: map[fileKey]*cachedFile{}}, &diskHealth{}
	table := &replicaTable{
		runtime: runtime, logger: logger, watcher: dependencies.Watcher, name: dependencies.Name, bootID: dependencies.BootID, maintenanceWake: runtime.NewSignal(),
	}
	permits := newPermitTable(runtime)
	writer := &recordWriter{permits: permits, runtime: runtime, logger: logger, options: &options, health: health, files: files, table: table}
	reader := &recordReader{
		permits: permits, runtime: runtime, options: &options, files: files, table: table,
		concurrency: sched.NewSemaphore(runtime, int64(options.MaxConcurrentReads)), pieceConcurrency: sched.NewSemaphore(runtime, int64(options.MaxConcurrentReads)),
	}
	forwarder := &appendForwarder{endpoint: endpoint.WithoutRelays(), options: &options, writer: writer}
	loader := &replicaLoader{ctx: ctx, runtime: runtime, logger: logger, disk: disk, files: files, table: table, reader: reader}
	tasks := &taskRunner{ctx: ctx, runtime: runtime, logger: logger, table: table}
	transfers := &transferClient{
		ctx: ctx, runtime: runtime, endpoint: endpoint, options: &options, table: table, reader: reader, writer: writer,
		transferThrottle: sched.NewThrottle(runtime, options.TransferBytesPerSecond),
	}
	replication := &replicator{
		runtime: runtime, endpoint: endpoint, logger: logger, options: &options, health: health, files: files,
		table: table, reader: reader, loader: loader, transfers: transfers, tasks: tasks,
	}
	maintenance := &maintainer{
		runtime: runtime, options: &options, disk: disk, files: files, table: table, loader: loader, tasks: tasks, replicator: replication,
	}
	scrub := &scrubber{ctx: ctx, runtime: runtime, options: &options, table: table, reader: reader}
	prober := &diskProber{
		runtime: runtime, logger: logger, options: &options, disk: disk, health: health, files: files, table: table, reader: reader, probeFileLock: sched.NewSemaphore(runtime, 1),
	}
	s := &Server{dependencies: dependencies, options: &options, ctx: ctx, runtime: runtime, table: table, health: health, prober: prober}

	storagerpc.Append.HandleInline(endpoint, writer.handleAppend)
	storagerpc.AppendAndForward.HandleInline(endpoint, forwarder.handleAppendAndForward)
	storagerpc.Read.HandleInline(endpoint, reader.handleRead)
	storagerpc.ReadPieces.HandleInline(endpoint, reader.handleReadPieces)
	storagerpc.AcquirePermit.HandleInline(endpoint, permits.handleAcquire)
	storagerpc.ReleasePermit.HandleInline(endpoint, permits.handleRelease)
	storagerpc.GetStatus.HandleInline(endpoint, s.handleGetStatus)
	storagerpc.RenewReadLeases.HandleInline(endpoint, table.handleRenewReadLeases)
	storagerpc.ProbeLink.HandleInline(endpoint, func(request *storagerpc.LinkProbe, respond func(*rpc.Empty, error)) {
		request.Data.Release()
		respond(&rpc.Empty{}, nil)
	})
	storagerpc.ProbeDisk.Handle(endpoint, prober.handleProbeDisk)
	storagerpc.ListVolumes.Handle(endpoint, func(*rpc.Empty) (*storagerpc.VolumeList, error) {
		ids, err := dependencies.Disk.ListVolumes()
		return &storagerpc.VolumeList{IDs: ids}, err
	})
	storagerpc.Seal.Handle(endpoint, replication.handleSeal)
	storagerpc.Restore.Handle(endpoint, replication.handleRestore)
	storagerpc.Copy.Handle(endpoint, replication.handleCopy)
	dependencies.Watcher.Subscribe(table.maintenanceWake.Notify)
	runtime.Go(func() {
		defer files.closeFiles(func(*cachedFile) bool { return true }, false)
		if !s.retryUntilSuccess("list the stored volumes", s.listStoredVolumes) {
			return
		}
		sched.RunPeriodically(ctx, runtime, probeInterval, prober.probeDisk)
		runtime.Go(scrub.runScrub)
		for ctx.Err() == nil {
			table.applyMap(dependencies.Watcher.GetMap())
			table.maintenanceWake.Wait(maintenance.startTasks())
		}
	})
	return s
}

// retryUntilSuccess returns false if the server stops first.
func (s *Server) retryUntilSuccess(action string, attempt func() error) bool {
	const attemptsPerWarning = 200
	for attemptCount := 1; s.ctx.Err() == nil; attemptCount++ {
		err := attempt()
		if err == nil {
			return true
		}
		if attemptCount%attemptsPerWarning == 0 {
			s.dependencies.Logger.Warn("storage server is not ready: cannot "+action, "error", err)
		}
		s.runtime.Sleep(startRetryInterval)
	}
	return false
}

// listStoredVolumes makes the stored volumes readable. Records verify
// themselves, so reads wait for neither the map nor catch-up. Each attempt counts as a round of the probe.
func (s *Server) listStoredVolumes() (err error) {
	s.health.startRound(s.runtime.Now())
	defer func() { s.health.finishProbe(err) }()
	if err := s.prober.updateSpace(); err != nil {
		return err
	}
	ids, err := s.dependencies.Disk.ListVolumes()
	if err != nil {
		return err
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	for _, id := range ids {
		// The previous process may have had a read lease, which its gateway renews only after a while.
		v := s.table.addVolume(id)
		v.loadState, v.leaseExpiry = catalogUnread, s.runtime.Now()+storagerpc.ReadLeaseDuration
	}
	s.table.hasListedVolumes = true
	return nil
}

// HandOver asks the planner to replace the server's open volumes, which take appends meanwhile, and waits up to timeout for that.
// Otherwise all open volumes may close at once in a small cluster, and writes wait until the planner has noticed the exit.
func (s *Server) HandOver(timeout time.Duration) {
	s.isStopping.Store(true)
	s.table.mutex.Lock()
	s.table.recordStatusChange()
	s.table.mutex.Unlock()
	hasOpenVolume := func() bool {
		s.table.mutex.Lock()
		defer s.table.mutex.Unlock()
		for _, v := range s.table.volumes {
			if v.isOpenInMap() {
				return true
			}
		}
		return false
	}
	for deadline := s.runtime.Now() + timeout; s.runtime.Now() < deadline && hasOpenVolume(); {
		s.runtime.Sleep(handOverPollInterval)
	}
}

// Shutdown seals every replica, and waits up to timeout for their catalogs, so
// that the next start needs neither a scan nor the partners. It is optional.
// Call it before canceling the server's context.
func (s *Server) Shutdown(timeout time.Duration) {
	s.table.volumeChanged.WaitUntil(s.runtime, timeout, func() bool {
		s.table.mutex.Lock()
		defer s.table.mutex.Unlock()
		finished := true
		for _, v := range s.table.volumes {
			if v.acceptsAppends() {
				v.stopAppends()
				s.table.scheduleMaintenance(v)
			}
			finished = finished && (!v.isCaughtUp() || v.removed || v.catalog == catalogSaved)
		}
		return finished
	})
}
