package backend_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/localstore"
)

func TestReplacedDrainedServerRegistersNoAddress(t *testing.T) {
	t.Parallel()
	for _, keepsRunning := range []bool{false, true} {
		t.Run(fmt.Sprint("keepsRunning=", keepsRunning), func(t *testing.T) {
			t.Parallel()
			runCluster(t, backend.ModelOrdered, 4, 1, func(c *testCluster) {
				replaced := c.servers[0]
				require.NoError(t, c.callDrain(1, 0, true))
				c.Sleep(30 * time.Second)
				require.Zero(t, c.getStatus(0).SlotCount)
				if !keepsRunning {
					c.crashServer(0)
				}
				c.servers[0] = c.startDuplicate("new-address", localstore.NewMemoryDisk())
				if c.Sleep(5 * time.Second); keepsRunning {
					c.requireSuperseded(replaced)
				}
				for range 2 {
					c.requireSuperseded(c.startDuplicate(replaced.GetName(), replaced.disk))
					require.Equal(t, "new-address", c.getStatus(1).Layout.Servers[0].Address)
				}
				// The replacement's own disk may still change its address.
				c.crashServer(0)
				c.servers[0] = c.startDuplicate("third-address", c.servers[0].disk)
				c.Sleep(5 * time.Second)
				require.NoError(t, c.callDrain(1, 0, false))
				c.Sleep(time.Second)
				require.Equal(t, "third-address", c.waitForPlacement(time.Minute).Servers[0].Address)
			})
		})
	}
}

func TestChangedLabelsAreReportedUntilTheLayoutHasThem(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.topology.Servers = slices.Clone(c.topology.Servers)
		for _, label := range []*string{&c.topology.Servers[0].Host, &c.topology.Servers[0].Zone} {
			c.crashServer(0)
			*label = "changed"
			c.startServer(0)
			require.True(t, c.getStatus(0).HasUnrecordedLabels)
			c.Sleep(5 * time.Second)
			require.False(t, c.getStatus(0).HasUnrecordedLabels)
		}
	})
}
