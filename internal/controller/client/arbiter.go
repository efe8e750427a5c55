package client

import (
	"context"
	"slices"
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

// runArbiterPings shows the arbiters that a gateway reaches them, while it has an unreachable member or the controller has a deficit.
// It pings half of their number, which intersects every majority, and prefers those that it reaches. It returns once ctx is canceled.
func (c *Client) runArbiterPings(ctx context.Context, hasUnreachableMember *atomic.Bool) {
	relaying := c.endpoint.WithRelays(clustermap.ListRelays(c.watcher))
	isReachable := func(peer rpc.Peer) bool { return relaying.GetHealth(peer).IsReachable() }
	for ; ctx.Err() == nil; c.runtime.Sleep(controllerrpc.HeartbeatInterval) {
		current := c.watcher.GetMap()
		if current == nil || current.ControllerDeficit == 0 && !hasUnreachableMember.Load() {
			continue
		}
		arbiters := controllerrpc.SelectArbiters(current, isReachable)
		pingCount := (len(arbiters) + 1) / 2
		arbiters = slices.DeleteFunc(arbiters, func(node clustermap.Node) bool { return !isReachable(node.GetPeer()) })
		for _, node := range arbiters[:min(pingCount, len(arbiters))] {
			controllerrpc.Ping.Send(relaying, node.GetPeer(), c.options.AttemptTimeout, &rpc.Empty{}, func(*rpc.Empty, error) {})
		}
	}
}
