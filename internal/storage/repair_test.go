package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
	"tenure/internal/storage/storagetest"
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
		require.True(t, c.HasAllCopies(c.Bodies...))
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
		require.True(t, c.HasAllCopies(c.Bodies...))
	})
}

func TestDamageIsSavedWhileThePartnerIsSilent(t *testing.T) {
	extenttest.Run(t, 4, 2, func(c *extenttest.Cluster) {
		const volumeCount = 20
		server, addresses := c.Servers[0], writeSealedVolumes(c, volumeCount, 1)
		c.Servers[1].Process.Pause()
		for _, address := range addresses {
			eraseAndRead(t, c, server, address)
		}
		c.Sleep(100 * time.Millisecond)
		c.StartServer(server)
		c.Sleep(100 * time.Millisecond)
		require.EqualValues(t, volumeCount, server.GetStatistics().DamagedVolumes)
	})
}

// In half of the seeds or more, the loss is found and repaired even if the write misses it.
func TestWriteFindsTheRestOfADeletedFileThatWasNotOpen(t *testing.T) {
	for seed := range uint64(20) {
		writeAfterFilesAreDeleted(t, seed)
	}
}

func writeAfterFilesAreDeleted(t *testing.T, seed uint64) {
	extenttest.Run(t, seed, 2, func(c *extenttest.Cluster) {
		server := c.Servers[0]
		c.ServerOptions.MaxOpenFiles, c.ServerOptions.ScrubDelay = 0, time.Hour
		c.StartServer(server)
		c.AddVolume(0, 1)
		c.Write(100)
		c.AddVolume(0, 1)
		for range 2000 {
			c.Write(100)
		}
		server.Device.DeleteFiles()
		for range 20 {
			_, _ = c.TryWrite(100) // It fails once both volumes are sealed.
		}
		c.Sleep(5 * time.Second)
		require.True(t, c.HasAllCopies(c.Bodies...))
	})
}

// eraseAndRead makes server find that the record at address is damaged.
func eraseAndRead(t *testing.T, c *extenttest.Cluster, server *extenttest.Server, address record.Address) {
	server.Device.EraseRecord(address)
	_, err := storagerpc.Read.Call(c.Gateway.GetEndpoint(), simulator.GetDefaultPeer(server.Name), time.Second, &storagerpc.ReadRequest{Address: address, RecordCount: 1})
	require.ErrorIs(t, err, storagerpc.ErrDamaged)
}

// writeSealedVolumes returns a record of each of count new volumes on the first server and on partner.
func writeSealedVolumes(c *extenttest.Cluster, count, partner int) (addresses []record.Address) {
	for range count {
		volume := c.AddVolume(0, partner)
		addresses = append(addresses, writeMiddleRecord(c))
		c.SealVolume(volume)
	}
	c.Sleep(5 * time.Second)
	return addresses
}

func TestRepairStartsWhileReadsKeepFindingDamage(t *testing.T) {
	extenttest.Run(t, 6, 2, func(c *extenttest.Cluster) {
		server, first := c.Servers[0], writeSealedVolumes(c, 1, 1)[0]
		server.Hook = func(operation storagetest.Operation) error {
			if operation == storagetest.OperationMetadata {
				server.Process.Sleep(50 * time.Millisecond)
			}
			return nil
		}
		for offset := range int64(50) {
			eraseAndRead(t, c, server, first.Add(offset))
			c.Sleep(20 * time.Millisecond)
		}
		require.True(t, server.Device.HasRecord(first))
	})
}

func TestFailedPartnerDelaysNoRepairFromAnother(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*extenttest.Server)
		timeout     time.Duration
	}{
		"silent": {func(partner *extenttest.Server) { partner.Process.Pause() }, 4 * time.Second},
		"stalled disk": {func(partner *extenttest.Server) {
			partner.Hook = func(storagetest.Operation) error { partner.Process.Sleep(time.Hour); return nil }
		}, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			extenttest.Run(t, 7, 3, func(c *extenttest.Cluster) {
				server, repairable := c.Servers[0], writeSealedVolumes(c, 1, 1)[0]
				unrepairable := writeSealedVolumes(c, 20, 2)
				test.injectFault(c.Servers[2])
				for _, address := range append(unrepairable, repairable) {
					eraseAndRead(t, c, server, address)
				}
				c.Sleep(test.timeout)
				require.True(t, server.Device.HasRecord(repairable))
			})
		})
	}
}
