package extent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/storagetest"
)

// The durations in these tests are virtual, so they are the same on every machine.

// runOpenLoad starts count writes with a mean interval, and waits for all of them.
func runOpenLoad(c *extenttest.Cluster, count int, interval time.Duration, write func()) {
	pendingCount := count
	for range count {
		c.Gateway.Go(func() {
			write()
			pendingCount--
		})
		c.Sleep(c.DrawDuration(0, 2*interval))
	}
	c.RequireSoon("every write has returned", func() bool { return pendingCount == 0 })
}

func addRing(c *extenttest.Cluster) {
	for index := range c.Servers {
		c.AddVolume(index, (index+1)%len(c.Servers))
	}
}

func TestBusyClientUsesFewVolumesAtATimeAndAllOfThemInTurn(t *testing.T) {
	const periodCount, writesPerPeriod = 60, 500
	extenttest.Run(t, 17, 6, func(c *extenttest.Cluster) {
		addRing(c)
		usedVolumeCount := 0
		for range periodCount {
			isUsed := map[clustermap.VolumeID]bool{}
			runOpenLoad(c, writesPerPeriod, 2*time.Millisecond, func() { isUsed[c.Write(10).Pieces[0].Volume] = true })
			usedVolumeCount += len(isUsed)
		}
		require.Less(t, usedVolumeCount, periodCount*len(c.Servers)/2)
		for _, server := range c.Servers {
			require.InEpsilon(t, 2*c.Client.GetStatistics().AppendCount/uint64(len(c.Servers)), server.GetStatistics().AppendCount, 0.6, server.Name)
		}
	})
}

func TestBusyClientLeavesAFailedVolumeAtOnce(t *testing.T) {
	extenttest.Run(t, 18, 6, func(c *extenttest.Cluster) {
		addRing(c)
		runOpenLoad(c, 200, time.Millisecond, func() { c.Write(10) })
		current := c.Maps.GetMap().FindVolume(c.Bodies[len(c.Bodies)-1].Pieces[0].Volume)
		c.Servers[current.ID-1].Process.Pause()
		delayedCount := 0
		runOpenLoad(c, 1000, time.Millisecond, func() {
			startedAt := c.Now()
			if c.Write(10); c.Now()-startedAt > 8*time.Millisecond {
				delayedCount++
			}
			require.Less(t, c.Now()-startedAt, 20*time.Millisecond)
		})
		require.Positive(t, delayedCount)
		require.Less(t, delayedCount, 20)
	})
}

// The copies of a batch cross the gateway's link in sequence, so the last replica of a large one lags although its server is healthy.
func TestBatchIsNotHedgedForTheTransmissionTimeOfItsCopies(t *testing.T) {
	const linkBytesPerSecond = 12.5e6
	extenttest.Run(t, 18, 6, func(c *extenttest.Cluster) {
		addRing(c)
		c.DegradeLinks(simulator.Degradation{Source: "gateway", ByteCost: time.Second / linkBytesPerSecond})
		for index := range 200 {
			if c.Write(10); index%10 == 9 {
				c.Write(120 << 10)
			}
		}
		require.Zero(t, c.Client.GetStatistics().AppendRetryCount)
	})
}

func TestBatchesWaitOnlyForWritersThatExist(t *testing.T) {
	extenttest.Run(t, 19, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		const writeCount = 600
		measureCycle := func(writerCount int) time.Duration {
			startedAt := c.Now()
			require.NoError(t, sched.RunParallel(c.Gateway, writeCount, writerCount, func(int) error { _, err := c.TryWrite(10); return err }))
			return (c.Now() - startedAt) * time.Duration(writerCount) / writeCount
		}
		loneCycle := measureCycle(1)
		require.Less(t, loneCycle, 3*extenttest.SyncLatency)
		require.Less(t, measureCycle(3), loneCycle*3/2, "a writer waits only for the append in flight")

		runOpenLoad(c, writeCount, time.Millisecond, func() { c.Write(10) })
		require.Less(t, measureCycle(1), loneCycle*11/10)
	})
}

func TestOnlyEfficientBatchesOverlapWhileAllServersAreSlow(t *testing.T) {
	const syncDuration, writeCount = 20 * time.Millisecond, 2000
	for size, expectedInterval := range map[int]time.Duration{10: 16 * time.Millisecond, 32 << 10: 5 * time.Millisecond} {
		extenttest.Run(t, 19, 6, func(c *extenttest.Cluster) {
			addRing(c)
			for _, server := range c.Servers {
				delayDisk(server, storagetest.OperationSync, func() time.Duration { return syncDuration })
			}
			runOpenLoad(c, writeCount, time.Millisecond, func() { c.Write(size) })
			require.InEpsilon(t, writeCount*time.Millisecond/expectedInterval, c.Client.GetStatistics().AppendCount, 0.25, "size=%d", size)
		})
	}
}
