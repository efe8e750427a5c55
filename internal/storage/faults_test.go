package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/storagetest"
)

// TestAcknowledgedWritesSurviveRandomFaults loses the data of at most one server at a time, while writes continue.
func TestAcknowledgedWritesSurviveRandomFaults(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			extenttest.Run(t, seed, 4, func(c *extenttest.Cluster) {
				setLossyConditions(c)
				stopWriters := startWriters(c)
				snapshots := make([]storagetest.Snapshot, len(c.Servers))
				for range 8 {
					first := c.GetRandom().IntN(len(c.Servers))
					c.AddVolume(first, (first+1)%len(c.Servers))
					c.AddVolume((first+2)%len(c.Servers), (first+3)%len(c.Servers))
					c.Sleep(c.DrawDuration(0, 300*time.Millisecond))
					injectRandomFault(c, snapshots)
					waitUntilCaughtUp(c)
				}
				stopWriters()
				require.Greater(t, len(c.Bodies), 20)
				require.True(t, c.HasAllCopies(c.Bodies...))
				c.RequireReadable()
			})
		})
	}
}

func setLossyConditions(c *extenttest.Cluster) {
	c.SetConditions(simulator.Conditions{
		MinLatency: 100 * time.Microsecond, MaxLatency: 2 * time.Millisecond, LossProbability: 0.005,
		DelayProbability: 0.02, MaxDelay: 500 * time.Millisecond, StallProbability: 0.01, MaxStall: 50 * time.Millisecond,
	})
}

func startWriters(c *extenttest.Cluster) (stop func()) {
	stopping, runningCount := false, 3
	for range runningCount {
		c.Gateway.Go(func() {
			for ; !stopping; c.Sleep(c.DrawSkewedDuration(500 * time.Millisecond)) {
				_, _ = c.TryWrite(1 + c.GetRandom().IntN(10000)) // A write fails while no volume is open.
			}
			runningCount--
		})
	}
	return func() {
		stopping = true
		c.RequireSoon("the writers have stopped", func() bool { return runningCount == 0 })
	}
}

func injectRandomFault(c *extenttest.Cluster, snapshots []storagetest.Snapshot) {
	index := c.GetRandom().IntN(len(c.Servers))
	server := c.Servers[index]
	older := snapshots[index]
	snapshots[index] = server.Device.TakeSnapshot()
	switch c.GetRandom().IntN(4) {
	case 0:
		server.Process.LosePower()
		server.Device.RollBack(older)
		c.StartServer(server)
	case 1:
		for _, each := range c.Servers {
			each.Process.LosePower()
			each.Device.LosePower(c.Gateway.Random)
		}
		if c.DrawChance(0.5) {
			server.Device.Wipe()
		}
		for _, each := range c.Servers {
			c.StartServer(each)
		}
	default:
		moveRandomReplica(c, server)
	}
}

// moveRandomReplica drains one replica to target, which may restart between the copy and the new map.
func moveRandomReplica(c *extenttest.Cluster, target *extenttest.Server) {
	volumes := c.Maps.GetMap().Volumes.ListVolumes()
	volume := volumes[len(volumes)-1-c.GetRandom().IntN(min(len(volumes), 4))]
	if volume.HasServer(target.Name) {
		return
	}
	if volume.State == clustermap.VolumeOpen {
		c.SealVolume(volume.ID)
	}
	if c.CopyVolume(volume.ID, target) != nil {
		return
	}
	if c.DrawChance(0.3) {
		target.Process.LosePower()
		target.Device.LosePower(c.Gateway.Random)
		c.StartServer(target)
	}
	replaceServer(c, volume.ID, c.GetRandom().IntN(len(volume.Replicas)), target)
}
