package backend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/client"
	"tenure/internal/platform/rpc"
)

// migrateToNewServers adds servers 3 to 5, drains the others, and returns the version of the resulting layout.
func (c *testCluster) migrateToNewServers() uint64 {
	c.addServers(3)
	for index := range 3 {
		c.waitForPlacement(time.Minute)
		require.NoError(c.t, c.callDrain(3, index, true))
		c.Sleep(time.Second)
	}
	return c.waitForPlacement(time.Minute).Version
}

func TestIdleClientFindsTheBackendAfterAllServersWereReplaced(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		idle, _ := c.startClient("idle", client.GetDefaultOptions())
		putKeys(t, idle, logPartition, "earlier")
		c.client.GetDirectory().ServeHints()
		idle.GetDirectory().SetHintSources(func() []rpc.Peer { return []rpc.Peer{{Name: "client", Address: "client"}} })
		c.migrateToNewServers()
		putKeys(t, c.client, logPartition, "later")
		for index := range 3 {
			c.crashServer(index)
		}
		_, _ = backend.ListAll(idle, logPartition, "", "") // This call may reach its timeout before the first hint.
		requireKeys(t, idle, logPartition, []string{"earlier", "later"})
	})
}
