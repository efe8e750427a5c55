package datadir

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The lock excludes only other processes, so test/operations tests it.

var testIdentity = Identity{ClusterID: "alpha", Node: "backend-1", Role: "backend", Layout: "ordered"}

func TestOpenAcceptsOnlyTheRecordedIdentity(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "directory")
	for range 2 {
		directory, err := Open(path, testIdentity)
		require.NoError(t, err)
		require.DirExists(t, directory.ContentPath)
		require.NoError(t, directory.Close())
	}
	for _, change := range []func(*Identity){
		func(identity *Identity) { identity.ClusterID = "beta" },
		func(identity *Identity) { identity.Node = "backend-2" },
		func(identity *Identity) { identity.Layout = "widecolumn" },
		func(identity *Identity) { identity.Role = "storage" },
	} {
		other := testIdentity
		change(&other)
		_, err := Open(path, other)
		require.ErrorIs(t, err, ErrForeign)
	}
}

func TestOpenRefusesUnknownContent(t *testing.T) {
	for _, test := range []struct{ fileName, content, expected string }{
		{"photo.jpg", "", `holds "photo.jpg"`},
		{identityFileName, `{"format_version": 99, "node": 7}`, "newer format: found version 99"},
		{identityFileName, `{"format_ver`, "is corrupt"},
	} {
		path := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(path, test.fileName), []byte(test.content), 0o600))
		_, err := Open(path, testIdentity)
		require.ErrorContains(t, err, test.expected)
		require.NoDirExists(t, filepath.Join(path, contentName))
	}
}

func TestOpenAcceptsNewFileSystemAndInterruptedClaim(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(path, "lost+found"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(path, identityFileName+".123"+temporarySuffix), nil, 0o600))
	directory, err := Open(path, testIdentity)
	require.NoError(t, err)
	require.NoError(t, directory.Close())
}

func TestOpenMigratesFormat1(t *testing.T) {
	path := t.TempDir()
	previous := testIdentity
	previous.FormatVersion = 1
	require.NoError(t, WriteJSON(filepath.Join(path, identityFileName), previous))
	directory, err := Open(path, testIdentity)
	require.NoError(t, err)
	require.NoError(t, directory.Close())
	encoded, err := os.ReadFile(filepath.Join(path, identityFileName))
	require.NoError(t, err)
	require.Contains(t, string(encoded), fmt.Sprintf(`"format_version": %d`, firstRangedFormat))
}

func TestDirectoryWhoseFilesWereSetAsideIsEmpty(t *testing.T) {
	path := t.TempDir()
	for _, name := range []string{"data.before-restore", "data.before-restore.~1~", "lock.before-restore", "identity.json.before-restore"} {
		require.NoError(t, os.WriteFile(filepath.Join(path, name), nil, 0o600))
	}
	directory, err := Open(path, testIdentity)
	require.NoError(t, err)
	require.False(t, directory.GetDisk().Joined)
	require.NoError(t, directory.Close())
}
