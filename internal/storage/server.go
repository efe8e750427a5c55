// Package storage is the storage server. It holds replicas of volumes, whose
// extents gateways write at explicit addresses, and has no per-object index.
//
// Invariants:
//
//   - An append is acknowledged only after its records are synced (P1).
//   - Only a volume that was allocated after this process registered
//     accepts appends. A seal therefore needs no durable state: a restart seals everything (R18).
//   - A replica is caught up if it has received every record that both replicas
//     acknowledged. A copy is caught up if its source was, or if it has merged every server that may hold records.
//   - A manifest is written only for a replica that is sealed and caught up. No
//     append can be acknowledged afterwards, so the manifest proves completeness even on an old disk.
//   - A replica is deleted only when a published map drops the volume, or has
//     changed the volume since giving it to this server and names it neither as a replica nor as the former server.
//     In the second case, both listed replicas first receive every record that they lack (R23).
package storage

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

const (
	startRetryInterval = 50 * time.Millisecond
	mapWaitTimeout     = time.Second
)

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

// Server is a running storage server.
type Server struct {
	dependencies     Dependencies
	options          Options
	ctx              context.Context
	runtime          sched.Runtime
	files            *fileCache
	disk             diskHealth
	readSlots        *sched.Semaphore
	transferThrottle *sched.Throttle
	maintenanceWake  sched.Signal
	// volumeChanged is broadcast when a sealed replica becomes idle, and when a task ends.
	volumeChanged sched.Condition

	mutex sync.Mutex
	// hasListedVolumes is set once volumes includes those on the disk. No map is applied earlier.
	hasListedVolumes bool
	// clusterMap is the last map that was applied, or nil until the server is ready.
	clusterMap        *clustermap.Map
	volumes           []*volume // Sorted by ID.
	capacityBytes     int64
	freeBytes         int64
	headroomBytes     int64
	queuedAppendBytes int64
	queuedReadBytes   int64
	taskCounts        [taskPoolCount]int
	statistics        Statistics
}

// Start registers the server's handlers and returns without blocking. The server runs until ctx is canceled.
func Start(ctx context.Context, dependencies Dependencies, options Options) *Server {
	endpoint := dependencies.Endpoint
	s := &Server{
		dependencies:     dependencies,
		options:          options,
		ctx:              ctx,
		runtime:          endpoint.Runtime,
		files:            &fileCache{disk: dependencies.Disk, capacity: options.MaxOpenFiles, files: map[fileKey]*cachedFile{}},
		readSlots:        sched.NewSemaphore(endpoint.Runtime, int64(options.MaxConcurrentReads)),
		transferThrottle: sched.NewThrottle(endpoint.Runtime, options.TransferBytesPerSecond),
		maintenanceWake:  endpoint.Runtime.NewSignal(),
	}
	storagerpc.Append.HandleInline(endpoint, s.handleAppend)
	storagerpc.Read.HandleInline(endpoint, s.handleRead)
	storagerpc.Ping.HandleInline(endpoint, s.handlePing)
	storagerpc.GetStatus.HandleInline(endpoint, s.handleGetStatus)
	storagerpc.Hold.HandleInline(endpoint, s.handleHold)
	storagerpc.Seal.Handle(endpoint, s.handleSeal)
	storagerpc.Restore.Handle(endpoint, s.handleRestore)
	storagerpc.Copy.Handle(endpoint, s.handleCopy)
	dependencies.Watcher.Subscribe(s.maintenanceWake.Notify)
	s.runtime.Go(s.run)
	return s
}

func (s *Server) run() {
	defer s.files.closeFiles(func(*cachedFile) bool { return true }, false)
	if !s.retryUntilSuccess("list the stored volumes", s.listStoredVolumes) {
		return
	}
	sched.RunPeriodically(s.ctx, s.runtime, probeInterval, s.probeDisk)
	s.runtime.Go(s.runScrub)
	for s.ctx.Err() == nil {
		s.applyMap(s.dependencies.Watcher.GetMap())
		s.startTasks()
		s.maintenanceWake.Wait(maintenanceInterval)
	}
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
// themselves, so reads wait for neither the map nor catch-up.
func (s *Server) listStoredVolumes() error {
	if err := s.updateSpace(); err != nil {
		return err
	}
	ids, err := s.dependencies.Disk.ListVolumes()
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		s.addVolume(id).loadState = manifestUnread
	}
	s.hasListedVolumes = true
	return nil
}

// applyMap ignores next unless it is newer than the current map and belongs to this process (R23).
func (s *Server) applyMap(next *clustermap.Map) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasListedVolumes || next == nil || next.Version <= s.getMapVersion() {
		return
	}
	// A map without the name follows a drain, and gives the server no replica.
	if self := next.FindStorageServer(s.dependencies.Name); self == nil && s.clusterMap != nil || self != nil && self.BootID == s.dependencies.BootID {
		s.updateVolumes(next)
	}
}

// waitForMap returns nil once the server has applied a map whose version is at least minimum.
func (s *Server) waitForMap(minimum clustermap.Version) error {
	s.applyMap(s.dependencies.Watcher.WaitForVersion(minimum, mapWaitTimeout))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getMapVersion() < max(minimum, 1) {
		return fmt.Errorf("%w: map version is %d, expected at least %d", storagerpc.ErrNotReady, s.getMapVersion(), minimum)
	}
	return nil
}

// getMapVersion requires s.mutex.
func (s *Server) getMapVersion() clustermap.Version {
	if s.clusterMap == nil {
		return 0
	}
	return s.clusterMap.Version
}

// Shutdown seals every replica, and waits up to timeout for their manifests, so
// that the next start needs neither a scan nor the partners. It is optional.
// Call it before canceling the server's context.
func (s *Server) Shutdown(timeout time.Duration) {
	s.volumeChanged.WaitUntil(s.runtime, timeout, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		finished := true
		for _, v := range s.volumes {
			if !v.sealed {
				v.sealed = true
				s.maintenanceWake.Notify()
			}
			finished = finished && (!v.caughtUp || v.removed || v.manifestSaved)
		}
		return finished
	})
}
