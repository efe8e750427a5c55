package operations

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
	"tenure/internal/cli/localcluster/clustertest"
)

func TestSimultaneousDrainsLeaveEnoughServers(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{MetadataServers: 2, StorageServers: 4})
	names := []string{"metadata-1", "metadata-2", "storage-1", "storage-2", "storage-3", "storage-4"}
	for range 3 {
		waitForHealth(t, cluster)
		var group sync.WaitGroup
		var startedCount atomic.Int64
		for _, name := range names {
			group.Go(func() {
				if _, err := cluster.RunCommand("drain", name, "--wait", "0"); err == nil {
					startedCount.Add(1)
				} else {
					assert.ErrorContains(t, err, "add a server first")
				}
			})
		}
		group.Wait()
		require.EqualValues(t, 3, startedCount.Load(), "one metadata server and two storage servers can be drained")
		for _, name := range names {
			runCommand(t, cluster, "drain", name, "--cancel")
		}
	}
}
