package backend_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/knownissue"
)

func TestAbandonedServersPassOnNoLayoutDuringAStart(t *testing.T) {
	t.Parallel()
	var violation error
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		restored := c.cloneDisks(0, 1, 2)
		c.addServers(3)
		c.waitForPlacement(time.Minute)
		for index := range c.servers {
			c.crashServer(index)
		}
		for index := range 3 {
			c.servers[index].disk = restored[index]
			c.startServer(3 + index)
		}
		c.startServer(0)
		c.Sleep(5 * time.Second)
		reader, _ := c.startClient("reader", client.GetDefaultOptions())
		reader.GetDirectory().RequestLayout(c.topology.Servers[3].Name)
		c.Sleep(time.Second)
		c.startServer(1)
		c.startServer(2)
		c.Sleep(3 * c.options.AntiEntropyInterval)
		for index := range 3 {
			if version := c.getStatus(index).LayoutVersion; version != 1 {
				violation = fmt.Errorf("server %d has layout %d, expected 1", index, version)
			}
		}
		if layout, _ := reader.GetDirectory().GetPlacement(); layout.Version != 1 && violation == nil {
			violation = fmt.Errorf("a client has layout %d, expected 1", layout.Version)
		}
	})
	knownissue.Check(t, 212, violation)
}

func TestEmptyDiskCatchesUpBesideTheStaleLayoutOfADrainedServer(t *testing.T) {
	t.Parallel()
	var violation error
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.crashServer(2)
		c.addServers(1)
		c.Sleep(10 * time.Second)
		require.NoError(t, c.callDrain(0, 2, true))
		c.Sleep(time.Minute)
		require.Zero(t, c.getStatus(0).Layout.CountSlots(2))
		for _, index := range []int{0, 1, 3} {
			c.crashServer(index)
		}
		c.servers[0].disk = localstore.NewMemoryDisk()
		for _, index := range []int{1, 2, 3, 0} {
			c.startServer(index)
			c.Sleep(time.Second)
		}
		c.Sleep(20 * time.Second)
		if status := c.getStatus(1); status.CaughtUpGroupCount < status.GroupCount {
			violation = fmt.Errorf("server 1 has caught up in %d of %d groups", status.CaughtUpGroupCount, status.GroupCount)
		}
	})
	knownissue.Check(t, 213, violation)
}
