package replication

import (
	"errors"
	"slices"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
)

// This file keeps slots from leaving a disk that was rolled back (R32). Observations name the source set, so nothing would expose the target.

const witnessRetryInterval = time.Second

var (
	errAwaitingWitnesses = errors.New("the observations of the witnesses have not been read yet")
	errSourceRolledBack  = errors.New("its disk lacks writes that the cluster has used, so the backend disks were rolled back; mount the current ones. " +
		"If those are lost, run 'tenure recover'")
)

// needsWitnessCheck reports whether the set is the source of a move of slot, whose copy or import must pass checkWitnessed.
func (r *replicaSet) needsWitnessCheck(slot *backendrpc.Slot) bool {
	if slot.Phase == backendrpc.PhaseSwitching {
		return slot.Others == r.members && slot.SourceEpoch != 0
	}
	return slot.Phase == backendrpc.PhaseCopying && slot.Replicas == r.members
}

// checkWitnessed fails unless the replica in set holds the writes to its slots in current that the witnesses knew of after this process started. It does not block.
func (s *Server) checkWitnessed(set *replicaSet, current *view) error {
	if s.listWitnessed == nil {
		return nil
	}
	observations := s.witnessed.Load()
	if observations == nil {
		s.requestWitnessed()
		return errAwaitingWitnesses
	}
	own, err := s.handleGetLineage(&backendrpc.LineageRequest{Route: backendrpc.PeerRoute{Set: set.members}})
	if err != nil {
		return err
	}
	// An observation also stands for the writes of earlier boots, which may have used later slots than its own.
	firstEpoch := current.GetFirstEpoch(set.members)
	if slices.ContainsFunc(*observations, func(observation backendrpc.Observation) bool {
		return observation.Set == set.members && observation.Epoch >= firstEpoch && own.Lineage.LossCount <= observation.LossCount &&
			own.Lineage.LacksWrites(&observation, set.position, own.BootID)
	}) {
		s.requestWitnessed() // The operator may stop a witness of another history.
		return client.ErrRolledBack
	}
	return nil
}

// getSwitchRefusal returns why the witnesses keep a switching slot from being imported from this replica, or nil.
func (r *replicaSet) getSwitchRefusal(current *view) error {
	isWaiting := func(slot backendrpc.Slot) bool {
		return slot.Phase == backendrpc.PhaseSwitching && r.needsWitnessCheck(&slot)
	}
	if !slices.ContainsFunc(current.Slots[:], isWaiting) {
		return nil
	}
	switch reason, readErr := r.server.checkWitnessed(r, current), r.server.witnessErr.Load(); {
	case errors.Is(reason, client.ErrRolledBack):
		return errSourceRolledBack
	case errors.Is(reason, errAwaitingWitnesses) && readErr != nil:
		return *readErr
	default:
		return nil
	}
}

// requestWitnessed starts one read of the witnesses, unless the last began within witnessRetryInterval or has not ended.
func (s *Server) requestWitnessed() {
	if s.isReadingWitnesses.Swap(true) {
		return
	}
	s.endpoint.Runtime.Go(func() {
		if observations, err := s.listWitnessed(switchingReader{s}, s.waiver.listNames()); err != nil {
			s.witnessErr.Store(&err)
			s.logger.Warn("no slot can leave this server yet", "reason", err)
		} else if s.witnessed.Swap(&observations) != nil {
			s.logger.Warn("no slot can leave this server", "reason", errSourceRolledBack)
		}
		s.endpoint.Runtime.Sleep(witnessRetryInterval)
		s.isReadingWitnesses.Store(false)
	})
}
