package backend_test

import (
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

// On a slow link, lists that waited behind batches made their server report that it does not reach the backend (bug 790).
func TestOnlyBatchesOfOnePacketShareTheLaneOfListsAndFenceGets(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 0, func(c *testCluster) {
		var lane rpc.Lane
		c.SetRequestObserver(func(message simulator.Message) {
			if message.Source == c.clientProcess && message.Method == rpc.MethodID(crc32.ChecksumIEEE([]byte("backend.put"))) {
				lane = message.Lane
			}
		})
		for byteCount, expected := range map[int]rpc.Lane{100: rpc.LaneLiveness, 4000: rpc.LaneCommit, 100_000: rpc.LaneCommit} {
			require.NoError(t, c.client.Put(logPartition, fmt.Sprint("log/", byteCount), make([]byte, byteCount)))
			require.Equal(t, expected, lane, "byteCount=%d", byteCount)
		}
	})
}
