package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// permitFileName is an empty file that lets a backend server create the cluster (R24). A failed mount hides it with the data.
const permitFileName = "create-cluster"

// WriteCreationPermit lets the backend server whose data directory is at path create the cluster once.
func WriteCreationPermit(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return WriteFile(filepath.Join(path, permitFileName), nil)
}

// IsBlank reports whether the directory at path, which may be missing, has neither data nor a creation permit.
func IsBlank(path string) bool {
	entries, _ := os.ReadDir(GetContentPath(path))
	return len(entries) == 0 && !hasPermit(path)
}

func hasPermit(path string) bool {
	_, err := os.Stat(filepath.Join(path, permitFileName))
	return err == nil
}

// HasCreationPermit reports whether WriteCreationPermit was called since the last RemoveCreationPermit.
func (d *Directory) HasCreationPermit() bool { return hasPermit(filepath.Dir(d.identityPath)) }

// RemoveCreationPermit durably undoes WriteCreationPermit.
func (d *Directory) RemoveCreationPermit() error {
	path := filepath.Dir(d.identityPath)
	if err := os.Remove(filepath.Join(path, permitFileName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncPath(path)
}
