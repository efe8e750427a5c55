package backend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/cluster/witness"
	"tenure/internal/platform/rpc"
)

// The tests of this file start a whole replica set on disks from before its drain (R32).

// startDrainAfterSnapshots returns the disks that three of six servers, from firstIndex on, had before their drain.
func (c *testCluster) startDrainAfterSnapshots(firstIndex int) map[int]*localstore.MemoryDisk {
	snapshots := c.cloneDisks(firstIndex, firstIndex+1, firstIndex+2)
	for index := firstIndex; index < firstIndex+3; index++ {
		require.NoError(c.t, c.callDrain(0, index, true))
	}
	return snapshots
}

// drainAfterSnapshots is startDrainAfterSnapshots that waits for the end of the drain.
func (c *testCluster) drainAfterSnapshots(firstIndex int) map[int]*localstore.MemoryDisk {
	snapshots := c.startDrainAfterSnapshots(firstIndex)
	c.Sleep(time.Second)
	c.waitForPlacement(time.Minute)
	return snapshots
}

func (c *testCluster) commitMap(storageNames ...string) clustermap.Version {
	writer, err := mapstore.Elect(c.clientProcess, c.client, memberIncarnation, nil)
	require.NoError(c.t, err)
	draft := clustermap.NewDraft(writer.GetBase())
	draft.Initialize(1)
	for _, name := range storageNames {
		draft.StorageServers = append(draft.StorageServers, clustermap.StorageServer{Node: clustermap.Node{Name: name, Address: name, Host: name}})
	}
	require.NoError(c.t, writer.Commit(&draft.Map))
	return draft.Version
}

// startCheck returns the Check of a starting node, whose configuration lists the process "client" as a metadata server.
func (c *testCluster) startCheck(name string) *witness.Check {
	backendClient, process := c.startClient(name, client.GetDefaultOptions())
	return &witness.Check{Endpoint: process.GetEndpoint(), Client: backendClient, MetadataServers: []rpc.Peer{{Name: "client", Address: "client"}}}
}

func (c *testCluster) crashServers(indexes ...int) {
	for _, index := range indexes {
		c.crashServer(index)
	}
}

func TestSnapshotsOfDrainedServersServeNothingUntilTheOthersAreRestoredToo(t *testing.T) {
	t.Parallel()
	for _, firstIndex := range []int{0, 3} {
		runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
			partitions, otherIndexes := c.putKeyInManySlots(), []int{3 - firstIndex, 4 - firstIndex, 5 - firstIndex}
			moved := findPartition(t, c.getStatus(0).Layout, func(slot backendrpc.Slot) bool { return slot.Replicas[0] == firstIndex })
			restored := c.cloneDisks(otherIndexes...)
			c.restartAllWithDisks(c.drainAfterSnapshots(firstIndex))
			c.Sleep(5 * time.Second)
			require.False(t, c.getStatus(firstIndex).IsCaughtUp())
			require.Contains(t, c.getStatus(firstIndex).DescribeCatchUp(), "its drain is complete")
			c.crashServers(otherIndexes...)
			reader, _ := c.startClient("reader", client.GetDefaultOptions())
			requireRefusal(t, reader, moved, backendrpc.ErrTopologyMismatch)
			c.exchangeDisks(restored)
			c.waitForCatchUp(5 * time.Second)
			c.requireKeyInSlots(partitions)
		})
	}
}

// Server 4 was drained before the snapshots, and server 3 after them. Server 4 keeps running while the others are reverted, and is then stopped.
// It cannot be told from a current server that has crashed, so its report holds until a restart.
func TestSnapshotsServeNoMovedSlotUntilTheyRestartWithoutADrainedServer(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 5, 1, func(c *testCluster) {
		drainServer := func(index int) {
			require.NoError(t, c.callDrain(0, index, true))
			c.Sleep(time.Second)
			c.waitForPlacement(time.Minute)
		}
		partitions := c.putKeyInManySlots()
		drainServer(4)
		restored := c.cloneDisks(0, 1, 2, 3)
		drainServer(3)
		c.exchangeDisks(restored)
		c.Sleep(5 * time.Second)
		c.crashServer(4)
		c.Sleep(time.Minute)
		require.Contains(t, c.getStatus(3).DescribeCatchUp(), "if a restore has missed backend-04, stop it, and restart this server")
		c.requireNoAbsentKey(partitions)
		c.exchangeDisks(c.cloneDisks(0, 1, 2, 3))
		c.Sleep(5 * time.Second)
		require.True(t, c.getStatus(3).IsCaughtUp())
		c.requireKeyInSlots(partitions)
	})
}

// Server 6 was drained before the snapshots, and three others after them. Server 6 keeps running while the others are reverted.
func TestSnapshotsBesideTheLayoutOfADrainedServerHideNoKey(t *testing.T) {
	t.Parallel()
	for _, firstIndex := range []int{0, 3} {
		runCluster(t, backend.ModelOrdered, 7, 1, func(c *testCluster) {
			require.NoError(t, c.callDrain(0, 6, true))
			c.Sleep(time.Second)
			c.waitForPlacement(time.Minute)
			partitions := c.putKeyInManySlots()
			restored := c.cloneDisks(0, 1, 2, 3, 4, 5)
			c.drainAfterSnapshots(firstIndex)
			c.exchangeDisks(restored)
			c.Sleep(5 * time.Second)
			c.requireNoAbsentKey(partitions)
		})
	}
}

func TestRecoveryResumesADrainOnSnapshotsFromBeforeItsFirstBatch(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		partitions := c.putKeyInManySlots()
		snapshots := c.startDrainAfterSnapshots(3)
		c.pollUntil(func() bool { return c.getStatus(0).Layout.CountSlots(3) < backendrpc.SlotCount/2 })
		c.exchangeDisks(snapshots)
		c.Sleep(5 * time.Second)
		require.Contains(t, c.getStatus(3).DescribeCatchUp(), "run 'tenure recover'")
		c.recoverBackend()
		require.Zero(t, c.waitForPlacement(time.Minute).CountSlots(3))
		c.requireKeyInSlots(partitions)
	})
}

// All six servers are restored, and servers 0 to 2 then get their abandoned disks by mistake.
func TestEarlierMergeDoesNotCoverTheLayoutOfExchangedDisks(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		restored := c.cloneDisks(0, 1, 2, 3, 4, 5)
		c.startDrainAfterSnapshots(3)
		c.pollUntil(func() bool { return c.getStatus(0).Layout.CountSlots(3) < backendrpc.SlotCount/2 })
		abandoned := c.cloneDisks(0, 1, 2)
		c.restartAllWithDisks(restored)
		c.mergeDisks()
		c.Sleep(5 * time.Second)
		c.exchangeDisks(abandoned)
		c.Sleep(5 * time.Second)
		require.True(t, c.getStatus(3).HasStaleLayout())
		require.EqualValues(t, 1, c.getStatus(3).LayoutVersion)
	})
}

// startIsolatedSnapshots returns the version of the newest map. Servers 3 to 5 serve an older one, and reach no server with the newer layout.
func (c *testCluster) startIsolatedSnapshots() clustermap.Version {
	c.commitMap()
	snapshots := c.drainAfterSnapshots(3)
	newestVersion := c.commitMap()
	for index := range 3 {
		c.cutLinks(c.topology.Servers[index].Address, "backend-03", "backend-04", "backend-05")
	}
	c.exchangeDisks(snapshots)
	c.waitForCatchUp(5 * time.Second)
	return newestVersion
}

func loadMap(t *testing.T, check *witness.Check) *clustermap.Map {
	loaded, err := mapstore.LoadMap(check.Endpoint.Runtime, check.Client, nil)
	require.NoError(t, err)
	return loaded
}

func TestRecoveryIgnoresTheLayoutOnSnapshotsOfDrainedServers(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		newestVersion, observations := c.startIsolatedSnapshots(), c.client.ListObservations()
		require.Less(t, loadMap(t, c.startCheck("metadata")).Version, newestVersion)
		require.False(t, reportsLoss(c.recoverBackend(), observations))
		c.Sleep(time.Second)
		require.Equal(t, newestVersion, loadMap(t, c.startCheck("recovered metadata")).Version)
	})
}

// The snapshots hold every write that their replica set has served, so only the epoch of another set's observation exposes them.
func TestObservationOfALaterEpochMakesAGatewayRequestTheLayout(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		newestVersion, check := c.startIsolatedSnapshots(), c.startCheck("gateway")
		stale := loadMap(t, check)
		check.Client.AdoptObservations(c.client.ListObservations())
		require.ErrorContains(t, check.CheckFirstMap(stale), "the backend layout has changed")
		require.Equal(t, newestVersion, loadMap(t, check).Version)
	})
}

func TestRecoveryNeedsEveryServerOfTheNewestLayout(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		c.startIsolatedSnapshots()
		c.crashAllServers()
		c.servers = c.servers[1:]
		_, err := c.planRecovery()
		require.ErrorContains(t, err, "gives slots to backend-00")
	})
}

// The snapshots do not know servers 3 to 5, which have replaced them.
func TestRecoveryKeepsTheKeysOfServersThatHaveReplacedAllOthers(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		partitions, observations := c.rollBackFirstServers(func() { c.migrateToNewServers() })
		require.False(t, reportsLoss(c.recoverBackend(), observations))
		c.waitForPlacement(time.Minute)
		c.requireKeyInSlots(partitions)
	})
}

func TestRecoveryWithoutTheServersThatJoinedLaterContinuesFromTheSnapshots(t *testing.T) {
	t.Parallel()
	for _, absentIndexes := range [][]int{{3, 4}, {3, 4, 5}} {
		runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
			putKeys(t, c.client, controlPartition, "old")
			_, observations := c.rollBackFirstServers(func() {
				c.addServers(3)
				c.waitForPlacement(time.Minute)
			})
			plan := c.recoverBackend(absentIndexes...)
			require.True(t, reportsLoss(plan, observations))
			require.Empty(t, plan.SlotsWithoutSource)
			c.waitForPlacement(time.Minute)
			requireValue(t, c.client, controlPartition, "old", "old")
		})
	}
}

// rollBackFirstServers starts servers 0 to 2 on disks from before changeLayout. It returns the partitions that were written after that.
func (c *testCluster) rollBackFirstServers(changeLayout func()) ([]backend.Partition, []backendrpc.Observation) {
	c.commitMap()
	snapshots := c.cloneDisks(0, 1, 2)
	changeLayout()
	partitions := c.putKeyInManySlots()
	c.exchangeDisks(snapshots)
	c.Sleep(5 * time.Second)
	return partitions, c.client.ListObservations()
}
