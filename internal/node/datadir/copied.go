package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// syncStampFileName holds the inode and change time that the lock file had when the directory was last known to be durable. No copy preserves those.
const syncStampFileName = "synced"

// syncIfCopied makes a restored or moved directory durable before the node builds on it: tar, cp and rsync sync nothing.
// An ordinary start skips that, since a sync of the file system also waits for every other writer.
func (d *Directory) syncIfCopied(path string, isNew bool) error {
	var status unix.Stat_t
	if err := unix.Fstat(int(d.lock.Fd()), &status); err != nil {
		return fmt.Errorf("stat %s: %w", d.lock.Name(), err)
	}
	stampPath, stamp := filepath.Join(path, syncStampFileName), fmt.Appendln(nil, status.Ino, status.Ctim.Nano())
	if stored, _ := os.ReadFile(stampPath); bytes.Equal(stored, stamp) {
		return nil
	}
	if !isNew {
		if err := errors.Join(syncFileSystem(path), syncFileSystem(d.ContentPath)); err != nil {
			return err
		}
	}
	_ = os.WriteFile(stampPath, stamp, 0o600) // Without it, the next start syncs again.
	return nil
}

func syncFileSystem(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(directory.Fd()))), directory.Close())
}
