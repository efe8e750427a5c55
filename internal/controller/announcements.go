package controller

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

// announcementIntervalPerGateway caps the announcements that no request waits for at 200 per second.
const announcementIntervalPerGateway = 5 * time.Millisecond

// announcer prompts other processes to read new maps. Only the commit goroutine uses it.
type announcer struct {
	endpoint rpc.Endpoint
	options  *Options
	gateways *gatewayTable
	// previous is the last announced map, and gatewaysAnnouncedAt when gateways were last told of one.
	previous            *clustermap.Map
	gatewaysAnnouncedAt time.Duration
}

// announceMap tells every member of published. A larger cluster has both more maps and more gateways, so gateways are told of
// each map only if it moves a shard or the controller. They learn of the others from heartbeats, as storage servers do from status calls.
func (a *announcer) announceMap(published *clustermap.Map) {
	var peers []rpc.Peer
	for _, member := range published.Members {
		peers = append(peers, member.GetPeer())
	}
	gateways, now := a.gateways.listGateways(), a.endpoint.Runtime.Now()
	if now-a.gatewaysAnnouncedAt >= time.Duration(len(gateways))*announcementIntervalPerGateway || a.previous == nil || !hasSameRoutes(a.previous, published) {
		a.gatewaysAnnouncedAt = now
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

func hasSameRoutes(left, right *clustermap.Map) bool {
	return left.Controller == right.Controller &&
		slices.EqualFunc(left.Shards, right.Shards, func(first, second clustermap.Shard) bool { return first.Owner == second.Owner })
}
