package extent_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/knownissue"
	"tenure/internal/storage/extent/extenttest"
)

// requireStandbyOnlyAfterTwoSeconds pauses paused, which preferred has and standby lacks, beside concurrent writes.
func requireStandbyOnlyAfterTwoSeconds(
	t *testing.T, c *extenttest.Cluster, paused *extenttest.Server, writeBody func() clustermap.VolumeID, preferred, standby clustermap.VolumeID,
) {
	for _, pause := range []time.Duration{100 * time.Millisecond, 1300 * time.Millisecond, 1900 * time.Millisecond} {
		require.Equal(t, preferred, writeBody())
		var volumes []clustermap.VolumeID
		paused.Process.Pause()
		for range 10 {
			c.Gateway.Go(func() {
				volume := writeBody()
				volumes = append(volumes, volume)
			})
			c.Sleep(pause / 10)
		}
		paused.Process.Resume()
		c.Sleep(3 * time.Second)
		require.Len(t, volumes, 10)
		require.NotContains(t, volumes, standby, "pause=%v", pause)
	}
	paused.Process.Pause()
	for range 10 {
		startedAt := c.Now()
		require.Equal(t, standby, writeBody())
		require.Less(t, c.Now()-startedAt, 3*time.Second)
		c.Sleep(500 * time.Millisecond)
	}
}

// measureWriteBesidePauses returns the duration of a write of size bytes, during which c.Servers[2] runs for 5 ms after each pause.
func measureWriteBesidePauses(c *extenttest.Cluster, size int, pause time.Duration) time.Duration {
	isWritten, startedAt := false, c.Now()
	c.Gateway.Go(func() {
		for !isWritten {
			c.Servers[2].Process.Pause()
			c.Sleep(pause)
			c.Servers[2].Process.Resume()
			c.Sleep(5 * time.Millisecond)
		}
	})
	c.Write(size)
	isWritten = true
	return c.Now() - startedAt
}

// Bug 1580. The server stores a few chunks between its pauses.
func TestRepeatedPausesDelayABodyOnlyOnce(t *testing.T) {
	for _, pause := range []time.Duration{600 * time.Millisecond, 1800 * time.Millisecond} {
		runWithZoneStandby(t, func(c *extenttest.Cluster, _, _ clustermap.VolumeID) {
			require.Less(t, measureWriteBesidePauses(c, 60<<20, pause), 4*time.Second, "pause=%v", pause)
		})
	}
}

// No chunk is overdue after such a pause.
func TestPausesBelowTheStallDurationDelayABodyOnlyOnce(t *testing.T) {
	var violation error
	runWithZoneStandby(t, func(c *extenttest.Cluster, _, _ clustermap.VolumeID) {
		if duration := measureWriteBesidePauses(c, 120<<20, 350*time.Millisecond); duration >= 4*time.Second {
			violation = fmt.Errorf("the write took %v, expected less than 4s", duration)
		}
	})
	knownissue.Check(t, 1581, violation)
}

// Bug 1580. No single write waits for 2 s, but the queue behind them would.
func TestRepeatedPausesDelayOnlyTheFirstWrites(t *testing.T) {
	runWithZoneStandby(t, func(c *extenttest.Cluster, _, _ clustermap.VolumeID) {
		c.Write(100)
		for index := range 6 {
			c.Servers[2].Process.Pause()
			c.Gateway.Go(func() {
				startedAt := c.Now()
				if c.Write(100); index >= 2 {
					require.Less(t, c.Now()-startedAt, time.Second, "index=%d", index)
				}
			})
			c.Sleep(1800 * time.Millisecond)
			c.Servers[2].Process.Resume()
			c.Sleep(50 * time.Millisecond)
		}
	})
}

func TestShortPauseCostsNoCopy(t *testing.T) {
	runWithFallback(t, func(c *extenttest.Cluster, writeCopies func(int) clustermap.VolumeID, _, three, fallback clustermap.VolumeID) {
		requireStandbyOnlyAfterTwoSeconds(t, c, c.Servers[2], func() clustermap.VolumeID { return writeCopies(3) }, three, fallback)
	})
}

// runWithZoneStandby calls test with a volume in two zones, which needs c.Servers[2], and a volume in one zone.
func runWithZoneStandby(t *testing.T, test func(c *extenttest.Cluster, spread, standby clustermap.VolumeID)) {
	extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
		c.PublishMap(func(next *clustermap.Map) {
			next.StorageServers = slices.Clone(next.StorageServers)
			for index, zone := range []string{"a", "a", "b"} {
				next.StorageServers[index].Zone = zone
			}
		})
		test(c, c.AddVolume(0, 2), c.AddVolume(0, 1))
	})
}

func TestShortPauseCostsNoZone(t *testing.T) {
	runWithZoneStandby(t, func(c *extenttest.Cluster, spread, standby clustermap.VolumeID) {
		requireStandbyOnlyAfterTwoSeconds(t, c, c.Servers[2], func() clustermap.VolumeID { return c.Write(100).Pieces[0].Volume }, spread, standby)
	})
}
