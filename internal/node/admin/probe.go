package admin

import (
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace clusterversion.Version with:uint16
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
	Versions      NodeVersions
	// NotReadyReason is empty if the node is ready.
	NotReadyReason string
	// UnreachablePeers lists the nodes that did not answer the process's ping.
	UnreachablePeers []Peer
	// Settings is the result of config.Config.ListSettings for the file that the process has read.
	Settings map[string]string
	// LostRecordCount counts the records that a storage server has found invalid in every copy since it started.
	LostRecordCount uint64
	// LostWritesReason is empty unless a storage server had witnessed writes, before it started, that the running history lacks.
	LostWritesReason string
	// Traffic is empty except on a gateway.
	Traffic TrafficWindow
}

// NodeVersions holds the cluster versions that a process supports, and its active one, which is 0 until it has learned that.
type NodeVersions struct {
	Min    clusterversion.Version `json:"min"`
	Max    clusterversion.Version `json:"max"`
	Active clusterversion.Version `json:"active"`
	// OlderPeerHosts has the IP addresses of the connected processes that do not support Max.
	OlderPeerHosts []string `json:"older_peer_hosts,omitempty"`
}

// TrafficWindow counts a gateway's recent S3 requests.
type TrafficWindow struct {
	DurationSeconds float64
	// LatencyBounds holds the upper bounds, in seconds, of all but the last element of LatencyCounts.
	LatencyBounds []float64
	Operations    []OperationCounts
	// Overloads lists the highest rates at which the flow control has refused requests, and Refusals those of the other reasons.
	Overloads []OverloadRate
	Refusals  []Refusal
	// StallSeconds is the longest time for which requests waited for the servers of StallRole without progress.
	StallSeconds float64
	StallRole    string
	// Lookups covers the last hour.
	Lookups []BucketLookups
}

// Refusal is the recent rate at which one tenant's requests are refused for one reason other than overload.
type Refusal struct {
	// Reason is "quota", "storage_full", "write_rule" or "access_denied".
	Reason string `json:"reason"`
	// AccessKey is empty for unauthenticated requests, and Bucket for "access_denied".
	AccessKey         string  `json:"access_key"`
	Bucket            string  `json:"bucket"`
	RefusalsPerSecond float64 `json:"refusals_per_second"`
}

// BucketLookups counts the reads of the bucket with one ID.
type BucketLookups struct {
	Bucket              uint32
	HitCount, MissCount uint64
}

// OverloadRate is the encodable form of gateway.RefusalRate.
type OverloadRate struct {
	Role, Owner, AccessKey, Bucket string
	PerSecond                      float64
}

// OperationCounts counts the requests of one S3 operation.
type OperationCounts struct {
	Name             string
	RequestCount     uint64
	RefusalCount     uint64
	ServerErrorCount uint64
	LatencyCounts    []uint64
}
