package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tenure/internal/platform/envelope"
)

const (
	// recoveryFileName holds the plan of 'tenure recover' until the backend server has applied it.
	recoveryFileName      = "recovery"
	recoveryFormatVersion = 1
	// recoveredIDsFileName holds a cluster ID, a space, and its Description.RecoveredIDs.
	recoveredIDsFileName = recoveryFileName + "-ids"
	// recoveryVersion is the cluster version that has added Description.RecoveredIDs, Description.StampedClusterID and mapstore.Recovery.StorageServers.
	recoveryVersion = 13
)

// IsUpgraded reports whether the format of d excludes the releases that do not know the fields of recoveryVersion (R45).
func (d Description) IsUpgraded() bool { return d.FormatVersion >= GetFormat(recoveryVersion) }

// SaveRecoveredIDs stores the Description.RecoveredIDs that the directory has while it belongs to clusterID.
func (s *Stopped) SaveRecoveredIDs(clusterID string, recoveredIDs []string) error {
	return s.WriteFile(recoveredIDsFileName, []byte(clusterID+" "+strings.Join(recoveredIDs, " ")+"\n"))
}

// readRecoveredIDs returns "" if no recovery has given clusterID to the directory at path.
func readRecoveredIDs(path, clusterID string) (string, error) {
	line, err := readID(filepath.Join(path, recoveredIDsFileName))
	if recoveredIDs, isCurrent := strings.CutPrefix(line, clusterID+" "); isCurrent {
		return recoveredIDs, err
	}
	return "", err
}

// SaveRecovery stores encoded for Directory.LoadRecovery.
func (s *Stopped) SaveRecovery(encoded []byte) error {
	return s.WriteFile(recoveryFileName, envelope.Wrap(recoveryFormatVersion, encoded))
}

// GetWitnessStore returns a Directory on which only LoadWitnessRecord may be called.
func (s *Stopped) GetWitnessStore() *Directory {
	return &Directory{identityPath: filepath.Join(s.Path, identityFileName)}
}

func (d *Directory) getRecoveryPath() string {
	return filepath.Join(filepath.Dir(d.identityPath), recoveryFileName)
}

// LoadRecovery returns the argument of Stopped.SaveRecovery, or nil after RemoveRecovery.
func (d *Directory) LoadRecovery() ([]byte, error) {
	content, err := os.ReadFile(d.getRecoveryPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		content, err = envelope.Unwrap(recoveryFormatVersion, content)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w; repeat 'tenure recover'", d.getRecoveryPath(), err)
	}
	return content, nil
}

// RemoveRecovery needs no sync, since a server applies a plan only once.
func (d *Directory) RemoveRecovery() error { return os.Remove(d.getRecoveryPath()) }
