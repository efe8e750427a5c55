package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/storage/extent/extenttest"
)

func TestCondemnedVolumeReservesSpaceForItsRelocation(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		c.Write(2 << 20)
		c.Sleep(2 * time.Second)
		before := c.Servers[0].GetStatus(false)
		c.ChangeVolume(volume, func(entry *clustermap.Volume) { entry.State = clustermap.VolumeCondemned })
		c.Sleep(2 * time.Second)
		after := c.Servers[0].GetStatus(false)
		require.Equal(t, before.HeadroomBytes+before.UsedBytes, after.HeadroomBytes)
		require.Equal(t, before.FreeBytes-before.UsedBytes, after.FreeBytes)
	})
}

func TestHeadroomHoldsFourOfTheLargestVolumes(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		c.Servers[0].Device.SetCapacity(2 << 40)
		volume := c.AddVolume(0, 1)
		c.Sleep(2 * time.Second)
		require.EqualValues(t, 1<<30, c.Servers[0].GetStatus(false).HeadroomBytes)
		c.ChangeVolume(volume, func(entry *clustermap.Volume) { entry.CapacityBytes = 16 << 30 })
		c.Sleep(2 * time.Second)
		require.EqualValues(t, 64<<30, c.Servers[0].GetStatus(false).HeadroomBytes)
	})
}

func TestFullServerDoesNotFillItsPartnerWithRetries(t *testing.T) {
	extenttest.Run(t, 2, 2, func(c *extenttest.Cluster) {
		const size = 100 << 10
		c.AddVolume(0, 1)
		c.Servers[0].Device.SetCapacity(0)
		c.Sleep(2 * time.Second)
		_, err := c.TryWrite(size)
		require.Error(t, err)
		require.Less(t, c.Servers[1].GetStatistics().UsedBytes, int64(12*size))
	})
}
