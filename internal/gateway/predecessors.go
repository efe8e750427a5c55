package gateway

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/sched"
)

// omitBucketsWithoutOutcome sends query to each owner once for all of its buckets. It returns
// the buckets that must be asked one by one, since they may hold an outcome or their shard is moving.
func (g *Gateway) omitBucketsWithoutOutcome(buckets []clustermap.BucketID, query metadatarpc.Request, deadline time.Duration) ([]clustermap.BucketID, error) {
	batches := groupBucketsByOwner(g.watcher.GetMap(), buckets, query.Key)
	if len(batches) == len(buckets) {
		return buckets, nil
	}
	err := sched.RunParallel(g.endpoint.Runtime, len(batches), outcomeQueryConcurrency, func(index int) error {
		request := query
		request.Bucket, request.QueryBuckets = batches[index][0], batches[index]
		reply, err := g.router.Call(g.watcher.GetMap().GetShardID(request.Bucket, request.Key), &request, deadline)
		if err == nil && reply.Status == metadatarpc.StatusUndecided {
			batches[index] = nil
		}
		return err
	})
	remaining := slices.Concat(batches...)
	slices.Sort(remaining)
	return remaining, err
}

// groupBucketsByOwner returns batches of at most metadatarpc.MaxQueryBucketCount buckets, in each of which key has one owner.
func groupBucketsByOwner(current *clustermap.Map, buckets []clustermap.BucketID, key string) (batches [][]clustermap.BucketID) {
	openIndexes := map[clustermap.IncarnationID]int{}
	for _, bucket := range buckets {
		owner := current.Shards[current.GetShardID(bucket, key)].Owner
		index, isOpen := openIndexes[owner]
		if !isOpen || len(batches[index]) == metadatarpc.MaxQueryBucketCount {
			index, batches = len(batches), append(batches, nil)
			openIndexes[owner] = index
		}
		batches[index] = append(batches[index], bucket)
	}
	return batches
}
