package controller_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *cluster) throttleMember(name string, pause time.Duration, periodCount int) {
	for range periodCount {
		c.metadata[name].Pause()
		c.Sleep(pause)
		c.metadata[name].Resume()
		c.Sleep(20 * time.Millisecond)
	}
}

// A CPU quota stops a process for the rest of each period. Its renewals are then further apart than a tick, but well within the lease.
func TestThrottledMemberKeepsItsLease(t *testing.T) {
	t.Parallel()
	for _, isController := range []bool{true, false} {
		runCluster(t, getDefaultShape(), func(c *cluster) {
			sealCount := c.countSeals()
			c.throttleMember(c.findMember(isController), 900*time.Millisecond, 30)
			require.Equal(t, sealCount, c.countSeals(), "isController=%v", isController)
		})
	}
}

// The probes of a throttled observer time out while it is stopped.
func TestThrottledMembersKeepEachOthersLeases(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		// Without pings no member counts as slow, so only an expiry causes a seal.
		for _, gateway := range c.gateways {
			gateway.process.Crash()
		}
		sealCount := c.countSeals()
		for _, name := range slices.Sorted(maps.Keys(c.metadata)) {
			c.Sleep(c.DrawDuration(50*time.Millisecond, 400*time.Millisecond))
			c.Go(func() { c.throttleMember(name, 1300*time.Millisecond, 60) })
		}
		c.Sleep(time.Minute)
		require.Equal(t, sealCount, c.countSeals())
	})
}
