package storage

import (
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagerpc"
)

// headroomDivisor is the lowest ratio of the capacity to the headroom.
const headroomDivisor = 8

func (s *Server) handlePing(_ *rpc.Empty, respond func(*rpc.Empty, error)) {
	s.mutex.Lock()
	ready := s.clusterMap != nil
	s.mutex.Unlock()
	if !ready {
		respond(nil, storagerpc.ErrNotReady)
		return
	}
	respond(&rpc.Empty{}, nil)
}

func (s *Server) handleGetStatus(request *storagerpc.StatusRequest, respond func(*storagerpc.Status, error)) {
	status := s.GetStatus(request.AllVolumes)
	if status.MapVersion < request.MapVersion {
		s.dependencies.Watcher.RequestRefresh()
	}
	respond(&status, nil)
}

// GetStatus returns what storagerpc.GetStatus reports.
func (s *Server) GetStatus(allVolumes bool) storagerpc.Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := storagerpc.Status{Ready: s.clusterMap != nil, MapVersion: s.getMapVersion(), CapacityBytes: s.capacityBytes, FreeBytes: s.freeBytes, HeadroomBytes: s.headroomBytes}
	for _, v := range s.volumes {
		status.UsedBytes += v.usedBytes
		if v.entry == nil || v.removed {
			continue
		}
		if allVolumes || v.isOpenInMap() || !v.caughtUp || len(v.damaged) > 0 || !v.listed {
			status.Volumes = append(status.Volumes, storagerpc.VolumeStatus{
				ID: v.id, UsedBytes: v.usedBytes, Full: v.usedBytes >= v.entry.CapacityBytes,
				Sealed: v.sealed, CaughtUp: v.caughtUp, Damaged: len(v.damaged) > 0, Unlisted: !v.listed,
			})
		}
	}
	return status
}

// GetStatistics returns a snapshot of the server's counters and gauges.
func (s *Server) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statistics := s.statistics
	statistics.Volumes, statistics.FreeBytes = int64(len(s.volumes)), s.freeBytes
	for _, v := range s.volumes {
		statistics.UsedBytes += v.usedBytes
		if v.listed && !v.caughtUp {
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
	freeBytes -= s.options.ReserveBytes
	if limit := s.options.MaxUsedBytes; limit > 0 {
		capacityBytes, freeBytes = min(capacityBytes, limit), min(freeBytes, limit-s.GetStatistics().UsedBytes)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.headroomBytes = min(max(freeBytes, 0), s.options.MaxHeadroomBytes, capacityBytes/headroomDivisor)
	s.capacityBytes, s.freeBytes = capacityBytes, max(freeBytes, 0)-s.headroomBytes
	return nil
}
