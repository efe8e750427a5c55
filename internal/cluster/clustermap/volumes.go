package clustermap

import (
	"slices"
	"time"
)

// IsDrainFinished reports whether server is draining, and no volume refers to it. An operator may remove its disk at any time.
func (m *Map) IsDrainFinished(server *StorageServer) bool {
	return server.Draining && !m.Volumes.RefersTo(server.Name)
}

// RegisterStorageServer gives server.Name to the process with server.BootID, if
// the name is free or belongs to the process previous (R23).
func (d *Draft) RegisterStorageServer(server StorageServer, previous BootID) {
	if existing := d.FindStorageServer(server.Name); existing != nil {
		if existing.BootID != previous || existing.BootID == server.BootID {
			return
		}
		server.Lost, server.ReplacedDiskID, server.ReplacedDiskVersion = existing.Lost, existing.ReplacedDiskID, existing.ReplacedDiskVersion
		server.Failed, server.FailedChangedAt, server.Downtime = existing.Failed, existing.FailedChangedAt, existing.Downtime
		if existing.DiskID != server.DiskID {
			d.addFormerDisk(existing.ReplacedDiskID, existing.ReplacedDiskVersion)
			server.ReplacedDiskID, server.ReplacedDiskVersion = existing.DiskID, existing.DiskVersion
		}
	}
	server.FirstVolumeID = d.NextVolumeID
	d.putStorageServer(server)
}

// DeclareLost drains a storage server, and gives up the records that only it may hold.
func (d *Draft) DeclareLost(name string) {
	if server := d.FindStorageServer(name); server != nil {
		lost := *server
		lost.Lost = true
		d.SetDrained(name, true)
		d.putStorageServer(lost)
	}
}

// SetStorageFailed records that a storage server has failed or works again, after recent failures that add up to downtime.
func (d *Draft) SetStorageFailed(name string, isFailed bool, downtime time.Duration) {
	if server := d.FindStorageServer(name); server != nil && (server.Failed != isFailed || isFailed && server.Downtime < downtime) {
		changed := *server
		changed.Failed, changed.FailedChangedAt, changed.Downtime = isFailed, d.ClusterTime, downtime
		d.putStorageServer(changed)
	}
}

func (d *Draft) putStorageServer(server StorageServer) {
	server.Draining = d.IsDrained(server.Name)
	server.Lost = server.Lost && server.Draining
	if existing := d.FindStorageServer(server.Name); existing == nil || *existing != server {
		putSorted(&d.StorageServers, d.base.StorageServers, server, getStorageServerKey)
	}
}

// RemoveStorageServer removes a draining storage server to which no volume refers. diskVersion is 0, or one that its disk has recorded.
func (d *Draft) RemoveStorageServer(name string, diskVersion Version) {
	server := d.FindStorageServer(name)
	if server != nil && d.IsDrainFinished(server) {
		d.addFormerDisk(server.ReplacedDiskID, server.ReplacedDiskVersion)
		if !server.Lost { // No copy of this disk is needed, and a snapshot may record the same version as the disk itself (R32).
			diskVersion = d.Version
		}
		d.addFormerDisk(server.DiskID, max(server.DiskVersion, diskVersion))
		removeSorted(&d.StorageServers, d.base.StorageServers, name, getStorageServerKey)
	}
}

// findValidServers returns the storage servers with names, or nil unless a volume may have a replica on each: they are registered and on different hosts.
func (d *Draft) findValidServers(names []string) (servers []StorageServer) {
	if len(names) < MinReplicaCount || len(names) > MaxReplicaCount {
		return nil
	}
	for _, name := range names {
		server := d.FindStorageServer(name)
		if server == nil || slices.ContainsFunc(servers, func(other StorageServer) bool { return other.Host == server.Host }) {
			return nil
		}
		servers = append(servers, *server)
	}
	return servers
}

// AddVolume adds an open volume on the storage servers with names, if they are on different hosts and the drain of none has finished.
func (d *Draft) AddVolume(class VolumeClass, names []string, capacityBytes int64) {
	servers := d.findValidServers(names)
	if servers != nil && !slices.ContainsFunc(servers, func(server StorageServer) bool { return d.IsDrainFinished(&server) }) {
		d.NextVolumeID++
		d.putVolume(Volume{ID: d.NextVolumeID - 1, Class: class, Replicas: AssignReplicas(servers), CapacityBytes: capacityBytes})
	}
}

// isUnchanged reports whether the draft lists observed as it is.
func (d *Draft) isUnchanged(observed *Volume) bool {
	volume := d.FindVolume(observed.ID)
	return volume != nil && volume.Equal(observed)
}

func (d *Draft) putVolume(volume Volume) {
	if previous := d.FindVolume(volume.ID); previous == nil || previous.State != volume.State {
		volume.StateSince = d.ClusterTime
	}
	volume.ChangedAt = d.Version
	d.Volumes = d.Volumes.PutVolume(volume)
}

// SealVolume seals an open volume.
func (d *Draft) SealVolume(id VolumeID) { d.advanceVolume(id, VolumeOpen, VolumeSealed) }

// CondemnVolume condemns a sealed volume (R19).
func (d *Draft) CondemnVolume(id VolumeID) { d.advanceVolume(id, VolumeSealed, VolumeCondemned) }

func (d *Draft) advanceVolume(id VolumeID, from, to VolumeState) {
	if volume := d.FindVolume(id); volume != nil && volume.State == from {
		changed := *volume
		changed.State = to
		d.putVolume(changed)
	}
}

// RemoveVolumes removes those of ids that are condemned. The caller has shown that no shard points into them (R19).
func (d *Draft) RemoveVolumes(ids ...VolumeID) {
	for _, id := range ids {
		if volume := d.FindVolume(id); volume != nil && volume.State == VolumeCondemned {
			d.Volumes = d.Volumes.RemoveVolume(id)
		}
	}
}

// ReplaceReplica moves a replica of copied from the server named previous to
// the one named next (R18). copied is the volume as it was published when the
// copy began; if it has changed since, next may have discarded the copy, and
// ReplaceReplica returns false. So it does if next is draining by now, or shares a host with a replica that stays.
func (d *Draft) ReplaceReplica(copied Volume, previous, next string) bool {
	replaced, isValid := d.buildReplacement(copied, previous, next)
	if isValid {
		d.putVolume(replaced)
	}
	return isValid
}

// buildReplacement returns the volume that ReplaceReplica publishes. Its Replicas is a new list.
func (d *Draft) buildReplacement(copied Volume, previous, next string) (replaced Volume, isValid bool) {
	index := copied.findReplica(previous)
	if index < 0 || !d.acceptsCopy(&copied, previous, next) {
		return Volume{}, false
	}
	copied.Replicas = slices.Clone(copied.Replicas)
	copied.Replicas[index] = Replica{Server: next, Disk: d.FindStorageServer(next).DiskID}
	return copied, true
}

// acceptsCopy reports whether the server named next may be listed beside the replicas of copied, without that on previous.
func (d *Draft) acceptsCopy(copied *Volume, previous, next string) bool {
	target := d.FindStorageServer(next)
	if !d.isUnchanged(copied) || copied.State == VolumeOpen || copied.RefersTo(next) || target == nil || target.Draining {
		return false
	}
	return !slices.ContainsFunc(copied.Replicas, func(kept Replica) bool {
		return kept.Server != previous && d.FindStorageServer(kept.Server).Host == target.Host
	})
}

// ReplaceUnreadReplica is ReplaceReplica for a copy that may lack records which only previous holds. previous becomes a former
// server (R27), unless the volume is lost already. If the volume cannot add one, previous must be declared lost, and the volume is then lost.
func (d *Draft) ReplaceUnreadReplica(copied Volume, previous, next string) bool {
	replaced, isValid := d.buildReplacement(copied, previous, next)
	switch {
	case !isValid:
		return false
	case d.FindStorageServer(previous).Lost && (copied.Lost || !copied.CanAddFormerServer()):
		replaced.State, replaced.Lost = VolumeCondemned, true
	case copied.CanAddFormerServer():
		replaced.FormerServers = slices.Concat(copied.FormerServers, []string{previous})
	default:
		return false
	}
	// A partial copy of a replacement disk is no better than that disk (R23). Any kept replica may have been the only one that was read.
	for _, kept := range copied.Replicas {
		if kept.Server != previous && kept.Disk != d.FindStorageServer(kept.Server).DiskID {
			replaced.Replicas[replaced.findReplica(next)].Disk = NoDisk
		}
	}
	d.putVolume(replaced)
	return true
}

// AddFormerServer makes the server named name, which has returned with records of the lost volume
// observed, a former server, unless the volume has changed. No record counts as lost until it is released (R2).
func (d *Draft) AddFormerServer(observed Volume, name string) {
	if d.isUnchanged(&observed) && observed.CanAddFormerServer() && !observed.RefersTo(name) && d.FindStorageServer(name) != nil {
		observed.FormerServers = slices.Concat(observed.FormerServers, []string{name})
		d.putVolume(observed)
	}
}

// ReleaseFormerServers lets the former servers of observed with names delete their replicas, unless the volume has changed.
// The caller has shown that all replicas are caught up, or that one is and these servers are declared lost (R27).
func (d *Draft) ReleaseFormerServers(observed Volume, names []string) {
	if !d.isUnchanged(&observed) {
		return
	}
	observed.FormerServers = slices.DeleteFunc(slices.Clone(observed.FormerServers), func(name string) bool { return slices.Contains(names, name) })
	if !observed.IsUnmerged() {
		observed.FormerServers, observed.Replicas = nil, slices.Clone(observed.Replicas)
		for index, replica := range observed.Replicas {
			observed.Replicas[index].Disk = d.FindStorageServer(replica.Server).DiskID
		}
	}
	d.putVolume(observed)
}

// GetLostVolume returns v as a lost volume whose records are whatever the present disks of servers hold.
// It is condemned, so that collection moves the intact objects elsewhere, and only the lost ones keep it in the map.
func (v *Volume) GetLostVolume(servers []StorageServer) Volume {
	lost := *v
	lost.State, lost.Lost, lost.FormerServers, lost.Replicas = VolumeCondemned, true, nil, AssignReplicas(servers)
	return lost
}

// MarkVolumeLost gives up the records of observed that only the servers unread may hold (R2), and assigns
// it to servers. It does nothing if the volume or one of those servers has changed since the caller observed it.
func (d *Draft) MarkVolumeLost(observed Volume, unread, servers []StorageServer) {
	hasChanged := func(server StorageServer) bool {
		listed := d.FindStorageServer(server.Name)
		return listed == nil || *listed != server
	}
	if d.isUnchanged(&observed) && !slices.ContainsFunc(slices.Concat(unread, servers), hasChanged) {
		d.putVolume(observed.GetLostVolume(servers))
	}
}

// DiscardCopies makes every server that a volume does not list delete its copy.
func (d *Draft) DiscardCopies(id VolumeID) {
	if volume := d.FindVolume(id); volume != nil {
		d.putVolume(*volume)
	}
}
