package extent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/storagetest"
)

// exhaustHedgeBudget keeps the gateway's hedge budget for server empty.
func exhaustHedgeBudget(c *extenttest.Cluster, server *extenttest.Server) {
	health := c.Gateway.GetEndpoint().GetHealth(simulator.GetDefaultPeer(server.Name))
	c.Gateway.Go(func() {
		for ; ; c.Gateway.Sleep(time.Millisecond) {
			for health.TryHedge() {
				continue
			}
		}
	})
	c.Sleep(time.Millisecond)
}

// A delay of 200 ms makes a call overdue, and is too short to count as a stall.
func TestHedgesStayWithinTheirBudget(t *testing.T) {
	for name, delayed := range map[string]storagetest.Operation{"write": storagetest.OperationSync, "read": storagetest.OperationRead} {
		for _, hasBudget := range []bool{true, false} {
			extenttest.Run(t, 13, 3, func(c *extenttest.Cluster) {
				addAllPairs(c)
				for range 10 {
					c.Write(10)
				}
				if !hasBudget {
					exhaustHedgeBudget(c, c.Servers[0])
				}
				delayDisk(c.Servers[0], delayed, func() time.Duration { return 200 * time.Millisecond })
				for index := range 10 {
					if delayed == storagetest.OperationSync {
						c.Write(10)
					} else {
						_, err := c.Read(c.Bodies[index].Pieces, 0, 10)
						require.NoError(t, err)
					}
				}
				statistics := c.Client.GetStatistics()
				require.Equal(t, hasBudget, statistics.AppendRetryCount+statistics.ReadRetryCount > 0, "%s, hasBudget=%t", name, hasBudget)
			})
		}
	}
}

func TestWriteTriesFewVolumesWhileAllServersAreSlow(t *testing.T) {
	extenttest.Run(t, 13, 90, func(c *extenttest.Cluster) {
		for index, server := range c.Servers {
			c.AddVolume(index, (index+1)%len(c.Servers))
			delayDisk(server, storagetest.OperationSync, func() time.Duration { return 2500 * time.Millisecond })
		}
		c.Write(10)
		require.LessOrEqual(t, c.Client.GetStatistics().AppendCount, uint64(8), "from 50 ms, the waits double")
	})
}
