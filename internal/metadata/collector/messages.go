package collector

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple scannedShard volumeUsage
//msgp:replace clustermap.VolumeID with:uint32
//msgp:replace clustermap.ShardID with:uint16
//msgp:replace clustermap.Version with:uint64
//msgp:replace clustermap.ClusterTime with:int64
//msgp:limit arrays:4194304

// The methods that the planner answers.
var (
	reportUsage   = rpc.NewMethod[usageReport, rpc.Empty]("collector.report_usage", rpc.LaneBackground)
	reportUploads = rpc.NewMethod[uploadReport, rpc.Empty]("collector.report_uploads", rpc.LaneInteractive)
)

// usageReport is the sum of one metadata server's latest scans.
type usageReport struct {
	Server string
	Shards []scannedShard
	// CountedAt is a cluster time at or after which each shard had the reported contents.
	CountedAt clustermap.ClusterTime
	// Volumes has every volume that a scan saw a pointer into.
	Volumes []volumeUsage
}

// scannedShard identifies one snapshot that was confirmed under R5.
type scannedShard struct {
	ID    clustermap.ShardID
	Epoch clustermap.Version
	// MapVersion is no higher than that of any decision after the snapshot.
	MapVersion clustermap.Version
}

// volumeUsage has a positive count of the bytes that pointers refer to in one volume.
type volumeUsage struct {
	ID        clustermap.VolumeID
	LiveBytes int64
}

// uploadReport lists the volumes that hold parts of bodies that a gateway is still receiving.
type uploadReport struct {
	Volumes []clustermap.VolumeID
}
