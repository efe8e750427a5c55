package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// replaceController restarts the metadata server that runs the controller, and waits for the successor.
func (c *cluster) replaceController() {
	name := c.findMember(true)
	c.metadata[name].Crash()
	c.startMetadata(name)
	c.Sleep(time.Second)
	c.getStatus()
}

func TestRepairDelayOutlastsControllers(t *testing.T) {
	t.Parallel()
	const repairDelay = 20 * time.Second
	crashServer := func(c *cluster) { c.storage["storage-0"].Crash() }
	for name, test := range map[string]struct{ startFault, continueFault func(*cluster) }{
		"server down": {startFault: crashServer},
		"slow refill": {startFault: (*cluster).startSlowRefill},
		"crash loop": {startFault: crashServer, continueFault: func(c *cluster) {
			c.startStorage("storage-0")
			c.Sleep(time.Second)
			c.storage["storage-0"].Crash()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runEmptyCluster(t, 1, func(c *cluster) {
				c.startClusterWithRepairDelay(repairDelay)
				test.startFault(c)
				for range 7 {
					if test.continueFault != nil {
						test.continueFault(c)
					}
					c.Sleep(repairDelay / 4)
					c.replaceController()
				}
				c.waitUntilRepaired(repairDelay / 4)
				c.requireCopiesOutside("", c.written)
			})
		})
	}
}

func TestNewControllerKeepsTheRestOfTheRepairDelay(t *testing.T) {
	t.Parallel()
	const repairDelay = 20 * time.Second
	runEmptyCluster(t, 2, func(c *cluster) {
		c.startClusterWithRepairDelay(repairDelay)
		for range 2 {
			c.storage["storage-0"].Crash()
			c.Sleep(repairDelay / 2)
			c.replaceController()
			require.InDelta(t, repairDelay/2, findStorageStatus(c.getStatus(), "storage-0").RepairStartsIn, float64(repairDelay/8))
			c.startStorage("storage-0")
			for range 3 { // The time without a failure adds up too, and resets the sum.
				c.Sleep(repairDelay / 2)
				c.replaceController()
			}
		}
	})
}

func (c *cluster) startClusterWithRepairDelay(repairDelay time.Duration) {
	c.options.RepairDelay = repairDelay
	c.startProcesses(getDefaultShape())
	require.NoError(c.t, c.getClient().CreateBucket(newCaller("create"), bucketName))
	c.writeObjects(20)
}
