package storage_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/knownissue"
	"tenure/internal/storage/extent"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/storagerpc"
	"tenure/internal/storage/storagetest"
)

func TestDownloadKeepsRemovedVolumesUntilItEnds(t *testing.T) {
	extenttest.Run(t, 1, 4, func(c *extenttest.Cluster) {
		c.ConfigureClient(func(options *extent.Options) { options.MaxPieceBytes = 1 << 20 })
		first, second := c.AddVolume(0, 1), c.AddVolume(2, 3)
		body := c.Write(12 << 20)
		reader, err := c.Client.Open(body.Pieces, 0, int64(len(body.Data)))
		require.NoError(t, err)
		c.Sleep(10 * time.Millisecond)
		c.RemoveVolume(first)
		c.RemoveVolume(second)
		c.Sleep(5 * storagerpc.ReadLeaseDuration)
		data, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(body.Data, data))

		require.NoError(t, reader.Close())
		_, err = c.Client.Open(body.Pieces, 0, int64(len(body.Data)))
		require.ErrorIs(t, err, extent.ErrGone)
		c.Sleep(storagerpc.ReadLeaseDuration + time.Second)
		for _, server := range c.Servers {
			require.Zero(t, server.GetStatistics().Volumes)
		}
	})
}

func TestDownloadOfARemovedVolumeOutlastsRestartsOfBothServers(t *testing.T) {
	extenttest.Run(t, 2, 2, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		body := c.Write(12 << 20)
		reader, err := c.Client.Open(body.Pieces, 0, int64(len(body.Data)))
		require.NoError(t, err)
		c.Sleep(10 * time.Millisecond)
		c.RemoveVolume(volume)
		for _, server := range slices.Repeat(c.Servers, 2) {
			c.Sleep(c.DrawDuration(0, 2*storagerpc.ReadLeaseDuration))
			c.StartServer(server)
		}
		c.Sleep(2 * storagerpc.ReadLeaseDuration)
		data, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(body.Data, data))
		require.NoError(t, reader.Close())
		c.RequireSoon("the replicas are deleted", func() bool { return countReplicas(c) == 0 })
	})
}

// openRemovedBody starts a gateway's download, and removes its volume from the map.
func openRemovedBody(t *testing.T, c *extenttest.Cluster) (extenttest.Body, io.ReadCloser) {
	c.ConfigureClient(func(options *extent.Options) { options.LeaseHolderName = "gateway" })
	volume := c.AddVolume(0, 1)
	body := c.Write(12 << 20)
	reader, err := c.Client.Open(body.Pieces, 0, int64(len(body.Data)))
	require.NoError(t, err)
	c.Sleep(10 * time.Millisecond)
	c.RemoveVolume(volume)
	return body, reader
}

func countReplicas(c *extenttest.Cluster) int64 {
	return c.Servers[0].GetStatistics().Volumes + c.Servers[1].GetStatistics().Volumes
}

// readAfterPause pauses the gateway for pause, and then reads the rest of body from reader.
func readAfterPause(t *testing.T, c *extenttest.Cluster, pause time.Duration, body extenttest.Body, reader io.Reader) error {
	c.Gateway.Pause()
	c.Sleep(pause)
	c.Gateway.Resume()
	data, err := io.ReadAll(reader)
	require.True(t, bytes.HasPrefix(body.Data, data) && (err != nil || len(data) == len(body.Data)))
	return err
}

func TestDownloadOfARemovedVolumeOutlastsAPauseOfItsGateway(t *testing.T) {
	extenttest.Run(t, 3, 2, func(c *extenttest.Cluster) {
		body, reader := openRemovedBody(t, c)
		require.NoError(t, readAfterPause(t, c, storagerpc.MaxReadLeaseDuration-time.Second, body, reader))
		require.NoError(t, reader.Close())
		c.Sleep(storagerpc.ReadLeaseDuration + time.Second)
		require.Zero(t, countReplicas(c), "a download that has ended holds nothing")
	})
}

func TestHoldsOfADeadGatewayEnd(t *testing.T) {
	for _, isSpaceShort := range []bool{false, true} {
		extenttest.Run(t, 4, 2, func(c *extenttest.Cluster) {
			openRemovedBody(t, c)
			c.Gateway.Crash()
			duration := storagerpc.MaxReadLeaseDuration
			if isSpaceShort {
				duration = storagerpc.ReadLeaseDuration
				for _, server := range c.Servers {
					server.Device.SetCapacity(server.GetStatistics().UsedBytes * 5 / 4)
				}
			}
			c.Sleep(duration + time.Second)
			require.Zero(t, countReplicas(c))
		})
	}
}

func TestDownloadOfARemovedVolumeOutlastsAnyPauseOfItsGateway(t *testing.T) {
	var violation error
	extenttest.Run(t, 5, 2, func(c *extenttest.Cluster) {
		body, reader := openRemovedBody(t, c)
		violation = readAfterPause(t, c, storagerpc.MaxReadLeaseDuration+time.Second, body, reader)
	})
	knownissue.Check(t, 67, violation)
}

func TestDownloadHoldsTheSegmentsThatItHasRequestedAhead(t *testing.T) {
	extenttest.Run(t, 6, 2, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		body, readCount := c.Write(3<<20), 0
		for _, server := range c.Servers {
			server.Hook = func(operation storagetest.Operation) error {
				if operation == storagetest.OperationRead && server.GetStatistics().ReadCount > 0 {
					if readCount++; readCount == 3 {
						server.Process.Sleep(5 * time.Second) // The call times out, and is repeated once the client has read that far.
					}
				}
				return nil
			}
		}
		reader, err := c.Client.Open(body.Pieces, 0, int64(len(body.Data)))
		require.NoError(t, err)
		c.Sleep(10 * time.Millisecond)
		c.RemoveVolume(volume)
		c.Sleep(2 * storagerpc.ReadLeaseDuration)
		data, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(body.Data, data))
	})
}

// A drain ends once its server reports no volume.
func TestServerReportsARemovedVolumeUntilItsDownloadEnds(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		_, reader := openRemovedBody(t, c)
		c.Sleep(2 * storagerpc.ReadLeaseDuration)
		for _, server := range c.Servers {
			require.Equal(t, 1, server.GetStatus(false).ListedVolumeCount)
		}
		require.NoError(t, reader.Close())
		c.Sleep(2 * storagerpc.ReadLeaseDuration)
		for _, server := range c.Servers {
			require.Zero(t, server.GetStatus(false).ListedVolumeCount)
		}
	})
}

func TestDownloadOfARemovedVolumeFollowsItsServersToNewAddresses(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		body, servers := c.Write(12<<20), c.Maps.GetMap().StorageServers
		reader, err := c.Client.Open(body.Pieces, 0, int64(len(body.Data)))
		require.NoError(t, err)
		c.PublishMap(func(next *clustermap.Map) {
			next.StorageServers = slices.Clone(servers)
			for index := range next.StorageServers {
				next.StorageServers[index].Address += "-former"
			}
		})
		c.Sleep(2 * time.Second)
		c.RemoveVolume(volume)
		c.PublishMap(func(next *clustermap.Map) { next.StorageServers = servers })
		c.Sleep(2 * storagerpc.ReadLeaseDuration)
		require.NoError(t, readAfterPause(t, c, 0, body, reader))
	})
}

// Repair copies only the volumes that the map lists.
func TestDownloadOfARemovedVolumeOutlastsTheReplacementOfBothDisks(t *testing.T) {
	var violation error
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		body, reader := openRemovedBody(t, c)
		for _, server := range c.Servers {
			server.Device.Wipe()
			c.StartServer(server)
			c.Sleep(2 * storagerpc.ReadLeaseDuration)
		}
		violation = readAfterPause(t, c, 0, body, reader)
	})
	knownissue.Check(t, 67, violation)
}

// The servers miss two maps and every hold, as during a partition. No gateway renews a hold afterwards.
func TestServerThatMissedMapsWaitsForHoldsBeforeItDeletesAVolume(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		c.Write(1 << 20)
		c.Sleep(storagerpc.ReadLeaseDuration)
		c.PublishMap(func(next *clustermap.Map) {
			next.Version++
			next.Volumes = next.Volumes.RemoveVolume(volume)
		})
		c.Sleep(storagerpc.ReadLeaseDuration - time.Second)
		require.EqualValues(t, 2, countReplicas(c))
		c.PublishMap(func(next *clustermap.Map) { next.Version++ })
		c.Sleep(2 * time.Second)
		require.Zero(t, countReplicas(c), "a second partition has extended the hold")
	})
}

// The first server reads the map, and receives no hold.
func TestDownloadWithOneHeldReplicaOutlastsARestartOfItsServer(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		body := c.Write(12 << 20)
		c.Sleep(storagerpc.ReadLeaseDuration)
		c.BlockLink(c.Gateway.GetName(), c.Servers[0].Process.GetName())
		c.BlockLink(c.Servers[1].Process.GetName(), c.Servers[0].Process.GetName())
		reader, err := c.Client.Open(body.Pieces, 0, int64(len(body.Data)))
		require.NoError(t, err)
		c.Sleep(time.Second)
		c.RemoveVolume(volume)
		c.Sleep(time.Second)
		c.UnblockLink(c.Gateway.GetName(), c.Servers[0].Process.GetName())
		c.Sleep(storagerpc.ReadLeaseDuration)
		require.EqualValues(t, 1, countReplicas(c))
		c.Servers[1].Process.Crash()
		c.Go(func() {
			c.Sleep(2 * time.Second)
			c.StartServer(c.Servers[1])
		})
		prefix, err := io.ReadAll(reader)
		require.ErrorIs(t, err, extent.ErrGone, "the gateway must ask for a newer pointer before it waits")
		resumable, isResumable := reader.(interface{ ResumeRead() bool })
		require.True(t, isResumable && resumable.ResumeRead())
		require.NoError(t, readAfterPause(t, c, 0, body, io.MultiReader(bytes.NewReader(prefix), reader)))
	})
}
