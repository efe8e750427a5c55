package storage_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/knownissue"
	"tenure/internal/storage/extent"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/storagerpc"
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
		c.Sleep(5 * storagerpc.HoldDuration)
		data, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(body.Data, data))

		require.NoError(t, reader.Close())
		_, err = c.Client.Open(body.Pieces, 0, int64(len(body.Data)))
		require.ErrorIs(t, err, extent.ErrGone)
		c.Sleep(storagerpc.HoldDuration + time.Second)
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
			c.Sleep(c.DrawDuration(0, 2*storagerpc.HoldDuration))
			c.StartServer(server)
		}
		c.Sleep(2 * storagerpc.HoldDuration)
		data, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(body.Data, data))
		require.NoError(t, reader.Close())
		c.RequireSoon("the replicas are deleted", func() bool { return c.Servers[0].GetStatistics().Volumes+c.Servers[1].GetStatistics().Volumes == 0 })
	})
}

func TestDownloadOfARemovedVolumeOutlastsAPauseOfItsGateway(t *testing.T) {
	var violation error
	extenttest.Run(t, 3, 2, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		body := c.Write(12 << 20)
		reader, err := c.Client.Open(body.Pieces, 0, int64(len(body.Data)))
		require.NoError(t, err)
		c.Sleep(10 * time.Millisecond)
		c.RemoveVolume(volume)
		c.Gateway.Pause()
		c.Sleep(2 * storagerpc.HoldDuration)
		c.Gateway.Resume()
		var data []byte
		data, violation = io.ReadAll(reader)
		require.True(t, bytes.HasPrefix(body.Data, data))
	})
	knownissue.Check(t, 67, violation)
}
