package backend_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/simulation/simulator"
)

// The durations are in virtual time.
func TestPausedReplicaCostsPutsNothingAndReadsOneHedge(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		const latency = 200 * time.Microsecond
		c.SetConditions(simulator.Conditions{MinLatency: latency, MaxLatency: latency})
		const hedgeDelay = 4 * time.Millisecond
		for index, node := range c.servers {
			node.Pause()
			hedgeCount := c.client.GetStatistics().HedgeCount
			for _, key := range formatKeys(fmt.Sprint(index), 2000) {
				start := c.Now()
				putKeys(t, c.client, logPartition, key)
				require.Less(t, c.Now()-start, 3*latency+syncDuration)
				start = c.Now()
				requireAbsent(t, c.client, logPartition, "fence")
				require.Less(t, c.Now()-start, 3*latency+hedgeDelay)
			}
			require.LessOrEqual(t, c.client.GetStatistics().HedgeCount-hedgeCount, int64(1))
			node.Resume()
			for range 20 {
				c.Sleep(time.Second / 4)
				requireAbsent(t, c.client, logPartition, "fence")
			}
		}
	})
}

func TestKnownValueFallsBackFromReplicaThatLacksIt(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		for index := range c.servers {
			key := fmt.Sprint("block/", index)
			c.putOnReplica((index+1)%3, indexPartition, key, 1, key)
			c.putOnReplica((index+2)%3, indexPartition, key, 1, key)
			for range 5 {
				value, err := backend.GetReferenced(c.client, indexPartition, key, false)
				require.NoError(t, err)
				require.Equal(t, key, string(value))
			}
		}
	})
}

func TestAntiEntropyRepairsMissedPutsAndDeletes(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		oldKeys, newKeys := formatKeys("old/", 100), formatKeys("new/", 30)
		putKeys(t, c.client, logPartition, oldKeys...)
		c.Sleep(10 * time.Millisecond)
		heal := c.isolateServer(0)
		require.NoError(t, c.client.Delete(logPartition, oldKeys...))
		putKeys(t, c.client, logPartition, newKeys...)
		c.Sleep(10 * c.options.TombstoneRetention)
		heal()
		c.waitForAllServers(time.Minute, func(status *backendrpc.Status) bool { return status.KeyCount == 30 && status.TombstoneCount == 0 })
		requireKeys(t, c.client, logPartition, newKeys)
	})
}

// churnLog puts 20 keys per second for duration, and deletes each a second later.
func churnLog(c *testCluster, prefix string, duration time.Duration) {
	for second := range int(duration / time.Second) {
		keys := formatKeys(fmt.Sprint(prefix, second, "/"), 20)
		putKeys(c.t, c.client, logPartition, keys...)
		c.Sleep(time.Second)
		require.NoError(c.t, c.client.Delete(logPartition, keys...))
	}
}

func TestTombstonesLevelOffEvenWithDeadPeer(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		const tombstoneLimit = 20 * 30
		emptyBytes := c.getStatus(1).DiskUsedBytes
		churnLog(c, "healthy/", 2*time.Minute)
		require.Less(t, c.getStatus(1).TombstoneCount, int64(tombstoneLimit))
		keys := formatKeys("held/", 50)
		putKeys(t, c.client, logPartition, keys...)
		c.crashServer(0)
		require.NoError(t, c.client.Delete(logPartition, keys...))
		churnLog(c, "degraded/", 4*time.Minute)
		require.Less(t, c.getStatus(1).TombstoneCount, int64(2*tombstoneLimit))
		c.startServer(0)
		const maxLineageBytes = 256 // The first write and the restart add entries to the lineage.
		c.waitForAllServers(time.Minute, func(status *backendrpc.Status) bool {
			return status.KeyCount+status.TombstoneCount == 0 && status.DiskUsedBytes <= emptyBytes+maxLineageBytes
		})
	})
}

func TestFullDiskRefusesValuesButServesReadsAndDeletes(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		c.servers[0].disk.SetFull(true)
		putKeys(t, c.client, logPartition, "a", "b")
		c.servers[1].disk.SetFull(true)
		require.ErrorIs(t, c.client.Put(controlPartition, "c", nil), backendrpc.ErrDiskFull)
		require.NoError(t, c.client.Delete(logPartition, "a"))
		requireKeys(t, c.client, logPartition, []string{"b"})
		c.servers[0].disk.SetFull(false)
		c.servers[1].disk.SetFull(false)
		putKeys(t, c.client, controlPartition, "c")
		c.waitForAllServers(time.Minute, func(status *backendrpc.Status) bool { return status.KeyCount == 2 })
	})
}

func TestCorruptValueIsAnErrorUntilPeerRepairsIt(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		keys := formatKeys("block/", 10)
		putKeys(t, c.client, indexPartition, keys...)
		c.Sleep(10 * time.Millisecond)
		for index := range 2 {
			c.servers[index].disk.CorruptValues(backend.ClassIndex)
			for _, key := range keys {
				_, err := c.getFromReplica(index, indexPartition, key)
				require.ErrorIs(t, err, backendrpc.ErrCorrupt)
			}
			require.EqualValues(t, len(keys), c.getStatus(index).CorruptKeyCount)
		}
		value, err := backend.GetReferenced(c.client, indexPartition, keys[0], false)
		require.NoError(t, err)
		require.Equal(t, keys[0], string(value))
		c.waitForAllServers(time.Minute, func(status *backendrpc.Status) bool { return status.CorruptKeyCount == 0 })
		c.crashServer(2)
		requireKeys(t, c.client, indexPartition, keys)
	})
}

func TestReadDuringDeleteIsNotCorruption(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		for _, key := range formatKeys("log/", 50) {
			putKeys(t, c.client, logPartition, key)
			c.Go(func() { require.NoError(t, c.client.Delete(logPartition, key)) })
			c.Sleep(c.DrawDuration(0, syncDuration))
			_, err := c.getFromReplica(0, logPartition, key)
			require.NoError(t, err)
		}
	})
}

// injectRandomFault loses at most one disk at a time, as R3 assumes.
func injectRandomFault(c *testCluster, snapshots []*localstore.MemoryDisk) {
	index := c.GetRandom().IntN(len(c.servers))
	duration := c.DrawSkewedDuration(3 * time.Second)
	switch c.GetRandom().IntN(6) {
	case 0:
		c.servers[index].Pause()
		c.Sleep(duration)
		c.servers[index].Resume()
	case 1:
		defer c.isolateServer(index)()
		c.Sleep(duration)
	case 2:
		c.crashServer(index)
		c.Sleep(duration)
		c.startServer(index)
	case 3:
		snapshots[index] = c.servers[index].disk.Clone()
	case 4:
		c.waitForCatchUp(time.Minute)
		c.restartServer(index, snapshots[index].Clone())
	case 5:
		for index, node := range c.servers {
			c.restartServer(index, node.disk)
		}
	}
}

func TestAcknowledgedPutsSurviveRandomFaults(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 10, func(t *testing.T, c *testCluster) {
		c.SetConditions(simulator.Conditions{
			MinLatency: 100 * time.Microsecond, MaxLatency: time.Millisecond, LossProbability: 0.005, DelayProbability: 0.02, MaxDelay: 500 * time.Millisecond,
		})
		var acknowledged []string
		isStopping, runningCount, readCount := false, 0, 0
		for writer := range 4 {
			runningCount++
			c.Go(func() {
				for sequence := 0; !isStopping; sequence++ {
					if key := fmt.Sprintf("%d/%06d", writer, sequence); c.client.Put(logPartition, key, []byte(key)) == nil {
						acknowledged = append(acknowledged, key)
					}
					if len(acknowledged) > 0 && checkVisibility(t, c.client, logPartition, acknowledged[max(0, len(acknowledged)-1-c.GetRandom().IntN(30))]) {
						readCount++
					}
					c.Sleep(c.DrawDuration(0, 50*time.Millisecond))
				}
				runningCount--
			})
		}
		snapshots := []*localstore.MemoryDisk{localstore.NewMemoryDisk(), localstore.NewMemoryDisk(), localstore.NewMemoryDisk()}
		for range 25 {
			injectRandomFault(c, snapshots)
			c.Sleep(c.DrawSkewedDuration(2 * time.Second))
		}
		isStopping = true
		c.SetConditions(simulator.GetDefaultOptions().Conditions)
		require.True(t, c.WaitUntil(time.Minute, func() bool { return runningCount == 0 }))
		c.waitForCatchUp(time.Minute)
		require.Greater(t, readCount, 20)
		keys, err := backend.ListAll(c.client, logPartition, "", "")
		require.NoError(t, err)
		for _, key := range acknowledged {
			_, found := slices.BinarySearch(keys, key)
			require.True(t, found, "acknowledged key %q is lost", key)
		}
	})
}

// checkVisibility returns false if the backend was unavailable.
func checkVisibility(t testing.TB, store backend.Backend, partition backend.Partition, key string) bool {
	value, _, err := store.Get(partition, key, backend.GetOptions{})
	if err != nil {
		return false
	}
	require.Equal(t, key, string(value))
	keys, err := store.List(partition, key, "", 1)
	if err != nil {
		return false
	}
	require.Equal(t, []string{key}, keys)
	return true
}
