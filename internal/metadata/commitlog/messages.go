package commitlog

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple replayedRecord
//msgp:replace clustermap.IncarnationID with:uint64
//msgp:replace clustermap.ShardID with:uint16
//msgp:limit arrays:16777216

// readStripe is answered by every metadata server. Clients wait for the takeover that needs it.
var readStripe = rpc.NewMethod[stripeRequest, stripeReply]("commitlog.read_stripe", rpc.LaneData)

// stripeRequest asks for the records of Shards in the batches from First through Last, which are in one stripe of a sealed log.
type stripeRequest struct {
	Incarnation clustermap.IncarnationID
	First, Last uint64
	Shards      []clustermap.ShardID
}

// stripeReply has the requested records, in the order of the log.
type stripeReply struct {
	Records []replayedRecord
}

type replayedRecord struct {
	Sequence uint64
	Shard    clustermap.ShardID
	Payload  []byte
}
