package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/controller/controllerrpc"
)

const restoredCreation = 7

// reportRestoredShard repeats its call until a controller answers.
func (c *cluster) reportRestoredShard(restored controllerrpc.RestoredShard) {
	c.waitForMap(10*time.Second, "the controller has answered", func(current *clustermap.Map) bool {
		controller := current.FindMember(current.Controller)
		if controller == nil {
			return false
		}
		_, err := controllerrpc.RestoreShard.Call(c.observer.GetEndpoint(), controller.GetPeer(), time.Second, &restored)
		return err == nil
	})
}

func TestRestoredClusterWaitsForItsMapAndForEveryShard(t *testing.T) {
	for seed := range limitSeedCount(3) {
		runEmptyCluster(t, seed, func(c *cluster) {
			c.mayCreateMap = func() bool { return false }
			c.startProcesses(getDefaultShape())
			c.Sleep(5 * time.Second)
			writer, err := mapstore.Elect(c.observer, c.backend.Connect(c.observer), 1, nil)
			require.NoError(t, err)
			require.Zero(t, writer.GetBase().Version, "a metadata server has created a map")
			archived := clustermap.NewDraft(&clustermap.Map{Version: 5000})
			archived.Initialize(shardCount)
			archived.CreateBucket(bucketName, 0)
			require.NoError(t, writer.Commit(clustermap.NewRestoredMap(&archived.Map, restoredCreation)))

			for shard := range clustermap.ShardID(shardCount - 1) {
				c.reportRestoredShard(controllerrpc.RestoredShard{Creation: restoredCreation, Shard: shard})
			}
			c.reportRestoredShard(controllerrpc.RestoredShard{Creation: restoredCreation + 1, Shard: shardCount - 1})
			c.metadata[c.findMember(true)].Crash()
			c.Sleep(10 * time.Second)
			require.Equal(t, 1, c.getMap().CountUnrestoredShards())
			require.False(t, slices.ContainsFunc(c.getMap().Shards, func(shard clustermap.Shard) bool { return shard.Owner != 0 }))

			c.reportRestoredShard(controllerrpc.RestoredShard{Creation: restoredCreation, Shard: shardCount - 1})
			c.waitUntilBalanced(2*time.Second, 2)
			require.NoError(t, c.putObject(0, bucketName, "key"))
		})
	}
}
