package controller_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/object"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagetest"
)

func (c *cluster) writeObjects(count int) {
	for range count {
		key := fmt.Sprintf("%x", c.GetRandom().Uint64())
		require.NoError(c.t, c.putObject(0, bucketName, key))
		c.written = append(c.written, key)
	}
}

func (c *cluster) getAddress(key string) record.Address {
	version, err := c.gateways[0].HeadObject(object.Name{Bucket: bucketName, Key: key})
	require.NoError(c.t, err)
	piece := version.Pieces[0]
	return record.Address{Volume: piece.Volume, Extent: piece.Extent, Index: piece.Offset / record.PayloadSize}
}

// requireCopiesOutside requires that each of keys is synced on two listed servers on different hosts, neither of which is named excluded.
func (c *cluster) requireCopiesOutside(excluded string, keys []string) {
	c.t.Helper()
	current := c.getMap()
	for _, key := range keys {
		address := c.getAddress(key)
		volume := current.FindVolume(address.Volume)
		require.False(c.t, volume.HasServer(excluded), "volume=%+v", volume)
		require.NotEqual(c.t, current.FindStorageServer(volume.Replicas[0].Server).Host, current.FindStorageServer(volume.Replicas[1].Server).Host)
		for _, name := range volume.ListServers() {
			require.True(c.t, c.devices[name].HasRecord(address), "server=%s %v", name, address)
		}
	}
}

func (c *cluster) waitForStatus(timeout time.Duration, predicate func(*controllerrpc.Status) bool) *controllerrpc.Status {
	c.t.Helper()
	for deadline := c.Now() + timeout; ; c.Sleep(20 * time.Millisecond) {
		status := c.getStatus()
		if predicate(status) {
			return status
		}
		require.Less(c.t, c.Now(), deadline, "volumes=%+v servers=%+v", status.Volumes, status.StorageServers)
	}
}

func (c *cluster) waitUntilRepaired(timeout time.Duration) *controllerrpc.Status {
	c.t.Helper()
	return c.waitForStatus(timeout, func(status *controllerrpc.Status) bool {
		return status.Volumes.DegradedCount+status.Volumes.UnavailableCount+status.Volumes.PendingCopyCount == 0
	})
}

func TestPairOnOneHostIsDegradedAndRepaired(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.writeObjects(50)
		c.storage["storage-1"].Pause() // No copy can finish.
		c.storage["storage-2"].Crash()
		c.hosts["storage-2"] = "storage-0"
		c.startStorage("storage-2")
		status := c.waitForStatus(5*time.Second, func(status *controllerrpc.Status) bool { return status.Volumes.SharedHostCount > 0 })
		require.GreaterOrEqual(t, status.Volumes.DegradedCount, status.Volumes.SharedHostCount)
		require.NotEmpty(t, findStorageStatus(status, "storage-0").HostStopRisk)
		c.storage["storage-1"].Resume()
		c.waitUntilRepaired(20 * time.Second)
		c.writeObjects(20)
		c.requireCopiesOutside("", c.written)
	})
}

func TestFailedDiskIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	for name, failing := range map[string][]storagetest.Operation{
		"reads": {storagetest.OperationRead}, "writes": {storagetest.OperationWrite}, "syncs": {storagetest.OperationSync}, "no answer": nil,
		"everything": {storagetest.OperationRead, storagetest.OperationWrite, storagetest.OperationSync, storagetest.OperationMetadata},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, getDefaultShape(), func(c *cluster) {
				c.writeObjects(50)
				c.diskHooks["storage-0"] = func(operation storagetest.Operation) error {
					if failing == nil {
						c.storage["storage-0"].Sleep(time.Hour)
					} else if slices.Contains(failing, operation) {
						return syscall.EIO
					}
					return nil
				}
				status := c.waitForStatus(8*time.Second, func(status *controllerrpc.Status) bool { return findStorageStatus(status, "storage-0").DiskError != "" })
				require.Positive(t, findStorageStatus(status, "storage-0").RepairStartsIn)
				require.Positive(t, status.Volumes.DelayedCopyCount)
				require.Contains(t, findStorageStatus(status, "storage-1").StopRisk, "no other complete")
				c.writeObjects(20)
				c.waitUntilRepaired(c.options.RepairDelay + 10*time.Second)
				c.requireCopiesOutside("storage-0", c.written)
			})
		})
	}
}

func TestDiskThatRefusesWritesForLackOfSpaceIsReportedFull(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.diskHooks["storage-0"] = func(operation storagetest.Operation) error {
			if operation == storagetest.OperationWrite {
				return syscall.ENOSPC
			}
			return nil
		}
		c.measureOutage(func() { c.Sleep(3 * time.Second) })
		server := findStorageStatus(c.getStatus(), "storage-0")
		require.Empty(t, server.DiskError)
		require.Zero(t, server.FreeBytes+int64(server.OpenVolumeCount))
		delete(c.diskHooks, "storage-0")
		c.waitForStatus(10*time.Second, func(status *controllerrpc.Status) bool {
			return findStorageStatus(status, "storage-0").OpenVolumeCount > 0
		})
	})
}

func TestUnreadableRecordDoesNotStopTheRepairOfItsVolume(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.writeObjects(60)
		address := c.getAddress(c.written[0])
		servers := c.getMap().FindVolume(address.Volume).ListServers()
		c.devices[servers[0]].SetUnreadable(address)
		c.storage[servers[1]].LosePower()
		c.waitUntilEmpty(servers[1], c.options.RepairDelay+10*time.Second)
		require.Equal(t, 1, c.waitUntilRepaired(10*time.Second).Volumes.UnmergedCount)
		c.requireCopiesOutside(servers[1], c.written[1:])
		c.waitForMap(2*c.options.RepairDelay, "the volume is not collected", func(current *clustermap.Map) bool {
			return current.FindVolume(address.Volume).State == clustermap.VolumeCondemned
		})

		c.startStorage(servers[1])
		c.Sleep(10 * time.Second)
		c.verifyWrittenObjects()
	})
}

func TestSecondCopiesReturnAfterAllServersCrashAndOneStaysDown(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.writeObjects(60)
		for _, name := range c.listAddresses("storage") {
			c.storage[name].LosePower()
		}
		c.startStorage("storage-1")
		c.startStorage("storage-2")
		c.waitUntilEmpty("storage-0", c.options.RepairDelay+10*time.Second)
		require.Positive(t, c.waitUntilRepaired(10*time.Second).Volumes.UnmergedCount)
		c.requireCopiesOutside("storage-0", c.written)

		require.NoError(t, c.getClient().DeclareServerLost("storage-0"))
		c.waitForMap(5*time.Second, "the server is still listed", func(current *clustermap.Map) bool { return len(current.StorageServers) == 2 })
		c.Sleep(5 * time.Second)
		require.Zero(t, c.waitUntilRepaired(0).Volumes.UnmergedCount)
	})
}

func TestFormerServerKeepsTheRecordsThatAnOldDiskLacks(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.writeObjects(20)
		old := c.devices["storage-1"].TakeSnapshot()
		c.writeObjects(40)
		c.storage["storage-0"].LosePower()
		c.storage["storage-1"].LosePower()
		c.devices["storage-1"].RollBack(old)
		c.startStorage("storage-1")
		c.waitUntilEmpty("storage-0", c.options.RepairDelay+10*time.Second)

		// The server reads the map that replaces it long before its records can be fetched.
		heal := c.cutLinks("storage-0", "storage-1", "storage-2")
		c.startStorage("storage-0")
		c.Sleep(5 * time.Second)
		require.Positive(t, c.getStatus().Volumes.UnmergedCount)
		heal()
		c.waitForStatus(20*time.Second, func(status *controllerrpc.Status) bool { return status.Volumes.UnmergedCount == 0 })
		c.requireCopiesOutside("", c.written)
	})
}

func TestReplicasOfAnEmptiedServerAreRestoredOnOtherServersToo(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 1, storageCount: 6, gatewayCount: 1}, func(c *cluster) {
		c.writeObjects(200)
		c.storage["storage-0"].Crash()
		c.devices["storage-0"].Wipe()
		c.diskHooks["storage-0"] = func(operation storagetest.Operation) error {
			if operation == storagetest.OperationSync {
				c.storage["storage-0"].Sleep(4 * time.Second)
			}
			return nil
		}
		volumeCount := findStorageStatus(c.getStatus(), "storage-0").VolumeCount
		c.options.RepairDelay = time.Second
		c.metadata["metadata-0"].Crash()
		c.startMetadata("metadata-0")
		c.startStorage("storage-0")
		c.Sleep(3 * time.Second)
		c.waitUntilRepaired(time.Second)
		require.Positive(t, c.metadata["metadata-0"].GetStatistics().ReplicaMoveCount, "volume_count=%d", volumeCount)
		c.requireCopiesOutside("", c.written)
	})
}

func TestServerBehindACutLinkKeepsItsVolumes(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.cutLinks("storage-0", c.findMember(true))
		c.cutLinks("gateway-0", "storage-1")
		c.measureOutage(func() { c.Sleep(3 * c.options.RepairDelay) })
		server := findStorageStatus(c.getStatus(), "storage-0")
		require.True(t, server.Reachable && server.Relayed)
		require.Positive(t, server.OpenVolumeCount)
	})
}

func TestCopyOfAnEmptyReplacementIsNoCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.writeObjects(60)
		c.cutLinks("storage-0", "storage-1")
		c.storage["storage-1"].Crash()
		c.devices["storage-1"].Wipe()
		c.startStorage("storage-1")
		c.Sleep(2 * time.Second)
		c.storage["storage-0"].LosePower()
		c.waitUntilEmpty("storage-0", c.options.RepairDelay+10*time.Second)
		c.Sleep(10 * time.Second)
		require.Positive(t, c.getStatus().Volumes.UnavailableCount)
	})
}

func TestDelayedHandoverPublishesNoMaps(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 1, storageCount: 4, gatewayCount: 1}, func(c *cluster) {
		c.writeObjects(60)
		c.cutLinks("storage-0", "storage-1", "storage-2", "storage-3")
		require.NoError(t, c.getClient().DrainServer("storage-0"))
		c.waitUntilEmpty("storage-0", 10*time.Second)
		volumes := c.getMap().Volumes
		c.Sleep(5 * time.Second)
		require.Equal(t, volumes, c.getMap().Volumes)
	})
}
