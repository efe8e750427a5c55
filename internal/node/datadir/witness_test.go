package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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
