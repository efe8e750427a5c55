package backend_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/knownissue"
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
	c.listWitnessed = func() ([]backendrpc.Observation, error) { return slices.Clone(observations), nil }
	return partition, snapshots
}

func TestTargetsImportNothingFromRolledBackSources(t *testing.T) {
	t.Parallel()
	var violation error
	runCluster(t, backend.ModelOrdered, 9, 1, func(c *testCluster) {
		partition, snapshots := c.crashAfterSwitch()
		current := c.restartAllWithDisks(snapshots)
		c.Sleep(10 * time.Second)
		c.restartAllWithDisks(current)
		c.Sleep(10 * time.Second)
		_, isFound, err := c.client.Get(partition, "key", backend.GetOptions{})
		require.NoError(t, err)
		if !isFound {
			violation = errors.New("an acknowledged key is absent after the current source disks have returned")
		}
	})
	knownissue.Check(t, 376, violation)
}
