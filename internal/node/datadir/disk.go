package datadir

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"tenure/internal/cluster/identity"
	"tenure/internal/platform/clusterversion"
)

// GetDisk implements identity.Store.
func (d *Directory) GetDisk() identity.Disk { return d.recorded.Load().Disk }

// SaveDisk implements identity.Store.
func (d *Directory) SaveDisk(disk identity.Disk) error {
	return d.updateIdentity(func(next *Identity) { next.Disk = disk })
}

// updateIdentity durably replaces the identity by the result of edit, unless that is equal.
func (d *Directory) updateIdentity(edit func(next *Identity)) error {
	d.saveMutex.Lock()
	defer d.saveMutex.Unlock()
	next := *d.recorded.Load()
	edit(&next)
	if next.Checksum = next.computeChecksum(); next == *d.recorded.Load() {
		return nil
	}
	if err := WriteJSON(d.identityPath, next); err != nil {
		return err
	}
	d.recorded.Store(&next)
	return nil
}

// migrateDisk returns the Disk of the current format that describes a directory with the identity found.
func migrateDisk(contentPath string, found Identity) (identity.Disk, error) {
	content, err := os.Open(contentPath)
	if err == nil {
		defer content.Close()
		_, err = content.Readdirnames(1)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return identity.Disk{}, nil // The identity has outlasted the data that it described.
	}
	found.RaiseFormat(clusterversion.First, migrations)
	return found.Disk, err
}
