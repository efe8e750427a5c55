package filedisk

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
)

// virtualClock advances only by its sleeps.
type virtualClock struct {
	sched.Runtime
	now time.Duration
	// onSleep, unless it is nil, runs in each sleep.
	onSleep func()
}

func (c *virtualClock) Now() time.Duration { return c.now }

func (c *virtualClock) Sleep(duration time.Duration) {
	if c.now += duration; c.onSleep != nil {
		c.onSleep()
	}
}

func TestRemovalIsPacedAndKeepsOtherLinks(t *testing.T) {
	clock := &virtualClock{}
	disk, err := Open(clock, nil, t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(disk.getVolumePath(1), 0o700))
	for _, name := range []string{"first", "linked", "second"} {
		path := filepath.Join(disk.getVolumePath(1), name)
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.Truncate(path, freeBytesPerSecond))
	}
	link := filepath.Join(disk.directory, "link")
	require.NoError(t, os.Link(filepath.Join(disk.getVolumePath(1), "linked"), link))

	require.NoError(t, disk.RemoveVolume(1))
	require.NoDirExists(t, disk.getVolumePath(1))
	require.InDelta(t, 1.92, clock.now.Seconds(), 0.05, "two files of one second each, less the first step of 4 MiB")
	linked, err := os.Stat(link)
	require.NoError(t, err)
	require.EqualValues(t, freeBytesPerSecond, linked.Size())
	require.NoError(t, disk.RemoveVolume(1))
}

func TestInterruptedRemovalLeavesNoCatalogOfDeletedExtents(t *testing.T) {
	clock := &virtualClock{}
	disk, err := Open(clock, nil, t.TempDir())
	require.NoError(t, err)
	require.NoError(t, disk.WriteCatalog(1, []byte("catalog")))
	path := filepath.Join(disk.getVolumePath(1), "0000000000000001"+extentSuffix)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, freeBytesPerSecond))
	clock.onSleep = func() {
		_, err := disk.ReadCatalog(1)
		require.ErrorIs(t, err, os.ErrNotExist)
	}
	require.NoError(t, disk.RemoveVolume(1))
	require.Positive(t, clock.now)
}
