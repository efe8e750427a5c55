package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

func TestCopyResumesOnItsTargetOnlyWhileItProgresses(t *testing.T) {
	t.Parallel()
	const storageCount = 8
	runCluster(t, shape{metadataCount: 3, storageCount: storageCount, gatewayCount: 4}, func(c *cluster) {
		for index := range 400 { // Each gateway adds an extent, which is copied in a step of its own.
			require.NoError(t, c.putObject(index%len(c.gateways), bucketName, fmt.Sprint(index)))
		}
		c.transferRates = map[string]int64{}
		for index := range storageCount {
			name := fmt.Sprint("storage-", index)
			c.transferRates[name] = 1 << 10
			c.storage[name].Crash()
			c.startStorage(name)
		}
		c.Sleep(3 * time.Second)
		require.NoError(t, c.getClient().DrainServer("storage-0"))
		waitForCopy := func(predicate func(controllerrpc.CopyStatus) bool) (found controllerrpc.CopyStatus) {
			c.waitForStatus(5*time.Minute, func(status *controllerrpc.Status) bool {
				index := slices.IndexFunc(status.Copies, predicate)
				if index >= 0 {
					found = status.Copies[index]
				}
				return index >= 0
			})
			return found
		}
		first := waitForCopy(func(running controllerrpc.CopyStatus) bool {
			return running.CopiedBytes > 0 && running.CopiedBytes < running.TotalBytes/2
		})
		isSameVolume := func(running controllerrpc.CopyStatus) bool { return running.Volume == first.Volume }
		for range 2 {
			c.replaceController()
			require.Equal(t, first.Target, waitForCopy(isSameVolume).Target)
		}

		c.cutLinks(first.Target, c.getMap().FindVolume(first.Volume).ListServers()...)
		c.waitForMap(10*time.Minute, "the copy has ended elsewhere", func(current *clustermap.Map) bool {
			return !current.FindVolume(first.Volume).HasServer("storage-0")
		})
	})
}
