package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/storage/extent/extenttest"
)

func TestScrubRateFollowsFromThePeriod(t *testing.T) {
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		const period = 2 * time.Minute
		server := c.Servers[0]
		c.ServerOptions.ScrubPeriod, c.ServerOptions.ScrubDelay, c.ServerOptions.MinScrubBytesPerSecond = period, 5*time.Second, 1
		c.StartServer(server)
		for range 12 {
			volume := c.AddVolume(0, 1)
			c.Write(1000 << 10)
			c.SealVolume(volume)
		}
		var longestAge time.Duration
		for range 4 * period / time.Second {
			c.Sleep(time.Second)
			longestAge = max(longestAge, server.GetStatus(false).ScrubAge)
		}
		require.Greater(t, longestAge, period/2)
		require.LessOrEqual(t, longestAge, period)
		statistics := server.GetStatistics()
		require.InDelta(t, 5, float64(statistics.ScrubbedBytes)/float64(statistics.UsedBytes), 1, "passes in four periods")
	})
}

func TestScrubAgeAndProgressOutlastRestarts(t *testing.T) {
	extenttest.Run(t, 2, 2, func(c *extenttest.Cluster) {
		const period = 2 * time.Minute
		server := c.Servers[0]
		c.ServerOptions.ScrubPeriod, c.ServerOptions.ScrubDelay, c.ServerOptions.MinScrubBytesPerSecond = period, time.Second, 1
		for range 24 {
			volume := c.AddVolume(0, 1)
			c.Write(100 << 10)
			c.SealVolume(volume)
		}
		c.Sleep(20 * time.Second)
		for range 20 {
			c.StartServer(server)
			c.Sleep(period / 8)
			age := server.GetStatus(false).ScrubAge
			require.Greater(t, age, period/4)
			require.LessOrEqual(t, age, period)
		}
	})
}
