package backend_test

import (
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

func TestBatchLeavesTheLivenessLaneOnlyWhilePutsAreSlow(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 0, func(c *testCluster) {
		var lane rpc.Lane
		c.SetRequestObserver(func(message simulator.Message) {
			if message.Source == c.clientProcess && message.Method == rpc.MethodID(crc32.ChecksumIEEE([]byte("backend.put"))) {
				lane = message.Lane
			}
		})
		for index, step := range []struct {
			pause, delay time.Duration
			byteCount    int
			expected     rpc.Lane
		}{
			{0, 0, 4000, rpc.LaneLiveness},
			{0, 100 * time.Millisecond, 4000, rpc.LaneLiveness},
			{0, 100 * time.Millisecond, 100, rpc.LaneLiveness},
			{0, 800 * time.Millisecond, 4000, rpc.LaneInteractive},
			{0, 100 * time.Millisecond, 4000, rpc.LaneInteractive}, // Bug 790: the slowest puts returned to the lane of the lease.
			{0, 0, 4000, rpc.LaneInteractive},
			{time.Second, 0, 4000, rpc.LaneInteractive},
			{time.Second, 0, 4000, rpc.LaneLiveness},
		} {
			c.Sleep(step.pause)
			restore := c.DegradeLinks(simulator.Degradation{Source: "client", Delay: step.delay})
			require.NoError(t, c.client.Put(logPartition, fmt.Sprint("log/", index), make([]byte, step.byteCount)))
			require.Equal(t, step.expected, lane, "index=%d", index)
			restore()
		}
	})
}
