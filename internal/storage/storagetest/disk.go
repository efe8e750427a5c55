package storagetest

import (
	"bytes"
	"io/fs"
	"maps"
	"slices"
	"syscall"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/storage"
	"tenure/internal/storage/record"
)

// disk is one process's mount of a Device.
type disk struct {
	device     *Device
	mountIndex int
	hook       Hook
}

func (d *disk) callHook(operation Operation) error {
	if d.hook == nil {
		return nil
	}
	return d.hook(operation)
}

func (d *disk) runLocked(action func(*Device) error) error {
	d.device.mutex.Lock()
	defer d.device.mutex.Unlock()
	if d.mountIndex != d.device.mountCount {
		return ErrUnmounted
	}
	return action(d.device)
}

func (d *disk) runOperation(operation Operation, action func(*Device) error) error {
	if err := d.callHook(operation); err != nil {
		return err
	}
	return d.runLocked(action)
}

func (d *disk) ListVolumes() (volumes []clustermap.VolumeID, err error) {
	err = d.runOperation(OperationMetadata, func(device *Device) error {
		volumes = slices.Sorted(maps.Keys(device.volumes))
		return nil
	})
	return volumes, err
}

func (d *disk) ListExtents(volumeID clustermap.VolumeID) (extents []storage.ExtentInfo, err error) {
	err = d.runOperation(OperationMetadata, func(device *Device) error {
		volume := device.volumes[volumeID]
		if volume == nil {
			return nil
		}
		if volume.isUnlistable {
			return syscall.EBADMSG
		}
		for _, id := range slices.Sorted(maps.Keys(volume.extents)) {
			info := storage.ExtentInfo{ID: id}
			for _, records := range []map[int64][]byte{volume.extents[id].synced, volume.extents[id].unsynced} {
				for index := range records {
					info.SizeBytes = max(info.SizeBytes, (index+1)*record.Size)
				}
			}
			extents = append(extents, info)
		}
		return nil
	})
	return extents, err
}

func (d *disk) OpenExtent(volumeID clustermap.VolumeID, extentID uint64, create bool) (opened storage.File, err error) {
	err = d.runOperation(OperationMetadata, func(device *Device) error {
		if volume := device.volumes[volumeID]; volume == nil || volume.extents[extentID] == nil {
			if !create {
				return fs.ErrNotExist
			}
			device.addVolume(volumeID).extents[extentID] = newExtentState()
		}
		opened = &file{disk: d, extent: device.volumes[volumeID].extents[extentID]}
		return nil
	})
	return opened, err
}

func (d *disk) OpenJournal(create bool) (opened storage.File, err error) {
	err = d.runOperation(OperationMetadata, func(device *Device) error {
		if device.journal == nil && !create {
			return fs.ErrNotExist
		} else if device.journal == nil {
			device.journal = newExtentState()
		}
		opened = &file{disk: d, extent: device.journal}
		return nil
	})
	return opened, err
}

func (d *disk) ReadCatalog(volumeID clustermap.VolumeID) (catalog []byte, err error) {
	err = d.runOperation(OperationMetadata, func(device *Device) error {
		volume := device.volumes[volumeID]
		if volume == nil || volume.catalog == nil {
			return fs.ErrNotExist
		}
		catalog = bytes.Clone(volume.catalog)
		return nil
	})
	return catalog, err
}

func (d *disk) WriteCatalog(volumeID clustermap.VolumeID, catalog []byte) error {
	return d.runOperation(OperationMetadata, func(device *Device) error {
		device.addVolume(volumeID).catalog = bytes.Clone(catalog)
		return nil
	})
}

func (d *disk) RemoveVolume(volumeID clustermap.VolumeID) error {
	return d.runOperation(OperationMetadata, func(device *Device) error {
		delete(device.volumes, volumeID)
		return nil
	})
}

func (d *disk) GetSpace() (capacityBytes, freeBytes int64, err error) {
	err = d.runOperation(OperationMetadata, func(device *Device) error {
		capacityBytes, freeBytes = device.capacityBytes, device.getFreeBytes()
		return nil
	})
	return capacityBytes, freeBytes, err
}

// Probe is observed as a write, a sync and a read.
func (d *disk) Probe() error {
	for _, operation := range []Operation{OperationWrite, OperationSync, OperationRead} {
		if err := d.runOperation(operation, func(*Device) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

type file struct {
	disk   *disk
	extent *extentState
}

func (f *file) Read(offset int64, data []byte) error {
	return f.disk.runOperation(OperationRead, func(*Device) error {
		clear(data)
		for index := offset / record.Size; len(data) > 0; index, data = index+1, data[record.Size:] {
			if f.extent.unreadable[index] {
				return syscall.EIO
			}
			copy(data, f.extent.synced[index])
			copy(data, f.extent.unsynced[index])
			if f.extent.stuck[index] {
				data[0] ^= 1
			}
		}
		return nil
	})
}

// Write is observed as a write and a sync, so that a crash can occur between them.
func (f *file) Write(offset int64, buffers ...[]byte) error {
	data := slices.Concat(buffers...)
	err := f.disk.runOperation(OperationWrite, func(device *Device) error {
		if device.getFreeBytes() < int64(len(data)) {
			return syscall.ENOSPC
		}
		for index := offset / record.Size; len(data) > 0; index, data = index+1, data[record.Size:] {
			f.extent.unsynced[index] = bytes.Clone(data[:record.Size])
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := f.Sync(); err != nil {
		return err
	}
	return f.CheckName()
}

func (f *file) CheckName() error {
	return f.disk.runLocked(func(*Device) error {
		if f.extent.isUnlinked {
			return storage.ErrUnlinked
		}
		return nil
	})
}

// Sync drops the unsynced writes when it fails, as Linux does, so a retry would succeed without them.
func (f *file) Sync() error {
	hookErr := f.disk.callHook(OperationSync)
	return f.disk.runLocked(func(*Device) error {
		if hookErr == nil {
			maps.Copy(f.extent.synced, f.extent.unsynced)
		}
		clear(f.extent.unsynced)
		return hookErr
	})
}

func (*file) Close() error { return nil }
