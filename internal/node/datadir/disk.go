package datadir

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"tenure/internal/cluster/identity"
)

// GetDisk implements identity.Store.
func (d *Directory) GetDisk() identity.Disk { return d.recorded.Load().Disk }

// SaveDisk implements identity.Store.
func (d *Directory) SaveDisk(disk identity.Disk) error {
	next := *d.recorded.Load()
	next.Disk = disk
	return d.saveIdentity(next)
}

func (d *Directory) saveIdentity(next Identity) error {
	d.saveMutex.Lock()
	defer d.saveMutex.Unlock()
	next.Checksum = next.computeChecksum()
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
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF):
		return identity.Disk{}, nil // The identity has outlasted the data that it described.
	case found.FormatVersion == 1:
		return identity.Disk{Joined: true, Registered: true}, err
	}
	return found.Disk, err
}
