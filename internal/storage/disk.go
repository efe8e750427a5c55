package storage

import (
	"errors"

	"tenure/internal/cluster/clustermap"
)

// ErrUnlinked means that an extent in use was deleted or renamed, so that a later process would not find it.
var ErrUnlinked = errors.New("the extent's file was deleted or renamed")

// Disk holds one server's volumes. Its methods may block their thread, so the event loop never calls
// them. They may be called concurrently. An absent extent or catalog is reported as fs.ErrNotExist.
// While the disk itself is absent, every method fails with another error.
type Disk interface {
	// ListVolumes returns the IDs of the stored volumes in ascending order.
	ListVolumes() ([]clustermap.VolumeID, error)
	// ListExtents returns a volume's extents in ascending order of ID, and none for an absent volume.
	ListExtents(volume clustermap.VolumeID) ([]ExtentInfo, error)
	// OpenExtent opens an extent for reading and writing.
	OpenExtent(volume clustermap.VolumeID, extent uint64, create bool) (File, error)
	// OpenJournal opens the file in which the server keeps log copies (R35). It belongs to no volume.
	OpenJournal(create bool) (File, error)
	// ReadCatalog returns the last catalog that was written for volume.
	ReadCatalog(volume clustermap.VolumeID) ([]byte, error)
	// WriteCatalog replaces a volume's catalog atomically and durably.
	WriteCatalog(volume clustermap.VolumeID, catalog []byte) error
	// RemoveVolume deletes a volume's files. A crash may leave any of them.
	RemoveVolume(volume clustermap.VolumeID) error
	// GetSpace returns the size of the disk, and the part of it that is free.
	GetSpace() (capacityBytes, freeBytes int64, err error)
	// Probe writes, syncs and reads back one block, bypassing every cache.
	Probe() error
}

// ExtentInfo describes an extent's file.
type ExtentInfo struct {
	ID        uint64
	SizeBytes int64
}

// File is an open extent. Offsets, lengths and buffer addresses are multiples of record.Size.
// Read and Write suspend only their caller, which may be a task of the event loop. Sync and Close may block their thread.
type File interface {
	// Read fills data, with zeros where the file has a hole or has ended.
	Read(offset int64, data []byte) error
	// Write stores the concatenation of buffers, and returns once that and the file's name
	// are durable. After an error or a crash, any part of it may be stored. It returns ErrUnlinked for a deleted or renamed file.
	Write(offset int64, buffers ...[]byte) error
	// Sync makes the file's name and the interrupted writes of an earlier process durable.
	// After an error those writes may be lost, even if a later call succeeds.
	Sync() error
	// CheckName returns ErrUnlinked if the extent's name no longer leads to this file. It may block its thread, and may follow Close.
	CheckName() error
	Close() error
}
