package controller

import (
	"cmp"
	"errors"
	"fmt"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagerpc"
)

// handleRegistration binds a storage server's name to one process and one disk (R23).
func (s *storageManager) handleRegistration(claim *controllerrpc.StorageRegistration) (*controllerrpc.Reply, error) {
	if err := controllerrpc.ValidateNode(claim.Node); err != nil {
		return nil, err
	}
	current := s.maps.getMap()
	if claim.CreationID != current.CreationID {
		return nil, fmt.Errorf("%w: %s: it has creation ID %016x, and the backend servers hold the map of %016x; mount the right disks, or empty this server's data_dir",
			controllerrpc.ErrRejected, identity.ErrOtherCreation.Error(), claim.CreationID, current.CreationID)
	}
	listed := current.FindStorageServer(claim.Node.Name)
	var refusal error
	switch {
	case listed == nil && len(current.StorageServers) >= controllerrpc.MaxServerCount:
		return nil, fmt.Errorf("%w: the cluster already has %d storage servers", controllerrpc.ErrInvalidRequest, len(current.StorageServers))
	case listed == nil:
	case listed.BootID == claim.BootID:
		s.recordHeartbeat(claim.Node.Name)
		return &controllerrpc.Reply{MapVersion: current.Version}, nil
	case listed.BootID != claim.PreviousBootID:
		return &controllerrpc.Reply{MapVersion: current.Version}, nil // The sender decides again from the newer map.
	default:
		if refusal = s.checkPredecessorStopped(listed, claim); errors.Is(refusal, object.ErrUnavailable) {
			return nil, refusal
		}
	}
	published, err := s.maps.submitTransition(func(draft *clustermap.Draft) {
		if holder := draft.FindStorageServer(claim.Node.Name); holder != nil && holder.BootID != claim.PreviousBootID {
			refusal = nil // It concerns a former holder. An earlier attempt of the sender may have succeeded meanwhile.
		} else if refusal = cmp.Or(refusal, s.checkDiskChange(&draft.Map, claim)); refusal == nil {
			draft.RegisterStorageServer(clustermap.StorageServer{Node: claim.Node, DiskID: claim.DiskID, DiskVersion: claim.DiskVersion, BootID: claim.BootID}, claim.PreviousBootID)
		}
	})
	if err != nil {
		return nil, err
	}
	return &controllerrpc.Reply{MapVersion: published.Version}, refusal
}

// checkPredecessorStopped keeps a second process from displacing one that works. Safety does not depend on it.
func (s *storageManager) checkPredecessorStopped(listed *clustermap.StorageServer, claim *controllerrpc.StorageRegistration) error {
	if listed.Address == claim.Node.Address && s.getView(s.maps.getMap()).isServerDown(listed.Name) {
		return nil
	}
	status, err := storagerpc.GetStatus.Call(s.endpoint, listed.GetPeer(), s.options.StorageTimeout, &storagerpc.StatusRequest{})
	switch {
	case err == nil && status.BootID == listed.BootID:
		return newNameConflict(listed.Node)
	case err == nil || errors.Is(err, rpc.ErrRefused) || s.getView(s.maps.getMap()).isServerDown(listed.Name):
		return nil
	}
	return fmt.Errorf("%w: %s may still be running", object.ErrUnavailable, listed.GetPeer())
}

func (v storageView) isServerDown(name string) bool {
	return v.byName[name] == nil || v.byName[name].isDown()
}

// checkDiskChange refuses an empty disk in place of a volume's last copy, which a failed mount may
// only hide. It also refuses a replaced disk, unless that is at the name's present address or is needed.
func (s *storageManager) checkDiskChange(current *clustermap.Map, claim *controllerrpc.StorageRegistration) error {
	name := claim.Node.Name
	listed := current.FindStorageServer(name)
	if listed == nil || listed.DiskID == claim.DiskID || listed.Lost || claim.WasRegistered && listed.Address == claim.Node.Address {
		return nil
	}
	view := s.getView(current)
	for index := range current.Volumes {
		volume := &current.Volumes[index]
		if !volume.HasServer(name) {
			continue
		}
		partner := view.byName[volume.GetPartner(name)]
		if partner.Lost || volume.IsAssignedTo(partner.Name, partner.DiskID) && !(claim.WasRegistered && partner.isDown()) || partner.isReplicaComplete(volume.ID) {
			continue
		}
		if !claim.WasRegistered {
			return fmt.Errorf("%w: data_dir is empty or was rolled back, and %s has no complete copy of volume %d either; mount the current disk of either server, or run 'tenure drain %s %s --lost' if both are lost",
				controllerrpc.ErrDeferred, partner.Name, volume.ID, name, partner.Name)
		}
		if volume.IsAssignedTo(name, claim.DiskID) {
			return nil
		}
	}
	if claim.WasRegistered {
		return fmt.Errorf("%w: its disk was replaced by that of %s; to use this machine again, empty its data_dir", controllerrpc.ErrRejected, listed.GetPeer())
	}
	return nil
}

func (s *storageManager) recordHeartbeat(name string) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	state := s.servers[name]
	if state == nil {
		return
	}
	state.heardAt = s.runtime.Now()
	if state.isDown() {
		state.nextPollAt = 0
		s.wakeRound.Notify()
	}
}
