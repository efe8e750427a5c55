package controller

import (
	"errors"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

// Failed probes do not show which end of a link is cut off, so storage servers arbitrate. A member is outvoted if most
// arbiters reach this process and not that member. Two majorities intersect, so no lasting fault lets two servers outvote each other.
// A gateway must also reach one of the voters, since a side without gateways can serve no request.

// minSilentRenewalCount exceeds the one renewal that a list may show after a member's death. On starved cores, arbitrations of dead members would delay their takeover.
const minSilentRenewalCount = 2

// updateArbitration precedes each probe of member. It asks the arbiters only while member renews its lease, and no route reaches it. It needs d.mutex.
func (d *detector) updateArbitration(current *clustermap.Map, member clustermap.Node, observed *observation) {
	hasRoute := observed.failedProbeCount == 0 || d.relaying.GetHealth(member.GetPeer()).IsReachable()
	if hasRoute || d.runtime.Now()-observed.outvotedAt > max(d.options.LeaseDuration, controllerrpc.ProbeNodeTimeout) {
		observed.isOutvoted = false
	}
	if hasRoute || observed.isFailed() || observed.silentRenewalCount < minSilentRenewalCount {
		return
	}
	observed.silentRenewalCount = 0
	arbiters := controllerrpc.SelectArbiters(current, func(peer rpc.Peer) bool { return d.endpoint.GetHealth(peer).IsResponsive() })
	voteCount, anyVoterHasGateway := 0, false
	for _, arbiter := range arbiters {
		d.requestVote(arbiter.GetPeer(), member, func(hasGateway bool) {
			d.updateObservation(observed, func() {
				anyVoterHasGateway = anyVoterHasGateway || hasGateway
				if voteCount++; 2*voteCount > len(arbiters) && anyVoterHasGateway {
					observed.isOutvoted, observed.outvotedAt = true, d.runtime.Now()
				}
			})
		})
	}
}

// requestVote calls recordVote if arbiter fails to reach member, and then reaches this process. It does not block.
func (d *detector) requestVote(arbiter rpc.Peer, member clustermap.Node, recordVote func(hasGateway bool)) {
	controllerrpc.ProbeNode.Send(d.endpoint, arbiter, controllerrpc.ProbeNodeTimeout, &member, func(_ *rpc.Empty, err error) {
		hasGateway := errors.Is(err, controllerrpc.ErrNodeUnreachable)
		if !hasGateway && !errors.Is(err, controllerrpc.ErrNodeAndGatewaysUnreachable) {
			return
		}
		controllerrpc.ProbeNode.Send(d.endpoint, arbiter, controllerrpc.ProbeNodeTimeout, &d.node, func(_ *rpc.Empty, err error) {
			if err == nil {
				recordVote(hasGateway)
			}
		})
	})
}
