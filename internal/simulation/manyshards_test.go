package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

// runWithManyShards runs test in a cluster with two owners, in which each message to a node of slowRole is late by delay.
func runWithManyShards(t *testing.T, shardCount int, slowRole roleName, delay time.Duration, test func(w *workload, keys []string)) {
	t.Parallel()
	scenario := Scenario{BackendModel: "ordered", BackendCount: 3, GatewayCount: 1, MetadataCount: 2, StorageCount: 3, Options: role.GetDefaultOptions()}
	scenario.Options.Controller.ShardCount, scenario.Options.Storage.ReserveBytes = shardCount, 0
	require.NoError(t, simulator.Run(*firstSeed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		w := &workload{cluster: startCluster(s, scenario, newLogger(s, getLogOutput())), etags: map[string]string{}}
		require.NoError(t, w.waitForFormation())
		keys := make([]string, 200)
		for index := range keys {
			keys[index] = fmt.Sprintf("%03d", index)
			require.NoError(t, w.callAnyGateway(func(gateway *role.Gateway) error {
				_, err := gateway.Store.PutObject(w.newPayloadOfSize(8).newInput(object.Write{Caller: w.newCaller(), Name: getName(keys[index])}))
				return err
			}))
		}
		for _, n := range w.listNodes(slowRole) {
			w.DegradeLinks(simulator.Degradation{Destination: n.getPeer().Address, Delay: delay})
		}
		test(w, keys)
	}))
}

// requireFullListing fails unless one listing, which needs every shard, returns exactly keys within the limit of P5.
func requireFullListing(t *testing.T, w *workload, keys []string) {
	var page object.ListPage
	require.NoError(t, w.callGateway(w.listNodes(roleGateway)[0], outageLimit, func(gateway *role.Gateway) (err error) {
		page, err = gateway.Store.ListEntries(&object.ListInput{Bucket: mainBucket, Limit: 1000})
		return err
	}))
	var listed []string
	for _, entry := range page.Entries {
		listed = append(listed, entry.Key)
	}
	require.Equal(t, keys, listed)
}

// The number of commits of a takeover must not grow with the number of its shards.
func TestTakeoverOfThousandsOfShardsOnASlowBackend(t *testing.T) {
	runWithManyShards(t, 8192, roleBackend, 100*time.Millisecond, func(w *workload, keys []string) {
		w.crashNode(w.listNodes(roleMetadata)[0])
		requireFullListing(t, w, keys)
	})
}

// Shards move more often than an owner answers, so no listing finds all of an owner's shards in place.
func TestListingsSucceedDuringALongRebalance(t *testing.T) {
	runWithManyShards(t, 2048, roleGateway, 300*time.Millisecond, func(w *workload, keys []string) {
		for _, n := range w.listNodes(roleBackend) {
			w.DegradeLinks(simulator.Degradation{Destination: n.getPeer().Address, Delay: 10 * time.Millisecond})
		}
		restart := w.crashNode(w.listNodes(roleMetadata)[0])
		requireFullListing(t, w, keys)
		restart()
		startTime := w.Now()
		for w.checkOwnership() != nil {
			requireFullListing(t, w, keys)
		}
		require.Greater(t, w.Now()-startTime, outageLimit, "the duration of the rebalance")
	})
}
