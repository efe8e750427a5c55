package controller_test

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/backendmodel"
	"tenure/internal/simulation/simulator"
)

// startWrites writes keyCount keys through the first two gateways, and retries each until it succeeds.
func startWrites(c *cluster) (isComplete func() bool) {
	const keyCount = 2 * shardCount
	writtenCount := 0
	for index := range keyCount {
		c.Go(func() {
			for c.putObject(index%2, bucketName, fmt.Sprint(index)) != nil {
				c.Sleep(100 * time.Millisecond)
			}
			writtenCount++
		})
	}
	return func() bool { return writtenCount == keyCount }
}

// measureRecovery returns the time until the writes of startWrites have succeeded.
func measureRecovery(c *cluster) time.Duration {
	startTime := c.Now()
	require.True(c.t, c.WaitUntil(time.Minute, startWrites(c)), "some keys are unavailable after 1 minute")
	c.t.Logf("outage: %s", c.Now()-startTime)
	return c.Now() - startTime
}

// requireStableController fails after any election or seal within 40 s, which exceeds the penalty of a resignation.
func requireStableController(c *cluster) {
	countChanges := func() int {
		return c.sumStatistics(func(statistics controller.Statistics) uint64 { return statistics.ElectionCount + statistics.SealCount })
	}
	expectedCount := countChanges()
	c.Sleep(40 * time.Second)
	require.Equal(c.t, expectedCount, countChanges(), "elections or seals continue during a lasting fault")
}

// cutGroup leaves the processes in group with links to only the backend and each other.
func cutGroup(c *cluster, group ...string) {
	others := slices.DeleteFunc(c.listAddresses("metadata", "storage", "gateway"), func(address string) bool { return slices.Contains(group, address) })
	for _, name := range group {
		c.cutLinks(name, others...)
	}
}

func TestShardsLeaveAMajorityThatReachesOnlyTheBackend(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*cluster){
		"each is alone": func(c *cluster) {
			cutGroup(c, "metadata-1")
			cutGroup(c, "metadata-2")
		},
		// The controller reaches most members, and no heartbeat shows that the storage servers run, so it has no reason to resign.
		"the controller reaches the other": func(c *cluster) { cutGroup(c, c.findMember(true), c.findMember(false)) },
		"they own every shard": func(c *cluster) {
			c.metadata["metadata-0"].Crash()
			c.waitUntilBalanced(crashLimit, 2)
			cutGroup(c, "metadata-1", "metadata-2")
			c.Sleep(partitionLimit)
			c.startMetadata("metadata-0")
		},
		"the third is drained": func(c *cluster) {
			require.NoError(c.t, c.getClient().DrainServer("metadata-0"))
			c.waitUntilBalanced(time.Second, 2)
			cutGroup(c, "metadata-1", "metadata-2")
		},
		"gateways need relays for the third": func(c *cluster) {
			cutGroup(c, "metadata-1", "metadata-2")
			c.cutLinks("metadata-0", c.listAddresses("gateway")...)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, getDefaultShape(), func(c *cluster) {
				injectFault(c)
				require.Less(t, measureRecovery(c), partitionLimit)
				requireStableController(c)
			})
		})
	}
}

// leaveOnlyMemberThatAcceptsNoCalls makes metadata-0 the only member, and crashes metadata-1.
func leaveOnlyMemberThatAcceptsNoCalls(c *cluster) {
	c.BlockLink(simulator.AnyCaller, "metadata-0")
	c.Sleep(10 * time.Second)
	c.metadata["metadata-1"].Crash()
	c.waitForMap(10*time.Second, "metadata-1 was not sealed", func(current *clustermap.Map) bool { return len(current.Members) == 1 })
}

// Joining needs a call to the controller, so the restarted server must campaign.
func TestRestartedServerReplacesAnOnlyMemberThatAcceptsNoCalls(t *testing.T) {
	t.Parallel()
	for _, commitInterval := range []time.Duration{time.Hour, 100 * time.Millisecond} {
		runCluster(t, shape{metadataCount: 2, storageCount: 3, gatewayCount: 2}, func(c *cluster) {
			leaveOnlyMemberThatAcceptsNoCalls(c)
			c.Go(func() {
				for err := error(nil); err == nil; c.Sleep(commitInterval) {
					_, err = c.metadata["metadata-0"].Submit(func(*clustermap.Draft) {})
				}
			})
			c.startMetadata("metadata-1")
			c.Sleep(10 * time.Second)
			require.Equal(t, shardCount, c.countShards("metadata-1"), "commitInterval=%s", commitInterval)
			requireStableController(c)
		})
	}
}

// The restarted server can call the storage servers, which cannot call the controller. If that sufficed, the two would seal each other in turn.
func TestServerThatAcceptsNoCallsDeposesNoController(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 2, storageCount: 4, gatewayCount: 2}, func(c *cluster) {
		leaveOnlyMemberThatAcceptsNoCalls(c)
		c.BlockLink(simulator.AnyCaller, "metadata-1")
		c.startMetadata("metadata-1")
		requireStableController(c)
	})
}

// The restarted server is better connected than the controller, whichever half it has (bug 740). It must replace that one exactly once.
func TestRestartedServerWithLinksToHalfOfTheStorageServersEndsAnOutage(t *testing.T) {
	t.Parallel()
	for _, cutServers := range [][]string{{"storage-0", "storage-1"}, {"storage-2", "storage-3"}} {
		runCluster(t, shape{metadataCount: 2, storageCount: 4, gatewayCount: 2}, func(c *cluster) {
			leaveOnlyMemberThatAcceptsNoCalls(c)
			c.cutLinks("metadata-1", cutServers...)
			countElections := func() int {
				return c.sumStatistics(func(statistics controller.Statistics) uint64 { return statistics.ElectionCount })
			}
			c.startMetadata("metadata-1")
			expectedElectionCount, expectedSealCount := countElections()+1, c.countSeals()+1
			require.Less(t, measureRecovery(c), partitionLimit)
			requireStableController(c)
			require.Equal(t, expectedElectionCount, countElections())
			require.Equal(t, expectedSealCount, c.countSeals())
		})
	}
}

// Each side has a gateway that reports the other side's metadata server as unreachable.
func TestSideWithMostStorageHostsKeepsTheShards(t *testing.T) {
	t.Parallel()
	for _, isController := range []bool{false, true} {
		runCluster(t, shape{metadataCount: 2, storageCount: 5, gatewayCount: 3}, func(c *cluster) {
			cutGroup(c, c.findMember(isController), "storage-0", "storage-1", "gateway-2")
			for index := range 2 * shardCount {
				c.Go(func() {
					for {
						_ = c.putObject(2, bucketName, fmt.Sprint(index)) // Failed requests make the gateway report their owners.
						c.Sleep(time.Second)
					}
				})
			}
			require.Less(t, measureRecovery(c), partitionLimit)
			requireStableController(c)
		})
	}
}

// blockCallsToGroup blocks the calls of all other servers to the processes in group, which can still call every server.
func blockCallsToGroup(c *cluster, group ...string) {
	for _, caller := range c.listAddresses("metadata", "storage", "gateway") {
		for _, name := range group {
			if !slices.Contains(group, caller) {
				c.BlockLink(caller, name)
			}
		}
	}
}

// The first zone has four of the map's first seven storage hosts, the controller, and a second of three members.
func TestShardsLeaveAZoneThatAcceptsNoCalls(t *testing.T) {
	t.Parallel()
	runEmptyCluster(t, 1, func(c *cluster) {
		const zones = "aaaabbbccc"
		for index, zone := range zones {
			c.zones[fmt.Sprint("storage-", index)] = string(zone)
		}
		c.startProcesses(shape{metadataCount: 3, storageCount: len(zones), gatewayCount: 2})
		c.waitUntilBalanced(2*time.Second, 3)
		require.NoError(t, c.getClient().CreateBucket(object.Caller{}, bucketName))
		blockCallsToGroup(c, c.findMember(true), c.findMember(false), "storage-0", "storage-1", "storage-2", "storage-3")
		require.Less(t, measureRecovery(c), partitionLimit)
		requireStableController(c)
	})
}

func TestDrainedStorageServerVotesOnlyWhileItRuns(t *testing.T) {
	t.Parallel()
	// With 5 servers, the majority needs the vote of storage-3. With 4, it needs the stopped storage-3 to be no arbiter.
	for _, storageCount := range []int{5, 4} {
		runCluster(t, shape{metadataCount: 3, storageCount: storageCount, gatewayCount: 2}, func(c *cluster) {
			require.NoError(t, c.getClient().DrainServer("storage-3"))
			if storageCount == 4 {
				c.storage["storage-3"].Crash()
			}
			c.Sleep(partitionLimit)
			blockCallsToGroup(c, append([]string{c.findMember(true), c.findMember(false)}, c.listAddresses("storage")[:storageCount-3]...)...)
			require.Less(t, measureRecovery(c), partitionLimit, "storageCount=%d", storageCount)
			requireStableController(c)
		})
	}
}

// The winner of the arbitration needs relays itself. If it resigned for that, it would depose its successor again.
func TestServerThatDeposesAPartitionedControllerKeepsTheRole(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		partitioned, winner := c.findMember(true), c.findMember(false)
		c.cutLinks(partitioned, c.listAddresses("storage")...)
		c.cutLinks(winner, c.listAddresses("metadata", "gateway")...)
		require.Less(t, measureRecovery(c), partitionLimit)
		c.Sleep(partitionLimit)
		requireStableController(c)
	})
}

// findViolation returns the first error of test. It runs the seeds of runCluster, and further ones until test fails, even with -short.
func findViolation(t *testing.T, size shape, test func(*cluster) error) (violation error) {
	const seedCount = 20
	for seed := uint64(0); seed < seedCount && (violation == nil || seed < limitSeedCount(3)); seed++ {
		runEmptyCluster(t, seed, func(c *cluster) {
			c.startProcesses(size)
			c.waitUntilBalanced(2*time.Second, size.metadataCount)
			require.NoError(t, c.getClient().CreateBucket(object.Caller{}, bucketName))
			c.Sleep(time.Second + c.DrawDuration(0, time.Second))
			violation = cmp.Or(violation, test(c))
		})
	}
	return violation
}

// checkRecovery returns an error unless the writes of startWrites succeed within partitionLimit.
func checkRecovery(c *cluster) error {
	if !c.WaitUntil(partitionLimit, startWrites(c)) {
		return fmt.Errorf("some keys are unavailable after %s", partitionLimit)
	}
	return nil
}

// No storage server can call a metadata server, so no arbitration has a winner.
func TestShardsLeaveAServerWhileOnlyGatewaysReachTheOthers(t *testing.T) {
	t.Parallel()
	require.NoError(t, findViolation(t, getDefaultShape(), func(c *cluster) error {
		for _, name := range c.listAddresses("metadata") {
			c.cutLinks(name, c.listAddresses("metadata", "storage")...)
		}
		cutGroup(c, "metadata-2")
		if outage := measureRecovery(c); outage > partitionLimit {
			return fmt.Errorf("a key was unavailable for %s, and the limit is %s", outage, partitionLimit)
		}
		return nil
	}))
}

// The third metadata server has the votes of two of the three storage hosts in service.
func TestDrainedStorageServerDoesNotTieAnArbitration(t *testing.T) {
	t.Parallel()
	require.NoError(t, findViolation(t, shape{metadataCount: 3, storageCount: 4, gatewayCount: 2}, func(c *cluster) error {
		require.NoError(t, c.getClient().DrainServer("storage-3"))
		c.Sleep(partitionLimit)
		blockCallsToGroup(c, c.findMember(true), c.findMember(false), "storage-0", "storage-3")
		return checkRecovery(c)
	}))
}

// One metadata server has the votes of three of five storage hosts. The controller has the other two, and every gateway.
func TestServerThatNoGatewayReachesTakesNoShards(t *testing.T) {
	t.Parallel()
	require.NoError(t, findViolation(t, shape{metadataCount: 3, storageCount: 5, gatewayCount: 2}, func(c *cluster) error {
		cutGroup(c, c.findMember(false), "storage-2", "storage-3", "storage-4")
		c.Sleep(partitionLimit)
		return checkRecovery(c)
	}))
}

// The side with every gateway has one of three metadata servers and two of five storage hosts, so it wins no arbitration.
func TestShardsLeaveAMajorityThatNoGatewayReaches(t *testing.T) {
	t.Parallel()
	require.NoError(t, findViolation(t, shape{metadataCount: 3, storageCount: 5, gatewayCount: 2}, func(c *cluster) error {
		cutGroup(c, c.findMember(true), c.findMember(false), "storage-2", "storage-3", "storage-4")
		return checkRecovery(c)
	}))
}

// The controller and a second of three members reach only the backend and each other, so only an arbitration ends the outage.
func TestArbitrationNeedsAGatewayAtOnlyOneVoter(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*cluster){
		"gateways need relays for every arbiter": func(c *cluster) {
			for _, name := range c.listAddresses("gateway") {
				c.cutLinks(name, c.listAddresses("storage")...)
			}
		},
		"the first two arbiters are down": func(c *cluster) {
			for _, server := range c.getMap().StorageServers[:2] {
				c.storage[server.Name].LosePower()
			}
		},
		"gateways are paused during the first arbitrations": func(c *cluster) {
			for _, node := range c.gateways {
				node.process.Pause()
				c.Schedule(partitionLimit, node.process.Resume)
			}
			c.Sleep(partitionLimit)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, shape{metadataCount: 3, storageCount: 5, gatewayCount: 2}, func(c *cluster) {
				cutGroup(c, c.findMember(true), c.findMember(false))
				injectFault(c)
				require.Less(t, measureRecovery(c), partitionLimit)
				requireStableController(c)
			})
		})
	}
}

// storage-0 reaches the controller, and the vote of storage-2 would need a relay, so metadata-1 gets one vote of three.
func TestServerWithACutLinkToAnArbiterReplacesAnOnlyMemberThatAcceptsNoCalls(t *testing.T) {
	t.Parallel()
	var violation error
	runCluster(t, shape{metadataCount: 2, storageCount: 3, gatewayCount: 2}, func(c *cluster) {
		c.metadata["metadata-1"].Crash()
		c.waitUntilBalanced(crashLimit, 1)
		c.cutLinks("metadata-1", "storage-2")
		blockCallsToGroup(c, "metadata-0", "storage-0")
		c.startMetadata("metadata-1")
		c.Sleep(partitionLimit)
		if ownedCount := c.countShards("metadata-0"); ownedCount > 0 {
			violation = fmt.Errorf("metadata-0 accepts no calls, and still owns %d shards after %s", ownedCount, partitionLimit)
		}
	})
	require.NoError(t, violation)
}

// A slow backend stops the age of every lease, so a dead member is not suspected. Arbitrations would add to the load that delays its takeover.
func TestDeadMemberIsArbitratedAtMostOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		const observerCount, callsPerArbitration = 2, 6
		faultTarget, callCount := c.findMember(false), 0
		c.backend.SetCallObserver(func(call backendmodel.Call) { call.Process.Sleep(500 * time.Millisecond) })
		c.SetRequestObserver(func(message simulator.Message) {
			if message.Method == rpc.MethodID(crc32.ChecksumIEEE([]byte("controller.probe_node"))) {
				callCount++
			}
		})
		c.metadata[faultTarget].LosePower()
		c.Sleep(partitionLimit)
		require.LessOrEqual(t, callCount, observerCount*callsPerArbitration)
	})
}
