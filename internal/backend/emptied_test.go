package backend_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/placement"
)

// findLogReplicas returns the indexes of the servers that hold logPartition.
func (c *testCluster) findLogReplicas() backendrpc.ReplicaSet {
	layout, err := placement.New(c.topology)
	require.NoError(c.t, err)
	return layout.GetReplicas(layout.LocateGroup(encodeKey(c.t, logPartition, "key")))
}

// restartWithEmptyDisks restarts every server, and gives those at indexes an empty disk. It returns the previous disks.
func (c *testCluster) restartWithEmptyDisks(indexes []int) map[int]*localstore.MemoryDisk {
	for index := range c.servers {
		c.crashServer(index)
	}
	hidden := map[int]*localstore.MemoryDisk{}
	for _, index := range indexes {
		hidden[index], c.servers[index].disk = c.servers[index].disk, localstore.NewMemoryDisk()
	}
	for index := range c.servers {
		c.startServer(index)
	}
	return hidden
}

// The key is only on the hidden disks, and the servers of other replica sets have theirs (R24).
func TestReplicaSetWithTwoEmptyDisksAnswersNothing(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ serverCount, emptyCount int }{{3, 2}, {4, 2}, {4, 3}, {6, 2}, {6, 3}} {
		for _, model := range models {
			t.Run(fmt.Sprintf("%s/%+v", model, test), func(t *testing.T) {
				t.Parallel()
				runCluster(t, model, test.serverCount, 1, func(c *testCluster) {
					replicas := c.findLogReplicas()
					c.crashServer(replicas[2])
					putKeys(t, c.client, logPartition, "key")
					hidden := c.restartWithEmptyDisks(replicas[:test.emptyCount])
					c.Sleep(3 * c.options.ExclusionDelay)
					c.requireNoQuorum()
					require.ErrorIs(t, c.client.Put(logPartition, "later", nil), client.ErrNoQuorum)
					for _, index := range replicas {
						require.Contains(t, c.getStatus(index).DescribeCatchUp(), "mount their disks")
					}
					for _, index := range replicas[:test.emptyCount] {
						c.restartServer(index, hidden[index])
					}
					c.waitForCatchUp(3 * time.Second)
					requireValue(t, c.client, logPartition, "key", "key")
				})
			})
		}
	}
}

// Both snapshots are from before a restart, which the third server has recorded.
func TestReplicaSetWithTwoOldDisksAnswersNothing(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 4, func(t *testing.T, c *testCluster) {
		oldDisks := []*localstore.MemoryDisk{c.servers[0].disk.Clone(), c.servers[1].disk.Clone()}
		c.restartWithEmptyDisks(nil)
		c.waitForCatchUp(time.Second)
		c.crashServer(2)
		putKeys(t, c.client, logPartition, "key")
		currentDisks := []*localstore.MemoryDisk{c.servers[0].disk, c.servers[1].disk}
		restartWith := func(disks []*localstore.MemoryDisk) {
			for index, disk := range disks {
				c.crashServer(index)
				c.servers[index].disk = disk
			}
			c.restartWithEmptyDisks(nil)
		}
		restartWith(oldDisks)
		c.requireNoQuorum()
		require.Contains(t, c.getStatus(2).DescribeCatchUp(), "backend-00 and backend-01 share keys")
		restartWith(currentDisks)
		c.waitForCatchUp(time.Second)
		requireValue(t, c.client, logPartition, "key", "key")
	})
}

func TestMergeNeedsOneDiskOfEachReplicaSet(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		replicas := c.findLogReplicas()
		putKeys(t, c.client, logPartition, "key")
		c.Sleep(time.Second)
		c.restartWithEmptyDisks(replicas[:2])
		c.mergeDisks()
		c.waitForCatchUp(3 * time.Second)
		c.client, _ = c.startClient("reader", client.GetDefaultOptions())
		requireValue(t, c.client, logPartition, "key", "key")
		c.restartWithEmptyDisks(replicas[:])
		c.mergeDisks()
		c.client, _ = c.startClient("second reader", client.GetDefaultOptions())
		c.requireNoQuorum()
	})
}

// No disk is lost, so no order of starts and crashes may make a new disk look like an emptied one.
func TestNewBackendFormsDespiteRestarts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		runCluster(t, backend.ModelOrdered, 3+int(seed%4), seed, func(c *testCluster) {
			indexes := c.GetRandom().Perm(len(c.servers))
			c.restartWithEmptyDisks(indexes)
			for range 20 {
				c.Sleep(c.DrawSkewedDuration(100 * time.Millisecond))
				index := c.GetRandom().IntN(len(c.servers))
				c.restartServer(index, c.servers[index].disk)
			}
			c.waitForCatchUp(5 * time.Second)
		})
	}
}

// The heartbeat was sent from the disk that server 1 no longer has. A boot on an empty disk would make the hidden one look old.
func TestDelayedHeartbeatGivesAnEmptyDiskNoBoot(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		bootIDs := c.getBootIDs(0)
		heal := c.cutLinks(c.servers[0].GetName(), c.servers[1].GetName())
		hidden := c.restartWithEmptyDisks([]int{0, 1})
		c.waitForAllServers(3*time.Second, func(status *backendrpc.Status) bool { return status.LayoutVersion > 0 })
		c.Sleep(time.Second / 2)
		for position := range 2 {
			delayed := &backendrpc.Heartbeat{Fingerprint: c.getRoute().Fingerprint, Set: backendrpc.ReplicaSet{0, 1, 2}, Position: position, BootID: bootIDs[position]}
			delayed.Membership = backendrpc.Membership{OwnBootID: bootIDs[position], HasCaughtUp: true}
			delayed.Lineage = &backendrpc.Lineage{}
			_, err := backendrpc.ExchangeHeartbeats.Call(c.clientProcess.GetEndpoint(), c.servers[1-position].GetPeer(), time.Second, delayed)
			require.NoError(t, err)
		}
		c.Sleep(time.Second / 2)
		heal()
		c.exchangeDisks(hidden)
		c.waitForCatchUp(3 * time.Second)
	})
}

// The added server has no space, so its replica sets stay the targets of moves.
func TestEmptyDisksTakeNoBootInASetWithoutKeys(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.addServers(1)
		c.servers[3].disk.SetSpaceLevel(backend.SpaceExhausted)
		c.Sleep(5 * time.Second)
		getRunIDs := func() [2]uint64 {
			request := &backendrpc.Heartbeat{Fingerprint: c.getStatus(3).Layout.Fingerprint, Set: backendrpc.ReplicaSet{0, 1, 3}}
			request.JoinIDs = c.getStatus(3).Layout.ListJoinIDs(request.Set)
			reply, err := backendrpc.ExchangeHeartbeats.Call(c.clientProcess.GetEndpoint(), c.servers[3].GetPeer(), time.Second, request)
			require.NoError(t, err)
			return [2]uint64{reply.Membership.Boots[0].GetRunID(), reply.Membership.Boots[1].GetRunID()}
		}
		expected := getRunIDs()
		require.NotContains(t, expected, uint64(0))
		c.restartWithEmptyDisks([]int{0, 1})
		c.Sleep(5 * time.Second)
		require.Equal(t, expected, getRunIDs())
	})
}

// requireNoCaughtUpGroups fails if one of the servers at indexes counts toward any quorum.
func (c *testCluster) requireNoCaughtUpGroups(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		require.Zero(c.t, c.getStatus(index).CaughtUpGroupCount, "server=%d", index)
	}
}

// Servers 0 to 2 store the layout on empty disks in the first start. That keeps servers 3 to 5 from becoming founders in the second (R24).
func TestEmptyDisksBecomeNoFoundersBesideRestartedEmptyOnes(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		partitions := c.putKeyInManySlots()
		firstDisks := c.restartWithEmptyDisks([]int{0, 1, 2})
		c.Sleep(3 * time.Second)
		secondDisks := c.restartWithEmptyDisks([]int{3, 4, 5})
		c.Sleep(3 * time.Second)
		c.crashAllServers()
		c.exchangeDisks(firstDisks)
		c.startServers(time.Millisecond, 3, 4, 5)
		c.Sleep(3 * time.Second)
		c.requireNoCaughtUpGroups(3, 4, 5)
		c.exchangeDisks(secondDisks)
		c.waitForCatchUp(5 * time.Second)
		c.requireKeyInSlots(partitions)
	})
}

// Servers 3 to 5 restart on empty disks in turn while the oldest replica set is down. They keep the layout, so its empty disks create no backend (R24).
func TestEmptyDisksBecomeNoFoundersBesideReplacedOnes(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		partitions := c.putKeyInManySlots()
		c.crashAllServers()
		c.startServers(time.Millisecond, 3, 4, 5)
		for index := 3; index < 6; index++ {
			c.Sleep(3 * time.Second)
			c.restartServer(index, localstore.NewMemoryDisk())
		}
		c.Sleep(3 * time.Second)
		firstDisks := c.exchangeDisks(map[int]*localstore.MemoryDisk{0: localstore.NewMemoryDisk(), 1: localstore.NewMemoryDisk(), 2: localstore.NewMemoryDisk()})
		c.Sleep(3 * time.Second)
		c.requireNoCaughtUpGroups(0, 1, 2)
		c.exchangeDisks(firstDisks)
		c.waitForCatchUp(5 * time.Second)
		c.requireKeyInSlots(partitions)
	})
}
