package simulation

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
	"tenure/internal/simulation/simulator"
)

func (c *cluster) countUnprotectedAnswers() map[*role.Metadata]uint64 {
	counts := map[*role.Metadata]uint64{}
	for _, n := range c.listNodes(roleMetadata) {
		if n.isRunning() && n.metadata != nil {
			counts[n.metadata] = n.metadata.Server.GetStatistics().UnprotectedCount
		}
	}
	return counts
}

// requireProtectedWrites writes to both shards through each gateway for longer than maxOutage. Each write must succeed within that bound, and be protected.
func requireProtectedWrites(t *testing.T, c *cluster, seed uint64) {
	initialCounts, writer := c.countUnprotectedAnswers(), &workload{cluster: c}
	for endTime := c.Now() + singleFaultDuration; c.Now() < endTime; c.Sleep(200 * time.Millisecond) {
		startTime, key := c.Now(), writer.generateName(coldPrefix)
		require.NoError(t, c.waitForSuccess("a write", func() error {
			return c.callGateway(c.chooseNode(roleGateway), probeAttemptLimit, func(gateway *role.Gateway) error {
				_, err := gateway.Store.PutObject(writer.newPayloadOfSize(8).newInput(object.Write{Name: getName(key)}))
				return err
			})
		}), "seed=%d", seed)
		require.Less(t, c.Now()-startTime, maxOutage, "seed=%d", seed)
	}
	for server, count := range c.countUnprotectedAnswers() {
		require.LessOrEqual(t, count, initialCounts[server], "seed=%d", seed)
	}
}

// runWitnessSeeds calls test on clusters with three metadata servers, and five to eight storage servers.
func runWitnessSeeds(t *testing.T, backendCount int, test func(c *cluster, seed uint64)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+uint64(max(8, *seedCount/50)); seed++ {
		scenario := newPlacementScenario(3, 2, 3)
		scenario.BackendModel, scenario.BackendCount, scenario.StorageCount = backend.ModelOrdered, backendCount, 5+int(seed/2%4)
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
			require.NoError(t, c.waitForFormation())
			s.Sleep(s.DrawDuration(3*time.Second, 4*time.Second))
			test(c, seed)
		}), "seed=%d", seed)
	}
}

func (c *cluster) findMetadataServer(isController bool) *node {
	servers := c.listNodes(roleMetadata)
	return servers[slices.IndexFunc(servers, func(n *node) bool { return n.metadata.Controller.IsLeading() == isController })]
}

func TestWritesAndTakeoversStayProtectedBesideThreeSilentWitnesses(t *testing.T) {
	runWitnessSeeds(t, 3, func(c *cluster, seed uint64) {
		c.silenceWitnesses(nil)
		requireProtectedWrites(t, c, seed)
		c.findMetadataServer(seed%2 == 0).process.Crash()
		requireProtectedWrites(t, c, seed)
	})
}

// Another member or a backend server relays the rounds of that owner.
func TestOwnerThatReachesNoWitnessBlocksNoKey(t *testing.T) {
	for name, roles := range map[string][]roleName{"storage": {roleStorage}, "storage and metadata": {roleStorage, roleMetadata}} {
		t.Run(name, func(t *testing.T) {
			runWitnessSeeds(t, 3, func(c *cluster, seed uint64) {
				c.cutLinks([]string{c.findMetadataServer(seed%2 == 0).name}, c.listAddresses(roles...), c.DrawChance(0.3))
				requireProtectedWrites(t, c, seed)
			})
		})
	}
}

// The observations of twelve backend servers exceed one packet, while every probe succeeds.
func TestOwnerWhoseLinksToTheWitnessesDropLargePacketsBlocksNoKey(t *testing.T) {
	runWitnessSeeds(t, 12, func(c *cluster, seed uint64) {
		for _, witness := range c.listAddresses(roleStorage) {
			c.DegradeLinks(simulator.Degradation{Source: c.findMetadataServer(seed%2 == 0).name, Destination: witness, MaxMessageBytes: 1400})
		}
		requireProtectedWrites(t, c, seed)
	})
}

func TestWritesWaitForWitnessesThatAllAnswerAfterTheFirstTimeout(t *testing.T) {
	runWitnessSeeds(t, 3, func(c *cluster, seed uint64) {
		for _, witness := range c.listAddresses(roleStorage) {
			for _, owner := range c.listAddresses(roleMetadata) {
				c.DegradeLinks(simulator.Degradation{Source: witness, Destination: owner, Delay: 400 * time.Millisecond})
			}
		}
		requireProtectedWrites(t, c, seed)
	})
}

// Only the servers that have recorded the delete stay down after the rollback. They are a minority of the five witnesses.
func TestStartAwaitsTheServersThatHaveRecordedBesideThreeSilentWitnesses(t *testing.T) {
	t.Parallel()
	for _, storageCount := range []int{5, 6} {
		runRollbackFixture(t, 1, storageCount, func(f *rollbackFixture) {
			servers := f.listNodes(roleStorage)
			f.injectIntoEach(servers[:3], f.pauseNode)
			snapshot := f.takeBackendSnapshot()
			require.NoError(t, f.callGateway(f.writer, maxOutage, deleteKey))
			f.cutAllPower(nil)
			f.Sleep(time.Second)
			f.restartOnSnapshot(snapshot)
			f.injectIntoEach(servers[3:], f.crashNode)
			require.False(t, f.waitForAllShards(f.successor), "storage_count=%d", storageCount)
			require.Nil(t, f.successor.metadata, "the server has accepted the snapshot")
		})
	}
}

func TestSealAndBucketCreationWaitForTheWitnesses(t *testing.T) {
	t.Parallel()
	runRollbackFixture(t, 1, 3, func(f *rollbackFixture) {
		createBucket := func(gateway *role.Gateway) error {
			return gateway.ControllerClient.CreateBucket(object.Caller{IdempotencyKey: "created"}, "created")
		}
		f.startNode(f.successor)
		f.Sleep(5 * time.Second)
		resume, sealed := f.stallAllWitnesses(nil), f.successor.metadata.Server.GetReport().Incarnation
		f.successor.process.Crash()
		require.ErrorIs(t, f.callGateway(f.writer, recoveryTimeout, createBucket), object.ErrUnavailable)
		f.Sleep(5 * time.Second)
		require.NotNil(t, f.maps.latest.FindMember(sealed))
		require.Contains(t, f.readSealErrors(), "too few witnesses have recorded it")
		resume()
		require.True(t, f.waitForAllShards(f.owner))
		require.NoError(t, f.callGateway(f.writer, maxOutage, createBucket))
	})
}

func TestDrainsOfDeadWitnessesReleaseTheHeldAnswers(t *testing.T) {
	t.Parallel()
	runRollbackFixture(t, 1, 8, func(f *rollbackFixture) {
		dead := f.listNodes(roleStorage)[:4]
		f.injectIntoEach(dead, f.crashNode)
		require.Error(t, f.callGateway(f.writer, maxOutage, deleteKey))
		f.drainNode(dead[0])
		f.Sleep(time.Second)
		require.NoError(t, f.callGateway(f.writer, maxOutage, deleteKey))
	})
}

// The first two hosts have two witnesses each (bug 1740).
func TestWritesStayProtectedBesideTwoLostHostsOfFour(t *testing.T) {
	t.Parallel()
	runRollbackScenario(t, 1, Scenario{StorageCount: 8, HostCount: 4}, func(f *rollbackFixture) {
		servers := f.listNodes(roleStorage)
		f.injectIntoEach([]*node{servers[0], servers[1], servers[4], servers[5]}, f.crashNode)
		requireProtectedWrites(t, f.cluster, 1)
	})
}

func TestOwnerReportsWhyItsAnswersWait(t *testing.T) {
	t.Parallel()
	runRollbackFixture(t, 1, 3, func(f *rollbackFixture) {
		resume := f.stallAllWitnesses(nil)
		require.Error(t, f.callGateway(f.writer, maxOutage, deleteKey))
		require.Contains(t, f.owner.metadata.Server.GetStatistics().RecentFailure, "no record: storage-0, storage-1, storage-2")
		resume()
		require.NoError(t, f.callGateway(f.writer, maxOutage, deleteKey))
		require.Empty(t, f.owner.metadata.Server.GetStatistics().RecentFailure)
	})
}

func (f *rollbackFixture) waiveWitnesses(operator *simulator.Process, names ...string) {
	for _, n := range f.listNodes(roleBackend) {
		_, err := backendrpc.WaiveWitnesses.Call(operator.GetEndpoint(), n.getPeer(), time.Second, &backendrpc.WaiveRequest{Names: names})
		require.NoError(f.t, err)
	}
}

// waiveAndResumeTwoWitnesses requires that a delete waits for the first two storage servers, which it pauses, until they are waived.
func (f *rollbackFixture) waiveAndResumeTwoWitnesses(operator *simulator.Process) {
	absent := f.listNodes(roleStorage)[:2]
	resume := f.injectIntoEach(absent, f.pauseNode)
	require.Error(f.t, f.callGateway(f.writer, maxOutage, deleteKey))
	f.waiveWitnesses(operator, absent[0].name, absent[1].name)
	require.NoError(f.t, f.callGateway(f.writer, maxOutage, deleteKey))
	resume()
	f.Sleep(5 * time.Second)
}

// In the second iteration the first waiver releases no answer (bug 1742), and its repetition does.
func TestWaiverReleasesNoAnswerOnceItsWitnessesHaveReturned(t *testing.T) {
	t.Parallel()
	runRollbackFixture(t, 1, 3, func(f *rollbackFixture) {
		operator := f.StartProcess("operator")
		for range 2 {
			f.waiveAndResumeTwoWitnesses(operator)
		}
	})
}

func TestWaiverOfAnotherWitnessRenewsNoEndedWaiver(t *testing.T) {
	t.Parallel()
	runRollbackFixture(t, 1, 3, func(f *rollbackFixture) {
		witnesses, operator := f.listNodes(roleStorage), f.StartProcess("operator")
		f.waiveAndResumeTwoWitnesses(operator)
		f.injectIntoEach(witnesses, f.pauseNode)
		require.Error(t, f.callGateway(f.writer, maxOutage, deleteKey))
		f.waiveWitnesses(operator, witnesses[2].name)
		require.Error(t, f.callGateway(f.writer, maxOutage, deleteKey), "bug 1791")
	})
}

// The successor starts while the two witnesses stall again, and the third stalls after its start. All three return intact after the rollback.
func TestServerThatStartsDuringAStallObeysNoEndedWaiver(t *testing.T) {
	t.Parallel()
	var violation error
	runRollbackFixture(t, 1, 3, func(f *rollbackFixture) {
		witnesses := f.listNodes(roleStorage)
		f.waiveAndResumeTwoWitnesses(f.StartProcess("operator"))
		require.NoError(t, f.callGateway(f.writer, maxOutage, func(gateway *role.Gateway) error {
			_, err := gateway.Store.PutObject((&workload{cluster: f.cluster}).newPayload().newInput(object.Write{Name: getName("key")}))
			return err
		}))
		f.injectIntoEach(witnesses[:2], f.pauseNode)
		f.owner.process.Crash()
		f.startNode(f.successor)
		if !f.waitForAllShards(f.successor) {
			return
		}
		f.injectIntoEach(witnesses[2:], f.pauseNode)
		f.Sleep(3 * time.Second)
		snapshot := f.takeBackendSnapshot()
		if f.callGateway(f.writer, maxOutage, deleteKey) != nil {
			return
		}
		f.cutAllPower(nil)
		f.Sleep(time.Second)
		f.restartOnSnapshot(snapshot)
		if f.waitForAllShards(f.successor) && f.callGateway(f.reader, recoveryTimeout, func(gateway *role.Gateway) error {
			_, err := gateway.Store.HeadObject(getName("key"))
			return err
		}) == nil {
			violation = errors.New("a delete was acknowledged under an ended waiver, and the key exists after a rollback")
		}
	})
	knownissue.Check(t, 1810, violation)
}

// TestSeedsWithSilentWitnesses runs a fiftieth as many seeds as TestSeeds (R35).
func TestSeedsWithSilentWitnesses(t *testing.T) {
	t.Parallel()
	for index := range max(*seedCount/50, 2) {
		scenario := NewScenario(*firstSeed + uint64(index))
		scenario.BackendModel = []backend.Model{backend.ModelOrdered, backend.ModelWideColumn}[scenario.Seed%2]
		scenario.BackendCount, scenario.HostCount, scenario.StorageCount = 3, 0, 5+int(scenario.Seed/2%3)
		scenario.Mode, scenario.UsesOneGateway, scenario.FocusRole, scenario.FaultSelectionProbability = ModeOverlapping, false, "", 1
		scenario.faultKinds = slices.Concat(witnessFaultKinds, slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool {
			return !slices.Contains([]string{shortRollbackName, "crash", "drain"}, kind.name)
		}))
		require.NoError(t, Run(scenario, getLogOutput()).Err)
	}
}
