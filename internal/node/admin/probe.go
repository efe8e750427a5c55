package admin

import "tenure/internal/platform/rpc"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:1024 maps:1024

// Every role answers these methods.
var (
	probeNode = rpc.NewMethod[ProbeRequest, NodeReport]("admin.probe_node", rpc.LaneInteractive)
	pingNode  = rpc.NewMethod[rpc.Empty, rpc.Empty]("admin.ping_node", rpc.LaneInteractive)
)

// ProbeRequest asks a process for its NodeReport.
type ProbeRequest struct {
	// Peers lists nodes that the process pings before it answers.
	Peers []Peer
}

// Peer is the encodable form of rpc.Peer.
type Peer struct{ Name, Address string }

// NodeReport is what a process says about itself.
type NodeReport struct {
	Name          string
	Version       string
	UptimeSeconds float64
	// NotReadyReason is empty if the node is ready.
	NotReadyReason string
	// UnreachablePeers lists the nodes that did not answer the process's ping.
	UnreachablePeers []Peer
	// Settings is the result of config.Config.ListSettings for the file that the process has read.
	Settings map[string]string
	// LostRecordCount counts the records that a storage server has found invalid in both copies since it started.
	LostRecordCount uint64
	// Traffic is empty except on a gateway.
	Traffic TrafficWindow
}

// TrafficWindow counts a gateway's recent S3 requests.
type TrafficWindow struct {
	DurationSeconds float64
	// LatencyBounds holds the upper bounds, in seconds, of all but the last element of LatencyCounts.
	LatencyBounds []float64
	Operations    []OperationCounts
	// Refusals lists the highest rates at which the flow control has recently refused requests.
	Refusals []RefusalRate
}

// RefusalRate is the encodable form of gateway.RefusalRate.
type RefusalRate struct {
	Role, Owner, AccessKey, Bucket string
	PerSecond                      float64
}

// OperationCounts counts the requests of one S3 operation.
type OperationCounts struct {
	Name             string
	RequestCount     uint64
	ServerErrorCount uint64
	LatencyCounts    []uint64
}
