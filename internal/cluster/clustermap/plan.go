package clustermap

import (
	"bytes"
)

// A plan is the Delta between a published map, its base, and a draft on which the planner has run its transitions.
// Those read and change the storage state: the volumes, the storage servers and their disks.
// They also read the buckets' copy counts (R39), and change their Retention.

// BuildPlan returns the changes of d.
func (d *Draft) BuildPlan() Delta { return ComputeDelta(d.base, &d.Map) }

// IsStorageChanged reports whether the storage state of d differs from that of its base.
func (d *Draft) IsStorageChanged() bool {
	base := d.base
	return d.Volumes != base.Volumes || d.NextVolumeID != base.NextVolumeID || d.StorageFull != base.StorageFull ||
		!isSameList(d.StorageServers, base.StorageServers) || !isSameList(d.DrainedNames, base.DrainedNames) ||
		!isSameList(d.FormerDisks, base.FormerDisks) || !isSameList(d.RefusedTerms, base.RefusedTerms) ||
		!isSameList(d.Buckets, base.Buckets) && d.GetCopiesChangedAt() == d.Version
}

// ApplyPlan gives d the result that the transitions of plan would have had on it, or returns false and changes nothing (R37).
// No map of this history after plannedAt has applied a plan, or changed the storage state.
func (d *Draft) ApplyPlan(plan *Delta, plannedAt Version) bool {
	base := Position{Version: plan.GetBaseVersion(), TermID: plan.BaseTermID}
	if !d.base.Includes(base) || base.Version < plannedAt || d.IsStorageChanged() {
		return false
	}
	// The planner's draft had a version that another map may have taken since.
	translateVersion := func(version Version) Version {
		if version == plan.Version {
			return d.Version
		}
		return version
	}
	d.NextVolumeID, d.StorageFull = plan.NextVolumeID, plan.StorageFull
	d.RemoveVolumes(plan.RemovedVolumes...)
	for _, volume := range plan.Volumes {
		d.putVolume(volume)
	}
	for _, name := range plan.RemovedStorageServers {
		removeSorted(&d.StorageServers, d.base.StorageServers, name, getStorageServerKey)
	}
	for _, server := range plan.StorageServers {
		d.putStorageServer(server)
	}
	for _, disk := range plan.FormerDisks {
		d.addFormerDisk(disk.ID, translateVersion(disk.Version))
	}
	for _, term := range plan.RefusedTerms {
		putSorted(&d.RefusedTerms, d.base.RefusedTerms, term, getIdentityKey)
	}
	for _, bucket := range plan.Buckets {
		// The next round plans a bucket that has changed, so frequent changes of one delay no other.
		if listed := d.FindBucket(bucket.ID); listed != nil && hasSameSettings(*listed, bucket) {
			bucket.Retention.GroupsChangedAt = translateVersion(bucket.Retention.GroupsChangedAt)
			bucket.Retention.GroupRemovedAt = translateVersion(bucket.Retention.GroupRemovedAt)
			d.UpdateBucket(bucket)
		}
	}
	return true
}

// hasSameSettings reports whether two buckets differ only in Retention. Their encodings do not tell an empty list from a nil one.
func hasSameSettings(left, right Bucket) bool {
	left.Retention, right.Retention = Retention{}, Retention{}
	leftBytes, leftErr := left.MarshalMsg(nil)
	rightBytes, rightErr := right.MarshalMsg(nil)
	return leftErr == nil && rightErr == nil && bytes.Equal(leftBytes, rightBytes)
}
