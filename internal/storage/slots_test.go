package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/storagerpc"
)

// abandonSlots has another process request count slots of each server in each direction, and release none.
func abandonSlots(c *extenttest.Cluster, count int) {
	endpoint := c.StartProcess("other").GetEndpoint()
	for _, server := range c.Servers {
		for index := range 2 * count {
			request := &storagerpc.SlotRequest{ID: uint64(index), ClientID: 1, IsRead: index < count, RecordCount: 256}
			storagerpc.AcquireSlot.Send(endpoint, simulator.GetDefaultPeer(server.Name), 10*time.Second, request, func(*rpc.Empty, error) {})
		}
	}
	c.Sleep(10 * time.Millisecond)
}

func TestSlotsOfAnotherGatewayDelayTransfersOnlyIfTheyAreManyAndBriefly(t *testing.T) {
	for _, test := range []struct {
		abandonedCount           int
		minDuration, maxDuration time.Duration
	}{{4, 0, 100 * time.Millisecond}, {100, time.Second, 5 * time.Second}} {
		for _, isRead := range []bool{false, true} {
			extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
				const bodyBytes = 32 << 20
				c.AddVolume(0, 1)
				body := c.Write(bodyBytes)
				abandonSlots(c, test.abandonedCount)
				startedAt := c.Now()
				if isRead {
					_, err := c.Read(body.Pieces, 0, bodyBytes)
					require.NoError(t, err)
				} else {
					c.Write(bodyBytes)
				}
				duration := c.Now() - startedAt
				require.True(t, test.minDuration <= duration && duration <= test.maxDuration, "%+v is_read=%t duration=%v", test, isRead, duration)
			})
		}
	}
}

func TestServerRejectsASlotOfAnInvalidSize(t *testing.T) {
	extenttest.Run(t, 2, 2, func(c *extenttest.Cluster) {
		for _, count := range []int64{-1, 0, storagerpc.MaxRecordCount + 1} {
			_, err := storagerpc.AcquireSlot.Call(c.Gateway.GetEndpoint(), simulator.GetDefaultPeer(c.Servers[0].Name), time.Second, &storagerpc.SlotRequest{RecordCount: count})
			require.ErrorIs(t, err, storagerpc.ErrBadRequest)
		}
	})
}
