package controller

import (
	"cmp"
	"errors"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

// Failed probes do not show which end of a link is cut off, so storage servers arbitrate. A member is outvoted if most
// arbiters reach this process and not that member. Two majorities intersect, so no lasting fault lets two servers outvote each other.

// maxArbiterCount limits the calls of one arbitration.
const maxArbiterCount = 7

// minSilentRenewalCount exceeds the one renewal that a list may show after a member's death. On starved cores, arbitrations of dead members would delay their takeover.
const minSilentRenewalCount = 2

// selectArbiters returns one storage server of each of up to maxArbiterCount hosts, if possible one for which isResponsive is true.
// The hosts depend only on current, so all processes count the same votes.
func selectArbiters(current *clustermap.Map, isResponsive func(rpc.Peer) bool) []clustermap.Node {
	serversByHost := map[string][]clustermap.Node{}
	var arbiters []clustermap.Node
	// A draining server may stop permanently, so it votes only until it fails. Its host comes last, so that its failure replaces no host in service.
	for _, isDraining := range []bool{false, true} {
		var candidates []clustermap.Node
		for _, server := range current.StorageServers {
			if server.Draining != isDraining || isDraining && (server.Failed || server.Lost) {
				continue
			}
			if serversByHost[server.Host] == nil {
				candidates = append(candidates, server.Node)
			}
			serversByHost[server.Host] = append(serversByHost[server.Host], server.Node)
		}
		arbiters = append(arbiters, interleaveZones(candidates)...)
	}
	arbiters = arbiters[:min(len(arbiters), maxArbiterCount)]
	for index, arbiter := range arbiters {
		servers := serversByHost[arbiter.Host]
		arbiters[index] = servers[max(0, slices.IndexFunc(servers, func(server clustermap.Node) bool { return isResponsive(server.GetPeer()) }))]
	}
	return arbiters
}

// interleaveZones returns nodes, whose hosts differ, in round-robin order of their zones. Each round starts with the zone that has the most nodes.
func interleaveZones(nodes []clustermap.Node) []clustermap.Node {
	zoneSizes, roundByHost := map[string]int{}, map[string]int{}
	for _, node := range nodes {
		roundByHost[node.Host] = zoneSizes[node.Zone]
		zoneSizes[node.Zone]++
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(left, right clustermap.Node) int {
		return cmp.Or(cmp.Compare(roundByHost[left.Host], roundByHost[right.Host]), cmp.Compare(zoneSizes[right.Zone], zoneSizes[left.Zone]))
	})
}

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
	arbiters, voteCount := selectArbiters(current, func(peer rpc.Peer) bool { return d.endpoint.GetHealth(peer).IsResponsive() }), 0
	for _, arbiter := range arbiters {
		d.requestVote(arbiter.GetPeer(), member, func() {
			d.updateObservation(observed, func() {
				if voteCount++; 2*voteCount > len(arbiters) {
					observed.isOutvoted, observed.outvotedAt = true, d.runtime.Now()
				}
			})
		})
	}
}

// requestVote calls recordVote if arbiter fails to reach member, and then reaches this process. It does not block.
func (d *detector) requestVote(arbiter rpc.Peer, member clustermap.Node, recordVote func()) {
	controllerrpc.ProbeNode.Send(d.endpoint, arbiter, controllerrpc.ProbeNodeTimeout, &member, func(_ *rpc.Empty, err error) {
		if !errors.Is(err, controllerrpc.ErrNodeUnreachable) {
			return
		}
		controllerrpc.ProbeNode.Send(d.endpoint, arbiter, controllerrpc.ProbeNodeTimeout, &d.node, func(_ *rpc.Empty, err error) {
			if err == nil {
				recordVote()
			}
		})
	})
}
