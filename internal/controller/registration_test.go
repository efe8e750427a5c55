package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/simulation/simulator"
)

// newClaim returns the registration of a new process with an empty disk, in place of the listed server name.
func (c *cluster) newClaim(name, address string) *controllerrpc.StorageRegistration {
	listed := c.getMap().FindStorageServer(name)
	return &controllerrpc.StorageRegistration{
		Node: clustermap.Node{Name: name, Address: address, Host: name}, CreationID: c.getMap().CreationID,
		DiskID: listed.DiskID + 1, BootID: listed.BootID + 1, PreviousBootID: listed.BootID,
	}
}

func (c *cluster) sendClaim(claim *controllerrpc.StorageRegistration) error {
	_, err := controllerrpc.Execute.Call(c.observer.GetEndpoint(), simulator.GetDefaultPeer(c.findMember(true)), 5*time.Second, &controllerrpc.Request{Storage: claim})
	c.Sleep(2 * time.Second) // The observer reads the resulting map.
	return err
}

func TestRegistrationRefusesWrongDisks(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 1, storageCount: 2, gatewayCount: 1}, func(c *cluster) {
		c.storage["storage-0"].Crash()
		c.storage["storage-1"].Crash()
		foreign := c.newClaim("storage-0", "storage-0")
		foreign.CreationID++
		require.ErrorContains(t, c.sendClaim(foreign), "another creation")

		original, replacement := *c.getMap().FindStorageServer("storage-0"), c.newClaim("storage-0", "elsewhere")
		require.NoError(t, c.sendClaim(replacement))
		require.ErrorIs(t, c.sendClaim(c.newClaim("storage-1", "storage-1")), controllerrpc.ErrDeferred, "both disks of every volume would be empty")

		delayed := &controllerrpc.StorageRegistration{Node: original.Node, CreationID: replacement.CreationID, BootID: 1, PreviousBootID: original.BootID}
		require.NoError(t, c.sendClaim(delayed))
		require.Equal(t, replacement.BootID, c.getMap().FindStorageServer("storage-0").BootID)

		// The replaced disk has the only reachable copy of a volume.
		returned := c.newClaim("storage-0", "storage-0")
		returned.DiskID, returned.WasRegistered = original.DiskID, true
		require.NoError(t, c.sendClaim(returned))
		require.Equal(t, original.DiskID, c.getMap().FindStorageServer("storage-0").DiskID)

		// No disk returns while every volume has a complete copy elsewhere.
		c.startStorage("storage-0")
		c.startStorage("storage-1")
		c.Sleep(5 * time.Second)
		c.storage["storage-0"].Crash()
		returned = c.newClaim("storage-0", "elsewhere")
		returned.DiskID, returned.WasRegistered = replacement.DiskID, true
		require.ErrorContains(t, c.sendClaim(returned), "its disk was replaced")
	})
}

func TestAnswerOfSupersededProcessRejectsNoSuccessor(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 1, storageCount: 3, gatewayCount: 1}, func(c *cluster) {
		paused, claim := c.storage["storage-0"], c.newClaim("storage-0", "elsewhere")
		c.ignoresExit = map[string]bool{"storage-0": true} // It answers the second probe.
		paused.Pause()
		c.Sleep(10 * time.Second)
		var firstErr, secondErr error
		c.observer.Go(func() { firstErr = c.sendClaim(claim) })
		c.Sleep(c.options.StorageTimeout / 2)
		c.observer.Go(func() { secondErr = c.sendClaim(claim) })
		c.Sleep(c.options.StorageTimeout * 3 / 4) // The first probe has timed out, and the second has not.
		paused.Resume()
		c.Sleep(5 * time.Second)
		require.NoError(t, firstErr)
		require.NoError(t, secondErr)
		require.Equal(t, claim.BootID, c.getMap().FindStorageServer("storage-0").BootID)
	})
}
