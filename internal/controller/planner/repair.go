package planner

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

// copyRetryPollCount is the delay before a failed copy is tried again, in poll intervals.
const copyRetryPollCount = 8

// scanIntervalPerVolume is several times what a round spends on one volume that may need a repair.
const scanIntervalPerVolume = 5 * time.Microsecond

// maxPollWait exceeds the poll interval of the largest cluster.
const maxPollWait = 20 * time.Second

var errPartialCopy = errors.New("the copy is partial, and the replaced server has not failed")

// copyJob moves one replica of volume from the server previous to the server target (R18). Without previous, it adds a replica.
type copyJob struct {
	volume     clustermap.Volume
	mapVersion clustermap.Version
	previous   string
	source     string
	target     clustermap.StorageServer
	reason     moveReason
	// reported is notified by each status of the target that lists the copy.
	reported sched.Signal
	// isCounted belongs to the transition, which may run several times.
	isCounted bool

	// repairer.mutex protects these fields.
	progress storagerpc.CopyReply
	// isCopying is from the latest status.
	isCopying bool
	// progressAt is when progress was received.
	progressAt time.Duration
	failedAt   time.Duration // 0 unless the job has failed.
}

// isAheadOfPoll reports whether the job has made a partial copy that no poll of its target has
// shown yet. A replica that a status omits counts as complete, so the copy is not published until then.
func (j *copyJob) isAheadOfPoll(current *clustermap.Map, view storageView) bool {
	volume, target := current.FindVolume(j.volume.ID), view.byName[j.target.Name]
	return j.progress.Partial && volume != nil && volume.Equal(&j.volume) && target != nil &&
		target.isReplicaComplete(j.volume.ID) && view.now-j.progressAt < maxPollWait
}

// repairer runs the copies of repair, drain and rebalance. One goroutine calls planRound, and each copy has a goroutine that calls its target.
type repairer struct {
	endpoint rpc.Endpoint
	options  *Options
	logger   *slog.Logger
	// jobEnded asks for the next round.
	jobEnded  sched.Signal
	moveCount *atomic.Uint64
	// nextScanAt limits the time that rounds spend on a long list of volumes to repair.
	nextScanAt time.Duration
	// reservedHosts holds the hosts whose free space the pending repairs need, as of the last scan.
	reservedHosts map[string]bool
	resumed       resumedCopies
	// oversized has the size of each volume whose rebalance has shown it to exceed its capacity. By its capacity alone, it would move back and forth.
	oversized map[clustermap.VolumeID]int64

	mutex sync.Mutex
	// jobs holds the running jobs, the finished ones until they are published, and the failed ones until their retry.
	jobs map[clustermap.VolumeID]*copyJob
}

// planRound publishes finished copies, starts new ones, and removes what repair and drain leave behind.
// Unless isPlanDue is set, the caller discards the transitions, and a later round returns them again.
func (r *repairer) planRound(ctx context.Context, index *volumeIndex, view storageView, isPlanDue bool) (transitions []transition) {
	current := index.current
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if view.now >= r.nextScanAt {
		candidates := index.listRepairCandidates(view)
		r.nextScanAt = view.now + time.Duration(len(candidates))*scanIntervalPerVolume
		policy := repairPolicy{view: view, repairDelay: r.options.RepairDelay}
		moves := policy.listPendingMoves(slices.Values(candidates))
		transitions = slices.Concat(r.discardAbandonedCopies(current, view, moves),
			policy.planUnmergedVolumes(current, candidates, r.endpoint.Runtime.Random), removeDrainedServers(current, view, candidates))
		r.resumed.forgetFinished(moves)
		r.reservedHosts = policy.findReservedHosts(r.omitFinishedCopies(moves))
		r.startCopies(ctx, current, view, policy.omitOversizedDrains(moves))
		r.startRebalance(ctx, index, view)
	}
	for _, id := range slices.Sorted(maps.Keys(r.jobs)) {
		job := r.jobs[id]
		if job.isAheadOfPoll(current, view) || job.progress.Done && !isPlanDue {
			continue
		}
		if job.progress.Done {
			transitions = append(transitions, func(draft *clustermap.Draft) { r.publishCopy(draft, job) })
			if job.reason == moveForRebalance && job.progress.TotalBytes > job.volume.CapacityBytes {
				r.oversized[id] = job.progress.TotalBytes
			}
		}
		if job.progress.Done || job.failedAt != 0 && view.now-job.failedAt > copyRetryPollCount*storagePollInterval {
			delete(r.jobs, id)
		}
	}
	return transitions
}

// omitFinishedCopies returns moves without those that only wait to be published. Their targets' free space already lacks the copy.
func (r *repairer) omitFinishedCopies(moves []pendingMove) []pendingMove {
	return slices.DeleteFunc(slices.Clone(moves), func(move pendingMove) bool {
		job := r.jobs[move.volume.ID]
		return job != nil && job.progress.Done
	})
}

func (r *repairer) publishCopy(draft *clustermap.Draft, job *copyJob) {
	if target := draft.FindStorageServer(job.target.Name); target == nil || target.BootID != job.target.BootID {
		return // The name may now stand for a disk without the copy (R23).
	}
	replaceReplica := draft.ReplaceReplica
	if job.progress.Partial {
		replaceReplica = draft.ReplaceUnreadReplica
	} else if job.reason == moveForMissingReplica {
		replaceReplica = func(copied clustermap.Volume, _, next string) bool { return draft.AddReplica(copied, next) }
	}
	if replaceReplica(job.volume, job.previous, job.target.Name) && !job.isCounted {
		job.isCounted = true
		r.moveCount.Add(1)
	}
}

func (r *repairer) discardAbandonedCopies(current *clustermap.Map, view storageView, moves []pendingMove) (transitions []transition) {
	for _, server := range view.servers {
		if !server.isReady() {
			continue
		}
		for _, replica := range server.status.Volumes {
			if !replica.Unlisted || r.jobs[replica.ID] != nil {
				continue
			}
			// While a move is pending, a retry may resume the copy unless the server is draining, and any change of the volume discards it anyway.
			volume := current.FindVolume(replica.ID)
			if volume != nil && !volume.RefersTo(server.Name) && server.status.MapVersion >= volume.ChangedAt &&
				(server.Draining || !slices.ContainsFunc(moves, func(move pendingMove) bool { return move.volume == volume })) {
				transitions = append(transitions, func(draft *clustermap.Draft) { draft.DiscardCopies(replica.ID) })
			}
		}
	}
	return transitions
}

// removeDrainedServers removes the drained servers that are empty and have been stopped, unless one of candidates may have moved to them.
func removeDrainedServers(current *clustermap.Map, view storageView, candidates []*clustermap.Volume) (transitions []transition) {
	if view.mayNeedUnlistedHolders(candidates) {
		return nil
	}
	for _, server := range view.servers {
		if server.isDown() && current.IsDrainFinished(&server.StorageServer) {
			transitions = append(transitions, func(draft *clustermap.Draft) {
				if listed := draft.FindStorageServer(server.Name); listed != nil && listed.BootID == server.BootID {
					draft.RemoveStorageServer(server.Name, server.lastHeartbeat.getDiskVersion(listed.BootID))
				}
			})
		}
	}
	return transitions
}

// startCopies starts as many of moves as the limits of each server allow.
func (r *repairer) startCopies(ctx context.Context, current *clustermap.Map, view storageView, moves []pendingMove) {
	scheduler := copyScheduler{view: view, repairs: newCopyCounts(), all: newCopyCounts(), selectTarget: r.selectTarget}
	scheduler.startCopy = func(move pendingMove, source, target *serverState) { r.startCopy(ctx, current, move, source, target) }
	for _, job := range r.jobs {
		if job.failedAt == 0 && !job.progress.Done {
			scheduler.addCopy(job.reason, job.source, job.target.Name)
		}
	}
	scheduler.startMoves(slices.DeleteFunc(slices.Clone(moves), func(move pendingMove) bool { return r.jobs[move.volume.ID] != nil }))
}

// selectTarget returns nil if candidates is empty. It reuses candidates.
func (r *repairer) selectTarget(candidates []*serverState, volume *clustermap.Volume) *serverState {
	if target := r.resumed.selectTarget(candidates, volume); target != nil {
		return target
	}
	hasSpace := func(server *serverState) bool { return server.status.FreeBytes >= volume.CapacityBytes }
	return drawByFreeSpace(preferServers(candidates, hasSpace), r.endpoint.Runtime.Random)
}

// startRebalance starts no copy while one with a more urgent reason runs.
func (r *repairer) startRebalance(ctx context.Context, index *volumeIndex, view storageView) {
	current, planner := index.current, newRebalancer(view, maxCopiesPerTarget)
	maps.DeleteFunc(r.oversized, func(id clustermap.VolumeID, _ int64) bool { return current.FindVolume(id) == nil })
	planner.oversized = r.oversized
	for _, job := range r.jobs {
		if job.reason == moveForRebalance {
			planner.addCopy(&job.volume, job.previous, job.target.Name)
		} else if job.failedAt == 0 {
			return
		}
	}
	for _, move := range planner.planMoves(current, index.maxCapacityBytes, func(id clustermap.VolumeID) bool { return r.jobs[id] != nil }) {
		r.startCopy(ctx, current, move.pendingMove, move.kept[0], move.target)
	}
	r.nextScanAt += time.Duration(planner.scannedCount) * scanIntervalPerVolume
}

func (r *repairer) startCopy(ctx context.Context, current *clustermap.Map, move pendingMove, source, target *serverState) {
	job := &copyJob{volume: *move.volume, mapVersion: current.Version, source: source.Name, target: target.StorageServer, reason: move.reason}
	job.reported = r.endpoint.Runtime.NewSignal()
	if r.jobs[move.volume.ID] = job; move.previous != nil {
		job.previous = move.previous.Name
	}
	r.endpoint.Runtime.Go(func() {
		defer r.jobEnded.Notify()
		if err := r.runCopy(ctx, job); err != nil {
			r.logger.Warn("a volume copy failed and will be retried", "volume", job.volume.ID, "target", job.target.Name, "error", err)
			r.updateJob(func() { job.failedAt = r.endpoint.Runtime.Now() })
		}
	})
}

// runCopy starts the copy, and asks for its result once the target reports that it has ended.
func (r *repairer) runCopy(ctx context.Context, job *copyJob) error {
	request := &storagerpc.CopyRequest{Volume: job.volume.ID, MapVersion: job.mapVersion, ChangedAt: job.volume.ChangedAt, Source: job.source, IsRepair: job.reason.isRepair()}
	backoff, failureCount := sched.Backoff{MinDelay: minRoundInterval, MaxDelay: storagePollInterval}, 0
	for ctx.Err() == nil {
		reply, err := storagerpc.Copy.Call(r.endpoint, job.target.GetPeer(), r.options.StorageTimeout, request)
		switch {
		case err == nil && reply.Partial && job.reason < moveForUnrepairableReplica:
			return errPartialCopy
		case err == nil:
			failureCount = 0
			if r.updateJob(func() { job.progress, job.progressAt = *reply, r.endpoint.Runtime.Now() }); reply.Done {
				return nil
			}
			r.waitWhileCopying(ctx, job)
			continue
		case failureCount < copyRetryPollCount && (errors.Is(err, rpc.ErrTimeout) || errors.Is(err, storagerpc.ErrNotReady)):
			failureCount++ // The target keeps copying after a timeout, and needs time to read a new map.
		default:
			return err
		}
		backoff.Sleep(r.endpoint.Runtime, failureCount-1)
	}
	return nil
}

// waitWhileCopying also returns once the target's statuses no longer arrive, or no longer list the copy.
func (r *repairer) waitWhileCopying(ctx context.Context, job *copyJob) {
	for isCopying := true; isCopying && ctx.Err() == nil && job.reported.Wait(2*controllerrpc.HeartbeatInterval); {
		r.updateJob(func() { isCopying = job.isCopying })
	}
}

// recordProgress passes the copies that status lists to their jobs.
func (r *repairer) recordProgress(status *storagerpc.Status) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, replica := range status.Volumes {
		if job := r.jobs[replica.ID]; job != nil && replica.Unlisted && job.target.BootID == status.BootID && !job.progress.Done {
			job.isCopying, job.progress.CopiedBytes, job.progress.TotalBytes = replica.IsCopying, replica.UsedBytes, max(replica.ExpectedBytes, replica.UsedBytes)
			job.reported.Notify()
		}
	}
}

func (r *repairer) updateJob(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update()
}

func (r *repairer) listCopies() (copies []controllerrpc.CopyStatus) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(r.jobs)) {
		if job := r.jobs[id]; job.failedAt == 0 {
			copies = append(copies, controllerrpc.CopyStatus{
				Volume: id, Previous: job.previous, Source: job.source, Target: job.target.Name, Reason: job.reason.String(),
				CopiedBytes: job.progress.CopiedBytes, TotalBytes: job.progress.TotalBytes,
			})
		}
	}
	return copies
}
