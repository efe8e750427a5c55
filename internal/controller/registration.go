package controller

import (
	"fmt"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

func (s *storageManager) handleRegistration(node clustermap.Node) (*controllerrpc.Reply, error) {
	if err := controllerrpc.ValidateNode(node); err != nil {
		return nil, err
	}
	current := s.getMap()
	listed := current.FindStorageServer(node.Name)
	if listed == nil && len(current.StorageServers) >= controllerrpc.MaxServerCount {
		return nil, fmt.Errorf("%w: the cluster already has %d storage servers", controllerrpc.ErrInvalidRequest, len(current.StorageServers))
	}
	if err := s.recordHeartbeat(node); err != nil {
		return nil, err
	}
	if listed == nil || listed.Node != node {
		var err error
		if current, err = s.submitTransition(func(draft *clustermap.Draft) { draft.RegisterStorageServer(node) }); err != nil {
			return nil, err
		}
	}
	return &controllerrpc.Reply{MapVersion: current.Version}, nil
}

func (s *storageManager) recordHeartbeat(node clustermap.Node) error {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	state := s.servers[node.Name]
	if state == nil {
		return nil
	}
	if state.Address != node.Address && !state.isDown() {
		return fmt.Errorf("%w: the name %q belongs to the running storage server at %s", controllerrpc.ErrInvalidRequest, node.Name, state.Address)
	}
	state.heardAt = s.runtime.Now()
	if state.isDown() {
		state.nextPollAt = 0
		s.wakeRound.Notify()
	}
	return nil
}
