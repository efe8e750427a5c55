package controller

import (
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

// announcer prompts other processes to read new maps. Only the commit goroutine uses it.
type announcer struct {
	endpoint rpc.Endpoint
	options  *Options
	gateways *gatewayTable
	// previous is the last announced map.
	previous *clustermap.Map
}

// announceMap tells members and gateways of published. A larger cluster has both more maps and more receivers, so a large
// group of members is told only of changes of ownership, and one of gateways of nothing. Every process also polls for
// maps, and a gateway reads one as soon as an owner's reply names it.
func (a *announcer) announceMap(published *clustermap.Map) {
	var peers []rpc.Peer
	if len(published.Members) <= controllerrpc.MaxFanOut || a.previous == nil || !hasSameOwnership(a.previous, published) {
		for _, member := range published.Members {
			peers = append(peers, member.GetPeer())
		}
	}
	if gateways := a.gateways.listGateways(published); len(gateways) <= controllerrpc.MaxFanOut {
		for _, gateway := range gateways {
			peers = append(peers, gateway.Heartbeat.Node.GetPeer())
		}
	}
	a.previous = published
	announcement := &controllerrpc.Announcement{MapVersion: published.Version}
	for _, peer := range peers {
		controllerrpc.Announce.Send(a.endpoint, peer, a.options.getCallTimeout(), announcement, func(*rpc.Empty, error) {})
	}
}

func hasSameOwnership(left, right *clustermap.Map) bool {
	return left.Controller == right.Controller && slices.Equal(left.Members, right.Members) && slices.Equal(left.Shards, right.Shards)
}
