package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

// HandleRegistration binds a storage server's name to one process and one disk (R23).
func (s *Planner) HandleRegistration(claim *controllerrpc.StorageRegistration) (*controllerrpc.Reply, error) {
	if err := controllerrpc.ValidateNode(claim.Node); err != nil {
		return nil, err
	}
	current := s.maps.GetMap()
	if listed := current.FindStorageServer(claim.Node.Name); listed == nil || listed.BootID != claim.BootID {
		var err error
		if current, err = s.maps.Refresh(); err != nil { // Only a fresh map shows that a disk's position is of another history (R32).
			return nil, fmt.Errorf("%w: %w", object.ErrUnavailable, err)
		}
	}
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
		s.recordHeartbeat(claim)
		return &controllerrpc.Reply{MapVersion: current.Version}, nil
	case listed.BootID != claim.PreviousBootID:
		return &controllerrpc.Reply{MapVersion: current.Version}, nil // The sender decides again from the newer map.
	default:
		if refusal = s.checkPredecessorStopped(listed, claim); errors.Is(refusal, object.ErrUnavailable) {
			return nil, refusal
		}
	}
	predecessorRefusal, rollbackRefusal, mayTakeNewDiskID := refusal, s.checkOtherHostsCurrent(current, claim), false
	published, err := s.Submit(func(draft *clustermap.Draft) {
		refusal, mayTakeNewDiskID = predecessorRefusal, false
		if holder := draft.FindStorageServer(claim.Node.Name); holder != nil && holder.BootID != claim.PreviousBootID {
			refusal = nil // It concerns a former holder. An earlier attempt of the sender may have succeeded meanwhile.
		} else if refusal = cmp.Or(refusal, checkDiskHistory(draft, claim), rollbackRefusal, s.checkDiskChange(&draft.Map, claim)); refusal == nil && claim.IsRolledBack {
			mayTakeNewDiskID = true
		} else if refusal == nil {
			draft.RegisterStorageServer(clustermap.StorageServer{Node: claim.Node, DiskID: claim.DiskID, DiskVersion: claim.DiskVersion, BootID: claim.BootID}, claim.PreviousBootID)
		}
	})
	if err != nil {
		return nil, err
	}
	return &controllerrpc.Reply{MapVersion: published.Version, MayTakeNewDiskID: mayTakeNewDiskID}, refusal
}

// checkPredecessorStopped keeps a second process from displacing one that works. Safety does not depend on it.
func (s *Planner) checkPredecessorStopped(listed *clustermap.StorageServer, claim *controllerrpc.StorageRegistration) error {
	if listed.Address == claim.Node.Address && s.getView(s.maps.GetMap()).isServerDown(listed.Name) {
		return nil
	}
	status, err := storagerpc.GetStatus.Call(s.endpoint, listed.GetPeer(), s.options.StorageTimeout, &storagerpc.StatusRequest{})
	switch {
	case err == nil && status.BootID == listed.BootID:
		return controllerrpc.NewNameConflict(listed.Node)
	case err == nil || errors.Is(err, rpc.ErrRefused) || s.getView(s.maps.GetMap()).isServerDown(listed.Name):
		return nil
	}
	return fmt.Errorf("%w: %s may still be running", object.ErrUnavailable, listed.GetPeer())
}

func (v storageView) isServerDown(name string) bool {
	return v.byName[name] == nil || v.byName[name].isDown()
}

// checkDiskHistory defers a disk that would delete what a map of its own history lists (R32).
func checkDiskHistory(current *clustermap.Draft, claim *controllerrpc.StorageRegistration) error {
	if !current.AdmitsDisk(claim.DiskPosition) {
		current.RefuseDisk(claim.DiskPosition)
		return fmt.Errorf("%w: data_dir has used map version %d of another history of the cluster, so the backend disks were restored or rolled back without it; "+
			"mount the disks that belong together, or start this server on an empty data_dir", controllerrpc.ErrDeferred, claim.DiskPosition.Version)
	}
	return nil
}

// checkOtherHostsCurrent defers a rolled-back disk unless every other host shows a current one: two old disks may be the first part of a restore (R32).
// The servers are asked anew, since their last polls may precede that restore.
func (s *Planner) checkOtherHostsCurrent(current *clustermap.Map, claim *controllerrpc.StorageRegistration) error {
	if !claim.IsRolledBack {
		return nil
	}
	view := s.getView(current)
	if listed := view.byName[claim.Node.Name]; listed != nil && listed.Lost {
		return nil
	}
	others := slices.DeleteFunc(view.servers, func(other *serverState) bool {
		return other.Name == claim.Node.Name || other.Host == claim.Node.Host || other.Lost
	})
	newRefusal := func(other *serverState) error {
		return fmt.Errorf("%w: data_dir was rolled back, and %s does not run on its current disk either; start it, mount the current disks, or restore every directory from the same backup. "+
			"If the current disks are lost, run 'tenure drain --lost' for the servers of unavailable volumes, and start any other on an empty directory", controllerrpc.ErrDeferred, other.Name)
	}
	if index := slices.IndexFunc(others, (*serverState).isDown); index >= 0 {
		return newRefusal(others[index])
	}
	return sched.RunParallel(s.runtime, len(others), maxConcurrentCalls, func(index int) error {
		status, err := storagerpc.GetStatus.Call(s.relaying, others[index].GetPeer(), s.options.StorageTimeout, &storagerpc.StatusRequest{})
		if err != nil || status.BootID != others[index].BootID {
			return newRefusal(others[index])
		}
		return nil
	})
}

// checkDiskChange refuses an empty disk in place of a volume's last copy, which a failed mount may
// only hide. It also refuses a replaced disk, unless that is at the name's present address or is needed.
func (s *Planner) checkDiskChange(current *clustermap.Map, claim *controllerrpc.StorageRegistration) error {
	name := claim.Node.Name
	listed := current.FindStorageServer(name)
	if listed == nil || listed.DiskID == claim.DiskID || listed.Lost || claim.WasRegistered && listed.Address == claim.Node.Address {
		return nil
	}
	view := s.getView(current)
	if claim.WasRegistered {
		// A disk of an abandoned history may be the one that replaced the listed disk.
		mayNeedDisk := func(volume clustermap.Volume) bool { return view.mayNeedReplacedDisk(&volume, name) }
		if !current.Includes(claim.DiskPosition) || current.Volumes.HasVolume(mayNeedDisk) {
			return nil
		}
		return fmt.Errorf("%w: its disk was replaced by that of %s, and each of its volumes has a complete copy elsewhere; keep data_dir until 'tenure fsck' passes, and then start this machine with an empty one",
			controllerrpc.ErrRejected, listed.GetPeer())
	}
	for volume := range current.Volumes.IterateVolumes() {
		if err := view.checkEmptyDisk(volume, name); err != nil {
			return err
		}
	}
	return nil
}

// checkEmptyDisk returns controllerrpc.ErrDeferred if the present disk of the server named name may hold the last copy of records of volume.
func (v storageView) checkEmptyDisk(volume *clustermap.Volume, name string) error {
	if !volume.RefersTo(name) {
		return v.checkAbsentDisk(volume, v.byName[name])
	}
	others := v.getReplicas(volume).omitServer(v.byName[name])
	if others.matchesAny(func(other *serverState) bool { return other.hasOwnCopy(volume) }) {
		return nil
	}
	if volume.HasFormerServer(name) {
		return fmt.Errorf("%w: data_dir is empty or was rolled back, and its current disk may hold the only copy of volume %d; "+
			"mount that disk, or run 'tenure drain %s --lost' if the disks of those servers are lost",
			controllerrpc.ErrDeferred, volume.ID, strings.Join(v.listUnreadNames(volume), " "))
	}
	if undeclared := others.filterServers(func(other *serverState) bool { return !other.Lost }).listNames(); len(undeclared) > 0 {
		const prefix = "data_dir is empty or was rolled back"
		if len(undeclared) == 1 {
			return fmt.Errorf("%w: %s, and %s has no complete copy of volume %d either; "+
				"mount the current disk of either server, or run 'tenure drain %s %s --lost' if both are lost",
				controllerrpc.ErrDeferred, prefix, undeclared[0], volume.ID, name, undeclared[0])
		}
		return fmt.Errorf("%w: %s, and %s have no complete copy of volume %d either; "+
			"mount the current disk of one of these servers, or run 'tenure drain %s %s --lost' if all are lost",
			controllerrpc.ErrDeferred, prefix, strings.Join(undeclared, " and "), volume.ID, name, strings.Join(undeclared, " "))
	}
	return nil
}

// checkAbsentDisk returns controllerrpc.ErrDeferred if a recovery has lacked the disk of server and that of another host, and volume may have moved to both.
func (v storageView) checkAbsentDisk(volume *clustermap.Volume, server *serverState) error {
	isAbsentPeer := func(other *serverState) bool {
		return other.BootID == clustermap.AbsentBootID && other.Host != server.Host
	}
	if server.BootID != clustermap.AbsentBootID || !v.mayHaveMoved(volume) || !slices.ContainsFunc(v.servers, isAbsentPeer) {
		return nil
	}
	return fmt.Errorf("%w: data_dir is empty, and the disk that the recovery lacked may hold the only copy of volume %d; "+
		"mount that disk, or run 'tenure drain %s --lost' if it is lost", controllerrpc.ErrDeferred, volume.ID, server.Name)
}

// hasOwnCopy reports whether the server's replica of volume is complete, or is on a disk that was assigned it (R23).
func (s *serverState) hasOwnCopy(volume *clustermap.Volume) bool {
	return volume.IsAssignedTo(s.Name, s.DiskID) || s.isReplicaComplete(volume.ID)
}

// mayNeedReplacedDisk reports whether an earlier disk of the stopped server name may hold the last reachable copy of records of volume.
// The map does not record every such disk: a replacement has caught up without it, and a lost volume lists only its new, empty replicas.
func (v storageView) mayNeedReplacedDisk(volume *clustermap.Volume, name string) bool {
	return volume.Lost || volume.HasFormerServer(name) ||
		volume.HasServer(name) && !v.getReplicas(volume).omitServer(v.byName[name]).hasCompleteReplica(volume.ID)
}

// diskReport is the version that the disk of one boot has recorded.
type diskReport struct {
	bootID  clustermap.BootID
	version clustermap.Version
}

// getDiskVersion returns 0 for another boot, which may have another disk.
func (r diskReport) getDiskVersion(bootID clustermap.BootID) clustermap.Version {
	if r.bootID != bootID {
		return 0
	}
	return r.version
}
