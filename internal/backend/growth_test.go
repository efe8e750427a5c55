package backend_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/envelope"
	"tenure/internal/simulation/simulator"
)

// addServers leaves the configuration of the running processes as it was.
func (c *testCluster) addServers(count int) {
	c.topology = buildTopology(c.topology.Model, len(c.servers)+count)
	for range count {
		c.servers = append(c.servers, &testServer{disk: localstore.NewMemoryDisk()})
		c.startServer(len(c.servers) - 1)
	}
}

func (c *testCluster) callDrain(receiverIndex, drainedIndex int, isDrained bool) error {
	request := &backendrpc.DrainRequest{Name: c.topology.Servers[drainedIndex].Name, IsDrained: isDrained}
	_, err := backendrpc.Drain.Call(c.clientProcess.GetEndpoint(), c.servers[receiverIndex].GetPeer(), 10*time.Second, request)
	return err
}

// waitForPlacement returns the layout once every running server has it, and it leaves nothing to move.
func (c *testCluster) waitForPlacement(timeout time.Duration) (layout *backendrpc.Layout) {
	c.t.Helper()
	c.waitForAllServers(timeout, func(status *backendrpc.Status) bool {
		if !status.IsCaughtUp() {
			return false
		}
		if layout == nil || status.LayoutVersion > layout.Version {
			layout = status.Layout
		}
		targets, err := placement.PlanTargets(layout)
		return err == nil && len(layout.Servers) == len(c.servers) && status.LayoutVersion == layout.Version && targets.CountPendingSlots(layout) == 0
	})
	return layout
}

// load puts keys in partitions of every class and many slots, and checks after each put that an earlier key is visible.
type load struct {
	acknowledged []client.Location
	failureCount int
	maxLatency   time.Duration
	isStopping   bool
	runningCount int
}

func choosePartition(c *testCluster) backend.Partition {
	slot := c.GetRandom().IntN(backendrpc.SlotCount/8) * 7
	return []backend.Partition{
		{Class: backend.ClassControl, Name: "cluster"}, {Class: backend.ClassLog, Name: fmt.Sprintf("%02x", slot)}, {Class: backend.ClassIndex, Name: strconv.Itoa(slot)},
	}[c.GetRandom().IntN(backendrpc.ClassCount)]
}

// startLoad gives each writer a client of its own, so that they learn of a layout at different times.
func startLoad(c *testCluster, writerCount int, maxThinkTime time.Duration) *load {
	l := &load{runningCount: writerCount}
	for writer := range writerCount {
		store, _ := c.startClient(fmt.Sprint("writer-", writer), client.GetDefaultOptions())
		c.Go(func() {
			for sequence := 0; !l.isStopping; sequence++ {
				start, written := c.Now(), client.Location{Partition: choosePartition(c), Key: fmt.Sprintf("%d/%06d", writer, sequence)}
				if store.Put(written.Partition, written.Key, []byte(written.Key)) != nil {
					l.failureCount++
					continue
				}
				l.maxLatency, l.acknowledged = max(l.maxLatency, c.Now()-start), append(l.acknowledged, written)
				earlier := l.acknowledged[max(0, len(l.acknowledged)-1-c.GetRandom().IntN(50))]
				if !checkVisibility(c.t, store, earlier.Partition, earlier.Key) {
					l.failureCount++
				}
				c.Sleep(c.DrawDuration(0, maxThinkTime))
			}
			l.runningCount--
		})
	}
	return l
}

// stopAndVerify reads every acknowledged key through a new client, whose configuration implies a layout that never existed.
func (l *load) stopAndVerify(c *testCluster) {
	l.isStopping = true
	require.True(c.t, c.WaitUntil(time.Minute, func() bool { return l.runningCount == 0 }))
	require.Greater(c.t, len(l.acknowledged), 100)
	reader, _ := c.startClient("reader", client.GetDefaultOptions())
	for _, location := range l.acknowledged {
		requireValue(c.t, reader, location.Partition, location.Key, location.Key)
	}
}

func TestServersJoinAndDrainUnderLoadWithoutFailedCall(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		l := startLoad(c, 4, 20*time.Millisecond)
		c.Sleep(time.Second)
		require.ErrorContains(t, c.callDrain(1, 0, true), "add a server first")
		c.addServers(3)
		layout := c.waitForPlacement(time.Minute)
		for index := range c.servers {
			require.Equal(t, backendrpc.SlotCount/2, layout.CountSlots(index))
		}
		for index := range 3 {
			require.NoError(t, c.callDrain(3+index, index, true))
		}
		c.Sleep(time.Second)
		c.waitForPlacement(time.Minute)
		c.waitForAllServers(time.Minute, func(status *backendrpc.Status) bool { return status.SlotCount > 0 || status.KeyCount == 0 })
		for index := range 3 {
			require.Zero(t, c.getStatus(index).SlotCount)
			c.crashServer(index)
		}
		l.stopAndVerify(c)
		require.Zero(t, l.failureCount)
		// This is virtual time.
		require.Less(t, l.maxLatency, 100*time.Millisecond)
	})
}

func TestDeadServerIsDrainedAndTargetThatDiesIsAbandoned(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		l := startLoad(c, 2, 50*time.Millisecond)
		c.addServers(2)
		require.True(t, c.WaitUntil(time.Minute, func() bool { return c.getStatus(4).SlotCount > 40 }))
		c.servers[4].LosePower()
		c.Sleep(10 * time.Second)
		require.NoError(t, c.callDrain(0, 4, true))
		c.Sleep(time.Second)
		layout := c.waitForPlacement(5 * time.Minute)
		require.Zero(t, layout.CountSlots(layout.FindServer("backend-04")))
		c.crashServer(0)
		l.stopAndVerify(c)
		require.Zero(t, l.failureCount)
	})
}

func TestAcknowledgedPutsSurviveRandomFaultsWhileSlotsMove(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, *growthSeedCount, func(t *testing.T, c *testCluster) {
		c.SetConditions(simulator.Conditions{
			MinLatency: 100 * time.Microsecond, MaxLatency: time.Millisecond, LossProbability: 0.001, DelayProbability: 0.005, MaxDelay: 300 * time.Millisecond,
		})
		l := startLoad(c, 3, 50*time.Millisecond)
		c.addServers(1 + c.GetRandom().IntN(3))
		var snapshots []*localstore.MemoryDisk
		for range c.servers {
			snapshots = append(snapshots, localstore.NewMemoryDisk())
		}
		for range 20 {
			injectRandomFault(c, snapshots)
			// The last server is never drained, so some slots must move.
			if c.DrawChance(0.3) {
				_ = c.callDrain(c.GetRandom().IntN(len(c.servers)), c.GetRandom().IntN(len(c.servers)-1), c.DrawChance(0.6))
			}
			c.Sleep(c.DrawSkewedDuration(5 * time.Second))
		}
		c.SetConditions(simulator.GetDefaultOptions().Conditions)
		c.Sleep(10 * time.Second)
		require.Greater(t, c.waitForPlacement(time.Minute).Version, uint64(10))
		l.stopAndVerify(c)
	})
}

func TestNewServersWaitForTheExistingBackend(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		putKeys(t, c.client, logPartition, "key")
		for index := range 3 {
			c.crashServer(index)
		}
		c.addServers(3)
		c.Sleep(10 * time.Second)
		require.False(t, c.getStatus(3).IsCaughtUp())
		require.Contains(t, c.getStatus(3).DescribeCatchUp(), "start backend-00, backend-01, backend-02")
		for index := range 3 {
			c.startServer(index)
		}
		c.waitForPlacement(time.Minute)
		requireValue(t, c.client, logPartition, "key", "key")
	})
}

// convertToFormat1 leaves what the first release stored: the keys, and an identity with the fingerprint.
func convertToFormat1(c *testCluster, index int) {
	store := c.servers[index].disk.Open(c.clientProcess, 0)
	var mutations []localstore.Mutation
	require.NoError(c.t, store.ScanKeys(backend.ClassControl, func(key string) error {
		if key[0] == 0xff {
			mutations = append(mutations, localstore.Mutation{Key: []byte(key), Remove: true})
		}
		return nil
	}))
	identity := fmt.Appendf(nil, "server=%s topology=%016x", c.topology.Servers[index].Name, c.getRoute().Fingerprint)
	require.NoError(c.t, store.Commit(backend.ClassControl, append(mutations, localstore.Mutation{Key: []byte{0xff}, Value: envelope.Wrap(1, identity)})))
}

func TestFormat1DisksUpgradeAndGrowInOneStart(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		keys := formatKeys("key/", 20)
		for _, partition := range allPartitions {
			putKeys(t, c.client, partition, keys...)
		}
		for index := range 3 {
			c.crashServer(index)
			convertToFormat1(c, index)
		}
		c.topology.Servers[1].Name = "renamed"
		require.ErrorContains(t, c.tryStartServer(0), "that the cluster was created with")
		c.crashServer(0)
		c.addServers(3)
		for index := range 3 {
			c.startServer(index)
		}
		c.waitForPlacement(time.Minute)
		reader, _ := c.startClient("reader", client.GetDefaultOptions())
		for _, partition := range allPartitions {
			requireKeys(t, reader, partition, keys)
		}
	})
}

// The slot is unavailable during the import, so that must not be left with all that was written during a long copy.
func TestSwitchWaitsUntilTheCopyHasConverged(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		const valueBytes, valuesPerSecond, slot = 64 << 10, 4, 1
		partition, sequence := backend.Partition{Class: backend.ClassIndex, Name: strconv.Itoa(slot)}, 1000
		putValue := func() {
			// Runs that are written later may sort before those that the copy has passed.
			sequence--
			require.NoError(t, c.client.Put(partition, fmt.Sprintf("%04d", sequence), make([]byte, valueBytes)))
		}
		for range 100 * valuesPerSecond {
			putValue()
		}
		c.options.FetchBytesPerSecond, c.options.MaxFetchBytes = 4*valuesPerSecond*valueBytes, valueBytes
		for index := range 3 {
			c.restartServer(index, c.servers[index].disk)
			c.waitForCatchUp(time.Second)
		}
		c.addServers(3)
		var missingCount int64
		for ; c.getStatus(0).Layout.Slots[slot].Epoch == 1; c.Sleep(time.Second / valuesPerSecond) {
			missingCount = int64(1000-sequence) - c.getStatus(3).FetchedBytes/valueBytes
			putValue()
		}
		require.Less(t, missingCount, int64(2*valuesPerSecond))
	})
}

// The drain gives the remaining set slots of a later epoch. Its last boots have served only an original slot, and its disks lack them.
func TestNoSlotOfAnyEpochLeavesRolledBackDisks(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 4, 1, func(c *testCluster) {
		require.NoError(t, c.callDrain(0, 3, true))
		c.waitForAllServers(time.Minute, func(status *backendrpc.Status) bool { return status.LayoutVersion > 1 })
		drained := c.waitForPlacement(time.Minute)
		require.True(t, slices.ContainsFunc(drained.Slots[:], func(slot backendrpc.Slot) bool { return slot.Epoch > 1 }))
		c.listWitnessed = func(backend.Backend, []string) ([]backendrpc.Observation, error) {
			return []backendrpc.Observation{{Set: backendrpc.ReplicaSet{0, 1, 2}, BootIDs: backendrpc.BootIDs{1 << 62, 1 << 62, 1 << 62}, Epoch: 1, FirstEpoch: 1}}, nil
		}
		for index, server := range c.servers {
			c.restartServer(index, server.disk)
		}
		c.waitForCatchUp(time.Minute)
		require.NoError(t, c.callDrain(0, 3, false))
		c.Sleep(20 * time.Second)
		for index, slot := range &c.getStatus(0).Layout.Slots {
			require.Equal(t, drained.Slots[index].Replicas, slot.Replicas, "slot=%d", index)
		}
	})
}
