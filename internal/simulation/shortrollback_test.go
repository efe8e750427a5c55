package simulation

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/object"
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
	scenario := Scenario{
		BackendModel: backend.ModelOrdered, BackendCount: 3, GatewayCount: 2, MetadataCount: 2, StorageCount: storageCount, Options: role.GetDefaultOptions(),
	}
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
			runRollbackFixture(t, 1, 3, func(f *rollbackFixture) {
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
				f.owner.process.Resume()
				f.writer.process.Resume()
				f.Sleep(5 * time.Second)
				if result == nil {
					require.NoError(t, f.callGateway(f.reader, recoveryTimeout, request.check), "the request was acknowledged")
				}
			})
		})
	}
}
