package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// StartStorageRegistration keeps node listed as a storage server until ctx is canceled.
func (c *Client) StartStorageRegistration(ctx context.Context, node clustermap.Node) {
	c.startHeartbeats(ctx, c.options.StorageHeartbeatInterval, func(*clustermap.Map) controllerrpc.Request {
		return controllerrpc.Request{Storage: &node}
	})
}

// StartGatewayRegistration reports node and the members that it cannot reach
// until ctx is canceled, and follows the controller's announcements of maps.
func (c *Client) StartGatewayRegistration(ctx context.Context, node clustermap.Node, getUnreachableOwners func() []clustermap.IncarnationID) {
	controllerrpc.HandleAnnouncements(c.endpoint, c.watcher)
	var unreachable []clustermap.IncarnationID
	c.startHeartbeats(ctx, c.options.GatewayHeartbeatInterval, func(current *clustermap.Map) controllerrpc.Request {
		unreachable = c.confirmUnreachable(current, slices.Concat(unreachable, getUnreachableOwners()))
		return controllerrpc.Request{Gateway: &controllerrpc.GatewayHeartbeat{Node: node, MapVersion: current.Version, Unreachable: unreachable}}
	})
}

// confirmUnreachable probes suspects and isolated members, which receive no
// other calls, and returns those that do not answer. An owner that is merely slow answers.
func (c *Client) confirmUnreachable(current *clustermap.Map, suspects []clustermap.IncarnationID) []clustermap.IncarnationID {
	var probed []clustermap.Member
	for _, member := range current.Members {
		if member.Isolated || slices.Contains(suspects, member.Incarnation) {
			probed = append(probed, member)
		}
	}
	unreachable := make([]clustermap.IncarnationID, len(probed))
	_ = sched.RunParallel(c.runtime, len(probed), len(probed), func(index int) error {
		if _, err := controllerrpc.Probe.Call(c.endpoint, probed[index].GetPeer(), c.options.AttemptTimeout, &rpc.Empty{}); err != nil {
			unreachable[index] = probed[index].Incarnation
		}
		return nil
	})
	return slices.DeleteFunc(unreachable, func(incarnation clustermap.IncarnationID) bool { return incarnation == 0 })
}

// startHeartbeats sends a request every interval, and sooner after a failure.
func (c *Client) startHeartbeats(ctx context.Context, interval time.Duration, buildRequest func(*clustermap.Map) controllerrpc.Request) {
	c.runtime.Go(func() {
		// Heartbeats have their own Router. The timeout of a slow operation would otherwise divert them to a relay.
		router, retryDelay := controllerrpc.NewRouter(c.endpoint, c.watcher), minRetryDelay
		for ctx.Err() == nil {
			current := c.watcher.GetMap()
			if current == nil {
				c.runtime.Sleep(2 * minRetryDelay)
				continue
			}
			_, err := router.Call(buildRequest(current), c.options.AttemptTimeout)
			switch {
			case err == nil:
				retryDelay = minRetryDelay
				c.runtime.Sleep(interval)
			case errors.Is(err, controllerrpc.ErrInvalidRequest):
				c.logger.Error("the controller refuses this server's registration", "error", err)
				c.runtime.Sleep(c.options.RequestTimeout)
			default:
				retryDelay = min(2*retryDelay, interval/2)
				c.runtime.Sleep(retryDelay)
			}
		}
	})
}
