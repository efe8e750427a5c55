package diskstore

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// markerOrderingFileSystem syncs the directory before and after a marker file is created.
//
// Pebble switches manifests in three steps: it creates the manifest, creates a marker that names it, and
// removes the previous marker. It syncs the directory only after the third, and a file system may persist
// unsynced entries in any order. A power loss could leave a marker without its manifest, or no marker.
type markerOrderingFileSystem struct{ vfs.FS }

func (f markerOrderingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasPrefix(f.PathBase(name), "marker.") {
		return f.FS.Create(name, category)
	}
	directory, err := f.OpenDir(f.PathDir(name))
	if err != nil {
		return nil, err
	}
	defer func() { _ = directory.Close() }()
	if err := directory.Sync(); err != nil {
		return nil, err
	}
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	if err := directory.Sync(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
