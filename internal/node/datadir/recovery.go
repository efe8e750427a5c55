package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
)

const (
	// recoveryFileName holds the plan of 'tenure recover' until the backend server has applied it.
	recoveryFileName      = "recovery"
	recoveryFormatVersion = 1
	// recoveredIDsFileName holds a cluster ID, a space, and its Description.RecoveredIDs.
	recoveredIDsFileName = recoveryFileName + "-ids"
	// firstPositionFileName holds the JSON of Ancestry.FirstPosition.
	firstPositionFileName = recoveryFileName + "-position"
	// recoveryVersion is the cluster version that has added Description.RecoveredIDs, Description.StampedClusterID and mapstore.Recovery.StorageServers.
	recoveryVersion = 13
)

// IsUpgraded reports whether the format of d excludes the releases that do not know the fields of recoveryVersion (R45).
func (d Description) IsUpgraded() bool { return d.FormatVersion >= GetFormat(recoveryVersion) }

// Ancestry is what the recoveries of a directory have stored in it, even if no node has started since.
type Ancestry struct {
	// ClusterIDs has, separated by spaces, the IDs whose storage disks may join a later recovery.
	ClusterIDs string `json:"cluster_ids,omitempty"`
	// FirstPosition is where the maps of the last recovery begin. A later one must skip those, although no remaining disk may have recorded any.
	FirstPosition clustermap.Position `json:"first_position,omitzero"`
}

// SaveAncestry stores the Description.RecoveredIDs that the directory has while it belongs to clusterID, and the Ancestry.FirstPosition.
func (s *Stopped) SaveAncestry(clusterID string, recoveredIDs []string, firstPosition clustermap.Position) error {
	if err := s.writeJSON(firstPositionFileName, firstPosition); err != nil {
		return err
	}
	return s.WriteFile(recoveredIDsFileName, []byte(clusterID+" "+strings.Join(recoveredIDs, " ")+"\n"))
}

// ReadAncestry returns no ClusterIDs unless a recovery has assigned the directory's present cluster ID.
func (s *Stopped) ReadAncestry() (ancestry Ancestry, err error) {
	if err := readOptionalJSON(filepath.Join(s.Path, firstPositionFileName), &ancestry.FirstPosition); err != nil {
		return Ancestry{}, err
	}
	recoveredIDs, err := readRecoveredIDs(s.Path, s.Identity.ClusterID)
	if recoveredIDs != "" {
		ancestry.ClusterIDs = s.Identity.ClusterID + " " + recoveredIDs
	}
	return ancestry, err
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
