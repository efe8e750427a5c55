package datadir

import (
	"errors"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/platform/clusterversion"
)

func TestMigrationsCompleteAfterACrashAtAnyStep(t *testing.T) {
	errCrash := errors.New("crash")
	for crashStep := 1; crashStep <= 5; crashStep++ {
		stored, stepCount, convertedFormat := Identity{FormatVersion: firstRangedFormat}, 0, firstRangedFormat
		takeStep := func(apply func()) error {
			if stepCount++; stepCount == crashStep {
				return errCrash
			}
			apply()
			return nil
		}
		newMigration := func(format, previousFormat int) Migration {
			return Migration{FormatVersion: format, ConvertFiles: func(string) error {
				require.Contains(t, []int{previousFormat, format}, convertedFormat)
				return takeStep(func() { convertedFormat = format })
			}}
		}
		table := []Migration{newMigration(9, 8), newMigration(11, 9), newMigration(12, 11)}
		runMigrations := func() error {
			return RunMigrations(table, "", func() Identity { return stored }, func(edit func(*Identity)) error { return takeStep(func() { edit(&stored) }) })
		}
		require.NoError(t, runMigrations())
		require.Zero(t, stepCount, "a migration ran before its version was active")
		stored.RaiseFormat(clusterversion.First+1, table)
		stored.RaiseFormat(clusterversion.First+3, table)
		stored.RaiseFormat(clusterversion.First, table)
		require.Equal(t, crashStep <= 4, errors.Is(runMigrations(), errCrash))
		require.NoError(t, runMigrations())
		require.Equal(t, 11, convertedFormat)
		require.Equal(t, Identity{FormatVersion: 11}, stored)
	}
}

func TestMigrationsAreSorted(t *testing.T) {
	previousFormat := 1
	for _, migration := range migrations {
		require.Greater(t, migration.FormatVersion, previousFormat)
		previousFormat = migration.FormatVersion
	}
	require.LessOrEqual(t, previousFormat, FormatVersion)
}

func TestFormatAdmitsOnlyTheReleasesOfItsVersion(t *testing.T) {
	used := Identity{FormatVersion: 9, Disk: identity.Disk{Joined: true}}
	require.ErrorIs(t, used.CheckFormat(clusterversion.Range{Min: 11, Max: 11}), ErrNewerFormat)
	require.ErrorContains(t, used.CheckFormat(clusterversion.Range{Min: 13, Max: 14}), "first run the node with a release that supports versions 12 and 13")
	for _, supported := range []clusterversion.Range{{Min: 11, Max: 12}, {Min: 12, Max: 13}} {
		require.NoError(t, used.CheckFormat(supported))
		require.EqualValues(t, 12, used.GetClusterVersion(supported))
	}
	// A release that is too new has claimed this directory, and must not finalize the running cluster.
	require.Zero(t, (&Identity{FormatVersion: 9}).GetClusterVersion(clusterversion.Range{Min: 12, Max: 13}))
}

func TestSaveOfTheDiskKeepsARaisedFormat(t *testing.T) {
	directory, err := Open(t.TempDir(), testIdentity)
	require.NoError(t, err)
	defer directory.Close()
	var group sync.WaitGroup
	for version := range clustermap.Version(4) {
		group.Go(func() { assert.NoError(t, directory.SaveDisk(identity.Disk{Joined: true, MapVersion: version})) })
		group.Go(func() {
			assert.NoError(t, directory.SaveClusterVersion(clusterversion.Latest+1-clusterversion.Version(version)))
		})
	}
	group.Wait()
	require.Equal(t, clusterversion.Latest+1, directory.GetClusterVersion())
	_, err = ReadIdentity(filepath.Dir(directory.ContentPath))
	require.ErrorIs(t, err, ErrNewerFormat)
}
