package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
)

// runThreeReplicaCluster writes objects to volumes of three replicas, and passes the servers of the first object to test.
func runThreeReplicaCluster(t *testing.T, storageCount int, test func(c *cluster, servers []string)) {
	t.Helper()
	for seed := range limitSeedCount(3) {
		runEmptyCluster(t, seed, func(c *cluster) {
			c.options.BucketCopyCount = clustermap.MaxReplicaCount
			c.startProcesses(shape{metadataCount: 1, storageCount: storageCount, gatewayCount: 1})
			c.waitUntilBalanced(2*time.Second, 1)
			require.NoError(t, c.getClient().CreateBucket(object.Caller{}, bucketName))
			c.Sleep(2 * time.Second)
			c.writeObjects(60)
			for _, key := range c.written {
				require.Len(t, c.getVolume(key).Replicas, 3)
			}
			test(c, c.getVolume(c.written[0]).ListServers())
		})
	}
}

func (c *cluster) getVolume(key string) *clustermap.Volume {
	return c.getMap().FindVolume(c.getAddress(key).Volume)
}

func TestThreeReplicasSurviveTheLossOfAnyTwoServers(t *testing.T) {
	t.Parallel()
	for survivorIndex := range 3 {
		runThreeReplicaCluster(t, 6, func(c *cluster, servers []string) {
			survivor, first, second := servers[survivorIndex], servers[(survivorIndex+1)%3], servers[(survivorIndex+2)%3]
			c.storage[first].LosePower()
			status := c.waitForStatus(4*time.Second, func(status *controllerrpc.Status) bool { return status.Volumes.DegradedCount > 0 })
			require.Empty(t, findStorageStatus(status, survivor).StopRisk)
			c.storage[second].LosePower()
			status = c.waitForStatus(4*time.Second, func(status *controllerrpc.Status) bool { return findStorageStatus(status, survivor).StopRisk != "" })
			require.NotEmpty(t, findStorageStatus(status, survivor).HostStopRisk)
			require.Zero(t, status.Volumes.UnavailableCount)
			c.verifyWrittenObjects()

			c.waitUntilEmpty(first, c.options.RepairDelay+10*time.Second)
			c.waitUntilEmpty(second, c.options.RepairDelay+10*time.Second)
			require.Zero(t, c.waitUntilRepaired(10*time.Second).Volumes.UnmergedCount)
			c.requireCopiesOutside(first, c.written)
			require.Len(t, c.getVolume(c.written[0]).Replicas, 3)
		})
	}
}

// Only one of the two absent servers has the later records intact, and it returns last.
func TestEachOfTwoFormerServersKeepsItsRecords(t *testing.T) {
	t.Parallel()
	for lastIndex := 1; lastIndex <= 2; lastIndex++ {
		runThreeReplicaCluster(t, 6, func(c *cluster, servers []string) {
			kept, emptied, last, id := servers[0], servers[3-lastIndex], servers[lastIndex], c.getVolume(c.written[0]).ID
			old := c.devices[kept].TakeSnapshot()
			for c.writeObjects(1); c.getVolume(c.written[len(c.written)-1]).ID != id; {
				c.writeObjects(1)
			}
			for _, name := range servers {
				c.storage[name].LosePower()
			}
			c.devices[kept].RollBack(old)
			c.startStorage(kept)
			c.waitForMap(time.Minute, "the volume lacks two former servers", func(current *clustermap.Map) bool {
				return len(current.FindVolume(id).FormerServers) == 2
			})

			require.NoError(t, c.getClient().DeclareServerLost(emptied))
			c.Sleep(2 * c.options.RepairDelay)
			require.True(t, c.getMap().FindVolume(id).HasFormerServer(last))
			require.False(t, c.getMap().FindVolume(id).Lost)
			c.devices[emptied].Wipe()
			c.startStorage(emptied)
			c.startStorage(last)
			c.waitForStatus(30*time.Second, func(status *controllerrpc.Status) bool { return status.Volumes.UnmergedCount == 0 })
			c.waitUntilRepaired(20 * time.Second)
			c.requireCopiesOutside(emptied, c.written)
		})
	}
}

func TestEmptyDiskWaitsOnlyInPlaceOfTheLastOfThreeCopies(t *testing.T) {
	t.Parallel()
	runThreeReplicaCluster(t, 4, func(c *cluster, servers []string) {
		diskIDs := map[string]clustermap.DiskID{}
		for _, name := range servers {
			diskIDs[name] = c.getMap().FindStorageServer(name).DiskID
			c.storage[name].Crash()
		}
		for _, name := range servers[:2] {
			c.swapDevice(name, nil)
			c.waitForMap(2*time.Second, "the empty disk is refused", func(current *clustermap.Map) bool {
				return current.FindStorageServer(name).DiskID != diskIDs[name]
			})
		}
		err := c.sendClaim(c.newClaim(servers[2], servers[2]))
		require.ErrorIs(t, err, controllerrpc.ErrDeferred)
		require.ErrorContains(t, err, "--lost' if all are lost")

		c.startStorage(servers[2])
		c.Sleep(2 * time.Second)
		c.waitUntilRepaired(4 * c.options.RepairDelay)
		c.requireCopiesOutside("", c.written)
	})
}

func TestRecordsOfThreeReplicasAreLostOnlyOnceAllAreDeclaredLost(t *testing.T) {
	t.Parallel()
	runThreeReplicaCluster(t, 6, func(c *cluster, servers []string) {
		for _, name := range servers {
			c.storage[name].LosePower()
		}
		for _, name := range servers {
			require.False(t, c.getVolume(c.written[0]).Lost, "%s is not declared lost yet", name)
			require.NoError(t, c.getClient().DeclareServerLost(name))
			c.Sleep(2 * c.options.RepairDelay)
		}
		require.ErrorIs(t, c.getReadError(c.written[0]), object.ErrDataLost)
		for _, name := range servers {
			c.waitUntilEmpty(name, 20*time.Second)
		}
	})
}

func TestWritesContinueOnTwoReplicasWhileOnlyTwoHostsWork(t *testing.T) {
	t.Parallel()
	runThreeReplicaCluster(t, 4, func(c *cluster, servers []string) {
		longest := c.measureOutage(func() {
			c.storage[servers[0]].LosePower()
			c.storage[servers[1]].LosePower()
			c.Sleep(15 * time.Second)
		})
		require.Less(t, longest, 10*time.Second)
		c.writeObjects(1)
		require.Len(t, c.getVolume(c.written[len(c.written)-1]).Replicas, 2)
		c.verifyWrittenObjects()
	})
}
