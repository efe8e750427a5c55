package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/simulation/backendmodel"
	"tenure/internal/simulation/simulator"
)

// All durations in these tests are virtual, so the limits hold on any machine.
const (
	releaseLimit   = 250 * time.Millisecond
	crashLimit     = 1500 * time.Millisecond
	pauseLimit     = 3 * time.Second
	partitionLimit = 10 * time.Second
)

func runForEachFaultTarget(t *testing.T, test func(c *cluster, faultTarget string)) {
	t.Helper()
	for _, isController := range []bool{false, true} {
		t.Run(fmt.Sprintf("controller=%t", isController), func(t *testing.T) {
			runCluster(t, getDefaultShape(), func(c *cluster) { test(c, c.findMember(isController)) })
		})
	}
}

func TestNewClusterAssignsEachShardOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		require.Empty(t, c.getMap().Handoffs)
		require.Zero(t, c.countSeals())
	})
}

func TestLogThatLacksAnOpenedShardIsNotSealed(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		faultTarget, store := c.findMember(false), c.backend.Connect(c.observer)
		incarnation := c.getMap().FindMemberByName(faultTarget).Incarnation
		partition := backend.Partition{Class: backend.ClassLog, Name: incarnation.String()}
		c.metadata[faultTarget].Pause()
		c.Sleep(100 * time.Millisecond)
		require.NoError(t, backend.DeleteAll(store, partition, "", ""))
		c.Sleep(2 * pauseLimit)
		require.NotNil(t, c.getMap().FindMember(incarnation))
		require.Zero(t, c.countSeals())
	})
}

func TestCrashedMemberIsReplacedAndTakesItsShareBack(t *testing.T) {
	t.Parallel()
	runForEachFaultTarget(t, func(c *cluster, faultTarget string) {
		require.Less(c.t, c.measureOutage(func() {
			c.Sleep(300 * time.Millisecond)
			c.metadata[faultTarget].Crash()
			c.waitUntilBalanced(crashLimit, 2)
		}), crashLimit)
		require.Less(c.t, c.measureOutage(func() {
			c.startMetadata(faultTarget)
			c.waitUntilBalanced(time.Second, 3)
		}), releaseLimit)
		c.verifyWrittenObjects()
	})
}

func TestPausedMemberLosesItsLeaseAndRejoins(t *testing.T) {
	t.Parallel()
	runForEachFaultTarget(t, func(c *cluster, faultTarget string) {
		require.Less(c.t, c.measureOutage(func() {
			c.metadata[faultTarget].Pause()
			c.waitUntilBalanced(pauseLimit, 2)
			c.Sleep(time.Second)
			c.metadata[faultTarget].Resume()
			c.waitUntilBalanced(3*time.Second, 3)
		}), pauseLimit)
		require.Equal(c.t, 1, c.countSeals(), "the resumed process must seal nobody")
		c.verifyWrittenObjects()
	})
}

func TestControllerAndOwnersFailTogether(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 6, storageCount: 3, gatewayCount: 1}, func(c *cluster) {
		require.Less(t, c.measureOutage(func() {
			first, second := c.findMember(true), c.findMember(false)
			c.metadata[first].LosePower()
			c.metadata[second].LosePower()
			c.waitUntilBalanced(pauseLimit, 4)
		}), pauseLimit)
		c.verifyWrittenObjects()
	})
}

func TestMemberCutOffFromBackendLosesItsShards(t *testing.T) {
	t.Parallel()
	runForEachFaultTarget(t, func(c *cluster, faultTarget string) {
		require.Less(c.t, c.measureOutage(func() {
			heal := c.cutLinks(faultTarget, backendmodel.Address)
			c.waitUntilBalanced(pauseLimit, 2)
			heal()
			c.waitUntilBalanced(partitionLimit, 3)
		}), pauseLimit)
	})
}

func TestMemberThatReachesOnlyTheBackendLosesItsShards(t *testing.T) {
	t.Parallel()
	runForEachFaultTarget(t, func(c *cluster, faultTarget string) {
		require.Less(c.t, c.measureOutage(func() {
			heal := c.cutLinks(faultTarget, c.listAddresses("metadata", "gateway", "storage")...)
			c.waitUntilBalanced(partitionLimit, 2)
			controller := c.findMember(true)
			c.Sleep(10 * time.Second)
			require.Equal(c.t, controller, c.findMember(true), "the isolated server must not depose a working controller")
			heal()
			c.waitUntilBalanced(partitionLimit, 3)
		}), partitionLimit)
		c.verifyWrittenObjects()
	})
}

func TestMemberCutOffFromGatewaysReleasesItsShardsUntilHealed(t *testing.T) {
	t.Parallel()
	runForEachFaultTarget(t, func(c *cluster, faultTarget string) {
		require.Less(c.t, c.measureOutage(func() {
			for _, address := range c.listAddresses("gateway") {
				c.BlockLink(address, faultTarget)
			}
			c.waitUntilBalanced(partitionLimit, 2)
			epochs := c.getMap().Shards
			c.Sleep(10 * time.Second)
			require.Equal(c.t, epochs, c.getMap().Shards, "shards must not move back during the partition")
			for _, address := range c.listAddresses("gateway") {
				c.UnblockLink(address, faultTarget)
			}
			c.waitUntilBalanced(partitionLimit, 3)
		}), partitionLimit)
		require.Zero(c.t, c.countSeals())
	})
}

func TestSingleCutLinkMovesNothing(t *testing.T) {
	t.Parallel()
	for _, peer := range []string{"gateway-0", "controller"} {
		runCluster(t, getDefaultShape(), func(c *cluster) {
			before, faultTarget, address := c.getMap(), c.findMember(false), peer
			if peer == "controller" {
				address = c.findMember(true)
			}
			require.Less(t, c.measureOutage(func() {
				c.cutLinks(faultTarget, address)
				c.Sleep(15 * time.Second)
			}), pauseLimit)
			require.Equal(t, before.Shards, c.getMap().Shards)
			require.Equal(t, before.Controller, c.getMap().Controller)
		})
	}
}

func TestControllerCutOffFromStorageResigns(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		controller := c.findMember(true)
		require.Less(t, c.measureOutage(func() {
			c.cutLinks(controller, c.listAddresses("storage")...)
			c.Sleep(20 * time.Second)
		}), pauseLimit)
		require.NotEqual(t, controller, c.findMember(true))
	})
}

func TestBackendStallSealsNobody(t *testing.T) {
	t.Parallel()
	stalls := map[string]func(call backendmodel.Call) bool{
		"all calls": func(backendmodel.Call) bool { return true },
		"puts only": func(call backendmodel.Call) bool { return call.Operation == backendmodel.OperationPut },
		"logs only": func(call backendmodel.Call) bool { return call.Partition.Class == backend.ClassLog },
	}
	for name, isStalled := range stalls {
		t.Run(name, func(t *testing.T) {
			runCluster(t, getDefaultShape(), func(c *cluster) {
				before, end := c.getMap(), c.Now()+12*time.Second
				c.backend.SetCallObserver(func(call backendmodel.Call) {
					if isStalled(call) && c.Now() < end {
						call.Process.Sleep(end - c.Now() + c.DrawDuration(0, 500*time.Millisecond))
					}
				})
				c.Sleep(20 * time.Second)
				require.Equal(t, before.Shards, c.getMap().Shards)
			})
		})
	}
}

func TestSlowBackendSealsNobody(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{200 * time.Millisecond, 450 * time.Millisecond, 800 * time.Millisecond, 1500 * time.Millisecond} {
		runCluster(t, getDefaultShape(), func(c *cluster) {
			before := c.getMap()
			c.backend.SetCallObserver(func(call backendmodel.Call) { call.Process.Sleep(c.DrawDuration(latency/2, latency)) })
			c.Sleep(30 * time.Second)
			require.Equal(t, before.Members, c.getMap().Members, "latency=%s", latency)
		})
	}
}

// Large batches have a connection of their own, so a slow link delays them and no list (bug 790).
func TestMemberWhosePutsAloneAreSlowKeepsItsLeaseLonger(t *testing.T) {
	t.Parallel()
	for putDuration, expectedSealCount := range map[time.Duration]int{2500 * time.Millisecond: 0, 4 * time.Second: 1} {
		runCluster(t, getDefaultShape(), func(c *cluster) {
			faultTarget, end := c.metadata[c.findMember(false)], c.Now()+putDuration
			c.backend.SetCallObserver(func(call backendmodel.Call) {
				if call.Process == faultTarget.Process && call.Operation == backendmodel.OperationPut && c.Now() < end {
					call.Process.Sleep(end - c.Now())
				}
			})
			c.Sleep(2 * putDuration)
			require.Equal(t, expectedSealCount, c.countSeals(), "putDuration=%s", putDuration)
		})
	}
}

func TestStarvedControllerSealsNoOtherMember(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		before, controller := c.getMap(), c.metadata[c.findMember(true)]
		for range 20 {
			controller.Pause()
			c.Sleep(1200 * time.Millisecond)
			controller.Resume()
			c.Sleep(20 * time.Millisecond)
		}
		for _, member := range before.Members {
			require.True(t, member.Name == controller.GetName() || c.getMap().FindMember(member.Incarnation) != nil, "%s was sealed", member.Name)
		}
	})
}

func TestRollingRestartUsesOnlyReleases(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		require.Less(t, c.measureOutage(func() {
			for _, name := range c.listAddresses("metadata") {
				require.NoError(t, c.metadata[name].Stop(time.Second))
				require.Zero(t, c.countShards(name))
				c.metadata[name].Crash()
				c.startMetadata(name)
				c.waitUntilBalanced(2*time.Second, 3)
			}
		}), releaseLimit)
		c.verifyWrittenObjects()
	})
}

func TestStoppingEveryMemberDoesNotWait(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		var results []error
		for _, name := range c.listAddresses("metadata") {
			c.Go(func() {
				results = append(results, c.metadata[name].Stop(time.Second))
				c.metadata[name].Crash()
			})
		}
		c.Sleep(2 * time.Second)
		require.Equal(t, []error{nil, nil, nil}, results)
	})
}

func TestWholeClusterRestarts(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.measureOutage(func() { c.Sleep(time.Second) })
		require.Less(t, c.measureOutage(func() {
			for _, name := range c.listAddresses("metadata") {
				c.metadata[name].LosePower()
				c.startMetadata(name)
			}
			for _, name := range c.listAddresses("storage") {
				c.storage[name].LosePower()
				c.startStorage(name)
			}
			c.Sleep(2 * time.Second)
		}), crashLimit)
		c.waitUntilBalanced(0, 3)
		c.verifyWrittenObjects()
	})
}

func TestOperatorDrainSurvivesRestartUntilCanceled(t *testing.T) {
	t.Parallel()
	runForEachFaultTarget(t, func(c *cluster, faultTarget string) {
		require.ErrorIs(c.t, c.getClient().DrainServer("unknown"), controllerrpc.ErrNoSuchServer)
		require.Less(c.t, c.measureOutage(func() {
			require.NoError(c.t, c.getClient().DrainServer(faultTarget))
			c.waitUntilBalanced(time.Second, 2)
			c.metadata[faultTarget].Crash()
			c.startMetadata(faultTarget)
			c.Sleep(3 * time.Second)
			require.True(c.t, c.getMap().FindMemberByName(faultTarget).Draining)
			require.Zero(c.t, c.countShards(faultTarget))
			require.NoError(c.t, c.getClient().CancelDrain(faultTarget))
			c.waitUntilBalanced(time.Second, 3)
		}), releaseLimit)
	})
}

func TestSealedLogIsDeletedAndItsIncarnationNeverRejoins(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		faultTarget := *c.getMap().FindMemberByName(c.findMember(false))
		c.metadata[faultTarget.Name].Crash()
		c.waitUntilBalanced(crashLimit, 2)
		c.waitForMap(2*c.options.MaintenanceInterval, "the sealed log remains", func(current *clustermap.Map) bool { return len(current.SealedLogs) == 0 })
		highest, err := commitlog.GetHighestSequence(c.backend.Connect(c.observer), faultTarget.Incarnation)
		require.NoError(t, err)
		require.Zero(t, highest)

		late := &controllerrpc.Request{Member: &controllerrpc.MemberReport{
			Node: faultTarget.Node, Report: clustermap.OwnerReport{Incarnation: faultTarget.Incarnation},
		}}
		_, err = controllerrpc.Execute.Call(c.observer.GetEndpoint(), simulator.GetDefaultPeer(c.findMember(true)), time.Second, late)
		require.Error(t, err)
		require.Nil(t, c.getMap().FindMember(faultTarget.Incarnation))
	})
}

func TestDuplicateNameIsRefused(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		node := clustermap.Node{Name: c.findMember(false), Address: "elsewhere", Host: "elsewhere"}
		claim := &controllerrpc.StorageRegistration{
			Node:       clustermap.Node{Name: "storage-0", Address: "elsewhere", Host: "elsewhere"},
			CreationID: c.getMap().CreationID, BootID: 1, PreviousBootID: c.getMap().FindStorageServer("storage-0").BootID,
		}
		gateway := clustermap.Node{Name: "gateway-0", Address: "elsewhere", Host: "elsewhere"}
		for _, test := range []struct {
			request  controllerrpc.Request
			expected error
		}{
			{controllerrpc.Request{Member: &controllerrpc.MemberReport{Node: node, Report: clustermap.OwnerReport{Incarnation: 1}}}, controllerrpc.ErrRejected},
			{controllerrpc.Request{Storage: claim}, controllerrpc.ErrRejected},
			{controllerrpc.Request{Gateway: &controllerrpc.GatewayHeartbeat{Node: gateway}}, controllerrpc.ErrRejected},
			{controllerrpc.Request{Storage: &controllerrpc.StorageRegistration{Node: clustermap.Node{Name: "no-host", Address: "elsewhere"}}}, controllerrpc.ErrInvalidRequest},
			{controllerrpc.Request{}, controllerrpc.ErrInvalidRequest},
		} {
			_, err := controllerrpc.Execute.Call(c.observer.GetEndpoint(), simulator.GetDefaultPeer(c.findMember(true)), time.Second, &test.request)
			require.ErrorIs(t, err, test.expected)
		}
		require.Len(t, c.getStatus().Refusals, 3)
	})
}

func TestClusterTimeNeverOutrunsRealTime(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 1, storageCount: 2, gatewayCount: 1}, func(c *cluster) {
		c.metadata["metadata-0"].SetWallClockOffset(1000 * time.Hour)
		c.Sleep(20 * time.Second)
		before := c.getMap().ClusterTime
		require.LessOrEqual(t, before, clustermap.ClusterTime(0).Add(c.Now()))
		require.Greater(t, before, clustermap.ClusterTime(0).Add(c.Now()-2*c.options.ClusterTimeStep))
		c.metadata["metadata-0"].Pause()
		c.Sleep(time.Minute)
		c.metadata["metadata-0"].Resume()
		c.Sleep(time.Second)
		require.LessOrEqual(t, c.getMap().ClusterTime, before.Add(2*c.options.ClusterTimeStep))
	})
}

func TestClusterConvergesAfterRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range limitSeedCount(20) {
		runEmptyCluster(t, seed, func(c *cluster) {
			c.backend.SetFaults(backendmodel.Faults{FailureProbability: 0.05, DelayProbability: 0.02, MaxDelay: 3 * time.Second, FlickerProbability: 0.5, ReturnProbability: 0.1})
			c.SetConditions(simulator.Conditions{MaxLatency: time.Millisecond, LossProbability: 0.02, DelayProbability: 0.02, MaxDelay: 3 * time.Second})
			c.startProcesses(shape{metadataCount: 4, storageCount: 2, gatewayCount: 1})
			for range 12 {
				name := c.listAddresses("metadata")[c.GetRandom().IntN(4)]
				node, duration := c.metadata[name], c.DrawSkewedDuration(5*time.Second)
				if c.DrawChance(0.5) {
					node.Pause()
					c.Schedule(duration, node.Resume)
				} else {
					node.Crash()
					c.startMetadata(name)
				}
				c.Sleep(c.DrawDuration(0, 2*time.Second))
			}
			c.backend.SetFaults(backendmodel.Faults{})
			c.SetConditions(simulator.GetDefaultOptions().Conditions)
			c.Sleep(partitionLimit)
			c.waitUntilBalanced(0, 4)
			require.Len(t, c.getMap().Members, 4)
			require.False(t, slices.ContainsFunc(c.getMap().Members, func(member clustermap.Member) bool { return !member.IsEligible() }))
		})
	}
}
