package backend_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/replication"
	"tenure/internal/platform/knownissue"
	"tenure/internal/platform/rpc"
)

// putWithoutServer stores key on the other two servers only.
func (c *testCluster) putWithoutServer(omittedIndex int, key string) {
	for index := range c.servers {
		if index != omittedIndex {
			c.putOnReplica(index, logPartition, key, 1, key)
		}
	}
}

func (c *testCluster) waitForExclusion(excludedIndex int) {
	c.t.Helper()
	name := c.topology.Servers[excludedIndex].Name
	c.waitForAllServers(2*c.options.ExclusionDelay, func(status *backendrpc.Status) bool {
		return status.Name == name || slices.Contains(status.ExcludedPeers, name)
	})
}

func (c *testCluster) requireNoQuorum() {
	c.t.Helper()
	_, _, err := c.client.Get(logPartition, "key", backend.GetOptions{})
	require.ErrorIs(c.t, err, client.ErrNoQuorum)
}

func (c *testCluster) callExclude(receiverIndex, excludedIndex int) error {
	request := &backendrpc.ExcludeRequest{Name: c.topology.Servers[excludedIndex].Name}
	_, err := backendrpc.Exclude.Call(c.clientProcess.GetEndpoint(), c.servers[receiverIndex].GetPeer(), time.Second, request)
	return err
}

func TestRestartBesideExcludedPeerNeedsOnlyTheOtherSurvivor(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		oldDisk, keys := c.servers[0].disk.Clone(), []string{"without 0", "without 1", "without 2"}
		for index, key := range keys {
			c.putWithoutServer(index, key)
		}
		c.servers[2].LosePower()
		c.waitForExclusion(2)
		for _, disk := range []*localstore.MemoryDisk{c.servers[0].disk, oldDisk} {
			c.restartServer(0, disk)
			c.waitForCatchUp(time.Second)
			requireKeys(t, c.client, logPartition, keys)
			c.waitForExclusion(2)
		}
		// The exclusion is on both disks, so it also survives a restart of both.
		c.crashServer(0)
		c.restartServer(1, c.servers[1].disk)
		c.startServer(0)
		c.waitForCatchUp(time.Second)
		requireKeys(t, c.client, logPartition, keys)
		// An emptied disk needs the operator's word that server 0 is no replaced process.
		c.restartServer(1, localstore.NewMemoryDisk())
		c.requireNoQuorum()
		require.NoError(t, c.callExclude(0, 2))
		require.NoError(t, c.callExclude(1, 2))
		c.waitForCatchUp(time.Second)
		c.crashServer(0)
		require.EqualValues(t, len(keys), c.getStatus(1).KeyCount)
	})
}

// The survivors record the exclusion, but the one that lacks the key cannot store it.
func TestExclusionCountsOnlyOnceTheSurvivorHoldsEveryWrite(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		oldDisk := c.servers[0].disk.Clone()
		c.servers[1].disk.SetFull(true)
		c.putWithoutServer(1, "key")
		c.crashServer(2)
		c.Sleep(time.Second)
		c.restartServer(0, oldDisk)
		c.requireNoQuorum()
		c.servers[1].disk.SetFull(false)
		c.startServer(2)
		c.waitForCatchUp(time.Second)
		requireValue(t, c.client, logPartition, "key", "key")
	})
}

// Server 2 is cut off from its peers only, so it does not learn of its exclusion, and a client still reaches it.
func TestExcludedReplicaDoesNotCountUntilItRejoins(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		heal := c.isolateServer(2)
		c.UnblockLink("client", c.servers[2].GetName())
		c.waitForExclusion(2)
		c.BlockLink("client", c.servers[1].GetName())
		require.ErrorIs(t, c.client.Put(logPartition, "key", nil), client.ErrNoQuorum)
		c.BlockLink("client", c.servers[2].GetName())
		heal()
		c.waitForAllServers(3*time.Second, func(status *backendrpc.Status) bool { return status.IsCaughtUp() && len(status.ExcludedPeers) == 0 })
		putKeys(t, c.client, logPartition, "later")
	})
}

func TestShortPauseExcludesNobody(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		bootIDs := c.getBootIDs(0)
		c.servers[2].Pause()
		c.Sleep(c.options.ExclusionDelay)
		c.servers[2].Resume()
		c.BlockLink(c.servers[0].GetName(), c.servers[2].GetName())
		c.BlockLink(c.servers[2].GetName(), c.servers[0].GetName())
		c.Sleep(3 * c.options.ExclusionDelay)
		require.Equal(t, bootIDs, c.getBootIDs(0))
	})
}

// The second exclusion of server 2 must not inherit the cover of the first, and an old disk must not revive that cover.
func TestCoverEndsWhenTheExcludedServerRejoins(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 1, func(t *testing.T, c *testCluster) {
		c.crashServer(2)
		c.waitForExclusion(2)
		coveringDisk := c.servers[0].disk.Clone()
		c.startServer(2)
		c.waitForCatchUp(time.Second)
		c.servers[1].disk.SetFull(true)
		c.putWithoutServer(1, "key")
		c.crashServer(2)
		c.Sleep(time.Second)
		c.restartServer(0, coveringDisk)
		c.requireNoQuorum()
	})
}

// The last heartbeat of server 1 to server 0 has failed when the check arrives (bug 1630).
func TestExclusionCheckWaitsForASurvivorThatHasJustStarted(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		checkExclusion := func() error {
			request := &backendrpc.ExcludeRequest{Name: c.topology.Servers[2].Name}
			_, err := backendrpc.CheckExclusion.Call(c.clientProcess.GetEndpoint(), c.servers[1].GetPeer(), 2*c.options.PeerTimeout, request)
			return err
		}
		c.crashAllServers()
		c.startServer(1)
		require.ErrorContains(t, checkExclusion(), "two of the three must run")
		c.startServer(0)
		require.NoError(t, checkExclusion())
	})
}

func TestOperatorExcludesServerThatDoesNotReturnFromPowerLoss(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		keys := []string{"without 0", "without 1"}
		for index, key := range keys {
			c.putWithoutServer(index, key)
		}
		require.ErrorContains(t, c.callExclude(0, 2), "needs no exclusion")
		for index := range c.servers {
			c.crashServer(index)
		}
		c.startServer(0)
		c.Sleep(time.Second)
		require.ErrorContains(t, c.callExclude(0, 2), "two of the three must run")
		c.startServer(1)
		c.requireNoQuorum()
		require.Contains(t, c.getStatus(0).DescribeCatchUp(), "tenure exclude backend-02")
		require.NoError(t, c.callExclude(0, 2))
		require.NoError(t, c.callExclude(1, 2))
		c.waitForCatchUp(time.Second)
		requireKeys(t, c.client, logPartition, keys)
		c.waitForExclusion(2)
		c.startServer(2)
		c.waitForCatchUp(time.Second)
		c.crashServer(0)
		requireKeys(t, c.client, logPartition, keys)
	})
}

func TestOperatorLetsExcludedServerReplacePeerThatDiedMeanwhile(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		heal := c.isolateServer(2)
		c.waitForExclusion(2)
		c.putWithoutServer(2, "key")
		c.crashServer(1)
		heal()
		c.requireNoQuorum()
		require.Equal(t, []string{"backend-01"}, c.getStatus(2).AwaitedPeers)
		require.NoError(t, c.callExclude(0, 1))
		require.NoError(t, c.callExclude(2, 1))
		c.waitForExclusion(1)
		requireValue(t, c.client, logPartition, "key", "key")
	})
}

func TestOperatorCannotExcludeBesideEmptyDisk(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.putWithoutServer(1, "key")
		c.crashServer(2)
		c.restartServer(0, localstore.NewMemoryDisk())
		c.Sleep(time.Second)
		for index := range 2 {
			require.ErrorContains(t, c.callExclude(index, 2), "backend-00 has not caught up since its disk was emptied")
		}
		c.requireNoQuorum()
	})
}

func TestOperatorCannotExcludeBesideDiskThatIsKnownToBeOld(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		oldDisk := c.servers[0].disk.Clone()
		c.restartServer(0, c.servers[0].disk)
		c.waitForCatchUp(time.Second)
		c.putWithoutServer(1, "key")
		c.crashServer(2)
		c.restartServer(0, oldDisk)
		c.Sleep(time.Second)
		require.ErrorContains(t, c.callExclude(0, 2), "the disk of backend-00 is older than its last start")
		c.requireNoQuorum()
	})
}

// startDuplicate starts another process with the name of server 0 at address, with a configuration that only it has.
func (c *testCluster) startDuplicate(address string, disk *localstore.MemoryDisk) *testServer {
	topology, node := c.topology, &testServer{disk: disk}
	topology.Servers = slices.Clone(topology.Servers)
	topology.Servers[0].Address = address
	require.NoError(c.t, c.startProcess(node, topology, 0))
	return node
}

func (c *testCluster) requireSuperseded(node *testServer) {
	c.t.Helper()
	require.True(c.t, c.WaitUntil(3*time.Second, node.IsCrashed), "the process still runs")
	require.ErrorIs(c.t, node.exitErr, replication.ErrSuperseded)
}

// The replaced process returns where its peers' configuration still expects it, at first without hearing from them.
func TestReplacedProcessNeverCountsAndExits(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		replaced := c.servers[0]
		replaced.Pause()
		c.servers[0] = c.startDuplicate("new-address", localstore.NewMemoryDisk())
		c.waitForCatchUp(5 * time.Second)
		c.restartServer(1, c.servers[1].disk)
		c.waitForCatchUp(5 * time.Second)
		heal := c.cutLinks(replaced.GetName(), c.servers[1].GetName(), c.servers[2].GetName(), "new-address")
		replaced.Resume()
		// A reply of the replaced process must pair with no peer.
		request := &backendrpc.GetRequest{Route: c.getRoute(), Key: encodeKey(t, logPartition, "key")}
		reply, err := backendrpc.Get.Call(c.clientProcess.GetEndpoint(), replaced.GetPeer(), time.Second, request)
		require.NoError(t, err)
		for index := 1; index <= 2; index++ {
			require.False(t, backendrpc.CanFormQuorum(reply.BootIDs, 0, c.getBootIDs(index), index))
		}
		heal()
		c.requireSuperseded(replaced)
		// It does not come back with its disk either, even while its successor is down.
		c.crashServer(0)
		c.requireSuperseded(c.startDuplicate(replaced.GetName(), replaced.disk))
		c.servers[0] = c.startDuplicate("new-address", c.servers[0].disk)
		c.waitForCatchUp(3 * time.Second)
	})
}

func TestSecondProcessDoesNotDisplaceRunningServer(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		bootIDs := c.getBootIDs(1)
		for _, disk := range []*localstore.MemoryDisk{c.servers[0].disk.Clone(), localstore.NewMemoryDisk()} {
			c.requireSuperseded(c.startDuplicate("second-address", disk))
		}
		require.Equal(t, bootIDs, c.getBootIDs(1))
	})
}

func TestAllServersChangeAddressesAtOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		putKeys(t, c.client, logPartition, "key")
		c.topology.Servers = slices.Clone(c.topology.Servers)
		for index := range c.servers {
			c.crashServer(index)
			// Each takes the address of another.
			c.topology.Servers[index].Address = c.topology.Servers[(index+1)%3].Name
		}
		for index := range c.servers {
			c.startServer(index)
		}
		c.waitForCatchUp(2 * time.Second)
		reader, _ := c.startClient("reader", client.GetDefaultOptions())
		requireValue(t, reader, logPartition, "key", "key")
	})
}

func TestFailedWriteEndsTheServerAndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, isApplied := range []bool{false, true} {
		runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
			putKeys(t, c.client, logPartition, "before")
			c.Sleep(10 * time.Millisecond)
			c.servers[0].disk.SetFaults(localstore.DiskFaults{FailsWrites: true, AppliesFailedWrites: isApplied})
			// No client writes, so the probe finds the failure.
			require.True(t, c.WaitUntil(2*c.options.DiskProbeInterval, c.servers[0].IsCrashed))
			require.ErrorIs(t, c.servers[0].exitErr, replication.ErrDiskFailed)
			putKeys(t, c.client, logPartition, "during")
			c.servers[0].disk.SetFaults(localstore.DiskFaults{})
			c.startServer(0)
			c.waitForCatchUp(time.Second)
			c.crashServer(1)
			requireKeys(t, c.client, logPartition, []string{"before", "during"})
		})
	}
}

func TestReadErrorsAreReportedWithoutTraffic(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		putKeys(t, c.client, indexPartition, "key")
		c.servers[0].disk.SetFaults(localstore.DiskFaults{FailsReads: true})
		for range 10 {
			c.Sleep(2 * c.options.AntiEntropyInterval)
			require.Contains(t, c.getStatus(0).DiskError, "a read failed")
		}
		requireKeys(t, c.client, indexPartition, []string{"key"})
		c.servers[0].disk.SetFaults(localstore.DiskFaults{})
		c.waitForAllServers(time.Minute, func(status *backendrpc.Status) bool { return status.DiskError == "" && status.CorruptKeyCount == 0 })
	})
}

func TestScrubRepairsValuesThatNobodyReads(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelWideColumn, 3, 1, func(c *testCluster) {
		c.options.ScrubPeriod = time.Minute
		keys := formatKeys("block/", 100)
		putKeys(t, c.client, indexPartition, keys...)
		c.restartServer(0, c.servers[0].disk)
		c.waitForCatchUp(time.Second)
		fetchedCount := c.getStatus(0).FetchedKeyCount
		c.servers[0].disk.CorruptValues(backend.ClassIndex)
		c.Sleep(c.options.ScrubPeriod + 2*c.options.AntiEntropyInterval)
		require.EqualValues(t, len(keys), c.getStatus(0).FetchedKeyCount-fetchedCount)
	})
}

func TestScrubProgressOutlastsRestarts(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelWideColumn, 3, 1, func(c *testCluster) {
		c.options.ScrubPeriod = time.Minute
		keys := formatKeys("block/", 100)
		putKeys(t, c.client, indexPartition, keys...)
		c.Sleep(time.Second)
		c.servers[0].disk.CorruptValues(backend.ClassIndex)
		var fetchedCount int64
		for range 6 {
			c.restartServer(0, c.servers[0].disk)
			c.Sleep(c.options.ScrubPeriod / 2)
			fetchedCount += c.getStatus(0).FetchedKeyCount
		}
		require.EqualValues(t, len(keys), fetchedCount)
	})
}

func TestStalledDiskIsReportedAndDoesNotBlockRestartOfPeer(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.servers[2].disk.SetFaults(localstore.DiskFaults{StallsWrites: true})
		c.Sleep(c.options.DiskProbeInterval + c.options.StallTimeout)
		require.Contains(t, c.getStatus(2).DiskError, "has not completed")
		c.waitForExclusion(2)
		c.restartServer(0, c.servers[0].disk)
		putKeys(t, c.client, logPartition, "key")
		c.servers[2].disk.SetFaults(localstore.DiskFaults{})
		c.waitForAllServers(3*time.Second, func(status *backendrpc.Status) bool {
			return status.IsCaughtUp() && status.DiskError == "" && len(status.ExcludedPeers) == 0
		})
	})
}

func TestClientLearnsOfLowSpaceOnceNoQuorumHasRoom(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		isLowAfterPut := func() bool {
			c.Sleep(time.Second)
			putKeys(t, c.client, indexPartition, "key")
			return c.client.GetSpaceLevel() == backend.SpaceLow
		}
		c.servers[0].disk.SetSpaceLevel(backend.SpaceLow)
		require.False(t, isLowAfterPut())
		c.crashServer(1)
		require.True(t, isLowAfterPut())
		c.startServer(1)
		require.False(t, isLowAfterPut())
		c.servers[1].disk.SetSpaceLevel(backend.SpaceLow)
		require.True(t, isLowAfterPut())
		// The report holds, and then ends, with no further put.
		require.False(t, c.WaitUntil(time.Minute, func() bool { return c.client.GetSpaceLevel() != backend.SpaceLow }))
		c.servers[1].disk.SetSpaceLevel(backend.SpaceSufficient)
		require.True(t, c.WaitUntil(time.Second, func() bool { return c.client.GetSpaceLevel() == backend.SpaceSufficient }))
		c.servers[2].disk.SetSpaceLevel(backend.SpaceExhausted)
		require.True(t, isLowAfterPut())
		c.servers[0].disk.SetSpaceLevel(backend.SpaceExhausted)
		require.False(t, isLowAfterPut())
		require.Equal(t, backend.SpaceExhausted, c.client.GetSpaceLevel())
	})
}

func TestPeerRequestsNameOneBoot(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		request := &backendrpc.DigestsRequest{Route: backendrpc.PeerRoute{Set: backendrpc.ReplicaSet{0, 1, 2}, BootID: c.getBootIDs(0)[0]}}
		getDigests := func(peer rpc.Peer) error {
			_, err := backendrpc.GetDigests.Call(c.clientProcess.GetEndpoint(), peer, time.Second, request)
			return err
		}
		require.NoError(t, getDigests(c.servers[0].GetPeer()))
		c.restartServer(0, localstore.NewMemoryDisk())
		c.waitForCatchUp(time.Second)
		require.ErrorIs(t, getDigests(c.servers[0].GetPeer()), backendrpc.ErrBootMismatch)
	})
}

func TestTwoServersServeAfterPowerLossWithoutAnOperator(t *testing.T) {
	t.Parallel()
	var violation error
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.crashServer(2)
		c.exchangeDisks(map[int]*localstore.MemoryDisk{0: c.servers[0].disk, 1: c.servers[1].disk})
		c.Sleep(2 * c.options.PeerTimeout)
		require.Contains(t, c.getStatus(0).DescribeCatchUp(), "tenure exclude backend-02")
		c.Sleep(10 * time.Second)
		violation = c.client.Put(logPartition, "key", nil)
	})
	knownissue.Check(t, 62, violation)
}

// Neither survivor has a boot yet, so each also looks for the other at its recorded address.
func TestExclusionSucceedsAfterAllAddressesHaveChanged(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		c.crashAllServers()
		c.topology.Servers = slices.Clone(c.topology.Servers)
		for index := range c.servers {
			c.topology.Servers[index].Address += "-new"
		}
		c.startServer(0)
		c.startServer(1)
		c.Sleep(3 * time.Second)
		for range 100 {
			require.Equal(t, []string{"backend-02"}, c.getStatus(0).AwaitedPeers)
			c.Sleep(10 * time.Millisecond)
		}
		c.excludeServer(2)
	})
}
