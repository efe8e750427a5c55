package datadir

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/identity"
)

func TestNoFlippedBitChangesWhatTheDiskRecords(t *testing.T) {
	path := t.TempDir()
	expected := identity.Disk{Joined: true, ID: 12, CreationID: 34, Registered: true, MapVersion: 15, TermID: 56, NextVolumeID: 7, NextBucketID: 8}
	directory, err := Open(path, testIdentity)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory.ContentPath, "file"), nil, 0o600))
	require.NoError(t, directory.SaveDisk(expected))
	require.NoError(t, directory.Close())
	intact, err := os.ReadFile(directory.identityPath)
	require.NoError(t, err)
	for bitIndex := range 8 * len(intact) {
		damaged := slices.Clone(intact)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.NoError(t, os.WriteFile(directory.identityPath, damaged, 0o600))
		if opened, err := Open(path, testIdentity); err == nil {
			require.Equal(t, expected, opened.GetDisk(), "%s", damaged)
			require.NoError(t, opened.Close())
		}
	}
}

func TestScrubRewritesADamagedIdentity(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node")
	directory, err := Open(path, testIdentity)
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, directory.SaveDisk(identity.Disk{Joined: true, CreationID: 34}))
	intact, err := os.ReadFile(directory.identityPath)
	require.NoError(t, err)
	for _, content := range [][]byte{intact, nil, intact[:len(intact)/2], bytes.Replace(intact, []byte("34"), []byte("35"), 1)} {
		require.NoError(t, os.WriteFile(directory.identityPath, content, 0o600))
		isRewritten, err := directory.ScrubIdentity()
		require.NoError(t, err)
		require.Equal(t, !bytes.Equal(content, intact), isRewritten)
		found, err := os.ReadFile(directory.identityPath)
		require.NoError(t, err)
		require.Equal(t, intact, found)
	}
	// Another disk is mounted at the path.
	require.NoError(t, os.Rename(path, path+".unmounted"))
	other, err := Open(path, testIdentity)
	require.NoError(t, err)
	require.NoError(t, other.Close())
	isRewritten, err := directory.ScrubIdentity()
	require.NoError(t, err)
	require.False(t, isRewritten)
}
