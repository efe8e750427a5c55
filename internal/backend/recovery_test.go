package backend_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/simulation/simulator"
)

// Servers 0 and 1 hold the key. Server 0 returns without it while server 1 is paused (R3).
func TestReplicaAnswersOnlyAfterMergingBothPeers(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		putKeys(t, c.client, logPartition, "old")
		oldDisk := c.servers[0].disk.Clone()
		c.BlockLink("client", c.servers[2].GetName())
		putKeys(t, c.client, logPartition, "fence")
		c.servers[1].Pause()
		reader, _ := c.startClient("reader", client.GetDefaultOptions())
		for _, disk := range []*localstore.MemoryDisk{localstore.NewMemoryDisk(), oldDisk} {
			c.restartServer(0, disk)
			_, _, err := reader.Get(logPartition, "fence", backend.GetOptions{})
			require.ErrorIs(t, err, backendrpc.ErrCatchingUp)
			_, err = reader.List(logPartition, "", "", 1)
			require.ErrorIs(t, err, backendrpc.ErrCatchingUp)
			require.ErrorIs(t, reader.Put(controlPartition, "key", nil), backendrpc.ErrCatchingUp)
		}
		c.servers[1].Resume()
		c.waitForCatchUp(2 * time.Second)
		c.crashServer(1)
		requireKeys(t, reader, logPartition, []string{"fence", "old"})
	})
}

// Server 0 acknowledges a put, loses its disk and catches up before server 1 receives that put (R3).
func TestAcknowledgementFromLostDiskDoesNotCount(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 8, func(t *testing.T, c *testCluster) {
		c.BlockLink("client", c.servers[1].GetName())
		c.BlockLink("client", c.servers[2].GetName())
		var putErr error
		isDone := false
		c.Go(func() { putErr, isDone = c.client.Put(logPartition, "fence", []byte("fence")), true })
		c.Sleep(10 * time.Millisecond)
		require.EqualValues(t, 1, c.getStatus(0).KeyCount)
		c.restartServer(0, localstore.NewMemoryDisk())
		c.waitForCatchUp(500 * time.Millisecond)
		require.Zero(t, c.getStatus(0).KeyCount)
		c.UnblockLink("client", c.servers[1].GetName())
		require.True(t, c.WaitUntil(2*time.Second, func() bool { return isDone }))
		require.NoError(t, putErr)
		c.crashServer(1)
		reader, _ := c.startClient("reader", client.GetDefaultOptions())
		requireValue(t, reader, logPartition, "fence", "fence")
	})
}

func TestDelayedAnnouncementIsNotRecorded(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		oldBoot := backendrpc.Boot{ID: c.getBootIDs(0)[0], Address: c.topology.Servers[0].Address}
		announcement := &backendrpc.Heartbeat{Fingerprint: c.getRoute().Fingerprint, Set: backendrpc.ReplicaSet{0, 1, 2}, BootID: oldBoot.ID, Lineage: &backendrpc.Lineage{}}
		announcement.Membership.Boots[0] = oldBoot
		c.restartServer(0, localstore.NewMemoryDisk())
		c.waitForCatchUp(time.Second)
		newBootID := c.getBootIDs(0)[0]
		require.NotEqual(t, oldBoot.ID, newBootID)
		c.servers[0].Pause()
		for range 2 {
			reply, err := backendrpc.ExchangeHeartbeats.Call(c.clientProcess.GetEndpoint(), c.servers[1].GetPeer(), 2*time.Second, announcement)
			require.NoError(t, err)
			require.Equal(t, newBootID, reply.Membership.Boots[0].ID)
			require.Equal(t, newBootID, c.getBootIDs(1)[0])
			c.servers[0].Resume()
		}
	})
}

func TestWholeClusterRestartsWithOneEmptyDisk(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		keys := formatKeys("key/", 50)
		c.BlockLink("client", c.servers[2].GetName())
		for _, partition := range allPartitions {
			putKeys(t, c.client, partition, keys...)
		}
		for index := range c.servers {
			c.crashServer(index)
		}
		c.servers[0].disk = localstore.NewMemoryDisk()
		for index := range c.servers {
			c.startServer(index)
		}
		c.waitForCatchUp(time.Second)
		c.crashServer(1)
		reader, _ := c.startClient("reader", client.GetDefaultOptions())
		for _, partition := range allPartitions {
			requireKeys(t, reader, partition, keys)
		}
	})
}

func TestCatchUpThrottlesOnlyIndexValues(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		const valueBytes, valueCount = 1 << 20, 16
		for _, partition := range []backend.Partition{logPartition, indexPartition} {
			for _, key := range formatKeys("key/", valueCount) {
				require.NoError(t, c.client.Put(partition, key, make([]byte, valueBytes)))
			}
		}
		c.options.FetchBytesPerSecond = 2 * valueBytes
		c.restartServer(0, localstore.NewMemoryDisk())
		c.Sleep(time.Second)
		_, err := c.getFromReplica(0, logPartition, "key/000000")
		require.NoError(t, err)
		c.Sleep(4 * time.Second)
		_, err = c.getFromReplica(0, indexPartition, "key/000000")
		require.ErrorIs(t, err, backendrpc.ErrCatchingUp)
		c.waitForCatchUp(3 * time.Second)
		require.EqualValues(t, 2*valueCount*valueBytes, c.getStatus(0).FetchedBytes)
	})
}

func TestCatchUpTransfersOnlyDifferences(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		putKeys(t, c.client, indexPartition, formatKeys("old/", 2*backendrpc.MaxPageEntries)...)
		c.Sleep(10 * time.Millisecond)
		c.crashServer(0)
		putKeys(t, c.client, indexPartition, formatKeys("new/", 5)...)
		c.Sleep(10 * time.Millisecond)
		c.startServer(0)
		c.waitForCatchUp(time.Second)
		require.EqualValues(t, 5, c.getStatus(0).FetchedKeyCount)
		require.Equal(t, c.getStatus(1).KeyCount, c.getStatus(0).KeyCount)
	})
}

func TestCatchUpCopiesValuesOfEverySize(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		sizes := []int{0, 1 << 10, 64 << 10, 3 << 20, 3<<20 + 1, backend.MaxValueBytes}
		totalBytes := 0
		for _, size := range sizes {
			require.NoError(t, c.client.Put(indexPartition, strconv.Itoa(size), make([]byte, size)))
			totalBytes += size
		}
		c.restartServer(0, localstore.NewMemoryDisk())
		c.waitForCatchUp(time.Second)
		require.EqualValues(t, len(sizes), c.getStatus(0).KeyCount)
		require.EqualValues(t, totalBytes, c.getStatus(0).FetchedBytes)
	})
}

func TestControlAndLogCatchUpBeforeIndex(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		for _, partition := range allPartitions {
			putKeys(t, c.client, partition, "key")
		}
		c.SetConditions(simulator.Conditions{MinLatency: 10 * time.Millisecond, MaxLatency: 10 * time.Millisecond})
		c.restartServer(0, localstore.NewMemoryDisk())
		for _, partition := range allPartitions {
			previousCount := c.getStatus(0).KeyCount
			require.True(t, c.WaitUntil(time.Second, func() bool { return c.getStatus(0).KeyCount > previousCount }))
			storedCount := 0
			require.NoError(t, c.servers[0].disk.Clone().Open(c.clientProcess, 0).ScanKeys(partition.Class, func(key string) error {
				if key[0] == byte(partition.Class) {
					storedCount++
				}
				return nil
			}))
			require.Equal(t, 1, storedCount, "class %d", partition.Class)
		}
	})
}

func TestReplacementAtNewAddress(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		putKeys(t, c.client, logPartition, "key")
		c.crashServer(0)
		c.topology.Servers[0].Address, c.topology.Servers[0].Host = "new-address", "new-host"
		c.servers[0].disk = localstore.NewMemoryDisk()
		c.startServer(0)
		c.waitForCatchUp(2 * time.Second)
		// Neither the peers nor the client have the new address in their configuration.
		c.waitForAllServers(time.Second, func(status *backendrpc.Status) bool { return status.Layout.Servers[0].Address == "new-address" })
		c.crashServer(1)
		requireValue(t, c.client, logPartition, "key", "key")
	})
}

func TestDiskOfAnotherServerOrTopologyIsRefused(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		ownDisk := c.servers[0].disk
		c.crashServer(0)
		c.servers[0].disk = c.servers[1].disk.Clone()
		require.ErrorIs(t, c.tryStartServer(0), backendrpc.ErrTopologyMismatch)
		c.crashServer(0)
		c.servers[0].disk, c.topology.Model = ownDisk, backend.ModelWideColumn
		require.ErrorIs(t, c.tryStartServer(0), backendrpc.ErrTopologyMismatch)
		misconfigured, _ := c.startClient("misconfigured", client.GetDefaultOptions())
		require.ErrorIs(t, misconfigured.Put(logPartition, "key", nil), backendrpc.ErrTopologyMismatch)
	})
}

func TestOneServerAtTwoAddressesIsNoQuorum(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.crashServer(2)
		c.topology = buildTopology(backend.ModelOrdered, 3)
		c.topology.Servers[1].Address = c.topology.Servers[0].Address
		misconfigured, _ := c.startClient("misconfigured", client.GetDefaultOptions())
		require.ErrorIs(t, misconfigured.Put(logPartition, "key", nil), client.ErrNoQuorum)
	})
}
