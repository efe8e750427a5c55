// Package datadir binds a data directory to one node of one cluster, and to one running process.
package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tenure/internal/cluster/identity"
	"tenure/internal/platform/clusterversion"
)

const (
	identityFileName = "identity.json"
	lockFileName     = "lock"
	contentName      = "data"
	// setAsideSuffix marks the files that the manual's restore has set aside. A number may follow it.
	setAsideSuffix = ".before-restore"
)

// ownFilePrefixes matches the files that hold no data, and their temporary files.
var ownFilePrefixes = []string{identityFileName, permitFileName, syncedFileName, witnessFileName, BackupIDFileName, stampFileName, recoveryFileName}

// Errors that Open and Lock report.
var (
	ErrInUse       = errors.New("directory is in use")
	ErrForeign     = errors.New("data directory does not belong to this node")
	ErrNewerFormat = errors.New("data directory has a newer format")
	ErrOlderFormat = errors.New("data directory is too old for this release")
)

// Identity is what a data directory records about its owner.
type Identity struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	Node          string `json:"node"`
	Role          string `json:"role"`
	// Layout is the model of a backend server, and is empty for other roles. Format 1 appends a hyphen and a summary of the placement.
	Layout string `json:"layout,omitempty"`
	// Disk is not compared with the expected value: the cluster verifies it.
	Disk identity.Disk `json:"disk,omitzero"`
	// MigratedFormat is 0, unless the Migration.ConvertFiles of the formats above it are pending (R46).
	MigratedFormat int `json:"migrated_format,omitempty"`
	// Checksum is the CRC-32C of the compact encoding without it. Files before checksumFormatVersion have none.
	Checksum string `json:"checksum,omitempty"`
}

// Directory is a locked data directory.
type Directory struct {
	// ContentPath is the subdirectory for the role's own files.
	ContentPath  string
	lock         *os.File
	identityPath string
	recorded     atomic.Pointer[Identity]
	// saveMutex serializes the writes of the identity file.
	saveMutex sync.Mutex
	// witnessSaveNumber is that of the last record that was loaded or saved.
	witnessSaveNumber uint64
}

// GetContentPath returns the Directory.ContentPath of the data directory at path.
func GetContentPath(path string) string { return filepath.Join(path, contentName) }

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }

// Open locks the directory at path and verifies that it belongs to expected. It claims a missing or empty directory.
// The caller must call Activate before it writes to ContentPath.
func Open(path string, expected Identity) (*Directory, error) {
	expected.FormatVersion = GetFormat(clusterversion.GetSupported().Min)
	lock, err := Lock(path)
	if err != nil {
		return nil, err
	}
	directory := &Directory{ContentPath: GetContentPath(path), identityPath: filepath.Join(path, identityFileName), lock: lock}
	err = directory.verifyIdentity(path, expected)
	if err == nil {
		err = os.MkdirAll(directory.ContentPath, 0o700)
	}
	if err == nil {
		err = errors.Join(syncPath(path), syncPath(filepath.Dir(path)))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), directory.Close())
	}
	return directory, nil
}

// ReadIdentity returns the identity of the directory at path. The error matches fs.ErrNotExist if it has none.
func ReadIdentity(path string) (found Identity, err error) {
	encoded, err := os.ReadFile(filepath.Join(path, identityFileName))
	if err != nil {
		return found, err
	}
	switch err := json.Unmarshal(encoded, &found); {
	case found.FormatVersion > GetFormat(clusterversion.GetSupported().Max):
		return found, found.CheckFormat(clusterversion.GetSupported())
	case err != nil || found.FormatVersion < 1 || !found.hasValidChecksum():
		return found, fmt.Errorf("%s is corrupt; restore it, or set the directory aside and start on an empty one, so that the node copies its data from its peers",
			identityFileName)
	}
	return found, nil
}

func (d *Directory) verifyIdentity(path string, expected Identity) error {
	found, err := ReadIdentity(path)
	if errors.Is(err, fs.ErrNotExist) {
		return d.claimDirectory(path, expected)
	} else if err != nil {
		return err
	}
	lastStamp, err := readStamp(path)
	switch {
	case err != nil:
		return err
	case lastStamp != nil && lastStamp.NewClusterID != found.ClusterID:
		return ErrStampInterrupted
	case found.Node != expected.Node || found.Role != expected.Role:
		return fmt.Errorf("%w: it belongs to %s node %q of cluster %q, not to %s node %q of cluster %q; correct data_dir or --name",
			ErrForeign, found.Role, found.Node, found.ClusterID, expected.Role, expected.Node, expected.ClusterID)
	case found.ClusterID != expected.ClusterID:
		return fmt.Errorf("%w: it belongs to cluster %q, and the configuration has cluster.id %q; correct data_dir or --config. "+
			"If this directory or this configuration has missed a 'tenure restore', finish that, or start the node on an empty directory",
			ErrForeign, found.ClusterID, expected.ClusterID)
	}
	if model, _, _ := strings.Cut(found.Layout, "-"); model != expected.Layout {
		return fmt.Errorf("%w: it was created for the backend model %q, and the configuration has %q; restore cluster.backend", ErrForeign, model, expected.Layout)
	}
	d.recorded.Store(&found)
	return d.migrateIdentity(expected.Layout, lastStamp != nil)
}

// migrateIdentity raises the format only as far as no node of an earlier release can still run in the directory's cluster (R46).
// Releases before clusterversion.First run beside no other, and a restore has given the cluster a new ID.
func (d *Directory) migrateIdentity(layout string, isRestored bool) (err error) {
	next, supported := *d.recorded.Load(), clusterversion.GetSupported()
	next.Layout = layout
	if next.RaiseFormat(clusterversion.First, migrations); isRestored {
		next.RaiseFormat(supported.Min, migrations)
	}
	if next.Disk, err = migrateDisk(d.ContentPath, next); err != nil {
		return err
	}
	if err := next.CheckFormat(supported); err != nil {
		return err
	}
	return d.updateIdentity(func(current *Identity) { *current = next })
}

func (d *Directory) claimDirectory(path string, owner Identity) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name := entry.Name()
		isOwnFile := slices.ContainsFunc(ownFilePrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		if !isOwnFile && name != lockFileName && name != "lost+found" && !strings.Contains(name, setAsideSuffix) {
			return fmt.Errorf("%w: it holds %q and no %s; set data_dir to an empty directory", ErrForeign, name, identityFileName)
		}
	}
	d.recorded.Store(new(Identity))
	return d.updateIdentity(func(current *Identity) { *current = owner })
}

// Lock creates the directory at path if necessary, and excludes other processes
// from it until the returned file is closed or this process exits.
func Lock(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(path, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	if errors.Is(err, unix.EAGAIN) {
		err = fmt.Errorf("%w by process %d; stop that process or use another directory", ErrInUse, FindLockHolder(path))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// FindLockHolder returns the ID of the process that has locked the directory at path, or 0.
// The holder itself must not call it: closing any descriptor of the file releases a POSIX lock.
func FindLockHolder(path string) int {
	file, err := os.Open(filepath.Join(path, lockFileName))
	if err != nil {
		return 0
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock) != nil || lock.Type == unix.F_UNLCK {
		return 0
	}
	return max(int(lock.Pid), 0)
}
