// Package filedisk stores the volumes of a storage server in files.
package filedisk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/diskio"
	"tenure/internal/platform/sched"
	"tenure/internal/storage"
	"tenure/internal/storage/record"
)

const (
	// catalogName is the file name that format 1 gave to a catalog.
	catalogName  = "manifest"
	probeName    = "probe"
	journalName  = "log-copies"
	extentSuffix = ".extent"
)

// Disk is a storage.Disk in a directory, with one subdirectory for each volume.
type Disk struct {
	runtime   sched.Runtime
	queue     *diskio.Queue
	directory string
	// opened identifies the directory, which an unmount or a deletion replaces.
	opened     fs.FileInfo
	probeCount atomic.Uint64
}

// Open returns the Disk in the subdirectory "volumes" of dataDirectory, and creates it if necessary.
func Open(runtime sched.Runtime, queue *diskio.Queue, dataDirectory string) (*Disk, error) {
	disk := &Disk{runtime: runtime, queue: queue, directory: filepath.Join(dataDirectory, "volumes")}
	if err := os.MkdirAll(disk.directory, 0o700); err != nil {
		return nil, err
	}
	var err error
	disk.opened, err = os.Stat(disk.directory)
	return disk, errors.Join(err, diskio.SyncDirectory(dataDirectory))
}

func (d *Disk) getVolumePath(volume clustermap.VolumeID) string {
	return filepath.Join(d.directory, fmt.Sprintf("%010d", volume))
}

// checkDirectory fails if the directory is no longer the one that was opened. Its error
// never matches fs.ErrNotExist, since the files of an unmounted disk still exist.
func (d *Disk) checkDirectory() error {
	current, err := os.Stat(d.directory)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(current, d.opened) {
		return fmt.Errorf("the directory %s was removed, replaced or unmounted", d.directory)
	}
	return err
}

// confirmAbsence returns err, unless that is fs.ErrNotExist and checkDirectory fails.
func (d *Disk) confirmAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(d.checkDirectory(), err)
	}
	return err
}

// createVolumeDirectory never creates a directory in place of a disk that is unmounted.
func (d *Disk) createVolumeDirectory(volume clustermap.VolumeID) error {
	if err := d.checkDirectory(); err != nil {
		return err
	}
	if err := os.Mkdir(d.getVolumePath(volume), 0o700); !errors.Is(err, fs.ErrExist) {
		return d.confirmAbsence(err)
	}
	return nil
}

// ListVolumes implements storage.Disk.
func (d *Disk) ListVolumes() ([]clustermap.VolumeID, error) {
	entries, err := os.ReadDir(d.directory)
	var volumes []clustermap.VolumeID
	for _, entry := range entries {
		if id, parseErr := strconv.ParseUint(entry.Name(), 10, 32); parseErr == nil {
			volumes = append(volumes, clustermap.VolumeID(id))
		}
	}
	return volumes, cmp.Or(d.checkDirectory(), err)
}

// ListExtents implements storage.Disk.
func (d *Disk) ListExtents(volume clustermap.VolumeID) ([]storage.ExtentInfo, error) {
	entries, err := os.ReadDir(d.getVolumePath(volume))
	if err = d.confirmAbsence(err); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var extents []storage.ExtentInfo
	for _, entry := range entries {
		digits, isExtent := strings.CutSuffix(entry.Name(), extentSuffix)
		id, err := strconv.ParseUint(digits, 16, 64)
		if !isExtent || err != nil {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		extents = append(extents, storage.ExtentInfo{ID: id, SizeBytes: info.Size()})
	}
	return extents, nil
}

// OpenExtent implements storage.Disk.
func (d *Disk) OpenExtent(volume clustermap.VolumeID, extent uint64, create bool) (storage.File, error) {
	if create {
		if err := d.createVolumeDirectory(volume); err != nil {
			return nil, err
		}
	}
	return d.openFile(filepath.Join(d.getVolumePath(volume), fmt.Sprintf("%016x%s", extent, extentSuffix)), create)
}

// OpenJournal implements storage.Disk.
func (d *Disk) OpenJournal(create bool) (storage.File, error) {
	if err := d.checkDirectory(); err != nil {
		return nil, err
	}
	return d.openFile(filepath.Join(filepath.Dir(d.directory), journalName), create)
}

func (d *Disk) openFile(path string, create bool) (storage.File, error) {
	flags := 0
	if create {
		flags = os.O_CREATE
	}
	file, err := d.queue.OpenFile(path, flags)
	if err != nil {
		return nil, d.confirmAbsence(err)
	}
	return &extentFile{disk: d, file: file, path: path}, nil
}

// ReadCatalog implements storage.Disk.
func (d *Disk) ReadCatalog(volume clustermap.VolumeID) ([]byte, error) {
	catalog, err := os.ReadFile(filepath.Join(d.getVolumePath(volume), catalogName))
	return catalog, d.confirmAbsence(err)
}

// WriteCatalog implements storage.Disk.
func (d *Disk) WriteCatalog(volume clustermap.VolumeID, catalog []byte) error {
	directory := d.getVolumePath(volume)
	if err := d.createVolumeDirectory(volume); err != nil {
		return err
	}
	path := filepath.Join(directory, catalogName)
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(catalog)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return diskio.SyncDirectory(directory)
}

// GetSpace implements storage.Disk.
func (d *Disk) GetSpace() (capacityBytes, freeBytes int64, err error) {
	var info unix.Statfs_t
	if err := unix.Statfs(d.directory, &info); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: d.directory, Err: err}
	}
	return int64(info.Blocks) * info.Frsize, int64(info.Bavail) * info.Frsize, nil
}

// Probe implements storage.Disk. It also fails if the directory is no longer the one that was opened.
func (d *Disk) Probe() error {
	if err := d.checkDirectory(); err != nil {
		return err
	}
	path := filepath.Join(d.directory, probeName)
	file, err := d.queue.OpenFile(path, os.O_CREATE)
	if err != nil {
		return err
	}
	defer file.Close()
	blocks := buffer.Allocate(2 * record.Size)
	defer blocks.Release()
	written, read := blocks.Bytes[:record.Size], blocks.Bytes[record.Size:]
	clear(written)
	binary.LittleEndian.PutUint64(written, d.probeCount.Add(1))
	if err := file.Write(0, written); err != nil {
		return err
	}
	clear(read)
	if _, err := file.Read(0, read); err != nil {
		return err
	}
	if !bytes.Equal(read, written) {
		return fmt.Errorf("%s returned other bytes than were written", path)
	}
	return nil
}
