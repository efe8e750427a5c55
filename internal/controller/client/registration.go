package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// GatewayProcess is what a gateway reports.
type GatewayProcess struct {
	Node                 clustermap.Node
	GetUnreachableOwners func() []clustermap.IncarnationID
	// TakeVolumeRequest is that of the gateway's extent.Client, or nil.
	TakeVolumeRequest func() (clustermap.VolumeClass, []string)
	// Exit is called if another running gateway has the name.
	Exit func(reason error)
}

// StartGatewayRegistration reports the process, the members that it cannot reach and those that
// answer it late until ctx is canceled, and pings the arbiters.
func (c *Client) StartGatewayRegistration(ctx context.Context, process GatewayProcess) {
	controllerrpc.ServeNode(c.endpoint, process.Node)
	pings := &pinger{endpoint: c.endpoint, watcher: c.watcher, hasTargets: c.runtime.NewSignal()}
	sched.RunPeriodically(ctx, c.runtime, c.options.PingInterval, pings.sendRound)
	var hasUnreachableMember atomic.Bool
	c.runtime.Go(func() { c.runArbiterPings(ctx, &hasUnreachableMember) })
	var unreachable []clustermap.IncarnationID
	buildRequest := func(current *clustermap.Map) (controllerrpc.Request, error) {
		unreachable = c.confirmUnreachable(current, slices.Concat(unreachable, process.GetUnreachableOwners()))
		hasUnreachableMember.Store(len(unreachable) > 0)
		heartbeat := &controllerrpc.GatewayHeartbeat{Node: process.Node, MapVersion: current.Version, Unreachable: unreachable, Pings: pings.takeCounts()}
		if process.TakeVolumeRequest != nil {
			if class, servers := process.TakeVolumeRequest(); len(servers) > 0 {
				heartbeat.VolumeRequest = &controllerrpc.VolumeRequest{Class: class, Servers: servers}
			}
		}
		return controllerrpc.Request{Gateway: heartbeat}, nil
	}
	c.startHeartbeats(ctx, heartbeatSource{buildRequest: buildRequest, waitForNext: c.runtime.Sleep, receiveReply: pings.setTargets, exit: process.Exit})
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
		peer := probed[index].GetPeer()
		if c.endpoint.GetHealth(peer).GetState() == rpc.PeerRefused { // The transport probes it already, and each probe costs a dial.
			unreachable[index] = probed[index].Incarnation
		} else if _, err := controllerrpc.Probe.Call(c.endpoint, peer, c.options.AttemptTimeout, &rpc.Empty{}); err != nil {
			unreachable[index] = probed[index].Incarnation
		}
		return nil
	})
	return slices.DeleteFunc(unreachable, func(incarnation clustermap.IncarnationID) bool { return incarnation == 0 })
}

// heartbeatSource is the part of startHeartbeats that depends on the role.
type heartbeatSource struct {
	buildRequest func(*clustermap.Map) (controllerrpc.Request, error)
	// waitForNext follows a successful heartbeat, and returns within interval.
	waitForNext func(interval time.Duration)
	// receiveReply may be nil.
	receiveReply func(*controllerrpc.Reply)
	// recordResult may be nil. Until it reports that the registration has settled, requests are repeated sooner.
	recordResult func(error) (settled bool)
	// exit is called if the controller rejects the process.
	exit func(reason error)
}

// startHeartbeats sends the planner a request every interval, and sooner after a failure.
func (c *Client) startHeartbeats(ctx context.Context, source heartbeatSource) {
	const interval = controllerrpc.HeartbeatInterval
	c.runtime.Go(func() {
		retryDelay, loggedRefusal, mapChanged := minRetryDelay, "", c.runtime.NewSignal()
		c.watcher.Subscribe(mapChanged.Notify)
		for ctx.Err() == nil {
			current := c.watcher.GetMap()
			if current == nil {
				mapChanged.Wait(idleTimeout)
				continue
			}
			request, err := source.buildRequest(current)
			if err == nil {
				var reply *controllerrpc.Reply
				if reply, err = c.router.Call(request, c.options.AttemptTimeout); err == nil && source.receiveReply != nil {
					source.receiveReply(reply)
				}
			}
			settled := source.recordResult == nil || source.recordResult(err)
			switch {
			case err == nil && settled:
				retryDelay = minRetryDelay
				source.waitForNext(interval)
			case errors.Is(err, controllerrpc.ErrRejected):
				source.exit(err)
				c.runtime.Sleep(interval)
			case errors.Is(err, controllerrpc.ErrInvalidRequest) || errors.Is(err, controllerrpc.ErrDeferred):
				if err.Error() != loggedRefusal {
					loggedRefusal = err.Error()
					c.logger.Error("the controller refuses this server's registration", "error", err)
				}
				c.runtime.Sleep(interval / 2)
			default:
				retryDelay = min(2*retryDelay, interval/2)
				c.runtime.Sleep(retryDelay)
			}
		}
	})
}
