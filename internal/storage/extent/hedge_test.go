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

// One replica of a batch often answers long before the other, but a hedge would only lengthen the queues.
func TestUnevenQueuesOnAllServersCauseFewHedges(t *testing.T) {
	extenttest.Run(t, 13, 6, func(c *extenttest.Cluster) {
		addRing(c)
		for _, server := range c.Servers {
			delayDisk(server, storagetest.OperationSync, func() time.Duration { return time.Duration((20 + 50*c.GetRandom().ExpFloat64()) * 1e6) })
		}
		for range 1000 {
			c.Write(10)
		}
		statistics := c.Client.GetStatistics()
		require.Less(t, statistics.AppendRetryCount, statistics.AppendCount/50)
	})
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

func TestFailoversStayWithinTheirBudgetWhileAllServersAreLate(t *testing.T) {
	const readCount = 1000
	extenttest.Run(t, 13, 3, func(c *extenttest.Cluster) {
		addAllPairs(c)
		c.Write(10)
		for _, server := range c.Servers {
			delayDisk(server, storagetest.OperationRead, func() time.Duration { return 2 * time.Second })
		}
		for range readCount {
			c.Gateway.Go(func() { _, _ = c.Read(c.Bodies[0].Pieces, 0, 10) })
		}
		c.Sleep(time.Second)
		require.InDelta(t, 256+readCount/10, c.Client.GetStatistics().ReadRetryCount, 60)
	})
}

func TestRepeatOfALateAppendPrefersConnectedServers(t *testing.T) {
	extenttest.Run(t, 13, 40, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		c.AddVolume(2, 3)
		for range 20 {
			c.Write(10)
		}
		for index := 4; index < len(c.Servers); index += 2 {
			c.AddVolume(index, index+1)
		}
		for _, server := range c.Servers[4:] {
			delayDisk(server, storagetest.OperationSync, func() time.Duration { return time.Second })
		}
		for range 5 {
			before := c.Client.GetStatistics().AppendRetryCount
			c.Write(10)
			require.LessOrEqual(t, c.Client.GetStatistics().AppendRetryCount-before, uint64(1))
		}
	})
}
