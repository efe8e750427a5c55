package replication

import (
	"slices"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/sched"
)

const (
	// Each page of a purge is followed by a pause of purgePauseFactor times its duration, and at most maxPurgePause.
	// The replicas purge at the same moment, so at full speed they would double the latency of log puts.
	purgePauseFactor = 4
	maxPurgePause    = 25 * time.Millisecond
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
func (s *Server) purgeTombstones(set *replicaSet, replica *group) error {
	var progress []peerProgress
	for _, remote := range set.peers {
		progress = append(progress, peerProgress{
			mergedUntil: time.Duration(remote.mergeTimes[replica.id].Load()) - s.options.TombstoneRetention,
			silentSince: time.Duration(remote.contactTime.Load()) + 2*s.options.AntiEntropyInterval,
		})
	}
	latestDeleteTime := s.endpoint.Runtime.Now() - s.options.TombstoneRetention
	isPurgeable := func(state keyState) bool {
		return state.deleteTime < latestDeleteTime && !slices.ContainsFunc(progress, func(remote peerProgress) bool {
			return state.deleteTime >= remote.mergedUntil && state.valueTime <= remote.silentSince
		})
	}
	for start := ""; ; {
		startTime := s.endpoint.Runtime.Now()
		nextStart, purgedCount, err := s.purgePage(replica, replica.tombstones, start, isPurgeable)
		s.counters.purgedTombstoneCount.Add(int64(purgedCount))
		s.endpoint.Runtime.Sleep(min(purgePauseFactor*(s.endpoint.Runtime.Now()-startTime), maxPurgePause))
		if start = nextStart; start == "" || err != nil {
			return err
		}
	}
}

// purgeMovedGroup removes the keys of a group whose slot has left this server (R26).
func (s *Server) purgeMovedGroup(replica *group) (err error) {
	for hasKeys := true; hasKeys && err == nil; {
		// The lock keeps the slot from returning between the check and the removal.
		s.layoutLock.Acquire(1, sched.Forever)
		purgedCount := 0
		if !s.view.Load().holdsSlot(replica.id.GetSlot()) {
			_, purgedCount, err = s.purgePage(replica, replica.states, "", func(keyState) bool { return true })
		}
		s.layoutLock.Release(1)
		hasKeys = purgedCount > 0
	}
	return err
}

func (s *Server) purgePage(replica *group, tree *stateTree, start string, isPurgeable func(keyState) bool) (nextStart string, purgedCount int, err error) {
	var records []backendrpc.Record
	nextStart = replica.scanTree(tree, start, func(key string, state keyState) bool {
		if isPurgeable(state) {
			records = append(records, backendrpc.Record{Entry: backendrpc.Entry{Key: key, Stamp: state.stamp}})
		}
		return true
	})
	for chunk := range slices.Chunk(records, backendrpc.MaxDeleteKeys) {
		if err := s.applyWrite(write{group: replica, records: chunk, isPurge: true}); err != nil {
			return "", purgedCount, err
		}
		purgedCount += len(chunk)
	}
	return nextStart, purgedCount, nil
}

func (s *Server) purgeGroups() {
	for _, replica := range s.groups {
		current, counts := s.view.Load(), replica.getCounts()
		var err error
		if set := current.servingSets[replica.id.GetSlot()]; set != nil && counts.tombstones > 0 {
			err = s.purgeTombstones(set, replica)
		} else if counts.values+counts.tombstones > 0 && !current.holdsSlot(replica.id.GetSlot()) && s.directory.IsLayoutConfirmed() {
			err = s.purgeMovedGroup(replica)
		}
		if err != nil {
			s.logger.Debug("purge failed", "group", replica.id, "error", err)
			return
		}
	}
}
