package controllerrpc

import (
	"time"

	"tenure/internal/cluster/clustermap"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace clustermap.IncarnationID with:uint64
//msgp:limit arrays:65536

// Plan asks the controller to commit the changes that the planner has made to a draft of its own (R37).
type Plan struct {
	Planner clustermap.IncarnationID
	// Changes names the position of the map from which they derive.
	Changes clustermap.Delta
}

// GatewaySummary is what the controller needs of the heartbeats that the planner receives. Its size depends only on the number of members.
type GatewaySummary struct {
	Planner      clustermap.IncarnationID
	GatewayCount int
	// Age is how long the planner has received heartbeats.
	Age time.Duration
	// Unreachable has the members that some gateway cannot reach.
	Unreachable []UnreachableMember
	// Pings covers the time since the previous summary.
	Pings []GatewayPings
}

// UnreachableMember counts the gateways that cannot reach Member.
type UnreachableMember struct {
	Member       clustermap.IncarnationID
	GatewayCount int
}

// GatewayPings has the pings of one heartbeat of the gateway named Gateway.
type GatewayPings struct {
	Gateway string
	Counts  []PingCounts
}
