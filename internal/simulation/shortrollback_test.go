package simulation

import (
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

// rollbackFixture is a cluster whose first metadata server is the only owner and the controller. The second one is down.
type rollbackFixture struct {
	*cluster
	t                *testing.T
	owner, successor *node
	// writer is the gateway of the requests before the rollback, and reader that of the later ones.
	writer, reader *node
}

// runRollbackFixture stores the object "key" before it calls test.
func runRollbackFixture(t *testing.T, seed uint64, storageCount int, test func(*rollbackFixture)) {
	runRollbackScenario(t, seed, Scenario{StorageCount: storageCount}, test)
}

// runRollbackScenario is runRollbackFixture for further fields of scenario.
func runRollbackScenario(t *testing.T, seed uint64, scenario Scenario, test func(*rollbackFixture)) {
	scenario.BackendModel, scenario.Options = backend.ModelOrdered, role.GetDefaultOptions()
	scenario.BackendCount, scenario.GatewayCount, scenario.MetadataCount = 3, 2, 2
	scenario.Options.Controller.ShardCount = 2
	require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
		require.NoError(t, c.waitForFormation())
		owners, gateways := c.listNodes(roleMetadata), c.listNodes(roleGateway)
		f := &rollbackFixture{cluster: c, t: t, owner: owners[0], successor: owners[1], writer: gateways[0], reader: gateways[1]}
		f.successor.process.Crash()
		require.True(t, f.waitForAllShards(f.owner))
		require.NoError(t, c.callGateway(f.writer, recoveryTimeout, func(gateway *role.Gateway) error {
			_, err := gateway.Store.PutObject((&workload{cluster: c}).newPayload().newInput(object.Write{Name: getName("key")}))
			return err
		}))
		s.Sleep(3*time.Second + s.DrawDuration(0, time.Second))
		test(f)
	}), "seed=%d", seed)
}

func (f *rollbackFixture) waitForAllShards(n *node) bool {
	return f.WaitUntil(15*time.Second, func() bool {
		return n.metadata != nil && n.metadata.Controller.IsLeading() && len(n.metadata.Server.GetReport().Opened) == f.scenario.Options.Controller.ShardCount
	})
}

// restartOnSnapshot restarts the storage servers and the reader, which forget the later commits, and starts the successor.
func (f *rollbackFixture) restartOnSnapshot(snapshot *backendSnapshot) {
	restarted := append(f.listNodes(roleStorage), f.reader, f.successor)
	for _, n := range restarted {
		n.process.Crash()
	}
	f.restoreBackendSnapshot(snapshot)
	for _, n := range restarted {
		f.startNode(n)
	}
}

func deleteKey(gateway *role.Gateway) error {
	return gateway.Store.DeleteObject(&object.Write{Name: getName("key")})
}

func checkKeyIsDeleted(gateway *role.Gateway) error {
	_, err := gateway.Store.HeadObject(getName("key"))
	if err == nil {
		return errors.New("the deleted key exists")
	} else if errors.Is(err, object.ErrNoSuchKey) {
		return nil
	}
	return err
}

// No witness has heard of the commit when the backend loses it, so the successor serves without it.
func TestServerThatPausesBeforeItsWitnessesAnswerAcknowledgesNoLostCommit(t *testing.T) {
	t.Parallel()
	const bucket = "created"
	requests := map[string]struct{ send, check func(*role.Gateway) error }{
		"owner": {deleteKey, checkKeyIsDeleted},
		"controller": {
			func(gateway *role.Gateway) error {
				return gateway.ControllerClient.CreateBucket(object.Caller{}, bucket)
			},
			func(gateway *role.Gateway) error {
				_, err := gateway.Store.ListEntries(&object.ListInput{Bucket: bucket, Limit: 1})
				return err
			},
		},
	}
	for name, request := range requests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test := func(f *rollbackFixture) {
				f.cutLinks([]string{f.owner.name}, f.listAddresses(roleStorage), false)
				snapshot, gateway, result := f.takeBackendSnapshot(), f.writer.gateway, errNoResponse
				f.writer.process.Go(func() { result = request.send(gateway) })
				f.Sleep(50 * time.Millisecond)
				require.ErrorIs(t, result, errNoResponse)
				f.owner.process.Pause()
				f.writer.process.Pause()
				f.writer.process.SetClockRate(0.01) // Its request outlasts the takeover.
				f.cutLinks([]string{f.writer.name, f.owner.name}, []string{f.successor.name}, false)
				f.cutLinks([]string{f.writer.name}, f.listAddresses(roleStorage, roleBackend), false)
				f.restartOnSnapshot(snapshot)
				require.True(t, f.waitForAllShards(f.successor))
				f.owner.mayExit = true
				f.owner.process.Resume()
				f.writer.process.Resume()
				f.Sleep(5 * time.Second)
				if result == nil {
					require.NoError(t, f.callGateway(f.reader, recoveryTimeout, request.check), "the request was acknowledged")
				}
			}
			runRollbackFixture(t, 1, 3, test)
			runRollbackScenario(t, 1, Scenario{StorageCount: 3, UpgradesCluster: true}, test) // Its failed round releases the answer.
		})
	}
}

// The first delete makes the owner copy its batches. The witness is one of every list of three servers, and of most lists of five.
func TestDeleteJustBeforeARollbackAndAPowerLossOutlastsAFaultOfOneWitness(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*cluster, *node){
		"none": func(*cluster, *node) {}, "lost": func(c *cluster, n *node) { c.lostHost = n.getHost() }, "wiped": func(_ *cluster, n *node) { n.eraseDisk() },
		"slow": func(_ *cluster, n *node) { n.diskDelay = 5 * time.Second },
		"moved": func(c *cluster, _ *node) { // All of them, so the seal waits for their registration.
			for _, n := range c.listNodes(roleStorage) {
				n.address = n.name + "-moved"
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				runRollbackFixture(t, seed, 3+2*int(seed%2), func(f *rollbackFixture) {
					snapshot := f.deleteKeyUnobserved()
					f.cutAllPower(nil)
					inject(f.cluster, f.listNodes(roleStorage)[seed%3])
					f.Sleep(time.Second)
					f.restartOnSnapshot(snapshot)
					require.True(t, f.waitForAllShards(f.successor))
					require.NoError(t, f.waitForSuccess("the check", func() error { return f.callGateway(f.reader, recoveryTimeout, checkKeyIsDeleted) }))
				})
			}
		})
	}
}

// One holder of the copies returns to a snapshot, which it cannot notice. The other servers start after the seal has read it.
func TestSealAwaitsIntactLogWitnessesBesideOneWithAnOldJournal(t *testing.T) {
	t.Parallel()
	runRollbackFixture(t, 1, 6, func(f *rollbackFixture) {
		servers := f.listNodes(roleStorage)
		for _, n := range servers {
			n.takeSnapshot()
		}
		snapshot := f.deleteKeyUnobserved()
		holders := slices.DeleteFunc(servers, func(n *node) bool { return !n.device.HasJournal() })
		require.Len(t, holders, 3)
		f.cutAllPower(nil)
		holders[0].restoreSnapshot()
		f.Sleep(time.Second)
		f.restartOnSnapshot(snapshot)
		for _, n := range holders[1:] {
			n.process.Crash()
		}
		f.Sleep(15 * time.Second)
		for _, n := range holders[1:] {
			f.startNode(n)
		}
		require.True(t, f.waitForAllShards(f.successor))
		require.NoError(t, f.waitForSuccess("the check", func() error { return f.callGateway(f.reader, recoveryTimeout, checkKeyIsDeleted) }))
	})
}

// deleteKeyUnobserved returns a snapshot from before the delete, since which no cluster witness has recorded anything.
func (f *rollbackFixture) deleteKeyUnobserved() *backendSnapshot {
	writer := &workload{cluster: f.cluster}
	for {
		require.NoError(f.t, f.callGateway(f.writer, recoveryTimeout, func(gateway *role.Gateway) error {
			_, err := gateway.Store.PutObject(writer.newPayload().newInput(object.Write{Name: getName("key")}))
			return err
		}))
		f.Sleep(10 * time.Millisecond)
		snapshot, evidence := f.takeBackendSnapshot(), f.describeRollbackEvidence()
		require.NoError(f.t, f.callGateway(f.writer, recoveryTimeout, deleteKey))
		if f.describeRollbackEvidence() == evidence {
			return snapshot
		}
	}
}

// TestSeedsWithShortRollbacks runs a tenth as many seeds as TestSeeds (R35).
func TestSeedsWithShortRollbacks(t *testing.T) {
	t.Parallel()
	var rollbackCount atomic.Int64
	runCount := max(*seedCount/10, 1)
	_ = sched.RunParallel(sched.NewSystem(), runCount, *workerCount, func(index int) error {
		scenario := NewScenario(*firstSeed + uint64(index))
		scenario.BackendModel = []backend.Model{backend.ModelOrdered, backend.ModelWideColumn}[scenario.Seed%2]
		scenario.BackendCount, scenario.HostCount, scenario.StorageCount = 3, 0, max(scenario.StorageCount, 3+int(scenario.Seed/2%4))
		scenario.Mode, scenario.UsesOneGateway, scenario.FocusRole, scenario.FaultSelectionProbability = ModeOverlapping, false, "", 1
		scenario.FaultNames = []string{shortRollbackName, "pause", "slow disk", "power loss"}
		result := Run(scenario, getLogOutput())
		if result.Err != nil {
			t.Error(result.Err)
		}
		rollbackCount.Add(result.Counts["reached: backend rolled back unnoticed"])
		return nil
	})
	t.Logf("%d seeds rolled the backend back %d times", runCount, rollbackCount.Load())
	if runCount >= 20 {
		require.Positive(t, rollbackCount.Load())
	}
}

// The paused owner has seen the commit that the rollback removes, and so refuses the disks on which the cluster continues.
func TestOwnerThatIsPausedAcrossARepairedRollbackJoinsAgain(t *testing.T) {
	t.Parallel()
	runRollbackFixture(t, 1, 3, func(f *rollbackFixture) {
		snapshot, paused := f.deleteKeyUnobserved(), f.owner.process
		paused.Pause()
		f.writer.process.Crash()
		f.restartOnSnapshot(snapshot)
		require.True(t, f.waitForAllShards(f.successor))
		f.Sleep(5 * time.Second)
		f.owner.mayExit = true
		paused.Resume()
		require.NoError(t, f.waitForSuccess("convergence", f.checkOwnership))
		require.NoError(t, f.callGateway(f.reader, recoveryTimeout, checkKeyIsDeleted))
	})
}
