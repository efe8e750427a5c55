package backend_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/cluster/rollback"
	"tenure/internal/cluster/witness"
)

// The tests of this file restart the sources of a move between its switch and its import (R26, R32).

// crashAfterSwitch stops all servers before the import of partition. The snapshots of its source set lack "key", which the witnesses have recorded.
func (c *testCluster) crashAfterSwitch() (partition backend.Partition, snapshots map[int]*localstore.MemoryDisk) {
	partition = c.startBlockedMove(5)
	putKeys(c.t, c.client, partition, "old")
	layout, _ := c.client.GetDirectory().GetPlacement()
	source := layout.GetReplicas(layout.LocateGroup(encodeKey(c.t, partition, "key")))
	snapshots = c.cloneDisks(source[:]...)
	c.resumeMoveUntilProposal(5)
	copyVersion := c.getStatus(3).LayoutVersion
	putKeys(c.t, c.client, partition, "key")
	c.pollUntil(func() bool { return c.getStatus(3).LayoutVersion > copyVersion })
	c.crashAllServers()
	observations := c.client.ListObservations()
	c.listWitnessed = func(backend.Backend, []string) ([]backendrpc.Observation, error) {
		return slices.Clone(observations), nil
	}
	return partition, snapshots
}

func TestTargetsImportNothingFromRolledBackSources(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 9, 1, func(c *testCluster) {
		partition, snapshots := c.crashAfterSwitch()
		current := c.restartAllWithDisks(snapshots)
		c.requireNoImport(partition)
		c.restartAllWithDisks(current)
		c.waitForPlacement(2 * time.Minute)
		requireKeys(t, c.client, partition, []string{"key", "old"})
	})
}

func (c *testCluster) requireNoImport(partition backend.Partition) {
	c.Sleep(time.Second)
	keys, err := c.client.List(partition, "", "", 2)
	require.Error(c.t, err, "keys=%v", keys)
}

func TestRecoveryEndsTheWaitOfAnImportFromRolledBackSources(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 9, 1, func(c *testCluster) {
		partition, snapshots := c.crashAfterSwitch()
		observations := c.client.ListObservations()
		c.restartAllWithDisks(snapshots)
		c.mergeDisks()
		c.requireNoImport(partition)
		for index := range snapshots {
			require.Contains(t, c.getStatus(index).SwitchRefusal, "run 'tenure recover'")
		}
		require.True(t, reportsLoss(c.recoverBackend(), observations))
		c.waitForPlacement(2 * time.Minute)
		requireKeys(t, c.client, partition, []string{"old"})
	})
}

// switchAllSlots gives all servers a layout that switches every slot of source to target, so that source serves none. No copy precedes it.
func (c *testCluster) switchAllSlots(layout *backendrpc.Layout, source, target backendrpc.ReplicaSet) {
	next := layout.NewSuccessor()
	for index, slot := range &layout.Slots {
		if slot.Replicas == source {
			next.Slots[index] = backendrpc.Slot{
				Replicas: target, Epoch: next.Version, Phase: backendrpc.PhaseSwitching, Others: source, PhaseVersion: next.Version, SourceEpoch: slot.Epoch,
			}
		}
	}
	for _, node := range c.servers {
		_, err := backendrpc.OfferLayout.Call(c.clientProcess.GetEndpoint(), node.GetPeer(), time.Second, next)
		require.NoError(c.t, err)
	}
}

// The Client has read the snapshots before their last slot began to switch, and gets the witnesses' records afterwards.
func TestSourceOfASwitchIsComparedWithTheWitnesses(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		layout, source := c.waitForPlacement(time.Minute), backendrpc.ReplicaSet{3, 4, 5}
		snapshots := c.cloneDisks(source[:]...)
		c.putKeyInManySlots()
		observations := c.client.ListObservations()
		c.listWitnessed = func(backend.Backend, []string) ([]backendrpc.Observation, error) {
			return slices.Clone(observations), nil
		}
		c.restartAllWithDisks(snapshots)
		c.waitForCatchUp(5 * time.Second)
		c.client, _ = c.startClient("successor", client.GetDefaultOptions())
		require.NoError(t, c.client.ReadEveryReplicaSet())
		c.switchAllSlots(layout, source, backendrpc.ReplicaSet{0, 1, 2})
		c.Sleep(200 * time.Millisecond)
		switching := c.getStatus(0).Layout
		require.False(t, slices.ContainsFunc(switching.Slots[:], func(slot backendrpc.Slot) bool { return slot.Replicas == source }))
		c.client.GetDirectory().AdoptConfirmedLayout(switching)
		replicas, err := c.client.ReadReplicaStates()
		require.NoError(t, err)
		require.NotNil(t, rollback.FindLackingReplica(replicas, observations))
	})
}

func TestRecoveryIncludesASourceThatServesNoSlot(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		source, layout := backendrpc.ReplicaSet{3, 4, 5}, c.getStatus(0).Layout
		partition := findPartition(t, layout, func(slot backendrpc.Slot) bool { return slot.Replicas == source })
		putKeys(t, c.client, partition, "old")
		snapshots := c.cloneDisks(source[:]...)
		putKeys(t, c.client, partition, "key")
		observations := c.client.ListObservations()
		c.listWitnessed = func(backend.Backend, []string) ([]backendrpc.Observation, error) {
			return slices.Clone(observations), nil
		}
		c.restartAllWithDisks(snapshots)
		c.waitForCatchUp(5 * time.Second)
		c.switchAllSlots(layout, source, backendrpc.ReplicaSet{0, 1, 2})
		c.Sleep(200 * time.Millisecond)
		require.Zero(t, c.getStatus(0).FetchedKeyCount)
		require.True(t, reportsLoss(c.recoverBackend(), observations))
		c.client.AdoptObservations(observations)
		c.Sleep(time.Second)
		requireKeys(t, c.client, partition, []string{"old"})
	})
}

// The snapshots precede the move of the slots to the source set, which no client has used.
func TestTargetsImportNothingFromSourcesThatLackTheirOwnImport(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 9, 1, func(c *testCluster) {
		source := backendrpc.ReplicaSet{3, 4, 5}
		partition := c.startBlockedMove(source[2])
		snapshots := c.cloneDisks(source[:]...)
		putKeys(t, c.client, partition, "key")
		c.startServer(source[2])
		layout := c.waitForPlacement(2 * time.Minute)
		current := c.restartAllWithDisks(snapshots)
		c.Sleep(3 * time.Second)
		c.switchAllSlots(layout, source, backendrpc.ReplicaSet{0, 1, 2})
		c.requireNoImport(partition)
		c.restartAllWithDisks(current)
		c.Sleep(time.Second)
		requireValue(t, c.client, partition, "key", "key")
	})
}

// Each server runs the real witness.Check, whose read of the map must not wait for the import of the map's slot.
func TestSwitchOfTheMapsSlotCompletesAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"none", "emptied", "excluded"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) { checkPowerLossDuringMapSwitch(c, fault) })
		})
	}
}

func TestSourceOfTheMapsSlotNeedsItsOwnWaiverWithoutWitnesses(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 6, 1, func(c *testCluster) {
		c.commitMap("storage-0", "storage-1")
		layout := c.getStatus(0).Layout
		c.listWitnessed = c.startCheck("source").ListObservations
		c.restartAllWithDisks(nil)
		c.waitForCatchUp(5 * time.Second)
		c.switchAllSlots(layout, backendrpc.ReplicaSet{3, 4, 5}, backendrpc.ReplicaSet{0, 1, 2})
		c.Sleep(3 * time.Second)
		require.Contains(t, c.getStatus(3).SwitchRefusal, "run 'tenure witness waive storage-0 storage-1'")
		require.Empty(t, c.getStatus(0).SwitchRefusal)
		c.waiveWitnesses([]int{0, 1, 2, 3}, "storage-0", "storage-1")
		c.Sleep(1100 * time.Millisecond)
		require.Empty(t, c.getStatus(3).SwitchRefusal)
		require.NotEmpty(t, c.getStatus(4).SwitchRefusal)
	})
}

func checkPowerLossDuringMapSwitch(c *testCluster, fault string) {
	t, keys := c.t, formatKeys("key/", 4)
	putKeys(t, c.client, controlPartition, append(keys, "other")...)
	require.NoError(t, c.client.Delete(controlPartition, keys[1]))
	layout, _ := c.client.GetDirectory().GetPlacement()
	slotIndex := layout.LocateGroup(encodeKey(t, controlPartition, "")).GetSlot()
	c.addServers(3)
	c.pollUntil(func() bool { return c.getStatus(0).Layout.Slots[slotIndex].Phase == backendrpc.PhaseSwitching })
	c.crashAllServers()
	var localKeys []string
	var localValue []byte
	c.listWitnessed = func(switching backend.Backend, waivedNames []string) ([]backendrpc.Observation, error) {
		if listed, err := switching.List(controlPartition, "key/", keys[0], len(keys)); err == nil {
			localKeys = listed
			localValue, _, _ = switching.Get(controlPartition, keys[0], backend.GetOptions{})
		}
		return (&witness.Check{Endpoint: c.clientProcess.GetEndpoint(), Client: c.client}).ListObservations(switching, waivedNames)
	}
	if fault == "emptied" {
		c.servers[1].disk = localstore.NewMemoryDisk()
	}
	if c.restartAllWithDisks(nil); fault == "excluded" {
		c.crashServer(1)
		c.Sleep(3 * time.Second)
		require.NoError(t, c.callExclude(0, 1))
		require.NoError(t, c.callExclude(2, 1))
	}
	c.Sleep(5 * time.Second)
	requireKeys(t, c.client, controlPartition, []string{keys[0], keys[2], keys[3], "other"})
	require.Equal(t, keys[2:], localKeys)
	require.Equal(t, keys[0], string(localValue))
}
