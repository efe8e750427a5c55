package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/backend/backendrpc"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/rollback"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// This file reports a rollback that the cluster has missed while this witness was down, paused or cut off (R32). It stops nothing: the cluster
// has acknowledged writes on the rolled-back disks since, so no history has all writes. Until an operator acknowledges
// the loss, every record on the disk has its LossState.Reason, or the observations from which the next process derives that.

const acknowledgementTimeout = 5 * time.Second

// newLossState does not merge the observations, since those of the later history could supersede the lost ones.
func newLossState(loaded *Record) *LossState {
	if loaded.Loss.Reason != "" {
		return &loaded.Loss
	}
	uncompared := slices.Clone(loaded.Loss.Uncompared)
	for _, observation := range loaded.Observations {
		if !slices.Contains(uncompared, observation) {
			uncompared = append(uncompared, observation)
		}
	}
	return &LossState{Uncompared: uncompared}
}

// retainSupersededLocked keeps for a comparison the observations that merged has replaced by those of later boots, whose sender
// may have checked those boots without this witness. It requires s.mutex.
func (s *Server) retainSupersededLocked(merged []backendrpc.Observation) {
	for _, known := range s.observations {
		isKept := slices.ContainsFunc(merged, func(other backendrpc.Observation) bool {
			return other.Set == known.Set && other.OmittedPosition == known.OmittedPosition && other.HasSameBoots(known.BootIDs)
		})
		if loss := s.loss.Load(); !isKept && loss.Reason == "" && !slices.Contains(loss.Uncompared, known) {
			s.loss.Store(&LossState{Uncompared: append(slices.Clone(loss.Uncompared), known)})
		}
	}
}

// dropUncompared keeps those that were added during the comparison of compared.
func (s *Server) dropUncompared(compared []backendrpc.Observation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := *s.loss.Load()
	next.Uncompared = slices.DeleteFunc(slices.Clone(next.Uncompared), func(other backendrpc.Observation) bool { return slices.Contains(compared, other) })
	s.loss.Store(&next)
}

func (s *Server) setLoss(loss LossState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loss.Store(&loss)
}

// StartLossCheck compares each LossState.Uncompared with the backend of client, until ctx is canceled.
func (s *Server) StartLossCheck(ctx context.Context, client *backendclient.Client) {
	s.Endpoint.Runtime.Go(func() {
		for ; ctx.Err() == nil; s.Endpoint.Runtime.Sleep(exchangeInterval) {
			if len(s.loss.Load().Uncompared) == 0 {
				continue
			}
			if current := s.Watcher.WaitForVersion(1, exchangeInterval); current != nil {
				s.compareObservations(current, client)
			}
		}
	})
}

// GetLoss returns nil unless the running history lacks writes that this witness has recorded. s may be nil.
func (s *Server) GetLoss() error {
	if s == nil || s.loss.Load().Reason == "" {
		return nil
	}
	return errors.New(s.loss.Load().Reason)
}

// compareObservations changes nothing while the backend does not answer, or the operator may still mount its current disks.
func (s *Server) compareObservations(current *clustermap.Map, client *backendclient.Client) {
	if current.CreationID != s.loaded.CreationID {
		s.dropUncompared(newLossState(s.loaded).Uncompared)
	}
	uncompared := s.loss.Load().Uncompared
	if len(uncompared) == 0 || client.ReadEveryReplicaSet() != nil {
		return
	}
	replicas, err := client.ReadReplicaStates()
	if err != nil {
		return
	}
	if lacking := rollback.FindLackingReplica(replicas, uncompared); lacking == nil {
		s.dropUncompared(uncompared)
	} else if s.hasHistoryContinued(current) {
		s.reportLoss(current, fmt.Sprintf("it has recorded writes that the disk of %s lacks, so the backend disks were rolled back while it was down "+
			"or unreachable, and the cluster has continued on them", lacking.ServerName))
	}
}

// hasHistoryContinued reports whether a controller has run on the present backend disks. Until then the metadata servers refuse them, and nothing is lost.
func (s *Server) hasHistoryContinued(current *clustermap.Map) bool {
	return s.IsRegistered(current) || current.Contradicts(s.loaded.Position) || current.Contradicts(s.GetDiskPosition())
}

// reportLoss leaves a disk that waits for an operator unchanged.
func (s *Server) reportLoss(current *clustermap.Map, reason string) {
	s.Logger.Error("acknowledged writes may be lost", "reason", reason, "recorded_map_version", s.loaded.Position.Version)
	s.lock.Acquire(1, sched.Forever)
	defer s.lock.Release(1)
	record := *s.saved.Load()
	record.Loss = LossState{Reason: reason}
	if s.setLoss(record.Loss); s.IsRegistered(current) {
		if err := s.saveRecordLocked(&record); err != nil {
			s.Logger.Warn("cannot save the report of lost writes", "error", err)
		}
	}
}

// AcknowledgeLoss ends the report of the storage server peer. It is idempotent.
func AcknowledgeLoss(endpoint rpc.Endpoint, peer rpc.Peer) error {
	_, err := acknowledgeLoss.Call(endpoint, peer, acknowledgementTimeout, &rpc.Empty{})
	return err
}

// handleAcknowledgement also discards the observations of earlier processes, from which the next one would derive the report again.
func (s *Server) handleAcknowledgement(*rpc.Empty) (*rpc.Empty, error) {
	s.lock.Acquire(1, sched.Forever)
	defer s.lock.Release(1)
	current := s.Watcher.GetMap()
	if s.GetLoss() == nil {
		return &rpc.Empty{}, nil
	} else if !s.IsRegistered(current) {
		return nil, errors.New("the cluster has not admitted its data_dir, which stays unchanged; if 'tenure status' says that it is of another history, " +
			"start the server on an empty data_dir, which also ends the report")
	}
	if err := s.saveReceivedLocked(current, true); err != nil {
		return nil, err
	}
	s.setLoss(LossState{})
	s.Logger.Warn("an operator has acknowledged the lost writes")
	return &rpc.Empty{}, nil
}
