package storage

import (
	"fmt"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

const (
	// headroomDivisor is the lowest ratio of the capacity to the headroom.
	headroomDivisor = 8
	// remainderDivisor is the lowest ratio of the capacity to the free space that counts as none.
	remainderDivisor = 64
)

func (s *Server) handlePing(_ *rpc.Empty, respond func(*rpc.Empty, error)) {
	s.mutex.Lock()
	ready := s.clusterMap != nil
	s.mutex.Unlock()
	if !ready {
		respond(nil, storagerpc.ErrNotReady)
		return
	}
	respond(&rpc.Empty{}, s.disk.getFailure(s.runtime.Now()))
}

func (s *Server) handleGetStatus(request *storagerpc.StatusRequest, respond func(*storagerpc.Status, error)) {
	if request.RelayTo != "" {
		s.relayStatusRequest(request, respond)
		return
	}
	status := s.GetStatus(request.AllVolumes)
	if status.MapVersion < request.MapVersion {
		s.dependencies.Watcher.RequestRefresh()
	}
	respond(&status, nil)
}

// relayStatusRequest forwards request to the storage server that it names.
func (s *Server) relayStatusRequest(request *storagerpc.StatusRequest, respond func(*storagerpc.Status, error)) {
	var server *clustermap.StorageServer
	if current := s.dependencies.Watcher.GetMap(); current != nil {
		server = current.FindStorageServer(request.RelayTo)
	}
	if server == nil {
		respond(nil, fmt.Errorf("%w: the map does not list RelayTo=%q", storagerpc.ErrNotReady, request.RelayTo))
		return
	}
	request.RelayTo = ""
	storagerpc.GetStatus.Send(s.dependencies.Endpoint, server.GetPeer(), s.options.PeerTimeout, request, respond)
}

// GetStatus returns what storagerpc.GetStatus reports.
func (s *Server) GetStatus(allVolumes bool) storagerpc.Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := storagerpc.Status{BootID: s.dependencies.BootID, Ready: s.clusterMap != nil, MapVersion: s.getMapVersion(), CapacityBytes: s.capacityBytes, FreeBytes: s.freeBytes, HeadroomBytes: s.headroomBytes}
	now := s.runtime.Now()
	status.ScrubPeriod = s.options.ScrubPeriod
	if err := s.disk.getFailure(now); err != nil {
		status.DiskError = err.Error()
	}
	for _, v := range s.volumes {
		status.UsedBytes += v.usedBytes
		status.ScrubAge = max(status.ScrubAge, now-v.verifiedAt)
		if v.entry == nil || v.removed || s.isFormerServer(v.entry) {
			continue
		}
		if allVolumes || v.isOpenInMap() || !v.caughtUp || len(v.damaged) > 0 || !v.listed {
			status.Volumes = append(status.Volumes, storagerpc.VolumeStatus{
				ID: v.id, UsedBytes: v.usedBytes, Full: v.usedBytes >= v.entry.CapacityBytes,
				Sealed: v.sealed, CaughtUp: v.caughtUp, Damaged: len(v.damaged) > 0, Unlisted: !v.listed,
				AwaitsFormerServer: v.matchesPartner && v.entry.FormerServer != "",
			})
		}
	}
	return status
}

// GetStatistics returns a snapshot of the server's counters and gauges.
func (s *Server) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statistics, now := s.statistics, s.runtime.Now()
	statistics.DiskFailed = s.disk.getFailure(now) != nil
	statistics.Volumes, statistics.FreeBytes = int64(len(s.volumes)), s.freeBytes
	for _, v := range s.volumes {
		statistics.UsedBytes += v.usedBytes
		statistics.ScrubAge = max(statistics.ScrubAge, now-v.verifiedAt)
		if v.listed && !v.caughtUp && (!v.matchesPartner || v.entry.FormerServer == "") {
			statistics.CatchingUpVolumes++
		}
		if len(v.damaged) > 0 {
			statistics.DamagedVolumes++
		}
	}
	return statistics
}

// updateSpace resets the estimate of free space, which each write decreases.
func (s *Server) updateSpace() error {
	capacityBytes, freeBytes, err := s.dependencies.Disk.GetSpace()
	if err != nil {
		return err
	}
	if freeBytes -= s.options.ReserveBytes; s.disk.isFull() {
		freeBytes = 0
	}
	if limit := s.options.MaxUsedBytes; limit > 0 {
		capacityBytes, freeBytes = min(capacityBytes, limit), min(freeBytes, limit-s.GetStatistics().UsedBytes)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.headroomBytes = min(max(freeBytes, 0), s.options.MaxHeadroomBytes, capacityBytes/headroomDivisor)
	s.capacityBytes, s.freeBytes = capacityBytes, max(freeBytes, 0)-s.headroomBytes
	// A remainder that is too small for most appends would make the server alternate between full and not full.
	if s.freeBytes < min(chunkRecordCount*record.Size, capacityBytes/remainderDivisor) {
		s.freeBytes = 0
	}
	return nil
}
