package backend_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
)

// ownRecordPrefix starts the stored keys that only one server has.
const ownRecordPrefix = "\xff"

func (c *testCluster) waitForNoCorruptKeys(timeout time.Duration) {
	c.t.Helper()
	c.waitForAllServers(timeout, func(status *backendrpc.Status) bool { return status.IsCaughtUp() && status.CorruptKeyCount == 0 })
}

// The damage hits the records that the process has written, and then those that it has loaded.
func TestScrubRewritesTheServersOwnRecords(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 4, 1, func(c *testCluster) {
		c.options.ScrubPeriod = time.Minute
		putKeys(t, c.client, logPartition, "key")
		for _, emptiedIndexes := range [][]int{{0}, nil} {
			c.restartWithEmptyDisks(emptiedIndexes)
			c.Sleep(2 * c.options.AntiEntropyInterval)
			for _, node := range c.servers {
				node.disk.CorruptValuesWithPrefix(backend.ClassControl, ownRecordPrefix)
			}
			c.Sleep(c.options.ScrubPeriod + c.options.AntiEntropyInterval)
			c.restartWithEmptyDisks(nil)
			c.waitForCatchUp(time.Second)
			requireValue(t, c.client, logPartition, "key", "key")
		}
	})
}

func TestCorruptValueThatOnlyAnOldDiskHasBlocksNoPeer(t *testing.T) {
	t.Parallel()
	for _, hasDeadPeer := range []bool{false, true} {
		t.Run(fmt.Sprint("dead_peer=", hasDeadPeer), func(t *testing.T) {
			t.Parallel()
			runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
				putKeys(t, c.client, logPartition, "deleted", "kept")
				c.Sleep(10 * time.Millisecond)
				oldDisk := c.servers[0].disk.Clone()
				oldDisk.CorruptValues(backend.ClassLog)
				require.NoError(t, c.client.Delete(logPartition, "deleted"))
				c.waitForAllServers(time.Minute, func(status *backendrpc.Status) bool { return status.KeyCount+status.TombstoneCount == 1 })
				disks := map[int]*localstore.MemoryDisk{0: oldDisk, 1: c.servers[1].disk, 2: c.servers[2].disk}
				if hasDeadPeer {
					c.crashServer(2)
					c.waitForExclusion(2)
					delete(disks, 2)
				}
				c.exchangeDisks(disks)
				c.waitForCatchUp(3 * time.Second)
				keys, err := backend.ListAll(c.client, logPartition, "", "")
				require.NoError(t, err)
				require.Equal(t, []string{"kept"}, keys)
				value, err := backend.GetReferenced(c.client, logPartition, "kept", false)
				require.NoError(t, err)
				require.Equal(t, "kept", string(value))
				c.waitForNoCorruptKeys(2 * c.options.AntiEntropyInterval)
			})
		})
	}
}

// The only other copy was on the emptied disk, or is on the dead server (R2).
func TestCorruptValueThatMayBeAcknowledgedIsNeverRemoved(t *testing.T) {
	t.Parallel()
	for _, isEmptied := range []bool{false, true} {
		runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
			c.putWithoutServer(2, "key")
			c.servers[0].disk.CorruptValues(backend.ClassLog)
			if isEmptied {
				c.restartWithEmptyDisks([]int{1})
			} else {
				c.restartServer(0, c.servers[0].disk)
				c.crashServer(1)
				c.Sleep(time.Second)
				require.NoError(t, c.callExclude(0, 1))
				require.NoError(t, c.callExclude(2, 1))
			}
			c.Sleep(time.Minute)
			require.EqualValues(t, 1, c.getStatus(0).CorruptKeyCount)
			_, _, err := c.client.Get(logPartition, "key", backend.GetOptions{})
			require.ErrorIs(t, err, client.ErrNoQuorum)
		})
	}
}

// corruptBesideSnapshot stops all servers. Server 0 then has the only copy of an acknowledged key, which is corrupt, and server 1 is rolled back.
func (c *testCluster) corruptBesideSnapshot(partition backend.Partition) {
	snapshots, heal := c.cloneDisks(1), c.isolateServer(2)
	putKeys(c.t, c.client, partition, "key")
	c.crashAllServers()
	heal()
	c.servers[0].disk.CorruptValuesWithPrefix(partition.Class, string(rune(partition.Class)))
	c.servers[1].disk = snapshots[1]
}

func (c *testCluster) requireCorruptKeyStays(partition backend.Partition) {
	c.t.Helper()
	c.Sleep(time.Minute)
	_, isFound, err := c.client.Get(partition, "key", backend.GetOptions{})
	require.ErrorIs(c.t, err, client.ErrNoQuorum, "is_found=%t", isFound)
	require.EqualValues(c.t, 1, c.getStatus(0).CorruptKeyCount)
}

// No disk shows that server 1 is old, so its lack of the key proves nothing (R2).
func TestCorruptValueBesideASnapshotStaysUntilARecovery(t *testing.T) {
	t.Parallel()
	for class := range backend.Class(backendrpc.ClassCount) {
		runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
			partition := backend.Partition{Class: class, Name: "partition"}
			c.Sleep(3 * c.options.AntiEntropyInterval)
			c.corruptBesideSnapshot(partition)
			for range 2 {
				c.restartAllWithDisks(nil)
				c.requireCorruptKeyStays(partition)
			}
			c.recoverBackend()
			c.waitForNoCorruptKeys(2 * c.options.AntiEntropyInterval)
		})
	}
}

// No client has observed the value. Server 1 has missed a boot, so its disk and that of server 0 are both incomplete (R24).
func TestUnobservedCorruptValueStaysBesideAnOldDisk(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.Sleep(time.Second) // The snapshot has Membership.PermitsOmission.
		snapshots := c.cloneDisks(1)
		c.restartServer(1, c.servers[1].disk)
		c.waitForCatchUp(time.Second)
		for index := range 2 {
			c.putOnReplica(index, logPartition, "key", 1, "key")
		}
		c.crashAllServers()
		c.servers[0].disk.CorruptValues(backend.ClassLog)
		c.restartAllWithDisks(snapshots)
		c.requireCorruptKeyStays(logPartition)
	})
}

// Before cluster version 13, a quorum of the blocked boots supersedes the observation that refuses server 1.
func TestCorruptValueBesideASnapshotStaysAfterAFinalization(t *testing.T) {
	t.Parallel()
	runClusterAtVersion(t, 12, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.corruptBesideSnapshot(logPartition)
		c.restartAllWithDisks(nil)
		c.Sleep(500 * time.Millisecond)
		heal := c.isolateServer(2) // The same two servers form the next quorum.
		putKeys(t, c.client, indexPartition, "later")
		heal()
		c.finalizeUpgrade()
		c.requireCorruptKeyStays(logPartition)
		c.restartAllWithDisks(nil)
		c.requireCorruptKeyStays(logPartition)
	})
}

// No server restarts between the finalization and the power loss.
func TestCorruptValueOfAFailedPutBlocksNoCatchUpAfterAFinalization(t *testing.T) {
	t.Parallel()
	runClusterAtVersion(t, 12, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.finalizeUpgrade()
		c.Sleep(time.Second)
		c.putOnReplica(0, logPartition, "failed", 1, "failed")
		c.crashAllServers()
		c.servers[0].disk.CorruptValues(backend.ClassLog)
		c.restartAllWithDisks(nil)
		c.waitForCatchUp(5 * time.Second)
	})
}

// The peers catch up without server 0, and later cover the exclusion of its next boot.
func TestCorruptValueStaysAfterAnOperatorHasExcludedItsServer(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.corruptBesideSnapshot(logPartition)
		c.startServers(0, 1, 2)
		c.Sleep(time.Second)
		require.NoError(t, c.callExclude(1, 0))
		require.NoError(t, c.callExclude(2, 0))
		for range 2 {
			c.Sleep(c.options.ExclusionDelay)
			c.startServer(0)
			c.Sleep(3 * c.options.AntiEntropyInterval)
			require.EqualValues(t, 1, c.getStatus(0).CorruptKeyCount)
			c.crashServer(0)
		}
	})
}

// The client accepts server 1 for the lineage that it is still merging from server 0, whose disk is then emptied.
func TestSnapshotIsRefusedIfItsCatchUpLosesTheOnlyCopy(t *testing.T) {
	t.Parallel()
	for _, isEmptiedLate := range []bool{false, true} {
		runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
			c.Sleep(time.Second) // The snapshot has Membership.PermitsOmission.
			snapshots, heal := c.cloneDisks(1), c.isolateServer(2)
			putKeys(t, c.client, logPartition, "key")
			c.crashAllServers()
			heal()
			c.servers[0].disk.CorruptValues(backend.ClassLog)
			c.restartAllWithDisks(snapshots)
			c.Sleep(500 * time.Millisecond)
			heal = c.isolateServer(2) // The same two servers form the next quorum.
			putKeys(t, c.client, backend.Partition{Class: backend.ClassIndex, Name: "partition"}, "later")
			if heal(); isEmptiedLate {
				c.requireCorruptKeyStays(logPartition)
			}
			c.restartServer(0, localstore.NewMemoryDisk())
			c.Sleep(10 * time.Second)
			_, isFound, err := c.client.Get(logPartition, "key", backend.GetOptions{})
			require.ErrorIs(t, err, client.ErrRolledBack, "is_found=%t is_emptied_late=%t", isFound, isEmptiedLate)
		})
	}
}

// Server 1 is a snapshot. It and server 2 have merged the key's group without server 0, and are still copying index values when that returns.
func TestCatchUpMergesAgainIfACurrentDiskReturns(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		const valueBytes = 1 << 10
		c.options.FetchBytesPerSecond, c.options.MaxFetchBytes = valueBytes, valueBytes
		for index := range 16 {
			c.putOnReplica(1+index%2, backend.Partition{Class: backend.ClassIndex, Name: "partition"}, fmt.Sprint(index), 1, string(make([]byte, valueBytes)))
		}
		snapshots, heal := c.cloneDisks(1), c.isolateServer(2)
		putKeys(t, c.client, logPartition, "key")
		c.crashAllServers()
		heal()
		c.servers[1].disk = snapshots[1]
		c.startServers(0, 1, 2)
		c.Sleep(time.Second)
		require.NoError(t, c.callExclude(1, 0))
		require.NoError(t, c.callExclude(2, 0))
		c.Sleep(2 * time.Second)
		require.False(t, c.getStatus(1).IsCaughtUp() || c.getStatus(2).IsCaughtUp())
		c.startServer(0)
		c.Sleep(time.Second)
		c.BlockLink("client", c.servers[0].GetName())
		requireValue(t, c.client, logPartition, "key", "key")
	})
}

// The disks are those of TestCorruptValueBesideASnapshotStaysUntilARecovery, but no client has seen a quorum for the value.
func TestCorruptValueOfAFailedPutBlocksNoCatchUp(t *testing.T) {
	t.Parallel()
	for class := range backend.Class(backendrpc.ClassCount) {
		runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
			partition := backend.Partition{Class: class, Name: "partition"}
			putKeys(t, c.client, partition, "acknowledged")
			c.Sleep(3 * c.options.AntiEntropyInterval)
			c.putOnReplica(0, partition, "failed", 1, "failed")
			c.crashAllServers()
			c.servers[0].disk.CorruptValuesWithPrefix(class, string(rune(class)))
			for range 2 {
				c.restartAllWithDisks(nil)
				c.waitForCatchUp(5 * time.Second)
				requireValue(t, c.client, partition, "acknowledged", "acknowledged")
				_, isFound, err := c.client.Get(partition, "failed", backend.GetOptions{})
				require.NoError(t, err)
				require.False(t, isFound)
				for range 8 { // A reader that lists a key and misses its value lists again.
					keys, err := c.client.List(partition, "failed", "", 1)
					require.NoError(t, err)
					require.Empty(t, keys)
				}
			}
			require.NoError(t, c.client.Delete(partition, "failed"))
			c.waitForNoCorruptKeys(2 * c.options.AntiEntropyInterval)
		})
	}
}

func TestCorruptValueOfAFailedPutIsRemovedAfterACover(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.restartServer(0, c.servers[0].disk)
		c.Sleep(3 * c.options.AntiEntropyInterval)
		c.putOnReplica(0, logPartition, "key", 1, "key")
		c.crashServer(0)
		c.servers[0].disk.CorruptValues(backend.ClassLog)
		c.Sleep(c.options.ExclusionDelay)
		c.restartAllWithDisks(nil)
		c.waitForNoCorruptKeys(2 * c.options.AntiEntropyInterval)
		require.Zero(t, c.getStatus(0).KeyCount-c.getStatus(1).KeyCount)
	})
}

func TestReadErrorsThatEndLeaveNoCorruptKey(t *testing.T) {
	t.Parallel()
	for _, faults := range []localstore.DiskFaults{{LacksDescriptors: true}, {FailsReads: true}} {
		runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
			putKeys(t, c.client, logPartition, "key")
			c.Sleep(10 * time.Millisecond)
			for _, node := range c.servers {
				node.disk.SetFaults(faults)
			}
			c.requireNoQuorum()
			for index, node := range c.servers {
				require.Equal(t, faults.FailsReads, c.getStatus(index).CorruptKeyCount > 0)
				require.Equal(t, faults.FailsReads, c.getStatus(index).DiskError != "")
				node.disk.SetFaults(localstore.DiskFaults{})
			}
			c.waitForNoCorruptKeys(2 * c.options.AntiEntropyInterval)
			requireValue(t, c.client, logPartition, "key", "key")
		})
	}
}
