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

var errAwaitingWitnesses = errors.New("the observations of the witnesses have not been read yet")

// checkWitnessed fails unless the replica in set holds the writes to slot that the witnesses knew of after this process started. It does not block.
func (s *Server) checkWitnessed(set *replicaSet, slot *backendrpc.Slot) error {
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
	firstEpoch := slot.Epoch
	for _, listed := range &s.view.Load().Slots {
		if listed.Replicas == set.members {
			firstEpoch = min(firstEpoch, listed.Epoch)
		}
	}
	if slices.ContainsFunc(*observations, func(observation backendrpc.Observation) bool {
		return observation.Set == set.members && observation.Epoch >= firstEpoch && own.Lineage.LossCount <= observation.LossCount &&
			own.Lineage.LacksWrites(&observation, set.position, own.BootID)
	}) {
		s.requestWitnessed() // The operator may stop a witness of another history.
		return client.ErrRolledBack
	}
	return nil
}

// requestWitnessed starts one read of the witnesses, unless the last began within witnessRetryInterval or has not ended.
func (s *Server) requestWitnessed() {
	if s.isReadingWitnesses.Swap(true) {
		return
	}
	s.endpoint.Runtime.Go(func() {
		if observations, err := s.listWitnessed(); err != nil {
			s.logger.Warn("no slot can leave this server yet", "reason", err)
		} else if s.witnessed.Swap(&observations) != nil {
			s.logger.Warn("no slot can leave this server", "reason", client.ErrRolledBack)
		}
		s.endpoint.Runtime.Sleep(witnessRetryInterval)
		s.isReadingWitnesses.Store(false)
	})
}
