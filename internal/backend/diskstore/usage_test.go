package diskstore

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
)

// statBlockBytes is the unit of Stat_t.Blocks.
const statBlockBytes = 512

// getSizedOptions returns Options with the default reserve, and the free space that they report.
func getSizedOptions() (Options, *atomic.Int64) {
	options, availableBytes := getTestOptions(), new(atomic.Int64)
	availableBytes.Store(1 << 40)
	options.ReservedBytes = GetDefaultOptions().ReservedBytes
	options.MeasureDisk = func(string) (int64, int64, error) { return 1 << 41, availableBytes.Load(), nil }
	return options, availableBytes
}

func TestQuotaCountsStoredValuesUntilTheyAreRemoved(t *testing.T) {
	const valueBytes, valueCount, quotaBytes = 1 << 20, 64, 88 << 20
	directory := t.TempDir()
	options, _ := getSizedOptions()
	options.MaxUsedBytes = quotaBytes
	store := openStore(t, directory, options)
	require.Equal(t, backend.SpaceSufficient, store.GetUsage().Level)
	mutations := buildMutations(valueCount, func(int) int { return valueBytes })
	for index := range mutations {
		require.NoError(t, store.Commit(backend.ClassIndex, mutations[index:index+1]))
		mutations[index] = localstore.Mutation{Key: mutations[index].Key, Remove: true}
	}
	require.NoError(t, store.Close())
	store = openStore(t, directory, options)
	usage := store.GetUsage()
	require.GreaterOrEqual(t, usage.UsedBytes, int64(valueBytes*valueCount))
	require.Equal(t, int64(quotaBytes), usage.UsedBytes+usage.AvailableBytes)
	require.NotEqual(t, backend.SpaceSufficient, usage.Level)
	require.NoError(t, store.CheckSpace(backend.ClassIndex))
	require.NoError(t, store.Commit(backend.ClassIndex, mutations))
	require.Eventually(t, func() bool { return store.GetUsage().Level == backend.SpaceSufficient }, time.Minute, time.Millisecond)
	require.NoError(t, store.Close())
}

func TestSpaceIsLowLongBeforeAnyClassIsRefused(t *testing.T) {
	reservedBytes := GetDefaultOptions().ReservedBytes
	for _, expected := range []struct {
		availableBytes    int64
		level             backend.SpaceLevel
		refusedClassCount int
	}{
		{2 * reservedBytes, backend.SpaceSufficient, 0}, {reservedBytes - 1, backend.SpaceLow, 0}, {reservedBytes / ballastDivisor, backend.SpaceLow, 0},
		{reservedBytes / 16, backend.SpaceExhausted, 0}, {reservedBytes/16 - 1, backend.SpaceExhausted, 1},
		{reservedBytes/32 - 1, backend.SpaceExhausted, 2}, {0, backend.SpaceExhausted, 3},
	} {
		options, availableBytes := getSizedOptions()
		availableBytes.Store(expected.availableBytes)
		store := openStore(t, t.TempDir(), options)
		// The spare segment is written in the background, and CheckSpace subtracts it from availableBytes until it has been measured.
		require.Eventually(t, func() bool {
			return store.measuredLogBytes.Load() >= settingsByClass[backend.ClassLog].log.SegmentBytes
		}, time.Minute, time.Millisecond)
		require.Equal(t, expected.level, store.GetUsage().Level, "%+v", expected)
		for rank, class := range []backend.Class{backend.ClassIndex, backend.ClassLog, backend.ClassControl} {
			if err := store.CheckSpace(class); rank < expected.refusedClassCount {
				require.ErrorIs(t, err, backendrpc.ErrDiskFull, "%+v", expected)
			} else {
				require.NoError(t, err, "%+v", expected)
			}
		}
		require.NoError(t, store.Close())
	}
}

func TestBallastIsReleasedOnFullDiskAndRestored(t *testing.T) {
	directory := t.TempDir()
	options, availableBytes := getSizedOptions()
	store := openStore(t, directory, options)
	hasBallast := func() bool {
		var stat syscall.Stat_t
		return syscall.Stat(filepath.Join(directory, ballastName), &stat) == nil && stat.Blocks*statBlockBytes >= options.ReservedBytes/ballastDivisor
	}
	require.True(t, hasBallast())
	availableBytes.Store(0)
	require.Eventually(t, func() bool { return !hasBallast() }, time.Minute, time.Millisecond)
	availableBytes.Store(1 << 40)
	require.Eventually(t, hasBallast, time.Minute, time.Millisecond)
	require.NoError(t, store.Close())
}

func TestFailedMaintenanceIsReported(t *testing.T) {
	store := openStore(t, t.TempDir(), getTestOptions())
	require.Empty(t, store.GetUsage().BackgroundError)
	store.space.ReportError(syscall.EIO)
	require.Contains(t, store.GetUsage().BackgroundError, syscall.EIO.Error())
	require.NoError(t, store.Close())
}

func TestQuotaThatOnlyWritesRevealLowersTheSpaceLevelUntilItIsRaised(t *testing.T) {
	options, _ := getSizedOptions()
	var quotaBytes atomic.Int64
	quotaBytes.Store(options.ReservedBytes / ballastDivisor)
	options.MeasureAllocatableBytes = func(_ string, maxBytes int64) int64 { return min(maxBytes, quotaBytes.Load()) }
	store := openStore(t, t.TempDir(), options)
	store.space.ReportNoSpace()
	require.Eventually(t, func() bool { return store.GetUsage().Level == backend.SpaceLow }, time.Minute, time.Millisecond)
	require.NoFileExists(t, filepath.Join(store.space.directory, ballastName))
	quotaBytes.Store(1 << 40)
	require.Eventually(t, func() bool { return store.GetUsage().Level == backend.SpaceSufficient }, time.Minute, time.Millisecond)
	require.NoError(t, store.Close())
}

func TestCommitFailsOnceTheDirectoryIsReplaced(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	store, mutations := openStore(t, directory, getTestOptions()), []localstore.Mutation{{Key: []byte("key")}}
	require.NoError(t, store.Commit(backend.ClassControl, mutations))
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	require.Eventually(t, store.isDetached.Load, time.Minute, time.Millisecond)
	require.ErrorContains(t, store.Commit(backend.ClassControl, mutations), "unmounted")
	require.NoError(t, store.Close())
}

// No measurement follows the first, as within a burst of merges.
func TestIndexValuesLeaveASmallDiskRoomForARestart(t *testing.T) {
	const capacityBytes, availableBytes, valueBytes = 370 << 20, 40 << 20, 1 << 20
	options, _ := getSizedOptions()
	options.UsageInterval = time.Hour
	options.MeasureDisk = func(string) (int64, int64, error) { return capacityBytes, availableBytes, nil }
	store := openStore(t, t.TempDir(), options)
	mutations, storedCount := buildMutations(availableBytes/valueBytes, func(int) int { return valueBytes }), 0
	for ; storedCount < len(mutations) && store.CheckSpace(backend.ClassIndex) == nil; storedCount++ {
		require.NoError(t, store.Commit(backend.ClassIndex, mutations[storedCount:storedCount+1]))
	}
	remainingBytes := int64(availableBytes - storedCount*valueBytes)
	require.Greater(t, remainingBytes, 2*settingsByClass[backend.ClassLog].log.SegmentBytes)
	require.Less(t, store.getRelocatableBytes(), remainingBytes)
	require.NoError(t, store.Close())
}
