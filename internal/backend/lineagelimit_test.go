package backend_test

import (
	"fmt"
	"testing"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
)

// The observations of a paused witness, and the disk of a stopped server, name boots that no lineage lists any more.
func TestOldObservationsAndDisksAreAcceptedAfterManyRestarts(t *testing.T) {
	t.Parallel()
	for _, restartedCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprint("restartedCount=", restartedCount), func(t *testing.T) {
			t.Parallel()
			runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
				putKeys(t, c.client, logPartition, "first")
				observations := c.client.ListObservations()
				if restartedCount == 2 {
					c.crashServer(2)
					c.waitForExclusion(2)
				}
				for index, key := range formatKeys("", backendrpc.MaxLineageBoots+4) {
					for restarted := range restartedCount {
						c.startServerAgain(restarted)
					}
					writer, process := c.startClient("writer-"+key, client.GetDefaultOptions())
					if index >= backendrpc.MaxLineageBoots-4 {
						writer.AdoptObservations(observations)
					}
					putKeys(t, writer, indexPartition, key)
					process.Crash()
				}
				c.startServerAgain(2)
				requireKeys(t, c.client, logPartition, []string{"first"})
			})
		})
	}
}
