package storage

import (
	"time"

	"tenure/internal/storage/storagerpc"
)

func (s *Server) handleGetStatus(request *storagerpc.StatusRequest, respond func(*storagerpc.Status, error)) {
	status := s.buildStatus(request)
	if status.MapVersion < request.MapVersion {
		s.dependencies.Watcher.WaitForVersion(request.MapVersion, 0)
	}
	respond(&status, nil)
}

// WaitForStatusChange returns after timeout, or once the planner has something to act on since the previous call:
// the server has become ready, an open volume refuses appends, or a copy or a repair has ended.
func (s *Server) WaitForStatusChange(timeout time.Duration) {
	s.table.statusChanged.WaitUntil(s.runtime, timeout, func() bool {
		s.table.mutex.Lock()
		defer s.table.mutex.Unlock()
		isChanged := s.table.isStatusChanged
		s.table.isStatusChanged = false
		return isChanged
	})
}

// GetStatus returns what storagerpc.GetStatus reports.
func (s *Server) GetStatus(allVolumes bool) storagerpc.Status {
	return s.buildStatus(&storagerpc.StatusRequest{AllVolumes: allVolumes})
}

// MayHoldReplicas is false only once the server has listed its disk, and while that has no replica.
func (s *Server) MayHoldReplicas() bool {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	return !s.table.hasListedVolumes || len(s.table.volumes) > 0
}

func (s *Server) buildStatus(request *storagerpc.StatusRequest) storagerpc.Status {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.table.statusCount++
	status := storagerpc.Status{
		BootID: s.dependencies.BootID, Sequence: s.table.statusCount, Ready: s.table.clusterMap != nil, MapVersion: s.table.getMapVersion(),
		CapacityBytes: s.table.space.capacityBytes, FreeBytes: s.table.space.freeBytes, HeadroomBytes: s.table.space.headroomBytes, ScrubPeriod: s.options.ScrubPeriod,
		RepairHeadroomBytes: s.table.space.getRepairHeadroomBytes(), RefillBytes: s.table.space.refillBytes, Stopping: s.isStopping.Load(),
	}
	now := s.runtime.Now()
	if err := s.health.getFailure(now); err != nil {
		status.DiskError = err.Error()
	}
	for _, v := range s.table.volumes {
		status.UsedBytes += v.usedBytes
		status.ScrubAge = max(status.ScrubAge, now-v.verifiedAt)
		if s.table.delaysDrain(v) {
			status.ListedVolumeCount++
		}
		if s.table.awaitsHandover(v) {
			status.Handovers = append(status.Handovers, storagerpc.Handover{Volume: v.id, Unreadable: v.hasLocalFault})
		}
		if v.entry == nil || v.removed || s.table.isFormerServer(v.entry) || s.table.isMoved(v) {
			continue
		}
		replica := s.table.describeReplica(v)
		isSelected := request.AllVolumes && v.entry.ChangedAt >= request.ChangedSince
		if isSelected || v.isOpenInMap() || !replica.CaughtUp || replica.Damaged || replica.Unlisted || replica.MayBeCollected {
			status.Volumes = append(status.Volumes, replica)
		}
	}
	return status
}

// delaysDrain reports whether v counts toward storagerpc.Status.ListedVolumeCount. One whose deletion has failed does not. It requires t.mutex.
func (t *replicaTable) delaysDrain(v *volume) bool {
	return v.listed || t.isFormerServer(v.entry) || v.entry == nil && !v.removed && t.hasReadLease(v) || v.removed && v.failureCount == 0
}

// describeReplica requires t.mutex, and that v has an entry.
func (t *replicaTable) describeReplica(v *volume) storagerpc.VolumeStatus {
	isDamaged := v.isDamaged()
	mayBeCollected := v.id < t.clusterMap.LossAcceptedBelow && v.listed && v.isCaughtUp() && len(v.getIntactRecords()) == 0 && !v.entry.Lost
	return storagerpc.VolumeStatus{
		ID: v.id, UsedBytes: v.usedBytes, Full: v.usedBytes >= v.entry.CapacityBytes,
		Sealed: !v.acceptsAppends(), CaughtUp: v.isCaughtUp(), Damaged: isDamaged,
		Unlisted: !v.listed, MayBeCollected: mayBeCollected,
		AwaitsFormerServer: v.matchesReplicas && v.entry.IsUnmerged() && !v.hasLocalFault,
		HasLostRecords:     len(v.lost) > 0 && !v.entry.Lost,
		Unrepairable:       v.hasLocalFault && (!v.isCaughtUp() || isDamaged),
		IncompleteFor:      v.incompleteFor,
		IsCopying:          !v.listed && v.taskRunning,
		ExpectedBytes:      v.expectedBytes,
	}
}

// GetStatistics returns a snapshot of the server's counters and gauges.
func (s *Server) GetStatistics() Statistics {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	statistics, now := s.table.statistics, s.runtime.Now()
	statistics.DiskFailed = s.health.getFailure(now) != nil
	statistics.Volumes, statistics.FreeBytes = int64(len(s.table.volumes)), s.table.space.freeBytes
	for _, v := range s.table.volumes {
		statistics.UsedBytes += v.usedBytes
		statistics.ScrubAge = max(statistics.ScrubAge, now-v.verifiedAt)
		if v.listed && !v.isCaughtUp() && (!v.matchesReplicas || !v.entry.IsUnmerged()) {
			statistics.CatchingUpVolumes++
		}
		if v.entry != nil && v.isDamaged() {
			statistics.DamagedVolumes++
		}
	}
	return statistics
}
