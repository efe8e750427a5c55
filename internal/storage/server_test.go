package storage_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
	"tenure/internal/storage/storagetest"
)

func createAppend(c *extenttest.Cluster, volume clustermap.VolumeID, index int64) *storagerpc.AppendRequest {
	address := record.Address{Volume: volume, Extent: 7, Index: index}
	records := c.GenerateData(record.Size)
	record.PutChecksums(records, address)
	return &storagerpc.AppendRequest{Attachment: rpc.Attachment{Data: buffer.Wrap(records)}, Address: address, MapVersion: c.Maps.GetMap().Version}
}

func sendAppend(c *extenttest.Cluster, server *extenttest.Server, request *storagerpc.AppendRequest) error {
	_, err := storagerpc.Append.Call(c.Gateway.GetEndpoint(), simulator.GetDefaultPeer(server.Name), 5*time.Second, request)
	return err
}

func setSyncHook(server *extenttest.Server, hook func() error) {
	server.Hook = func(operation storagetest.Operation) error {
		if operation == storagetest.OperationSync {
			return hook()
		}
		return nil
	}
}

func TestServerRejectsMalformedRequests(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		volume, server := c.AddVolume(0, 1), c.Servers[0]
		for _, edit := range []func(*storagerpc.AppendRequest){
			func(request *storagerpc.AppendRequest) { request.Data.Bytes[9] ^= 1 },
			func(request *storagerpc.AppendRequest) { request.Data.Bytes = append(request.Data.Bytes, 0) },
			func(request *storagerpc.AppendRequest) { request.Data = nil },
			func(request *storagerpc.AppendRequest) { request.Address.Index++ },
		} {
			request := createAppend(c, volume, 0)
			edit(request)
			require.ErrorIs(t, sendAppend(c, server, request), storagerpc.ErrBadRequest)
		}
		require.ErrorIs(t, sendAppend(c, server, createAppend(c, volume, -1)), storagerpc.ErrBadRequest)
		require.ErrorIs(t, sendAppend(c, server, createAppend(c, volume, record.MaxIndex)), storagerpc.ErrBadRequest)
		require.ErrorIs(t, sendAppend(c, server, createAppend(c, volume+1, 0)), storagerpc.ErrUnknownVolume)
		for _, count := range []int64{-1, 0, storagerpc.MaxRecordCount + 1} {
			_, err := storagerpc.Read.Call(c.Gateway.GetEndpoint(), simulator.GetDefaultPeer(server.Name), time.Second, &storagerpc.ReadRequest{Address: record.Address{Volume: volume}, RecordCount: count})
			require.ErrorIs(t, err, storagerpc.ErrBadRequest)
		}
	})
}

func TestFailedSyncSealsReplica(t *testing.T) {
	extenttest.Run(t, 2, 2, func(c *extenttest.Cluster) {
		volume, server := c.AddVolume(0, 1), c.Servers[0]
		setSyncHook(server, func() error {
			server.Process.Sleep(100 * time.Millisecond)
			server.Hook = nil
			return syscall.EIO
		})
		require.NoError(t, sched.RunParallel(c.Gateway, 3, 3, func(index int) error {
			c.Sleep(time.Duration(index) * 10 * time.Millisecond)
			require.Error(t, sendAppend(c, server, createAppend(c, volume, int64(index))))
			return nil
		}))
		require.ErrorIs(t, sendAppend(c, server, createAppend(c, volume, 0)), storagerpc.ErrSealed)
		require.Equal(t, storagerpc.VolumeStatus{ID: volume, Sealed: true, CaughtUp: true}, server.GetVolumeStatus(volume))
	})
}

func TestSealWaitsForAppendsInProgress(t *testing.T) {
	extenttest.Run(t, 3, 2, func(c *extenttest.Cluster) {
		volume, server := c.AddVolume(0, 1), c.Servers[0]
		setSyncHook(server, func() error { server.Process.Sleep(200 * time.Millisecond); return nil })
		c.Gateway.Go(func() { require.NoError(t, sendAppend(c, server, createAppend(c, volume, 5))) })
		c.Sleep(50 * time.Millisecond)
		reply, err := storagerpc.Seal.Call(c.Gateway.GetEndpoint(), simulator.GetDefaultPeer(server.Name), time.Second, &storagerpc.SealRequest{Volume: volume})
		require.NoError(t, err)
		require.Equal(t, &storagerpc.SealReply{Assigned: true, CaughtUp: true, Ranges: []record.Range{{Extent: 7, Start: 5, End: 6}}}, reply)
		require.ErrorIs(t, sendAppend(c, server, createAppend(c, volume, 6)), storagerpc.ErrSealed)
	})
}

func TestFullVolumeAcceptsBoundedExcess(t *testing.T) {
	extenttest.Run(t, 4, 2, func(c *extenttest.Cluster) {
		volume, server := c.AddVolume(0, 1), c.Servers[0]
		c.ChangeVolume(volume, func(entry *clustermap.Volume) { entry.CapacityBytes = 2 * record.Size })
		for index := range int64(8) {
			require.NoError(t, sendAppend(c, server, createAppend(c, volume, index)))
			require.Equal(t, index >= 1, server.GetVolumeStatus(volume).Full)
		}
		require.ErrorIs(t, sendAppend(c, server, createAppend(c, volume, 8)), storagerpc.ErrSealed)
	})
}

func TestFullDiskRefusesAppendsUntilSpaceIsFreed(t *testing.T) {
	extenttest.Run(t, 5, 2, func(c *extenttest.Cluster) {
		server := c.Servers[0]
		c.ServerOptions.MaxUsedBytes, c.ServerOptions.MinHeadroomBytes, c.ServerOptions.HeadroomVolumeCount = 3*record.Size, 0, 0
		c.StartServer(server)
		first, second := c.AddVolume(0, 1), c.AddVolume(0, 1)
		for range 3 {
			require.NoError(t, sendAppend(c, server, createAppend(c, first, int64(server.GetStatistics().AppendCount))))
		}
		c.Sleep(2 * time.Second)
		require.ErrorIs(t, sendAppend(c, server, createAppend(c, second, 0)), storagerpc.ErrDiskFull)
		require.Zero(t, server.GetStatus(false).FreeBytes)
		c.RemoveVolume(first)
		c.RequireSoon("space is free", func() bool { return server.GetStatus(false).FreeBytes == 3*record.Size })
		require.NoError(t, sendAppend(c, server, createAppend(c, second, 0)))
	})
}

func TestAppendQueueIsBounded(t *testing.T) {
	extenttest.Run(t, 6, 2, func(c *extenttest.Cluster) {
		server := c.Servers[0]
		c.ServerOptions.MaxQueuedBytes = record.Size
		c.StartServer(server)
		volume := c.AddVolume(0, 1)
		setSyncHook(server, func() error { server.Process.Sleep(time.Second); return nil })
		c.Gateway.Go(func() { require.NoError(t, sendAppend(c, server, createAppend(c, volume, 0))) })
		c.Sleep(50 * time.Millisecond)
		require.ErrorIs(t, sendAppend(c, server, createAppend(c, volume, 1)), rpc.ErrOverloaded)
		c.Sleep(time.Second)
		require.NoError(t, sendAppend(c, server, createAppend(c, volume, 1)))
	})
}

func TestExpiredRequestsDoNotReachTheDisk(t *testing.T) {
	extenttest.Run(t, 6, 2, func(c *extenttest.Cluster) {
		server := c.Servers[0]
		c.ServerOptions.MaxConcurrentReads = 1
		c.StartServer(server)
		volume := c.AddVolume(0, 1)
		require.NoError(t, sendAppend(c, server, createAppend(c, volume, 0)))
		server.Hook = func(storagetest.Operation) error { server.Process.Sleep(200 * time.Millisecond); return nil }
		endpoint, peer := c.Gateway.GetEndpoint(), simulator.GetDefaultPeer(server.Name)
		for index := range int64(2) { // The second of each kind waits for the first beyond its timeout.
			request := createAppend(c, volume, 1+index)
			storagerpc.Append.Send(endpoint, peer, 100*time.Millisecond, request, func(*storagerpc.AppendReply, error) {})
			storagerpc.Read.Send(endpoint, peer, 100*time.Millisecond, &storagerpc.ReadRequest{Address: request.Address.Add(-1 - index), RecordCount: 1}, func(*storagerpc.ReadReply, error) {})
			c.Sleep(10 * time.Millisecond)
		}
		c.Sleep(time.Second)
		require.True(t, server.Device.HasRecord(createAppend(c, volume, 1).Address))
		require.False(t, server.Device.HasRecord(createAppend(c, volume, 2).Address))
		require.NoError(t, sendAppend(c, server, createAppend(c, volume, 3)), "a dropped append must not seal the replica")
	})
}

func TestScrubRepairsUnreadRecords(t *testing.T) {
	extenttest.Run(t, 7, 2, func(c *extenttest.Cluster) {
		c.ServerOptions.MaxOpenFiles = 1
		c.StartServer(c.Servers[1])
		c.AddVolume(0, 1)
		c.AddVolume(0, 1)
		for range 10 {
			c.Write(300 << 10)
		}
		for range 5 {
			c.Servers[1].Device.CorruptRecord(c.Gateway.Random)
		}
		require.False(t, c.HasAllCopies(c.Bodies...))
		c.Sleep(c.ServerOptions.ScrubDelay + 5*time.Second)
		require.True(t, c.HasAllCopies(c.Bodies...))
		require.Zero(t, c.Servers[1].GetStatistics().DamagedVolumes)
	})
}

func TestPrewritingOverwritesNoRecord(t *testing.T) {
	extenttest.Run(t, 8, 2, func(c *extenttest.Cluster) {
		const recordCount = 300
		volume, server := c.AddVolume(0, 1), c.Servers[0]
		require.NoError(t, sched.RunParallel(c.Gateway, recordCount, 20, func(index int) error {
			c.Sleep(c.DrawDuration(0, 30*time.Millisecond)) // The appends arrive out of order.
			return sendAppend(c, server, createAppend(c, volume, int64(index)))
		}))
		for index := range int64(recordCount) {
			require.True(t, server.Device.HasRecord(record.Address{Volume: volume, Extent: 7, Index: index}), "index=%d", index)
		}
		extents, err := server.Device.Mount(nil).ListExtents(volume)
		require.NoError(t, err)
		require.Greater(t, extents[0].SizeBytes, int64(recordCount*record.Size))
		require.LessOrEqual(t, extents[0].SizeBytes, recordCount*record.Size+c.ServerOptions.PrewriteBytes)
	})
}
