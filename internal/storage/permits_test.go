package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/extent"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/storagerpc"
	"tenure/internal/storage/storagetest"
)

// abandonPermits has another process request count permits of each server in each direction, and release none.
func abandonPermits(c *extenttest.Cluster, count int) {
	endpoint := c.StartProcess("other").GetEndpoint()
	for _, server := range c.Servers {
		for index := range 2 * count {
			request := &storagerpc.PermitRequest{ID: uint64(index), ClientID: 1, IsRead: index < count, RecordCount: 256}
			storagerpc.AcquirePermit.Send(endpoint, simulator.GetDefaultPeer(server.Name), 10*time.Second, request, func(*rpc.Empty, error) {})
		}
	}
	c.Sleep(10 * time.Millisecond)
}

// measureTransfer returns how long c.Client needs to write body again, or to read it if isRead is set.
func measureTransfer(t *testing.T, c *extenttest.Cluster, body extenttest.Body, isRead bool) time.Duration {
	startedAt := c.Now()
	if isRead {
		_, err := c.Read(body.Pieces, 0, len(body.Data))
		require.NoError(t, err)
	} else {
		c.Write(len(body.Data))
	}
	return c.Now() - startedAt
}

// The holders of the permits may be dead, or behind a slow link. The client has just used the servers, or has been idle.
func TestSlotsOfOtherGatewaysDoNotDelayFastTransfers(t *testing.T) {
	for _, abandonedCount := range []int{4, 100} {
		for _, idleTime := range []time.Duration{0, time.Minute} {
			for _, isRead := range []bool{false, true} {
				extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
					c.AddVolume(0, 1)
					body := c.Write(32 << 20)
					c.Sleep(idleTime)
					abandonPermits(c, abandonedCount)
					require.Less(t, measureTransfer(t, c, body, isRead), 100*time.Millisecond, "abandoned_count=%d idle_time=%v is_read=%t", abandonedCount, idleTime, isRead)
				})
			}
		}
	}
}

// startUsingPermits has c.Client do one transfer of a MiB of body for which slowServers need over 2 s.
func startUsingPermits(t *testing.T, c *extenttest.Cluster, slowServers []*extenttest.Server, body extenttest.Body, isRead bool) {
	for _, server := range slowServers {
		server.Hook = func(operation storagetest.Operation) error {
			if operation == storagetest.OperationSync || operation == storagetest.OperationRead {
				server.Process.Sleep(2100 * time.Millisecond)
			}
			return nil
		}
	}
	measureTransfer(t, c, extenttest.Body{Data: body.Data[:1000<<10], Pieces: body.Pieces}, isRead)
	for _, server := range c.Servers {
		server.Hook = nil
	}
	c.Sleep(2800 * time.Millisecond) // The repeats of that transfer end.
}

func TestSlotsOfADeadGatewayDelaySlowTransfersBriefly(t *testing.T) {
	for _, isRead := range []bool{false, true} {
		extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
			c.AddVolume(0, 1)
			body := c.Write(8 << 20)
			startUsingPermits(t, c, c.Servers, body, isRead)
			c.DegradeLinks(simulator.Degradation{Source: c.Gateway.GetName(), Delay: 130 * time.Millisecond})
			abandonPermits(c, 100)
			duration := measureTransfer(t, c, body, isRead)
			require.True(t, time.Second <= duration && duration <= 5*time.Second, "is_read=%t duration=%v", isRead, duration)
		})
	}
}

func TestChunkLeavesTheOnlyServerWithAQueueForSlots(t *testing.T) {
	extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		c.AddVolume(1, 2)
		body, endpoint := c.Write(1<<20), c.StartProcess("other").GetEndpoint()
		for round := range uint64(20) {
			c.Sleep(time.Minute)
			startUsingPermits(t, c, c.Servers[:1], body, false)
			// Other clients hold every permit of the first server.
			for index := range uint64(10) {
				request := &storagerpc.PermitRequest{ID: 10*round + index, ClientID: index, RecordCount: 256}
				storagerpc.AcquirePermit.Send(endpoint, simulator.GetDefaultPeer(c.Servers[0].Name), time.Minute, request, func(*rpc.Empty, error) {})
			}
			c.Sleep(10 * time.Millisecond)
			startedAt := c.Now()
			c.Write(1 << 20)
			require.Less(t, c.Now()-startedAt, time.Second)
		}
	})
}

func TestServerRejectsASlotOfAnInvalidSize(t *testing.T) {
	extenttest.Run(t, 2, 2, func(c *extenttest.Cluster) {
		for _, count := range []int64{-1, 0, storagerpc.MaxRecordCount + 1} {
			request := &storagerpc.PermitRequest{RecordCount: count}
			_, err := storagerpc.AcquirePermit.Call(c.Gateway.GetEndpoint(), simulator.GetDefaultPeer(c.Servers[0].Name), time.Second, request)
			require.ErrorIs(t, err, storagerpc.ErrBadRequest)
		}
	})
}

func TestSlotsOfOtherGatewaysDoNotDelayABurstOfIdleOnes(t *testing.T) {
	const clientCount = 12
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		c.Write(1)
		abandonPermits(c, 100)
		startedAt := c.Now()
		require.NoError(t, sched.RunParallel(c.Gateway, clientCount, clientCount, func(int) error {
			c.ConfigureClient(func(*extent.Options) {})
			c.Write(1 << 20)
			return nil
		}))
		require.Less(t, c.Now()-startedAt, 100*time.Millisecond)
	})
}
