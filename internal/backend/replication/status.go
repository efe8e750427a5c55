package replication

import (
	"sync/atomic"

	"tenure/internal/backend/backendrpc"
)

type counters struct {
	putCount, putBytes, getCount, listCount, deletedKeyCount atomic.Int64
	commitCount, refusedWriteCount, purgedTombstoneCount     atomic.Int64
	fetchedKeyCount, fetchedBytes                            atomic.Int64
}

// Statistics holds totals since the start.
type Statistics struct {
	PutCount             int64
	PutBytes             int64
	GetCount             int64
	ListCount            int64
	DeletedKeyCount      int64
	CommitCount          int64
	RefusedWriteCount    int64
	PurgedTombstoneCount int64
}

// GetStatistics returns a snapshot of the counters.
func (s *Server) GetStatistics() Statistics {
	return Statistics{
		PutCount:             s.counters.putCount.Load(),
		PutBytes:             s.counters.putBytes.Load(),
		GetCount:             s.counters.getCount.Load(),
		ListCount:            s.counters.listCount.Load(),
		DeletedKeyCount:      s.counters.deletedKeyCount.Load(),
		CommitCount:          s.counters.commitCount.Load(),
		RefusedWriteCount:    s.counters.refusedWriteCount.Load(),
		PurgedTombstoneCount: s.counters.purgedTombstoneCount.Load(),
	}
}

// GetStatus returns the reply of backendrpc.GetStatus. It never blocks.
func (s *Server) GetStatus() backendrpc.Status {
	usage := s.store.GetUsage()
	status := backendrpc.Status{
		Name: s.getName(), BootID: s.bootIDs[s.selfIndex].Load(), GroupCount: len(s.localGroups),
		FetchedKeyCount: s.counters.fetchedKeyCount.Load(), FetchedBytes: s.counters.fetchedBytes.Load(),
		DiskUsedBytes: usage.UsedBytes, DiskAvailableBytes: usage.AvailableBytes,
	}
	for _, replica := range s.localGroups {
		if replica.isCaughtUp() {
			status.CaughtUpGroupCount++
		}
		counts := replica.getCounts()
		status.KeyCount += counts.values
		status.TombstoneCount += counts.tombstones
		status.CorruptKeyCount += counts.corruptValues
	}
	for _, remote := range s.peers {
		if remote != nil && remote.isFailing.Load() {
			status.FailingPeers = append(status.FailingPeers, remote.name)
		}
	}
	return status
}
