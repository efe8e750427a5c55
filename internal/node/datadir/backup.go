package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const (
	// BackupIDFileName holds the ID of the backup that the directory belongs to, from `tenure backup mark` until the next start.
	BackupIDFileName = "backup-id"
	// usedBackupIDFileName is the name that the start gives to that file.
	usedBackupIDFileName = BackupIDFileName + ".used"
)

// ReadBackupID returns the backup ID of the directory at path, or "" if it has none.
func ReadBackupID(path string) (string, error) { return readID(filepath.Join(path, BackupIDFileName)) }

func readID(path string) (string, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return strings.TrimSpace(string(content)), err
}

// CheckBackupID returns an error if the directory has changed since it last had backupID, which would then name two states.
func (s *Stopped) CheckBackupID(backupID string) error {
	usedID, err := readID(filepath.Join(s.Path, usedBackupIDFileName))
	if err == nil && usedID == backupID {
		return fmt.Errorf("%s has run since it was marked for the backup %q; choose a new ID for each backup", s.Description.Node, backupID)
	}
	return err
}

// SetBackupID durably marks the directory as a part of a backup.
func (s *Stopped) SetBackupID(backupID string) error {
	return s.WriteFile(BackupIDFileName, []byte(backupID+"\n"))
}

// Activate must precede the role's first write. It ends the directory's state as a copy, a part of a backup, or newly stamped,
// and completes its migrations.
func (d *Directory) Activate() error {
	path := filepath.Dir(d.identityPath)
	if err := AcceptCopy(path); err != nil {
		return err
	}
	if err := os.Rename(filepath.Join(path, BackupIDFileName), filepath.Join(path, usedBackupIDFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(os.RemoveAll(filepath.Join(path, stampFileName)), syncPath(path)); err != nil {
		return err
	}
	return RunMigrations(migrations, path, d.getIdentity, d.updateIdentity)
}
