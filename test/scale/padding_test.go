package scale_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	metadataclient "tenure/internal/metadata/client"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

var paddedVolumeCount = flag.Int("volumes", 0, "the number of sealed volumes to add, for each of which every shard gets a usage row")

const (
	paddedBucket      = "padding"
	paddedVolumeBytes = 64 << 20
	// volumesPerPlan and piecesPerObject keep the padding from stalling the cluster.
	volumesPerPlan   = 1000
	piecesPerObject  = 2500
	paddingTimeout   = time.Minute
	writeConcurrency = 4
)

// padCluster gives the map and the owners the size that they have with much data. The volumes are empty, and objects that are never read point into them.
func padCluster(b *testing.B, cluster *clustertest.Cluster) {
	var ids []clustermap.VolumeID
	for len(ids) < *paddedVolumeCount {
		ids = append(ids, addVolumes(b, cluster, min(volumesPerPlan, *paddedVolumeCount-len(ids)))...)
	}
	if len(ids) == 0 {
		return
	}
	client := cluster.GetAdminClient()
	require.NoError(b, client.ControllerClient.CreateBucket(object.Caller{}, paddedBucket))
	current, router := client.Watcher.GetMap(), metadataclient.NewRouter(client.Endpoint, client.Watcher)
	require.NoError(b, sched.RunParallel(client.Endpoint.Runtime, len(current.Shards), writeConcurrency, func(shard int) error {
		bucket, keyIndex := current.FindBucketByName(paddedBucket).ID, 0
		for volumes := range slices.Chunk(ids, piecesPerObject) {
			for keyIndex++; current.GetShardID(bucket, fmt.Sprint(keyIndex)) != clustermap.ShardID(shard); {
				keyIndex++
			}
			request := newPaddedWrite(client.Watcher.GetMap(), bucket, fmt.Sprint(keyIndex), volumes)
			reply, err := router.Call(clustermap.ShardID(shard), request, client.Endpoint.Runtime.Now()+paddingTimeout)
			if err != nil {
				return err
			} else if err := reply.Status.GetError(); err != nil {
				return err
			}
		}
		return nil
	}))
}

// addVolumes submits a plan in the planner's name, and returns the IDs of its volumes. It returns none if the plan was stale.
func addVolumes(b *testing.B, cluster *clustertest.Cluster, count int) (ids []clustermap.VolumeID) {
	client := cluster.GetAdminClient()
	current, err := client.ReadMap()
	require.NoError(b, err)
	draft, servers := clustermap.NewDraft(current), current.StorageServers
	for range count {
		first := int(draft.NextVolumeID)
		second := first + 1 + first/len(servers)%(len(servers)-1)
		ids = append(ids, draft.NextVolumeID)
		draft.AddVolume(clustermap.ClassStable, []string{servers[first%len(servers)].Name, servers[second%len(servers)].Name}, paddedVolumeBytes)
		require.Equal(b, first+1, int(draft.NextVolumeID), "each storage server needs a host of its own")
		draft.SealVolume(ids[len(ids)-1])
	}
	plan := &controllerrpc.Plan{Planner: current.GetPlanner(), Changes: draft.BuildPlan()}
	reply, err := controllerrpc.NewRouter(client.Endpoint, client.Watcher).Call(controllerrpc.Request{Plan: plan}, paddingTimeout)
	require.NoError(b, err)
	if time.Sleep(time.Second); reply.IsPlanStale {
		return nil
	}
	return ids
}

// newPaddedWrite returns the put of an object with one byte in each of volumes.
func newPaddedWrite(current *clustermap.Map, bucket clustermap.BucketID, key string, volumes []clustermap.VolumeID) *metadatarpc.Request {
	write := &metadatarpc.Write{Operation: metadatarpc.OperationPut, Stamp: current.ClusterTime, Administrator: true}
	write.Object.Size = int64(len(volumes))
	copy(write.Object.Creator.ID[:], key)
	for _, id := range volumes {
		write.Object.Pieces = append(write.Object.Pieces, object.Piece{Volume: id, Length: 1})
	}
	return &metadatarpc.Request{Bucket: bucket, Key: key, Write: write}
}
