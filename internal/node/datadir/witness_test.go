package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/envelope"
)

func TestTornWitnessRecordLeavesThePreviousOne(t *testing.T) {
	t.Parallel()
	identityPath := filepath.Join(t.TempDir(), identityFileName)
	requireRecord := func(expected string) *Directory {
		directory := &Directory{identityPath: identityPath}
		encoded, err := directory.LoadWitnessRecord()
		require.NoError(t, err)
		require.Equal(t, expected, string(encoded))
		return directory
	}
	directory := requireRecord("")
	for _, record := range []string{"a long first record", "second", "third"} {
		require.NoError(t, directory.SaveWitnessRecord([]byte(record)))
		requireRecord(record)
	}
	for range 2 {
		require.NoError(t, os.Truncate(directory.getWitnessPath(directory.witnessSaveNumber), witnessHeaderBytes+2))
		directory = requireRecord("second")
		require.NoError(t, directory.SaveWitnessRecord([]byte("fourth")))
		requireRecord("fourth")
	}
}

func TestWitnessRecordOfFormat4IsReadUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	identityPath := filepath.Join(t.TempDir(), identityFileName)
	expected := envelope.Wrap(1, []byte("the record of format 4, which is longer than its successors"))
	require.NoError(t, WriteFile(filepath.Join(filepath.Dir(identityPath), "backend-observations"), expected))
	for _, next := range []string{"first", "second", "third", ""} {
		directory := &Directory{identityPath: identityPath}
		encoded, err := directory.LoadWitnessRecord()
		require.NoError(t, err)
		require.Equal(t, expected, encoded)
		expected = []byte(next)
		require.NoError(t, directory.SaveWitnessRecord(expected))
	}
}
