package metadata

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/sched"
)

// executePageRead answers a List, a PartList or a Scan. It runs in a goroutine.
func (c *inboundCall) executePageRead(timer attemptTimer) {
	o := c.owner
	o.counters.reads.Add(1)
	o.pageSlots.Acquire(1, sched.Forever)
	sequence, err := uint64(0), timer.checkTimeout()
	if c.hasExpired() {
		err = errAttemptTimedOut
	}
	if err == nil {
		// A page that was due before it began would pay for all of its seeks, and return one entry.
		sequence, err = c.readSnapshots(timer.omitElapsedTime())
	}
	o.pageSlots.Release(1)
	if err == nil {
		err = o.log.WaitForCommit(sequence)
	}
	c.finish(err)
}

// readSnapshots sets c.reply from one snapshot of each shard. It may be sent once sequence is confirmed (R5).
func (c *inboundCall) readSnapshots(timer attemptTimer) (sequence uint64, err error) {
	shards := c.request.Shards
	if c.request.PartList != nil {
		shards = []clustermap.ShardID{c.owner.Watcher.GetMap().GetShardID(c.request.Bucket, c.request.Key)}
	}
	views := make([]shardView, 0, len(shards))
	var omitted []clustermap.ShardID
	for _, id := range shards {
		view, err := c.owner.takeShardView(id)
		if err != nil {
			// During a rebalance some shard is always moving. The half bounds the number of pages that a gateway merges.
			if omitted = append(omitted, id); c.request.List == nil || 2*len(omitted) > len(shards) {
				return 0, err
			}
			continue
		}
		defer view.snapshot.Close()
		views, sequence = append(views, view), max(sequence, view.sequence)
	}
	reply, err := c.readPage(views, timer)
	if err != nil {
		return 0, err
	}
	if c.reply = *reply; reply.Page != nil {
		c.reply.Page.OmittedShards = omitted
	}
	return sequence, nil
}

func (o *owner) takeShardView(id clustermap.ShardID) (shardView, error) {
	if target := o.findShard(id); target != nil {
		return target.takeView()
	}
	return shardView{}, errNotServing
}

func (c *inboundCall) readPage(views []shardView, timer attemptTimer) (*metadatarpc.Reply, error) {
	request := c.request
	administrative := request.List != nil && request.List.Administrative
	switch {
	case request.Scan != nil:
		return readScanPage(views[0], request.Scan, timer)
	case administrative && views[0].clusterMap.Version < request.MapVersion:
		return nil, errNotServing
	case !administrative && findServableBucket(views[len(views)-1].clusterMap, request.Bucket) == nil:
		return newStatusReply(metadatarpc.StatusBucketUnavailable), nil
	case request.PartList != nil:
		return readPartPage(views[0], request)
	default:
		return readListPage(views, request, timer, &c.owner.freeListingBytes)
	}
}
