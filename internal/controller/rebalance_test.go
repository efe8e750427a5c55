package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/controller"
)

func TestNewStorageServerReceivesItsShareUnderLoad(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		countMoves := func() int {
			return c.sumStatistics(func(statistics controller.Statistics) uint64 { return statistics.ReplicaMoveCount })
		}
		c.measureOutage(func() { c.Sleep(60 * time.Second) })
		require.Zero(t, countMoves(), "equal servers need no rebalance")
		require.Less(t, c.measureOutage(func() {
			c.startStorage("storage-3")
			c.Sleep(5 * time.Second)
		}), releaseLimit)
		c.Sleep(5 * time.Second)
		moveCount, status := countMoves(), c.getStatus()
		var meanBytes int64
		for _, server := range status.StorageServers {
			meanBytes += server.UsedBytes / 4
		}
		for _, server := range status.StorageServers {
			require.InEpsilon(t, meanBytes, server.UsedBytes, 0.2, server.Server.Name)
		}
		c.Sleep(30 * time.Second)
		require.Equal(t, moveCount, countMoves(), "the moves must end")
		c.requireCopiesOutside("", c.written)
	})
}
