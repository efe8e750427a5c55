package controllerrpc

import (
	"cmp"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

// maxArbiterCount limits the storage servers, and separately the members, that are arbiters.
const maxArbiterCount = 7

// SelectArbiters returns one storage server of each of up to maxArbiterCount hosts, if possible one for which isResponsive is true.
// The hosts depend only on current, so all processes count the same votes.
func SelectArbiters(current *clustermap.Map, isResponsive func(rpc.Peer) bool) []clustermap.Node {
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

// SelectMemberArbiters returns up to maxArbiterCount members. Incarnations are random, so they are a sample of all members.
func SelectMemberArbiters(current *clustermap.Map) (arbiters []clustermap.Node) {
	for _, member := range current.Members[:min(len(current.Members), maxArbiterCount)] {
		arbiters = append(arbiters, member.Node)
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
