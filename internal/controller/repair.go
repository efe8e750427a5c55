package controller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagerpc"
)

// copyRetryPollCount is the delay before a failed copy is tried again, in poll intervals.
const copyRetryPollCount = 8

// copyJob moves one replica of volume from the server previous to the server target (R18).
type copyJob struct {
	volume     clustermap.Volume
	mapVersion clustermap.Version
	previous   string
	// source is the server that is expected to be read. The target chooses for itself.
	source     string
	target     clustermap.Node
	acceptLoss bool

	// repairTable.mutex protects these fields.
	progress storagerpc.CopyReply
	failedAt time.Duration // 0 unless the job has failed.
}

// repairTable holds the running jobs, the finished ones until they are published, and the failed ones until their retry.
type repairTable struct {
	mutex sync.Mutex
	jobs  map[clustermap.VolumeID]*copyJob
}

// isLeaving reports whether the replicas on server are due to be moved.
func (s *storageManager) isLeaving(server *serverState) bool {
	return server.Draining || server.isDown() && s.runtime.Now()-max(server.failingSince, server.heardAt) >= s.options.RepairDelay
}

// planRepairs publishes finished copies, starts new ones, and removes what repair and drain leave behind.
func (s *storageManager) planRepairs(ctx context.Context, current *clustermap.Map, view storageView) (transitions []transition) {
	table := &s.repairs
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.jobs == nil {
		table.jobs = map[clustermap.VolumeID]*copyJob{}
	}
	transitions = s.discardAbandonedCopies(current, view)
	if slices.ContainsFunc(view.servers, s.isLeaving) {
		s.startCopies(ctx, current, view)
		transitions = append(transitions, removeDrainedServers(current, view)...)
	}
	for _, id := range slices.Sorted(maps.Keys(table.jobs)) {
		job := table.jobs[id]
		if job.progress.Done {
			transitions = append(transitions, func(draft *clustermap.Draft) {
				if draft.ReplaceReplica(job.volume, job.previous, job.target.Name) {
					s.counters.replicaMoveCount.Add(1)
				}
			})
		}
		if job.progress.Done || job.failedAt != 0 && s.runtime.Now()-job.failedAt > copyRetryPollCount*s.options.StoragePollInterval {
			delete(table.jobs, id)
		}
	}
	return transitions
}

func (s *storageManager) discardAbandonedCopies(current *clustermap.Map, view storageView) (transitions []transition) {
	for _, server := range view.servers {
		if !server.isReady() {
			continue
		}
		for _, replica := range server.status.Volumes {
			if !replica.Unlisted || s.repairs.jobs[replica.ID] != nil {
				continue
			}
			// While the server is leaving, a retry may resume the copy, and any change of the volume discards it anyway.
			volume := current.FindVolume(replica.ID)
			if volume != nil && !volume.HasServer(server.Name) && server.status.MapVersion >= volume.ChangedAt &&
				!s.isLeaving(view.byName[volume.Servers[0]]) && !s.isLeaving(view.byName[volume.Servers[1]]) {
				transitions = append(transitions, func(draft *clustermap.Draft) { draft.DiscardCopies(replica.ID) })
			}
		}
	}
	return transitions
}

// removeDrainedServers removes the drained servers that are empty and have been stopped.
func removeDrainedServers(current *clustermap.Map, view storageView) (transitions []transition) {
	for _, server := range view.servers {
		if server.Draining && server.isDown() && !slices.ContainsFunc(current.Volumes, func(volume clustermap.Volume) bool { return volume.HasServer(server.Name) }) {
			transitions = append(transitions, func(draft *clustermap.Draft) { draft.RemoveStorageServer(server.Name) })
		}
	}
	return transitions
}

// startCopies starts as many copies as the per-server limit allows, replicas on down servers first.
func (s *storageManager) startCopies(ctx context.Context, current *clustermap.Map, view storageView) {
	sourceCounts, targetCounts := map[string]int{}, map[string]int{}
	for _, job := range s.repairs.jobs {
		if job.failedAt == 0 && !job.progress.Done {
			sourceCounts[job.source]++
			targetCounts[job.target.Name]++
		}
	}
	partnersByServer := map[*serverState][]*serverState{}
	for _, move := range s.listPendingMoves(current, view) {
		source := move.kept
		if !source.isReady() {
			source = move.previous
		}
		if move.volume.State == clustermap.VolumeOpen || s.repairs.jobs[move.volume.ID] != nil || !source.isReady() || sourceCounts[source.Name] >= s.options.MaxCopiesPerServer {
			continue
		}
		partners, found := partnersByServer[move.kept]
		if !found {
			partners = listPartners(view.usable, move.kept)
		}
		partners = slices.DeleteFunc(partners, func(server *serverState) bool { return targetCounts[server.Name] >= s.options.MaxCopiesPerServer })
		partnersByServer[move.kept] = partners
		target := drawByFreeSpace(partners, s.runtime.Random)
		if target == nil {
			continue
		}
		job := &copyJob{volume: *move.volume, mapVersion: current.Version, previous: move.previous.Name, source: source.Name, target: target.Node, acceptLoss: move.previous.Lost}
		s.repairs.jobs[move.volume.ID] = job
		sourceCounts[source.Name]++
		targetCounts[target.Name]++
		s.runtime.Go(func() { s.runCopy(ctx, job) })
	}
}

// pendingMove is a volume whose replica on previous is due to be moved.
type pendingMove struct {
	volume         *clustermap.Volume
	previous, kept *serverState
}

// listPendingMoves returns one move per volume, those from down servers first.
func (s *storageManager) listPendingMoves(current *clustermap.Map, view storageView) []pendingMove {
	leaving := map[string]*serverState{}
	for _, server := range view.servers {
		if s.isLeaving(server) {
			leaving[server.Name] = server
		}
	}
	var repairs, drains []pendingMove
	for index := 0; index < len(current.Volumes) && len(leaving) > 0; index++ {
		volume := &current.Volumes[index]
		previous := leaving[volume.Servers[0]]
		if second := leaving[volume.Servers[1]]; second != nil && (previous == nil || second.isDown()) {
			previous = second
		}
		if previous == nil {
			continue
		}
		move := pendingMove{volume: volume, previous: previous, kept: view.byName[volume.GetPartner(previous.Name)]}
		if previous.isDown() {
			repairs = append(repairs, move)
		} else {
			drains = append(drains, move)
		}
	}
	return append(repairs, drains...)
}

// runCopy polls the target until the copy is done or fails.
func (s *storageManager) runCopy(ctx context.Context, job *copyJob) {
	request := &storagerpc.CopyRequest{Volume: job.volume.ID, MapVersion: job.mapVersion, ChangedAt: job.volume.ChangedAt, AcceptLoss: job.acceptLoss}
	failureCount := 0
	for delay := minRoundInterval; ctx.Err() == nil; delay = min(2*delay, s.options.StoragePollInterval) {
		reply, err := storagerpc.Copy.Call(s.dependencies.Endpoint, job.target.GetPeer(), s.options.StorageTimeout, request)
		if failureCount++; err == nil {
			failureCount = 0
		}
		// The target keeps copying after a timeout, and needs time to read a new map.
		transient := errors.Is(err, rpc.ErrTimeout) || errors.Is(err, storagerpc.ErrNotReady)
		if err != nil && (!transient || failureCount > copyRetryPollCount) {
			s.dependencies.Logger.Warn("a volume copy failed and will be retried", "volume", job.volume.ID, "target", job.target.Name, "error", err)
			if errors.Is(err, storagerpc.ErrDamaged) {
				// The absent replica may hold the only valid copy of a record, so it must stay listed.
				// Collection gives the intact objects two copies, and removes the volume if none is damaged (R19).
				s.submitUntilEnd(func(draft *clustermap.Draft) { draft.CondemnVolume(job.volume.ID) })
			}
			s.repairs.updateJob(func() { job.failedAt = s.runtime.Now() })
			break
		}
		if err == nil {
			if s.repairs.updateJob(func() { job.progress = *reply }); reply.Done {
				break
			}
		}
		s.runtime.Sleep(delay)
	}
	s.wakeRound.Notify()
}

func (r *repairTable) updateJob(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update()
}

func (r *repairTable) listCopies() (copies []controllerrpc.CopyStatus) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(r.jobs)) {
		if job := r.jobs[id]; job.failedAt == 0 {
			copies = append(copies, controllerrpc.CopyStatus{
				Volume: id, Previous: job.previous, Target: job.target.Name, CopiedBytes: job.progress.CopiedBytes, TotalBytes: job.progress.TotalBytes,
			})
		}
	}
	return copies
}
