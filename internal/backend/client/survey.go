package client

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/sched"
)

// This file keeps a running process from writing to the snapshots of one replica set while only another set exposes a rollback of all (R32).
// After such a write, the current disks would be refused too.

// Survey has, for each replica set that serves a slot, nil if two of its servers hold every known write, or else the reason.
type Survey struct {
	sets []backendrpc.ReplicaSet
	errs []error
}

// CheckOtherSets returns the first error of a replica set other than set.
func (s *Survey) CheckOtherSets(set backendrpc.ReplicaSet) error {
	for index, err := range s.errs {
		if err != nil && s.sets[index] != set {
			return err
		}
	}
	return nil
}

// Surveyor lets concurrent checks of new boots share a Survey.
type Surveyor struct {
	client       *Client
	startedCount atomic.Uint64
	// lock is held during a survey, and guards last.
	lock *sched.Semaphore
	last *Survey
}

// NewSurveyor does not block.
func (c *Client) NewSurveyor() *Surveyor {
	return &Surveyor{client: c, lock: sched.NewSemaphore(c.endpoint.Runtime, 1)}
}

// SurveyReplicaSets returns a Survey that has started after the call, and blocks for a bounded time. It reads only lineages, so it verifies no boot.
// checkBoot is the result of an EvidenceReader.
func (s *Surveyor) SurveyReplicaSets(checkBoot func(*ReplicaState) error) *Survey {
	earlierCount := s.startedCount.Load()
	s.lock.Acquire(1, sched.Forever)
	defer s.lock.Release(1)
	if s.startedCount.Load() == earlierCount {
		s.startedCount.Add(1)
		s.last = s.client.surveyReplicaSets(checkBoot)
	}
	return s.last
}

func (c *Client) surveyReplicaSets(checkBoot func(*ReplicaState) error) *Survey {
	current, survey := c.directory.routing.Load(), &Survey{}
	var histories []*setHistory
	for _, h := range current.histories {
		if !slices.Contains(histories, h) {
			histories, survey.sets = append(histories, h), append(survey.sets, h.set)
		}
	}
	if len(histories) == 1 { // It has no other set.
		return survey
	}
	errs := make([]error, len(histories)*backendrpc.ReplicaCount)
	_ = sched.RunParallel(c.endpoint.Runtime, len(errs), len(errs), func(index int) error {
		errs[index] = c.checkLineage(current, histories[index/backendrpc.ReplicaCount], index%backendrpc.ReplicaCount, checkBoot)
		return nil
	})
	for setErrs := range slices.Chunk(errs, backendrpc.ReplicaCount) {
		if setErrs = slices.DeleteFunc(setErrs, func(err error) bool { return err == nil }); len(setErrs) < quorumSize {
			setErrs = append(setErrs[:0], nil)
		}
		survey.errs = append(survey.errs, setErrs[max(0, slices.IndexFunc(setErrs, func(err error) bool { return errors.Is(err, ErrRolledBack) }))])
	}
	return survey
}

// checkLineage fails if the server at position is silent, or has a new boot that lacks a known write. The check of that boot decides on missing witnesses.
func (c *Client) checkLineage(current *routing, h *setHistory, position int, checkBoot func(*ReplicaState) error) error {
	server := current.servers[h.set[position]]
	peer, request := server.destination.Load().peer, &backendrpc.LineageRequest{Route: backendrpc.PeerRoute{Set: h.set}}
	reply, err := backendrpc.GetLineage.Call(c.endpoint, peer, c.options.Timeout/lineageTimeoutDivisor, request)
	if err != nil {
		c.directory.handleFailure(server, nil, err) // The layout may be stale.
		return fmt.Errorf("waiting for the backend servers of another replica set, which may expose a rollback: %w", err)
	}
	if reply.BootID != 0 && h.isVerified(position, reply.BootID) {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := &ReplicaState{ServerName: peer.Name, Set: h.set, Position: position, FirstEpoch: h.firstEpoch, LineageReply: *reply}
	if err = checkBoot(state); errors.Is(err, ErrRolledBack) {
		return err
	}
	if h.lacksObservedWritesLocked(position, reply.BootID, &reply.Lineage) {
		return fmt.Errorf("backend server %s: %w", peer.Name, ErrRolledBack)
	}
	return nil
}
