package backend_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/knownissue"
)

func TestReplacedDrainedServerRegistersNoAddress(t *testing.T) {
	t.Parallel()
	var violation error
	runCluster(t, backend.ModelOrdered, 4, 1, func(c *testCluster) {
		replaced := c.servers[0]
		require.NoError(t, c.callDrain(1, 0, true))
		c.Sleep(30 * time.Second)
		require.Zero(t, c.getStatus(0).SlotCount)
		c.crashServer(0)
		c.startDuplicate("new-address", localstore.NewMemoryDisk())
		c.Sleep(5 * time.Second)
		require.Equal(t, "new-address", c.getStatus(1).Layout.Servers[0].Address)
		c.startDuplicate(replaced.GetName(), replaced.disk)
		c.Sleep(5 * time.Second)
		if address := c.getStatus(1).Layout.Servers[0].Address; address != "new-address" {
			violation = fmt.Errorf("the layout has address %q of the replaced process", address)
		}
	})
	knownissue.Check(t, 211, violation)
}
