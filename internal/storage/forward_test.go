package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/buffer"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// forwardAppend sends request to the first server, for those with successorIndexes.
func forwardAppend(c *extenttest.Cluster, request *storagerpc.AppendRequest, successorIndexes ...int) (*storagerpc.ForwardedAppendReply, error) {
	forwarded := &storagerpc.ForwardedAppendRequest{Attachment: request.Attachment, Append: *request, SuccessorTimeout: 200 * time.Millisecond}
	for _, index := range successorIndexes {
		forwarded.Successors = append(forwarded.Successors, storagerpc.Successor(c.Servers[index].Process.GetPeer()))
	}
	return storagerpc.AppendAndForward.Call(c.Gateway.GetEndpoint(), c.Servers[0].Process.GetPeer(), time.Second, forwarded)
}

func TestForwarderReturnsTheResultOfEachReplica(t *testing.T) {
	extenttest.Run(t, 1, 4, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1, 2)
		c.Servers[1].Device.SetCapacity(0)
		c.Sleep(2 * time.Second)
		reply, err := forwardAppend(c, createAppend(c, volume, 0), 1, 2)
		require.NoError(t, err)
		require.NoError(t, reply.Results[0].GetError())
		require.ErrorIs(t, reply.Results[1].GetError(), storagerpc.ErrDiskFull)
		require.NoError(t, reply.Results[2].GetError())

		c.Servers[2].Process.Pause()
		reply, err = forwardAppend(c, createAppend(c, volume, 1), 2, 3)
		require.NoError(t, err)
		require.ErrorIs(t, reply.Results[1].GetError(), storagerpc.ErrNotForwarded)
		require.ErrorIs(t, reply.Results[2].GetError(), storagerpc.ErrUnknownVolume)
	})
}

func TestForwarderSendsNothingThatItRefuses(t *testing.T) {
	extenttest.Run(t, 1, 4, func(c *extenttest.Cluster) {
		volume, foreignVolume := c.AddVolume(0, 1), c.AddVolume(1, 2)
		c.SetRequestObserver(func(message simulator.Message) { require.NotEqual(t, storagerpc.Append.GetID(), message.Method) })
		corrupted := createAppend(c, volume, 0)
		corrupted.Data.Bytes[0]++
		_, err := forwardAppend(c, corrupted, 1)
		require.ErrorIs(t, err, storagerpc.ErrBadRequest)
		_, err = forwardAppend(c, &storagerpc.AppendRequest{}, 1)
		require.ErrorIs(t, err, storagerpc.ErrBadRequest)
		_, err = forwardAppend(c, createAppend(c, volume, 0), 1, 2, 3)
		require.ErrorIs(t, err, storagerpc.ErrBadRequest)
		_, err = forwardAppend(c, createAppend(c, foreignVolume, 0), 1)
		require.ErrorIs(t, err, storagerpc.ErrUnknownVolume)
	})
}

func TestMemoryOfAppendsThatWaitForSuccessorsIsBounded(t *testing.T) {
	const maxPendingCount = 4
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		c.ServerOptions.MaxQueuedBytes = 8 * maxPendingCount * int64(buffer.GetCapacity(record.Size))
		c.StartServer(c.Servers[0])
		volume, sentCount := c.AddVolume(0, 1), 0
		c.SetRequestObserver(func(message simulator.Message) {
			if message.Method == storagerpc.Append.GetID() {
				sentCount++
			}
		})
		c.Servers[1].Process.Pause()
		for index := range int64(3 * maxPendingCount) {
			c.Gateway.Go(func() {
				reply, err := forwardAppend(c, createAppend(c, volume, index), 1)
				require.NoError(t, err)
				require.ErrorIs(t, reply.Results[1].GetError(), storagerpc.ErrNotForwarded)
			})
		}
		c.Sleep(300 * time.Millisecond)
		require.Equal(t, maxPendingCount, sentCount)
		c.Servers[1].Process.Resume()
		c.Sleep(100 * time.Millisecond)
		reply, err := forwardAppend(c, createAppend(c, volume, 100), 1)
		require.NoError(t, err)
		require.NoError(t, reply.Results[1].GetError())
	})
}
