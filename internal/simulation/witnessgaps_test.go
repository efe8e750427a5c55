package simulation

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
	"tenure/internal/simulation/simulator"
)

// runRemoteOwnerTest stores an object whose owner is not the controller, and passes both to test once that owner is idle.
func runRemoteOwnerTest(t *testing.T, seed uint64, storageCount int, test func(c *cluster, owner *node, name object.Name)) {
	scenario := newPlacementScenario(3, 2, 3)
	scenario.BackendModel, scenario.BackendCount, scenario.StorageCount = backend.ModelOrdered, 3, storageCount
	require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
		require.NoError(t, c.waitForFormation())
		require.NoError(t, c.waitForSuccess("convergence", c.checkOwnership))
		owner, current, key := c.findMetadataServer(false), c.maps.latest, "key"
		bucket, incarnation := current.FindBucketByName(mainBucket).ID, owner.metadata.Server.GetReport().Incarnation
		for current.Shards[current.GetShardID(bucket, key)].Owner != incarnation {
			key += "x"
		}
		require.NoError(t, c.callAnyGateway(func(gateway *role.Gateway) error {
			_, err := gateway.Store.PutObject((&workload{cluster: c}).newPayload().newInput(object.Write{Name: getName(key)}))
			return err
		}))
		s.Sleep(s.DrawDuration(3*time.Second, 4*time.Second))
		test(c, owner, getName(key))
	}), "seed=%d", seed)
}

// deleteBeforeRollback pauses all storage servers but the first three, which record the delete and stay down after the rollback.
// It returns an error if the delete is acknowledged and lost. drainsWitness removes the first server from the list just before the delete.
func deleteBeforeRollback(t *testing.T, seed uint64, drainsWitness bool) (violation error) {
	runRemoteOwnerTest(t, seed, 7, func(c *cluster, owner *node, name object.Name) {
		servers, gateways := c.listNodes(roleStorage), c.listNodes(roleGateway)
		heal := c.cutLinks([]string{owner.name}, c.listAddresses(roleMetadata), false)
		if drainsWitness {
			require.NoError(t, c.callGateway(gateways[0], maxOutage, func(gateway *role.Gateway) error {
				return gateway.ControllerClient.DrainServer(servers[0].name)
			}))
		}
		c.injectIntoEach(servers[3:], c.pauseNode)
		snapshot := c.takeBackendSnapshot()
		if c.callGateway(gateways[1], maxOutage, func(gateway *role.Gateway) error { return gateway.Store.DeleteObject(&object.Write{Name: name}) }) != nil {
			return
		}
		c.cutAllPower(nil)
		heal()
		c.Sleep(shortRollbackDowntime)
		c.restoreBackendSnapshot(snapshot)
		for _, n := range append(c.listNodes(roleGateway, roleMetadata), servers[3:]...) {
			c.startNode(n)
		}
		c.Sleep(maxOutage)
		err := c.callGateway(gateways[1], maxOutage, func(gateway *role.Gateway) error {
			_, err := gateway.Store.HeadObject(name)
			return err
		})
		if err == nil {
			violation = fmt.Errorf("seed=%d: the deleted key exists", seed)
		}
	})
	return violation
}

// The owner is cut from the controller, so it reads the map of the drain at its next poll. In some seeds that precedes the delete.
func TestDeleteJustAfterTheDrainOfAWitnessOutlastsARollback(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 40; seed++ {
		if violation := deleteBeforeRollback(t, seed, true); violation != nil {
			require.NoError(t, deleteBeforeRollback(t, seed, false), "without the drain")
			knownissue.Check(t, 1750, violation)
		}
	}
	knownissue.Check(t, 1750, nil)
}

// The other metadata servers reach every witness, and could serve the key.
func TestOwnerWithoutARelayToTheWitnessesBlocksNoKey(t *testing.T) {
	t.Parallel()
	var violation error
	runRemoteOwnerTest(t, *firstSeed, 3, func(c *cluster, owner *node, name object.Name) {
		c.cutLinks([]string{owner.name}, c.listAddresses(roleStorage, roleMetadata), false)
		c.cutLinks(c.listAddresses(roleStorage), c.listAddresses(roleBackend), false)
		startTime := c.Now()
		err := c.waitForSuccess("a delete", func() error {
			return c.callAnyGateway(func(gateway *role.Gateway) error { return gateway.Store.DeleteObject(&object.Write{Name: name}) })
		})
		if duration := c.Now() - startTime; duration > maxOutage {
			violation = fmt.Errorf("the key was unavailable for %s: %w", duration, err)
		}
	})
	knownissue.Check(t, 1751, violation)
}
