package gateway

import (
	"cmp"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// refuseAbsentBucket answers a write whose bucket is absent from a fresh map. If the client may retry it, the
// refusal is first recorded in the name's placeholder (R15). StatusBucketUnavailable means that the map has changed.
func (g *Gateway) refuseAbsentBucket(write *pendingWrite, deadline time.Duration) (*metadatarpc.Reply, error) {
	name := write.name.Bucket
	g.rebindWrite(write, clustermap.NoBucket)
	earlier, err := g.findEarlierOutcome(write, deadline)
	if earlier != nil {
		return earlier, nil
	}
	if err != nil || !write.mayBeRetry || write.Operation == metadatarpc.OperationFindOutcome || len(name) > object.MaxBucketNameBytes {
		return nil, cmp.Or[error](err, object.ErrNoSuchBucket)
	}
	placeholder := g.watcher.GetMap().FindPlaceholder(name)
	if placeholder == clustermap.NoBucket {
		write.permit.Suspend()
		return &metadatarpc.Reply{Outcome: metadatarpc.Outcome{Status: metadatarpc.StatusBucketUnavailable}}, g.buckets.OpenPlaceholder(name)
	}
	g.rebindWrite(write, placeholder)
	refusal := *write
	refusal.request.Write = &refusal.Write
	refusal.setRefusal(metadatarpc.StatusNoSuchCopyBucket)
	return g.sendToBucket(&refusal, deadline)
}
