package planner

import "time"

// storagePollInterval separates the polls of a storage server whose state is in doubt.
const storagePollInterval = 250 * time.Millisecond

// Options holds the tunables of a Planner. Every metadata server should have the same values.
type Options struct {
	// VolumeCapacityBytes is the capacity of new volumes, unless a disk is small. It grows with the data up to MaxVolumeCapacityBytes, unless that is 0.
	VolumeCapacityBytes, MaxVolumeCapacityBytes int64
	// BucketCopyCount is the copy count of a new bucket, or 0 for clustermap.MinReplicaCount.
	BucketCopyCount int
	// StorageTimeout limits a call to a storage server. Two timeouts in sequence mark it as down.
	StorageTimeout time.Duration
	// RepairDelay is how long a storage server must be down before its volumes are copied to others.
	RepairDelay time.Duration
}

// GetDefaultOptions returns the default Options.
func GetDefaultOptions() Options {
	return Options{VolumeCapacityBytes: 1 << 30, StorageTimeout: time.Second, RepairDelay: time.Minute}
}
