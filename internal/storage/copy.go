package storage

import (
	"errors"
	"fmt"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagerpc"
)

// copyProgress is the state of the copy of a volume to this server.
type copyProgress struct {
	// doneAt is the ChangedAt for which the copy has finished.
	doneAt clustermap.Version
	// partial is set if the finished copy is not caught up.
	partial bool
	// err is the failure of the last attempt, until a call has reported it.
	err error
}

func (r *replicator) handleCopy(request *storagerpc.CopyRequest) (*storagerpc.CopyReply, error) {
	if err := r.table.waitForMap(request.MapVersion); err != nil {
		return nil, err
	}
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	entry := r.table.clusterMap.FindVolume(request.Volume)
	if entry == nil || entry.State == clustermap.VolumeOpen || entry.ChangedAt != request.ChangedAt || entry.RefersTo(r.table.name) {
		return nil, fmt.Errorf("%w: volume=%d changed_at=%d map_version=%d", storagerpc.ErrStaleCopy, request.Volume, request.ChangedAt, r.table.clusterMap.Version)
	}
	v := r.table.findVolume(request.Volume)
	if (v == nil || !v.taskRunning && v.copyProgress.doneAt != request.ChangedAt) && r.tasks.taskCounts[copyPool] >= maxConcurrentCopies {
		return nil, fmt.Errorf("%w: %d copies are in progress", rpc.ErrOverloaded, maxConcurrentCopies)
	}
	if v = r.table.addVolume(request.Volume); v.removed {
		return nil, fmt.Errorf("%w: an earlier replica of volume %d is being deleted", storagerpc.ErrNotReady, v.id)
	}
	v.entry, v.assignedAt = entry, request.ChangedAt
	progress := v.copyProgress
	if progress.err != nil || progress.partial { // The next call starts another attempt.
		v.copyProgress = copyProgress{}
	}
	if progress.err != nil {
		return nil, progress.err
	}
	done := progress.doneAt == request.ChangedAt && (progress.partial || v.isCaughtUp() && !v.awaitsRepair())
	if !done && !v.taskRunning && v.loadState == loaded {
		v.isRepairCopy = request.IsRepair
		r.tasks.startTask(v, task{"copy", copyPool, func(v *volume) error { return r.runCopy(v, request) }})
	}
	return &storagerpc.CopyReply{Done: done, Partial: done && progress.partial, CopiedBytes: v.usedBytes, TotalBytes: max(v.expectedBytes, v.usedBytes)}, nil
}

func (r *replicator) runCopy(v *volume, request *storagerpc.CopyRequest) error {
	partial, err := r.copyVolume(v, request)
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	if v.isRepairCopy, v.copyProgress = false, (copyProgress{err: err}); err == nil {
		v.copyProgress = copyProgress{doneAt: request.ChangedAt, partial: partial}
	}
	return err
}

// copyVolume seals the source and copies its records (R18). If that does not give it every
// acknowledged record, it reads the other servers too. The copy is partial if one of those fails.
func (r *replicator) copyVolume(v *volume, request *storagerpc.CopyRequest) (partial bool, err error) {
	peers := r.listSources(v, request.Source)
	if failures := r.mergeReplicas(v, peers); len(failures) > 0 {
		if len(peers) == 0 || !failures.hasAnswered(peers[0].Name) && !errors.Is(failures[peers[0].Name], errReplacedDisks) {
			return false, failures.getError()
		}
		return true, nil
	}
	r.table.mutex.Lock()
	v.state = stateSealed
	v.invalidateCatalog()
	awaitsRepair := v.awaitsRepair()
	r.table.mutex.Unlock()
	if awaitsRepair {
		return false, r.repairVolume(v)
	}
	return false, r.loader.saveCatalog(v)
}
