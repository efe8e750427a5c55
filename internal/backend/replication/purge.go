package replication

import (
	"slices"
	"time"

	"tenure/internal/backend/backendrpc"
)

// peerProgress is what a replica knows about one peer of a group.
type peerProgress struct {
	// Tombstones from before mergedUntil suppress no value on the peer.
	mergedUntil time.Duration
	// Values from after silentSince were stored while the peer was unreachable.
	silentSince time.Duration
}

// purgeTombstones removes each tombstone whose value neither peer is likely to
// hold: a merge has shown that it does not, or it has been unreachable since
// before the value was stored. So a dead peer retains at most one tombstone per
// key that existed at its death. A wrong guess only lets a deleted key return.
func (s *Server) purgeTombstones() {
	for _, replica := range s.localGroups {
		if replica.getCounts().tombstones == 0 {
			continue
		}
		if err := s.purgeGroup(replica); err != nil {
			s.logger.Debug("tombstone purge failed", "group", replica.id, "error", err)
			return
		}
	}
}

func (s *Server) getPeerProgress(replica *group) []peerProgress {
	var progress []peerProgress
	for _, serverIndex := range replica.replicas {
		if remote := s.peers[serverIndex]; remote != nil {
			progress = append(progress, peerProgress{
				mergedUntil: time.Duration(remote.mergeTimes[replica.id].Load()) - s.options.TombstoneRetention,
				silentSince: time.Duration(remote.contactTime.Load()) + 2*s.options.AntiEntropyInterval,
			})
		}
	}
	return progress
}

func (s *Server) purgeGroup(replica *group) error {
	progress := s.getPeerProgress(replica)
	latestDeleteTime := s.endpoint.Runtime.Now() - s.options.TombstoneRetention
	isPurgeable := func(state keyState) bool {
		return state.stamp.Deleted && state.deleteTime < latestDeleteTime && !slices.ContainsFunc(progress, func(remote peerProgress) bool {
			return state.deleteTime >= remote.mergedUntil && state.valueTime <= remote.silentSince
		})
	}
	for start := ""; ; {
		var records []backendrpc.Record
		start = replica.scanPage(start, func(key string, state keyState) bool {
			if isPurgeable(state) {
				records = append(records, backendrpc.Record{Entry: backendrpc.Entry{Key: key, Stamp: state.stamp}})
			}
			return true
		})
		for chunk := range slices.Chunk(records, backendrpc.MaxDeleteKeys) {
			if err := s.applyWrite(write{group: replica, records: chunk, isPurge: true}); err != nil {
				return err
			}
			s.counters.purgedTombstoneCount.Add(int64(len(chunk)))
		}
		if start == "" {
			return nil
		}
	}
}
