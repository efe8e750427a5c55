package logwitness

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// maintenanceInterval separates the releases of idle and ended logs, and the attempts to load the journal.
	maintenanceInterval = time.Second
	// maxConcurrentReads limits the memory of reads, and the goroutines that a stalled disk holds.
	maxConcurrentReads = 4
)

// ServerDependencies is what a log witness runs on.
type ServerDependencies struct {
	Endpoint rpc.Endpoint
	Watcher  clustermap.Watcher
	Logger   *slog.Logger
	// Name and BootID are those of the storage server, and GetDiskID returns the ID in the identity of its disk.
	Name      string
	BootID    clustermap.BootID
	GetDiskID func() clustermap.DiskID
	// OpenFile opens the journal, and may block its thread. It reports an absent file as fs.ErrNotExist.
	OpenFile func(create bool) (File, error)
}

type server struct {
	ServerDependencies
	journal   *journal
	readSlots *sched.Semaphore
}

// Serve makes a storage server a log witness until ctx is canceled.
func Serve(ctx context.Context, dependencies ServerDependencies, options Options) {
	runtime := dependencies.Endpoint.Runtime
	s := &server{
		ServerDependencies: dependencies, journal: newJournal(runtime, options, dependencies.OpenFile), readSlots: sched.NewSemaphore(runtime, maxConcurrentReads),
	}
	appendCopy.HandleInline(s.Endpoint, func(request *AppendRequest, respond func(*rpc.Empty, error)) {
		if err := s.handleAppend(request, respond); err != nil {
			respond(nil, err)
		}
		request.Data.Release()
	})
	readCopies.Handle(s.Endpoint, s.handleRead)
	isLoaded, hasFailed := false, false
	sched.RunPeriodically(ctx, runtime, maintenanceInterval, func() {
		if isLoaded {
			s.releaseLogs()
			return
		}
		err := s.journal.load()
		if isLoaded = err == nil; !isLoaded && !hasFailed {
			hasFailed = true
			s.Logger.Warn("cannot read the journal of log copies; retrying", "error", err)
		}
	})
}

// handleAppend needs the registration of the listed disk. So a disk that waits for an operator stays unchanged (R32).
func (s *server) handleAppend(request *AppendRequest, respond func(*rpc.Empty, error)) error {
	var listed *clustermap.StorageServer
	if current := s.Watcher.GetMap(); current != nil {
		listed = current.FindStorageServer(s.Name)
	}
	if listed == nil || listed.BootID != s.BootID || listed.DiskID != request.DiskID {
		return fmt.Errorf("%s is not registered with disk_id=%d", s.Name, request.DiskID)
	}
	return s.journal.enqueueEntry(entry{
		incarnation: request.Incarnation, mapVersion: request.MapVersion, sequence: request.Sequence, observed: request.Observed, batch: request.Data.GetBytes(),
	}, respond)
}

// handleRead needs no registration, since a seal may precede that.
func (s *server) handleRead(request *LogRequest) (*ReadReply, error) {
	if !s.readSlots.Acquire(1, readTimeout) {
		return nil, fmt.Errorf("%w: %d reads of log copies have taken over %s", rpc.ErrOverloaded, maxConcurrentReads, readTimeout)
	}
	defer s.readSlots.Release(1)
	entries, err := s.journal.readLog(request.Incarnation)
	if err != nil {
		return nil, fmt.Errorf("read the log copies of incarnation %s: %w", request.Incarnation, err)
	}
	return &ReadReply{Attachment: rpc.Attachment{Data: buffer.Wrap(entries)}, DiskID: s.GetDiskID()}, nil
}

// releaseLogs keeps the copies of a sealed log until it is retired: the successors' checkpoints are then observed, and the seal with them.
func (s *server) releaseLogs() {
	current := s.Watcher.GetMap()
	if current == nil {
		return
	}
	for _, incarnation := range s.journal.sweepLogs(func(incarnation clustermap.IncarnationID, mapVersion clustermap.Version) bool {
		return current.Version >= mapVersion && current.FindMember(incarnation) == nil && !slices.Contains(current.SealedLogs, incarnation)
	}) {
		if owner := current.FindMember(incarnation); owner != nil {
			getObserved.Send(s.Endpoint, owner.GetPeer(), maintenanceInterval, &LogRequest{incarnation}, func(reply *ObservedReply, err error) {
				if err == nil {
					s.journal.releaseCopies(incarnation, reply.Observed)
				}
			})
		}
	}
}
