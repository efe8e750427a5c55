package gateway

import (
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

// findEarlierOutcome returns nil if none of write.deletedBuckets holds an outcome of write. It then sets the ETagSearch of a put that needs one.
// A deleted bucket accepts no decision, and neither does a placeholder with a successor, so that answer stays true.
func (g *Gateway) findEarlierOutcome(write *pendingWrite, deadline time.Duration) (*metadatarpc.Reply, error) {
	// For an older request, the map may have dropped a bucket that belongs in the list. An owner's map can be older than this one.
	if g.watcher.GetMap().IsStampExpired(write.Stamp) {
		return nil, metadatarpc.StatusStampExpired.GetError()
	}
	buckets, searchesETag := g.listBucketsToSearch(write)
	if len(buckets) == 0 || slices.Equal(buckets, write.searchedBuckets) {
		return nil, nil
	} else if write.mustNotWait {
		return nil, errMustWait
	}
	// The write's permit is that of another owner, whose gate it must not fill. The queries run in parallel, so only one may touch it.
	template := metadatarpc.Request{Key: write.name.Key, Write: newPredecessorQuery(write, searchesETag), HandleHold: sync.OnceFunc(write.request.Permit.Suspend)}
	buckets, err := g.omitBucketsWithoutOutcome(buckets, template, deadline)
	if err != nil {
		return nil, err
	}
	replies := make([]*metadatarpc.Reply, len(buckets))
	err = sched.RunParallel(g.endpoint.Runtime, len(replies), outcomeQueryConcurrency, func(index int) (err error) {
		request := template
		request.Bucket = buckets[index]
		replies[index], err = g.router.Call(g.watcher.GetMap().GetShardID(request.Bucket, request.Key), &request, deadline)
		return err
	})
	if err != nil {
		return nil, err
	}
	search := metadatarpc.ETagSearchAbsent
	for _, reply := range replies {
		if reply.Status == metadatarpc.StatusETagRepeated {
			search = metadatarpc.ETagSearchRepeated
		} else if reply.Status != metadatarpc.StatusUndecided {
			return reply, nil
		}
	}
	if searchesETag {
		write.Details.ETagSearch = search
	}
	return nil, nil
}

// listBucketsToSearch returns the deleted buckets that may hold an outcome of write or, if searchesETag is set, its ETag.
func (g *Gateway) listBucketsToSearch(write *pendingWrite) (buckets []clustermap.BucketID, searchesETag bool) {
	searchesETag = len(write.deletedBuckets)+len(write.predecessors) > 0 && g.needsETagSearch(write)
	if searchesETag && len(write.deletedBuckets) == 0 {
		return write.predecessors, true
	}
	return write.deletedBuckets, searchesETag
}

// searchPredecessorsEarly runs findEarlierOutcome before the turn of a pipelined write, so that the queries of a chain overlap.
// After an outcome or an error, the write repeats the search in its turn.
func (g *Gateway) searchPredecessorsEarly(write *pendingWrite) {
	buckets, _ := g.listBucketsToSearch(write)
	if len(buckets) == 0 {
		return
	}
	startedAt := g.endpoint.Runtime.Now()
	if reply, err := g.findEarlierOutcome(write, write.getDeadline(startedAt)); reply == nil && err == nil {
		write.searchedBuckets = buckets
	}
	write.turnWait += g.endpoint.Runtime.Now() - startedAt
}

// needsETagSearch reports whether an ETag of its key in a deleted bucket can change the ETag of write (R28).
func (g *Gateway) needsETagSearch(write *pendingWrite) bool {
	return write.Operation == metadatarpc.OperationPut && (write.Conditions.NamesETag() || write.Object.ContentDigest.IsKnown()) &&
		g.endpoint.GetClusterVersion().IsActive(object.DigestVersion)
}

// newPredecessorQuery returns the query for the outcome of write and, if searchesETag is set, for its ETag.
func newPredecessorQuery(write *pendingWrite, searchesETag bool) *metadatarpc.Write {
	query := &metadatarpc.Write{Operation: metadatarpc.OperationFindOutcome, Stamp: write.Stamp, Format3Fingerprint: write.Format3Fingerprint}
	if query.Object.Creator, query.Details = write.Object.Creator, write.Details; searchesETag {
		query.Conditions, query.Object.ETag, query.Object.ContentDigest = write.Conditions, write.Object.ETag, write.Object.ContentDigest
		query.Details = new(*write.ensureDetails())
		query.Details.ETagSearch = metadatarpc.ETagSearchRequested
	}
	return query
}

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
