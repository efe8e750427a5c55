package clustermap

import (
	"math"
	"slices"
	"time"
)

// NoDisk stands in Volume.Disks for a replica that began as a partial copy of a replacement disk, so that no disk counts as assigned.
const NoDisk DiskID = math.MaxUint32

// HasServer reports whether the storage server named name holds a replica of v.
func (v *Volume) HasServer(name string) bool { return v.Servers[0] == name || v.Servers[1] == name }

// RefersTo reports whether the storage server named name holds a replica of v, or is its former server.
func (v *Volume) RefersTo(name string) bool { return v.HasServer(name) || v.FormerServer == name }

// GetPartner returns the server of the replica that is not on the server named name.
func (v *Volume) GetPartner(name string) string {
	if v.Servers[0] == name {
		return v.Servers[1]
	}
	return v.Servers[0]
}

// IsAssignedTo reports whether disk was assigned the replica of the server named name.
// Only such a disk has received the replica's records without catching up (R23).
func (v *Volume) IsAssignedTo(name string, disk DiskID) bool {
	index := slices.Index(v.Servers[:], name)
	return index >= 0 && v.Disks[index] == disk
}

// IsDrainFinished reports whether server is draining, and no volume refers to it. An operator may remove its disk at any time.
func (m *Map) IsDrainFinished(server *StorageServer) bool {
	return server.Draining && !slices.ContainsFunc(m.Volumes, func(volume Volume) bool { return volume.RefersTo(server.Name) })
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

// isValidPair reports whether servers are registered and on different hosts.
func (d *Draft) isValidPair(servers [2]string) bool {
	first, second := d.FindStorageServer(servers[0]), d.FindStorageServer(servers[1])
	return first != nil && second != nil && first.Host != second.Host
}

// AddVolume adds an open volume on two storage servers on different hosts, unless the drain of one has finished.
func (d *Draft) AddVolume(class VolumeClass, servers [2]string, capacityBytes int64) {
	if d.isValidPair(servers) && !d.IsDrainFinished(d.FindStorageServer(servers[0])) && !d.IsDrainFinished(d.FindStorageServer(servers[1])) {
		d.NextVolumeID++
		disks := [2]DiskID{d.FindStorageServer(servers[0]).DiskID, d.FindStorageServer(servers[1]).DiskID}
		d.putVolume(Volume{ID: d.NextVolumeID - 1, Class: class, Servers: servers, Disks: disks, CapacityBytes: capacityBytes})
	}
}

func (d *Draft) putVolume(volume Volume) {
	if previous := d.FindVolume(volume.ID); previous == nil || previous.State != volume.State {
		volume.StateSince = d.ClusterTime
	}
	volume.ChangedAt = d.Version
	putSorted(&d.Volumes, d.base.Volumes, volume, getVolumeKey)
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
			removeSorted(&d.Volumes, d.base.Volumes, id, getVolumeKey)
		}
	}
}

// ReplaceReplica moves a replica of copied from the server named previous to
// the one named next (R18). copied is the volume as it was published when the
// copy began; if it has changed since, next may have discarded the copy, and
// ReplaceReplica returns false. So it does if next is draining by now.
func (d *Draft) ReplaceReplica(copied Volume, previous, next string) bool {
	volume := d.FindVolume(copied.ID)
	if volume == nil || *volume != copied || copied.State == VolumeOpen || !copied.HasServer(previous) || copied.RefersTo(next) {
		return false
	}
	copied.Servers[slices.Index(copied.Servers[:], previous)] = next
	if !d.isValidPair(copied.Servers) || d.FindStorageServer(next).Draining {
		return false
	}
	copied.Disks[slices.Index(copied.Servers[:], next)] = d.FindStorageServer(next).DiskID
	d.putVolume(copied)
	return true
}

// ReplaceUnreadReplica is ReplaceReplica for a copy that may lack records which only previous holds. previous becomes the volume's
// former server (R27), unless the volume is lost already. If it has a former server, previous must be declared lost, and the volume is then lost.
func (d *Draft) ReplaceUnreadReplica(copied Volume, previous, next string) bool {
	server := d.FindStorageServer(previous)
	isLost := server != nil && server.Lost && (copied.Lost || copied.FormerServer != "")
	if copied.FormerServer != "" && !isLost || !d.ReplaceReplica(copied, previous, next) {
		return false
	}
	replaced := *d.FindVolume(copied.ID)
	if isLost {
		replaced.State, replaced.Lost = VolumeCondemned, true
	} else {
		replaced.FormerServer = previous
	}
	// A partial copy of a replacement disk is no better than that disk (R23).
	if kept := d.FindStorageServer(copied.GetPartner(previous)); !copied.IsAssignedTo(kept.Name, kept.DiskID) {
		replaced.Disks[slices.Index(replaced.Servers[:], next)] = NoDisk
	}
	d.putVolume(replaced)
	return true
}

// SetFormerServer makes the server named name, which has returned with records of the lost volume
// observed, its former server, unless the volume has changed. No record counts as lost until it is released (R2).
func (d *Draft) SetFormerServer(observed Volume, name string) {
	if volume := d.FindVolume(observed.ID); volume != nil && *volume == observed && !observed.RefersTo(name) && d.FindStorageServer(name) != nil {
		observed.FormerServer = name
		d.putVolume(observed)
	}
}

// ReleaseFormerServer lets the former server of observed delete its replica, unless the volume has changed.
// The caller has shown that both replicas are caught up, or that one is and the server is declared lost (R27).
func (d *Draft) ReleaseFormerServer(observed Volume) {
	if volume := d.FindVolume(observed.ID); volume != nil && *volume == observed {
		observed.FormerServer = ""
		for index, name := range observed.Servers {
			observed.Disks[index] = d.FindStorageServer(name).DiskID
		}
		d.putVolume(observed)
	}
}

// GetLostVolume returns v as a lost volume whose records are whatever the present disks of replicas hold.
// It is condemned, so that collection moves the intact objects elsewhere, and only the lost ones keep it in the map.
func (v Volume) GetLostVolume(replicas [2]StorageServer) Volume {
	v.State, v.Lost, v.FormerServer = VolumeCondemned, true, ""
	v.Servers, v.Disks = [2]string{replicas[0].Name, replicas[1].Name}, [2]DiskID{replicas[0].DiskID, replicas[1].DiskID}
	return v
}

// MarkVolumeLost gives up the records of observed that only the servers unread may hold (R2), and assigns
// it to replicas. It does nothing if the volume or one of those servers has changed since the caller observed it.
func (d *Draft) MarkVolumeLost(observed Volume, unread []StorageServer, replicas [2]StorageServer) {
	hasChanged := func(server StorageServer) bool {
		listed := d.FindStorageServer(server.Name)
		return listed == nil || *listed != server
	}
	if volume := d.FindVolume(observed.ID); volume != nil && *volume == observed && !slices.ContainsFunc(slices.Concat(unread, replicas[:]), hasChanged) {
		d.putVolume(observed.GetLostVolume(replicas))
	}
}

// DiscardCopies makes every server that a volume does not list delete its copy.
func (d *Draft) DiscardCopies(id VolumeID) {
	if volume := d.FindVolume(id); volume != nil {
		d.putVolume(*volume)
	}
}
