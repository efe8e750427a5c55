package clustertest

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/datadir"
)

// CopyDirectory copies the data directory at source as an operator does, so a node recognizes destination as a copy.
func CopyDirectory(t testing.TB, source, destination string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "cp", "-a", "--sparse=always", source, destination).CombinedOutput()
	require.NoError(t, err, string(output))
}

// SnapshotDirectory is CopyDirectory for a snapshot of a disk, which a node cannot tell from the original.
func SnapshotDirectory(t testing.TB, source, destination string) {
	t.Helper()
	CopyDirectory(t, source, destination)
	require.NoError(t, datadir.AcceptCopy(destination))
}

// UnpackBackup extracts the compressed tar file of a local cluster, and returns the cluster's directory.
func UnpackBackup(t testing.TB, archivePath string) (directory string) {
	t.Helper()
	directory = t.TempDir()
	output, err := exec.CommandContext(t.Context(), "tar", "-C", directory, "-xzf", archivePath).CombinedOutput()
	require.NoError(t, err, string(output))
	return directory
}

// UnpackCluster is UnpackBackup for a test of an upgrade: the nodes take the data directories for the originals.
func UnpackCluster(t testing.TB, archivePath string) (directory string) {
	t.Helper()
	directory = UnpackBackup(t, archivePath)
	identityPaths, err := filepath.Glob(filepath.Join(directory, "*", "identity.json"))
	require.NoError(t, err)
	for _, path := range identityPaths {
		require.NoError(t, datadir.AcceptCopy(filepath.Dir(path)))
	}
	return directory
}
