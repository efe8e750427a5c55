package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"tenure/internal/cluster/identity"
)

// stampFileName holds a stamp, from the first step of Stopped.Stamp until the next start.
const stampFileName = "stamp.json"

// ErrStampInterrupted means that a directory is between two cluster IDs.
var ErrStampInterrupted = errors.New("a change of its cluster ID was interrupted; repeat the 'tenure restore' or 'tenure recover' command that began it")

// Description is the state in which a directory was stopped or unpacked. Stamp changes only StampedClusterID, and the next start the rest. It is comparable.
type Description struct {
	Node          string        `json:"node"`
	Role          string        `json:"role"`
	ClusterID     string        `json:"cluster_id"`
	FormatVersion int           `json:"format_version"`
	Disk          identity.Disk `json:"disk,omitzero"`
	// BackupID is empty unless the directory was marked after its last start.
	BackupID string `json:"backup_id,omitempty"`
	IsCopy   bool   `json:"is_copy"`
	// LastWriteTime is in UTC, and is zero if the role has no files.
	LastWriteTime time.Time `json:"last_write_time,omitzero"`
	Instance      Instance  `json:"instance"`
	// RecoveredIDs has the IDs, separated by spaces, from which ClusterID derives by recoveries alone.
	RecoveredIDs string `json:"recovered_ids,omitempty"`
	// StampedClusterID is set from a complete Stamp until the next start. Both fields are empty before recoveryVersion.
	StampedClusterID string `json:"stamped_cluster_id,omitempty"`
}

// stamp precedes every change that Stamp makes. The change is complete once the identity has NewClusterID.
type stamp struct {
	NewClusterID string      `json:"new_cluster_id"`
	Original     Description `json:"original"`
}

// readStamp returns nil if the directory at path has no stamp, or only that of the files which a copy has overwritten.
func readStamp(path string) (*stamp, error) {
	encoded, err := os.ReadFile(filepath.Join(path, stampFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	found := new(stamp)
	if err == nil {
		err = json.Unmarshal(encoded, found)
	}
	instance, _, instanceErr := readInstance(path)
	if err = errors.Join(err, instanceErr); err != nil {
		return nil, fmt.Errorf("read %s: %w", stampFileName, err)
	} else if instance != found.Original.Instance {
		return nil, nil
	}
	return found, nil
}

// Stopped is a data directory that a command has locked, so that no node runs on it.
type Stopped struct {
	Path, ContentPath string
	Description       Description
	// Identity is the present content of the identity file.
	Identity Identity
	lock     *os.File
}

// OpenStopped locks the directory at path, which must have an identity. It changes no data. The caller must call Close.
func OpenStopped(path string) (*Stopped, error) {
	lock, err := Lock(path)
	if err != nil {
		return nil, err
	}
	stopped := &Stopped{Path: path, ContentPath: GetContentPath(path), lock: lock}
	// A copy may lack the lock file, and the node must be able to open the one that Lock has created.
	if err := errors.Join(copyOwner(lock, filepath.Join(path, identityFileName)), stopped.readDescription()); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), lock.Close())
	}
	return stopped, nil
}

func (s *Stopped) readDescription() (err error) {
	if s.Identity, err = ReadIdentity(s.Path); err != nil {
		return err
	}
	if found, err := readStamp(s.Path); err != nil {
		return err
	} else if found != nil {
		s.Description = found.Original
		// A snapshot of an earlier format has recovered IDs if another directory of its plan is upgraded.
		recoveredIDs, err := readRecoveredIDs(s.Path, found.NewClusterID)
		if found.NewClusterID == s.Identity.ClusterID && (s.Description.IsUpgraded() || recoveredIDs != "") {
			s.Description.StampedClusterID = found.NewClusterID
		}
		return err
	}
	description := Description{Node: s.Identity.Node, Role: s.Identity.Role, ClusterID: s.Identity.ClusterID, FormatVersion: s.Identity.FormatVersion}
	var errs [6]error
	description.Disk, errs[0] = migrateDisk(s.ContentPath, s.Identity)
	description.BackupID, errs[1] = ReadBackupID(s.Path)
	description.IsCopy, errs[2] = IsCopy(s.Path)
	description.LastWriteTime, errs[3] = readLastWriteTime(s.Path)
	description.Instance, _, errs[4] = readInstance(s.Path)
	description.RecoveredIDs, errs[5] = readRecoveredIDs(s.Path, s.Identity.ClusterID)
	s.Description = description
	return errors.Join(errs[:]...)
}

// Close releases the lock.
func (s *Stopped) Close() error { return s.lock.Close() }

// WriteFile atomically and durably replaces the directory's file name. The file gets the owner of the identity file.
func (s *Stopped) WriteFile(name string, content []byte) error {
	return writeFileAsOwner(s.Path, name, content)
}

// Stamp moves the directory to the cluster clusterID, and keeps its format. It calls prepare, which must be idempotent, while no node of either
// cluster can start on the directory. After an interruption, or until the next start, it may be called again with any clusterID.
func (s *Stopped) Stamp(clusterID string, prepare func() error) error {
	if err := s.writeJSON(stampFileName, stamp{NewClusterID: clusterID, Original: s.Description}); err != nil {
		return err
	}
	if err := errors.Join(AcceptCopy(s.Path), syncPath(filepath.Dir(s.Path))); err != nil {
		return err
	}
	if err := prepare(); err != nil {
		return err
	}
	if s.Identity.ClusterID = clusterID; s.Identity.Checksum != "" {
		s.Identity.Checksum = s.Identity.computeChecksum()
	}
	return s.writeJSON(identityFileName, s.Identity)
}

func (s *Stopped) writeJSON(name string, value any) error {
	encoded, err := encodeJSON(value)
	if err != nil {
		return err
	}
	return s.WriteFile(name, encoded)
}
