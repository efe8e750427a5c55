package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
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

func TestRepairOfOneRecordFindsTheRestOfADeletedFile(t *testing.T) {
	extenttest.Run(t, 3, 2, func(c *extenttest.Cluster) {
		server := c.Servers[0]
		c.ServerOptions.MaxOpenFiles, c.ServerOptions.ScrubDelay = 1, time.Hour
		c.StartServer(server)
		for range 3 {
			volume := c.AddVolume(0, 1)
			writeMiddleRecord(c)
			c.SealVolume(volume)
		}
		c.Sleep(5 * time.Second)
		server.Device.DeleteFiles()
		c.Sleep(30 * time.Second) // The probe reads one record each second.
		require.True(t, c.HasTwoCopies(c.Bodies...))
	})
}

func TestDamageIsSavedWhileThePartnerIsSilent(t *testing.T) {
	extenttest.Run(t, 4, 2, func(c *extenttest.Cluster) {
		const volumeCount = 20
		server := c.Servers[0]
		var addresses []record.Address
		for range volumeCount {
			volume := c.AddVolume(0, 1)
			addresses = append(addresses, writeMiddleRecord(c))
			c.SealVolume(volume)
		}
		c.Sleep(5 * time.Second)
		c.Servers[1].Process.Pause()
		for _, address := range addresses {
			server.Device.EraseRecord(address)
			_, err := storagerpc.Read.Call(c.Gateway.GetEndpoint(), simulator.GetDefaultPeer(server.Name), time.Second, &storagerpc.ReadRequest{Address: address, RecordCount: 1})
			require.ErrorIs(t, err, storagerpc.ErrDamaged)
		}
		c.Sleep(100 * time.Millisecond)
		c.StartServer(server)
		c.Sleep(100 * time.Millisecond)
		require.EqualValues(t, volumeCount, server.GetStatistics().DamagedVolumes)
	})
}
