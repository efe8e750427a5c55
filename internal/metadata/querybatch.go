package metadata

import (
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
)

// dispatchQueryBatch executes the request's OperationFindOutcome in each of its QueryBuckets, exactly as it would separate requests.
func (c *inboundCall) dispatchQueryBatch() {
	buckets := c.request.QueryBuckets
	if c.request.Write.Operation != metadatarpc.OperationFindOutcome || len(buckets) > metadatarpc.MaxQueryBucketCount {
		c.respond(nil, errMalformedRequest)
		return
	}
	var answerCount atomic.Int32
	var isOverloaded, isInconclusive atomic.Bool
	collectReply := func(reply *metadatarpc.Reply, err error) {
		if err == nil && reply.Status == metadatarpc.StatusOverloaded {
			isOverloaded.Store(true)
		} else if err != nil || reply.Status != metadatarpc.StatusUndecided {
			isInconclusive.Store(true)
		}
		if int(answerCount.Add(1)) < len(buckets) {
			return
		}
		c.reply.Status, c.reply.MapVersion = metadatarpc.StatusUndecided, c.mapVersion
		if isOverloaded.Load() {
			c.reply.Status = metadatarpc.StatusOverloaded
		} else if isInconclusive.Load() {
			c.reply.Status = metadatarpc.StatusNeedsSeparateQueries
		}
		c.respond(&c.reply, nil)
	}
	requests, calls := make([]metadatarpc.Request, len(buckets)), make([]inboundCall, len(buckets))
	for index, bucket := range buckets {
		request := &requests[index]
		*request = *c.request
		request.Bucket, request.QueryBuckets = bucket, nil
		calls[index] = inboundCall{owner: c.owner, request: request, respond: collectReply, keyHash: clustermap.HashKey(bucket, request.Key)}
		calls[index].dispatch()
	}
}
