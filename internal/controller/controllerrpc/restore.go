package controllerrpc

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace clustermap.ShardID with:uint16
//msgp:replace clustermap.CreationID with:uint64

// RestoreShard is answered by the controller, once a published map reflects clustermap.Draft.RestoreShard. It is idempotent.
var RestoreShard = rpc.NewMethod[RestoredShard, Reply]("controller.restore_shard", rpc.LaneInteractive)

// RestoredShard states that the backend of Creation holds Manifest, and its storage servers every body to which that refers.
type RestoredShard struct {
	Creation clustermap.CreationID
	Shard    clustermap.ShardID
	Manifest string
}
