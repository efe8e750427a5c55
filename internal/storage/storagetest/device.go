// Package storagetest provides an in-memory storage.Disk with injectable faults.
package storagetest

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/storage"
	"tenure/internal/storage/record"
)

// ErrUnmounted is the error of every operation on a Disk whose Device has been mounted again or has lost power.
var ErrUnmounted = errors.New("the device is no longer mounted by this process")

// Operation is a kind of disk call.
type Operation uint8

// The operations that a Hook observes.
const (
	OperationRead Operation = iota
	OperationWrite
	OperationSync
	OperationMetadata // Every call on the Disk itself.
)

// Hook runs before each operation, with no lock held. It may block to model
// latency, and its error fails the operation.
type Hook func(Operation) error

// Device is the persistent state of a disk, which outlives processes. It is
// deterministic: all randomness comes from the caller.
type Device struct {
	mutex         sync.Mutex
	capacityBytes int64
	mountCount    int
	identity      identity.Disk
	volumes       map[clustermap.VolumeID]*volumeState
	// journal is nil until it is created. It takes none of the capacity.
	journal *extentState
}

type volumeState struct {
	catalog      []byte
	extents      map[uint64]*extentState
	isUnlistable bool
}

// extentState maps record indexes to immutable byte slices.
type extentState struct {
	synced, unsynced  map[int64][]byte
	unreadable, stuck map[int64]bool
	isUnlinked        bool
}

func newExtentState() *extentState {
	return &extentState{synced: map[int64][]byte{}, unsynced: map[int64][]byte{}}
}

// cloneSynced returns nil for nil.
func (e *extentState) cloneSynced() *extentState {
	if e == nil {
		return nil
	}
	return &extentState{synced: maps.Clone(e.synced), unsynced: map[int64][]byte{}}
}

// Snapshot is the synced contents of a Device at one time.
type Snapshot struct {
	identity identity.Disk
	volumes  map[clustermap.VolumeID]*volumeState
	journal  *extentState
}

// NewDevice returns an empty Device.
func NewDevice(capacityBytes int64) *Device {
	return &Device{capacityBytes: capacityBytes, volumes: map[clustermap.VolumeID]*volumeState{}}
}

// Mount returns the Disk for a new process, and invalidates earlier ones. Unsynced writes remain. hook may be nil.
func (d *Device) Mount(hook Hook) storage.Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.mountCount++
	return &disk{device: d, mountIndex: d.mountCount, hook: hook}
}

// GetDisk implements identity.Store.
func (d *Device) GetDisk() identity.Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.identity
}

// SaveDisk implements identity.Store.
func (d *Device) SaveDisk(disk identity.Disk) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.identity = disk
	return nil
}

// LosePower unmounts the device, and keeps, drops or tears each unsynced record as random decides.
func (d *Device) LosePower(random func() uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.mountCount++
	loseUnsynced := func(extent *extentState) {
		for _, index := range slices.Sorted(maps.Keys(extent.unsynced)) {
			switch random() % 3 {
			case 0:
				extent.synced[index] = extent.unsynced[index]
			case 1:
				torn := make([]byte, record.Size)
				copy(torn, extent.synced[index])
				copy(torn, extent.unsynced[index][:record.Size/2])
				extent.synced[index] = torn
			}
		}
		clear(extent.unsynced)
	}
	if d.visitExtents(loseUnsynced); d.journal != nil {
		loseUnsynced(d.journal)
	}
}

// TakeSnapshot returns the synced contents.
func (d *Device) TakeSnapshot() Snapshot {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return Snapshot{identity: d.identity, volumes: cloneSynced(d.volumes), journal: d.journal.cloneSynced()}
}

// RollBack unmounts the device, and replaces its contents with snapshot.
func (d *Device) RollBack(snapshot Snapshot) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.mountCount++
	d.identity, d.volumes, d.journal = snapshot.identity, cloneSynced(snapshot.volumes), snapshot.journal.cloneSynced()
}

// HasJournal reports whether the device has received a log copy.
func (d *Device) HasJournal() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.journal != nil
}

// Wipe unmounts the device, and erases it.
func (d *Device) Wipe() { d.RollBack(Snapshot{}) }

// CorruptRecord flips one bit of a synced record that random selects. It returns false if there is none.
func (d *Device) CorruptRecord(random func() uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var extents []*extentState
	d.visitExtents(func(extent *extentState) {
		if len(extent.synced) > 0 {
			extents = append(extents, extent)
		}
	})
	if len(extents) == 0 {
		return false
	}
	records := extents[random()%uint64(len(extents))].synced
	index := slices.Sorted(maps.Keys(records))[random()%uint64(len(records))]
	records[index] = bytes.Clone(records[index])
	records[index][random()%record.Size] ^= 1 << (random() % 8)
	return true
}

// SetUnreadable makes every read of the stored record at address fail, even after it is written again.
func (d *Device) SetUnreadable(address record.Address) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	extent := d.volumes[address.Volume].extents[address.Extent]
	if extent.unreadable == nil {
		extent.unreadable = map[int64]bool{}
	}
	extent.unreadable[address.Index] = true
}

// SetStuckBit makes every read of the stored record at address return a flipped bit while isStuck is set, even after it is written again.
func (d *Device) SetStuckBit(address record.Address, isStuck bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	extent := d.volumes[address.Volume].extents[address.Extent]
	if extent.stuck == nil {
		extent.stuck = map[int64]bool{}
	}
	extent.stuck[address.Index] = isStuck
}

// SetUnlistable makes the listing of the volume's extents fail.
func (d *Device) SetUnlistable(id clustermap.VolumeID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.addVolume(id).isUnlistable = true
}

// DeleteFiles deletes the files of every volume. Those that are open stay readable.
func (d *Device) DeleteFiles() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.visitExtents(func(extent *extentState) { extent.isUnlinked = true })
	clear(d.volumes)
}

// HasRecord reports whether a valid record is synced at address.
func (d *Device) HasRecord(address record.Address) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	volume := d.volumes[address.Volume]
	return volume != nil && volume.extents[address.Extent] != nil && record.AreValid(volume.extents[address.Extent].synced[address.Index], address, 1)
}

// CanReadRecord reports whether a valid record is synced at address, in a directory that can be listed, and a read returns it.
func (d *Device) CanReadRecord(address record.Address) bool {
	if !d.HasRecord(address) {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	extent := d.volumes[address.Volume].extents[address.Extent]
	return !d.volumes[address.Volume].isUnlistable && !extent.unreadable[address.Index] && !extent.stuck[address.Index]
}

// EraseRecord overwrites the stored record at address with zeros.
func (d *Device) EraseRecord(address record.Address) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.volumes[address.Volume].extents[address.Extent].synced[address.Index] = make([]byte, record.Size)
}

// SetCapacity changes the size of the device. Writes fail while its contents exceed it.
func (d *Device) SetCapacity(capacityBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacityBytes = capacityBytes
}

func (d *Device) visitExtents(visit func(*extentState)) {
	for _, volumeID := range slices.Sorted(maps.Keys(d.volumes)) {
		extents := d.volumes[volumeID].extents
		for _, extentID := range slices.Sorted(maps.Keys(extents)) {
			visit(extents[extentID])
		}
	}
}

func (d *Device) getFreeBytes() int64 {
	freeBytes := d.capacityBytes
	for _, volume := range d.volumes {
		for _, extent := range volume.extents {
			freeBytes -= int64(len(extent.synced)+len(extent.unsynced)) * record.Size
		}
	}
	return max(freeBytes, 0)
}

func (d *Device) addVolume(id clustermap.VolumeID) *volumeState {
	if d.volumes[id] == nil {
		d.volumes[id] = &volumeState{extents: map[uint64]*extentState{}}
	}
	return d.volumes[id]
}

func cloneSynced(volumes map[clustermap.VolumeID]*volumeState) map[clustermap.VolumeID]*volumeState {
	cloned := map[clustermap.VolumeID]*volumeState{}
	for volumeID, volume := range volumes {
		cloned[volumeID] = &volumeState{catalog: volume.catalog, extents: map[uint64]*extentState{}}
		for extentID, extent := range volume.extents {
			cloned[volumeID].extents[extentID] = extent.cloneSynced()
		}
	}
	return cloned
}
