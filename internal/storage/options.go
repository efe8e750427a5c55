package storage

import "time"

// maxConcurrentCopies limits the volumes that are being copied to the server.
const maxConcurrentCopies = 4

// Options holds the tunables of a Server.
type Options struct {
	// ReserveBytes is the disk space that the server leaves free.
	ReserveBytes int64
	// MaxUsedBytes limits the space that the server's replicas take. 0 means the whole disk.
	MaxUsedBytes int64
	// The headroom, which only relocation and repair may use, is MinHeadroomBytes or HeadroomVolumeCount
	// times the highest capacity of the server's volumes, whichever is larger. It is at most an eighth of the space.
	MinHeadroomBytes, HeadroomVolumeCount int64
	// MaxQueuedBytes limits the memory of the appends that wait for the disk, and separately that of the reads. Forwarded appends may use an eighth more.
	MaxQueuedBytes int64
	// MaxConcurrentReads limits the reads that are issued to the disk at once.
	MaxConcurrentReads int
	// MaxOpenFiles limits the extents that stay open.
	MaxOpenFiles int
	// PrewriteBytes is how far an extent that receives small appends is extended
	// with zeros, which makes their syncs cheaper. See journal/extent-syncing.md.
	PrewriteBytes int64
	// SealDelay is how long a replica accepts appends after a map has sealed its
	// volume, so that gateways learn of the replacement first. Safety does not depend on it.
	SealDelay time.Duration
	// TransferBytesPerSecond limits copies, catch-up and repair to the server, together.
	TransferBytesPerSecond int64
	// PeerTimeout limits one call to another storage server.
	PeerTimeout time.Duration
	// ScrubDelay precedes the first scrub.
	ScrubDelay time.Duration
	// ScrubPeriod is the time in which the scrub verifies every record. It sets the scrub's rate, unless that is below MinScrubBytesPerSecond.
	ScrubPeriod            time.Duration
	MinScrubBytesPerSecond int64
}

// GetDefaultOptions returns the options for production.
func GetDefaultOptions() Options {
	return Options{
		MinHeadroomBytes:       1 << 30,
		HeadroomVolumeCount:    capacityFactor, // The headroom must hold the live data of the largest replica.
		ReserveBytes:           256 << 20,
		MaxQueuedBytes:         256 << 20,
		MaxConcurrentReads:     64,
		MaxOpenFiles:           4096,
		PrewriteBytes:          256 << 10,
		SealDelay:              2 * time.Second,
		TransferBytesPerSecond: 64 << 20,
		PeerTimeout:            3 * time.Second,
		ScrubDelay:             30 * time.Second,
		ScrubPeriod:            24 * time.Hour,
		MinScrubBytesPerSecond: 8 << 20,
	}
}

// Statistics is a snapshot of a Server's counters and gauges.
type Statistics struct {
	// Counters.
	AppendCount         uint64
	AppendBytes         uint64
	SyncCount           uint64
	ReadCount           uint64
	ReadBytes           uint64
	OverloadCount       uint64
	DiskErrorCount      uint64
	TransferredBytes    uint64 // Received by copies, catch-up and repair.
	ScrubbedBytes       uint64
	RepairedRecordCount uint64
	LostRecordCount     uint64 // Records found invalid on every replica, once for each discovery.

	// Gauges.
	Volumes           int64
	CatchingUpVolumes int64
	DamagedVolumes    int64
	UsedBytes         int64
	FreeBytes         int64
	DiskFailed        bool
	ScrubAge          time.Duration
}
