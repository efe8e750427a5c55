package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tenure/internal/cluster/clustermap"
)

const (
	manifestName = "manifest"
	extentSuffix = ".extent"
)

// FileDisk is a Disk in a directory, with one subdirectory for each volume. It
// uses direct I/O, so the file system must support O_DIRECT.
type FileDisk struct{ directory string }

// OpenFileDisk returns the Disk in the subdirectory "volumes" of dataDirectory, and creates it if necessary.
func OpenFileDisk(dataDirectory string) (*FileDisk, error) {
	disk := &FileDisk{directory: filepath.Join(dataDirectory, "volumes")}
	if err := os.MkdirAll(disk.directory, 0o700); err != nil {
		return nil, err
	}
	return disk, syncDirectory(dataDirectory)
}

func (d *FileDisk) getVolumePath(volume clustermap.VolumeID) string {
	return filepath.Join(d.directory, fmt.Sprintf("%010d", volume))
}

// ListVolumes implements Disk.
func (d *FileDisk) ListVolumes() ([]clustermap.VolumeID, error) {
	entries, err := os.ReadDir(d.directory)
	var volumes []clustermap.VolumeID
	for _, entry := range entries {
		if id, parseErr := strconv.ParseUint(entry.Name(), 10, 32); parseErr == nil {
			volumes = append(volumes, clustermap.VolumeID(id))
		}
	}
	return volumes, err
}

// ListExtents implements Disk.
func (d *FileDisk) ListExtents(volume clustermap.VolumeID) ([]ExtentInfo, error) {
	entries, err := os.ReadDir(d.getVolumePath(volume))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var extents []ExtentInfo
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
		extents = append(extents, ExtentInfo{ID: id, SizeBytes: info.Size()})
	}
	return extents, nil
}

// OpenExtent implements Disk.
func (d *FileDisk) OpenExtent(volume clustermap.VolumeID, extent uint64, create bool) (File, error) {
	directory, flags := d.getVolumePath(volume), os.O_RDWR|unix.O_DIRECT
	if create {
		flags |= os.O_CREATE
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
	}
	file, err := os.OpenFile(filepath.Join(directory, fmt.Sprintf("%016x%s", extent, extentSuffix)), flags, 0o600)
	if err != nil {
		return nil, err
	}
	return &extentFile{file: file, directory: directory}, nil
}

// ReadManifest implements Disk.
func (d *FileDisk) ReadManifest(volume clustermap.VolumeID) ([]byte, error) {
	return os.ReadFile(filepath.Join(d.getVolumePath(volume), manifestName))
}

// WriteManifest implements Disk.
func (d *FileDisk) WriteManifest(volume clustermap.VolumeID, manifest []byte) error {
	directory := d.getVolumePath(volume)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	path := filepath.Join(directory, manifestName)
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(manifest)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncDirectory(directory)
}

// RemoveVolume implements Disk.
func (d *FileDisk) RemoveVolume(volume clustermap.VolumeID) error {
	return os.RemoveAll(d.getVolumePath(volume))
}

// GetSpace implements Disk.
func (d *FileDisk) GetSpace() (capacityBytes, freeBytes int64, err error) {
	var info unix.Statfs_t
	if err := unix.Statfs(d.directory, &info); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: d.directory, Err: err}
	}
	return int64(info.Blocks) * info.Bsize, int64(info.Bavail) * info.Bsize, nil
}

type extentFile struct {
	file       *os.File
	directory  string
	nameSynced atomic.Bool
}

func (f *extentFile) Read(data []byte, offset int64) error {
	count, err := f.file.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	clear(data[count:])
	return nil
}

func (f *extentFile) Write(data []byte, offset int64) error {
	if page := stagingPages.acquirePage(len(data)); page != nil {
		defer stagingPages.releasePage(page)
		data = page[:copy(page, data)]
	}
	_, err := f.file.WriteAt(data, offset)
	return err
}

func (f *extentFile) Sync() error {
	if err := unix.Fdatasync(int(f.file.Fd())); err != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.file.Name(), Err: err}
	}
	if f.nameSynced.Load() {
		return nil
	}
	err := errors.Join(syncDirectory(f.directory), syncDirectory(filepath.Dir(f.directory)))
	f.nameSynced.Store(err == nil)
	return err
}

func (f *extentFile) Close() error { return f.file.Close() }

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
