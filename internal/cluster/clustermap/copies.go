package clustermap

import "slices"

// LifetimeClassCount is the number of classes for each copy count. Those for three copies follow those for two.
const LifetimeClassCount = ClassExpiring + 4

// GetCopyCount returns the number of replicas that the volumes of c should have.
func (c VolumeClass) GetCopyCount() int { return MinReplicaCount + int(c/LifetimeClassCount) }

// GetLifetimeClass returns the class with the lifetime of c, and two copies.
func (c VolumeClass) GetLifetimeClass() VolumeClass { return c % LifetimeClassCount }

// WithCopyCount returns the class with the lifetime of c, and copyCount copies.
func (c VolumeClass) WithCopyCount(copyCount int) VolumeClass {
	return c.GetLifetimeClass() + VolumeClass(copyCount-MinReplicaCount)*LifetimeClassCount
}

// GetCopyCount returns the number of copies that each body of the bucket should have.
func (l *BucketLimits) GetCopyCount() int { return max(l.CopyCount, MinReplicaCount) }

// GetCopyCount returns the copy count of a bucket, or MinReplicaCount if it does not exist.
func (m *Map) GetCopyCount(id BucketID) int {
	if bucket := m.FindBucket(id); bucket != nil {
		return bucket.Limits.GetCopyCount()
	}
	return MinReplicaCount
}

// GetCopiesChangedAt returns the version of the last map that changed the copy count of a bucket which still exists, or 0.
func (m *Map) GetCopiesChangedAt() (version Version) {
	for index := range m.Buckets {
		version = max(version, m.Buckets[index].CopiesChangedAt)
	}
	return version
}

// GetAcceptedCopyCount returns the highest copy count of a bucket for which owners accept new pointers into v (R39).
func (v *Volume) GetAcceptedCopyCount() int {
	if v.Demoting {
		return MinReplicaCount
	}
	return v.Class.GetCopyCount()
}

// IsMisplaced reports whether a bucket and a volume exist, and the volume is meant for another copy count.
func (m *Map) IsMisplaced(bucketID BucketID, volumeID VolumeID) bool {
	bucket, volume := m.FindBucket(bucketID), m.FindVolume(volumeID)
	return bucket != nil && volume != nil && volume.Class.GetCopyCount() != bucket.Limits.GetCopyCount()
}

// LacksReplica reports whether v has fewer replicas than its class requires.
func (v *Volume) LacksReplica() bool { return len(v.Replicas) < v.Class.GetCopyCount() }

// HasExtraReplica reports whether v has more replicas than its class requires.
func (v *Volume) HasExtraReplica() bool { return len(v.Replicas) > v.Class.GetCopyCount() }

// PromoteVolume gives a sealed volume the class of three copies, and ends its demotion.
func (d *Draft) PromoteVolume(id VolumeID) {
	if volume := d.FindVolume(id); volume != nil && volume.State == VolumeSealed && volume.GetAcceptedCopyCount() < MaxReplicaCount {
		promoted := *volume
		promoted.Class, promoted.Demoting = volume.Class.WithCopyCount(MaxReplicaCount), false
		d.putVolume(promoted)
	}
}

// StartDemotion makes owners refuse new pointers of buckets with three copies into a sealed volume (R39).
func (d *Draft) StartDemotion(id VolumeID) {
	if volume := d.FindVolume(id); volume != nil && volume.State == VolumeSealed && volume.GetAcceptedCopyCount() > MinReplicaCount {
		demoting := *volume
		demoting.Demoting = true
		d.putVolume(demoting)
	}
}

// FinishDemotions gives those of ids that are demoting the class of two copies. Every shard has shown, with a map of at least confirmedVersion,
// that no bucket with three copies points into them. That proves nothing about a later change of a volume or of a bucket's copy count (R39).
func (d *Draft) FinishDemotions(ids []VolumeID, confirmedVersion Version) {
	if len(ids) == 0 || d.GetCopiesChangedAt() > confirmedVersion {
		return
	}
	for _, id := range ids {
		if volume := d.FindVolume(id); volume != nil && volume.Demoting && volume.ChangedAt <= confirmedVersion {
			demoted := *volume
			demoted.Class, demoted.Demoting = volume.Class.GetLifetimeClass(), false
			d.putVolume(demoted)
		}
	}
}

// AddReplica lists the server named next, which has a complete copy, as a further replica of copied. It returns false in the cases that ReplaceReplica does.
func (d *Draft) AddReplica(copied Volume, next string) bool {
	if !copied.LacksReplica() || !d.acceptsCopy(&copied, "", next) {
		return false
	}
	copied.Replicas = slices.Concat(copied.Replicas, []Replica{{Server: next, Disk: d.FindStorageServer(next).DiskID}})
	d.putVolume(copied)
	return true
}

// RemoveReplica takes the server named name from the replicas of observed, unless that has changed. The server must be draining unless the replica is extra.
// The caller has seen that the other replicas are complete. The server hands over what they lack before it deletes anything (R33).
func (d *Draft) RemoveReplica(observed Volume, name string) {
	index := observed.findReplica(name)
	if !d.isUnchanged(&observed) || observed.State == VolumeOpen || observed.IsUnmerged() || index < 0 || len(observed.Replicas) <= MinReplicaCount {
		return
	}
	if observed.HasExtraReplica() || d.FindStorageServer(name).Draining {
		observed.Replicas = slices.Delete(slices.Clone(observed.Replicas), index, index+1)
		d.putVolume(observed)
	}
}
