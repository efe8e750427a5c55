package datadir

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// ScrubIdentity reads the identity file from the device, and rewrites it from memory if the next start would refuse it.
// It writes nothing to a directory that has been unmounted or replaced.
func (d *Directory) ScrubIdentity() (isRewritten bool, err error) {
	d.saveMutex.Lock()
	defer d.saveMutex.Unlock()
	held, heldErr := d.lock.Stat()
	named, namedErr := os.Stat(d.lock.Name())
	if heldErr != nil || namedErr != nil || !os.SameFile(held, named) {
		return false, nil
	}
	var found Identity
	encoded, err := readUncached(d.identityPath)
	if err == nil && json.Unmarshal(encoded, &found) == nil && found == *d.recorded.Load() || errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return true, WriteJSON(d.identityPath, d.recorded.Load())
}

func readUncached(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // The file is synced, so no page is dirty.
	return io.ReadAll(file)
}
