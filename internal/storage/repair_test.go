package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/record"
)

// writeMiddleRecord returns a record in the middle of an extent, whose absence no file size shows.
func writeMiddleRecord(c *extenttest.Cluster) record.Address {
	piece := c.Write(200 * record.PayloadSize).Pieces[0]
	return record.Address{Volume: piece.Volume, Extent: piece.Extent, Index: piece.Offset/record.PayloadSize + 100}
}

func TestMissingRecordIsStillReportedAfterARestart(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		volume, holder, refilled := c.AddVolume(0, 1), c.Servers[0], c.Servers[1]
		address := writeMiddleRecord(c)
		holder.Device.SetStuckBit(address, true)
		refilled.Device.Wipe()
		c.StartServer(refilled)
		c.Sleep(time.Second)
		holder.Process.Crash()
		c.StartServer(refilled)
		c.Sleep(100 * time.Millisecond)
		status := refilled.GetVolumeStatus(volume)
		require.True(t, status.CaughtUp && status.Damaged, "%+v", status)

		holder.Device.SetStuckBit(address, false)
		c.StartServer(holder)
		waitUntilCaughtUp(c)
		require.True(t, c.HasTwoCopies(c.Bodies...))
	})
}

func TestReadReportsARecordThatAScanTookForAHole(t *testing.T) {
	extenttest.Run(t, 2, 2, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		address := writeMiddleRecord(c)
		for _, server := range c.Servers {
			server.Process.Crash()
			server.Device.EraseRecord(address)
		}
		for _, server := range c.Servers {
			c.StartServer(server)
		}
		waitUntilCaughtUp(c)
		_, err := c.Read(c.Bodies[0].Pieces, 0, len(c.Bodies[0].Data))
		require.Error(t, err)
		c.Sleep(5 * time.Second)
		for _, server := range c.Servers {
			require.True(t, server.GetVolumeStatus(volume).HasLostRecords, server.Name)
		}
	})
}
