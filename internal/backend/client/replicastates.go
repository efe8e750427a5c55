package client

import (
	"errors"
	"fmt"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/sched"
)

// This file describes the disks that a Client uses, so that its caller can compare them with the evidence of other nodes (R32).

// ReplicaState is what one boot reports of its disk.
type ReplicaState struct {
	ServerName string
	Set        backendrpc.ReplicaSet
	Position   int
	// FirstEpoch is the lowest epoch of the slots of Set.
	FirstEpoch uint64
	backendrpc.LineageReply
}

// LacksWrites reports whether the disk should hold the writes of observation, and does not.
// It need not hold those of slots that have left Set, or those whose loss an operator has accepted.
func (s *ReplicaState) LacksWrites(observation *backendrpc.Observation) bool {
	return observation.Set == s.Set && observation.IsValid() && observation.Epoch >= s.FirstEpoch &&
		s.Lineage.LossCount <= observation.LossCount && s.Lineage.LacksWrites(observation, s.Position, s.BootID)
}

// EvidenceReader collects what other nodes have seen of the backend, and blocks for a bounded time.
// Its result returns nil if a boot may be used, and does not block.
type EvidenceReader func() (checkBoot func(*ReplicaState) error)

// SetEvidenceReader makes the Client run read before it uses a boot that its observations do not name. The evidence is not adopted,
// since it may be of an abandoned history, which must not stop the verified boots.
func (c *Client) SetEvidenceReader(read EvidenceReader) { c.readEvidence.Store(&read) }

// GetEvidenceReader returns the argument of the last SetEvidenceReader, or nil.
func (c *Client) GetEvidenceReader() EvidenceReader {
	if read := c.readEvidence.Load(); read != nil {
		return *read
	}
	return nil
}

// ReadEveryReplicaSet forms a quorum in each replica set that serves a slot.
func (c *Client) ReadEveryReplicaSet() error {
	current, partitions := c.directory.routing.Load(), []backend.Partition{}
	isPending := map[backendrpc.ReplicaSet]bool{}
	for index := range current.Slots {
		isPending[current.Slots[index].Replicas] = true
	}
	for number := 0; len(isPending) > 0; number++ {
		// The ordered model takes a log's slot from its first two digits, and the wide-column model from the hash of its name.
		partition := backend.Partition{Class: backend.ClassLog, Name: fmt.Sprintf("%02x-probe-%d", number%backendrpc.SlotCount, number)}
		key, err := backendrpc.EncodeKey(partition, "")
		if err != nil {
			return err
		}
		if set := current.GetReplicas(c.placement.LocateGroup(key)); isPending[set] {
			delete(isPending, set)
			partitions = append(partitions, partition)
		}
	}
	return sched.RunParallel(c.endpoint.Runtime, len(partitions), len(partitions), func(index int) error {
		_, _, err := c.Get(partitions[index], "", backend.GetOptions{})
		return err
	})
}

// ReadReplicaStates asks both boots of the last quorum of each replica set that the Client has used since ForgetObservations.
// Those boots hold the writes of all its earlier quorums. It fails unless all answer.
func (c *Client) ReadReplicaStates() ([]ReplicaState, error) {
	current := c.directory.routing.Load()
	var states []ReplicaState
	for _, h := range current.activeHistories {
		h.mutex.Lock()
		for position, bootID := range h.lastQuorumBootIDs {
			if bootID != 0 {
				states = append(states, ReplicaState{Set: h.set, Position: position, FirstEpoch: h.firstEpoch, LineageReply: backendrpc.LineageReply{BootID: bootID}})
			}
		}
		h.mutex.Unlock()
	}
	errs := make([]error, len(states))
	_ = sched.RunParallel(c.endpoint.Runtime, len(states), len(states), func(index int) error {
		state := &states[index]
		peer := current.servers[state.Set[state.Position]].destination.Load().peer
		request := &backendrpc.LineageRequest{Route: backendrpc.PeerRoute{Set: state.Set, BootID: state.BootID}}
		if reply, err := backendrpc.GetLineage.Call(c.endpoint, peer, c.options.Timeout, request); err != nil {
			errs[index] = fmt.Errorf("read the lineage of %s: %w", peer.Name, err)
		} else {
			state.ServerName, state.LineageReply = peer.Name, *reply
		}
		return nil
	})
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return states, nil
}
