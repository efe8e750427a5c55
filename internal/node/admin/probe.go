package admin

import "tenure/internal/platform/rpc"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:1024

// ProbeNode is answered by every role, from memory.
var ProbeNode = rpc.NewMethod[rpc.Empty, NodeReport]("admin.probe_node", rpc.LaneInteractive)

// NodeReport is what a process says about itself.
type NodeReport struct {
	Name          string
	Version       string
	UptimeSeconds float64
	// NotReadyReason is empty if the node is ready.
	NotReadyReason string
	// Traffic is empty except on a gateway.
	Traffic TrafficWindow
}

// TrafficWindow counts a gateway's recent S3 requests.
type TrafficWindow struct {
	DurationSeconds float64
	// LatencyBounds holds the upper bounds, in seconds, of all but the last element of LatencyCounts.
	LatencyBounds []float64
	Operations    []OperationCounts
}

// OperationCounts counts the requests of one S3 operation.
type OperationCounts struct {
	Name             string
	RequestCount     uint64
	ServerErrorCount uint64
	LatencyCounts    []uint64
}
