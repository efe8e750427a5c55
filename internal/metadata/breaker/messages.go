package breaker

import "tenure/internal/platform/rpc"

//go:generate go tool msgp -io=false -tests=false -unexported

// probePartition succeeds if the receiving metadata server can list a partition.
var probePartition = rpc.NewMethod[probeRequest, rpc.Empty]("metadata.probe_partition", rpc.LaneInteractive)

// probeRequest holds the fields of a backend.Partition.
type probeRequest struct {
	Class uint8
	Name  string
}
