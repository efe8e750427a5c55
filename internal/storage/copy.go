package storage

import (
	"fmt"
	"slices"
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// copyProgress is the state of the copy of a volume to this server.
type copyProgress struct {
	totalBytes int64
	// doneAt is the ChangedAt for which the copy has finished.
	doneAt clustermap.Version
	// err is the failure of the last attempt, until a call has reported it.
	err error
}

func (s *Server) handleCopy(request *storagerpc.CopyRequest) (*storagerpc.CopyReply, error) {
	if err := s.waitForMap(request.MapVersion); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.clusterMap.FindVolume(request.Volume)
	if entry == nil || entry.State == clustermap.VolumeOpen || entry.ChangedAt != request.ChangedAt || slices.Contains(entry.Servers[:], s.dependencies.Name) {
		return nil, fmt.Errorf("%w: volume=%d changed_at=%d map_version=%d", storagerpc.ErrStaleCopy, request.Volume, request.ChangedAt, s.clusterMap.Version)
	}
	v := s.findVolume(request.Volume)
	if (v == nil || !v.taskRunning && v.copyProgress.doneAt != request.ChangedAt) && s.taskCounts[copyPool] >= s.options.MaxConcurrentCopies {
		return nil, fmt.Errorf("%w: MaxConcurrentCopies=%d", rpc.ErrOverloaded, s.options.MaxConcurrentCopies)
	}
	if v = s.addVolume(request.Volume); v.removed {
		return nil, fmt.Errorf("%w: an earlier replica of volume %d is being deleted", storagerpc.ErrNotReady, v.id)
	}
	v.entry, v.assignedAt = entry, request.ChangedAt
	progress := &v.copyProgress
	if err := progress.err; err != nil {
		progress.err = nil
		return nil, err
	}
	done := v.caughtUp && progress.doneAt == request.ChangedAt && len(v.damaged) == 0
	if !done && !v.taskRunning && v.loadState == loaded {
		s.startTask(v, task{"copy", copyPool, func(s *Server, v *volume) error { return s.runCopy(v, request) }})
	}
	return &storagerpc.CopyReply{Done: done, CopiedBytes: v.usedBytes, TotalBytes: max(progress.totalBytes, v.usedBytes)}, nil
}

func (s *Server) runCopy(v *volume, request *storagerpc.CopyRequest) error {
	err := s.copyVolume(v, request)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if v.copyProgress.err = err; err == nil {
		v.copyProgress.doneAt = request.ChangedAt
	}
	return err
}

// copyVolume seals a caught-up replica, and copies its records (R18).
func (s *Server) copyVolume(v *volume, request *storagerpc.CopyRequest) error {
	s.mutex.Lock()
	peers := s.listPeers(v)
	s.mutex.Unlock()
	sourceIndex, source, err := s.sealSource(peers, request)
	if err != nil {
		return err
	}
	lacking, err := s.findLackingRecords(v, source)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	v.copyProgress.totalBytes = v.usedBytes + lacking.GetCount()*record.Size
	s.mutex.Unlock()
	if lacking, err = s.fetchRecords(v, peers[sourceIndex], lacking); err != nil {
		return err
	}
	if len(lacking) > 0 && len(peers) > 1 {
		// The other replica is about to be deleted, and may hold the only valid copy.
		if lacking, err = s.fetchRecords(v, peers[1-sourceIndex], lacking); err != nil && !request.AcceptLoss {
			return fmt.Errorf("%w: volume=%d record_count=%d on %s, and the other replica failed: %s", storagerpc.ErrDamaged, v.id, lacking.GetCount(), peers[sourceIndex], err.Error())
		}
	}
	s.mutex.Lock()
	s.reportLostRecords(v, lacking)
	v.caughtUp, v.manifestSaved = true, false
	s.mutex.Unlock()
	return s.saveManifest(v)
}

// sealSource seals the replicas at peers in parallel, and returns the first that is a valid source.
func (s *Server) sealSource(peers []rpc.Peer, request *storagerpc.CopyRequest) (sourceIndex int, source *storagerpc.SealReply, err error) {
	var mutex sync.Mutex
	var answered sched.Condition
	replies, errs := make([]*storagerpc.SealReply, len(peers)), make([]error, len(peers))
	pendingCount := len(peers)
	sealRequest := &storagerpc.SealRequest{Volume: request.Volume, MapVersion: request.MapVersion}
	for index, peer := range peers {
		storagerpc.Seal.Send(s.dependencies.Endpoint, peer, s.options.PeerTimeout, sealRequest, func(reply *storagerpc.SealReply, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			replies[index], errs[index] = reply, err
			pendingCount--
			answered.Broadcast()
		})
	}
	answered.WaitUntil(s.runtime, sched.Forever, func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		sourceIndex = slices.IndexFunc(replies, func(reply *storagerpc.SealReply) bool { return reply != nil && reply.CaughtUp })
		return sourceIndex >= 0 || pendingCount == 0
	})
	if sourceIndex >= 0 {
		return sourceIndex, replies[sourceIndex], nil
	}
	// If both replicas answered, they are about to catch up from each other, so nothing need be lost.
	if index := slices.Index(errs, nil); request.AcceptLoss && index >= 0 && !slices.Contains(errs[index+1:], nil) {
		return index, replies[index], nil
	}
	return 0, nil, fmt.Errorf("%w: volume=%d errors=%q", storagerpc.ErrNoSource, request.Volume, errs)
}
