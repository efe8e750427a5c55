package rollback

import (
	"slices"

	"tenure/internal/cluster/clustermap"
)

const (
	// ToleratedWitnessCount is the number of silent witnesses beside which a round still succeeds, if two hosts remain (P5).
	ToleratedWitnessCount = 3
	// It also succeeds after the loss of that many hosts, or zones, however many witnesses those have.
	toleratedHostCount, toleratedZoneCount = 2, 1
	// maxFallbackQuorum is the majority of five witnesses.
	maxFallbackQuorum = 3
)

// FallbackList holds the witnesses and the reserve witness of a map. It is empty before cluster version 13, whose checks await no such list.
// A round without a majority of the witnesses succeeds on a quorum of it. So a check waits while the silent servers include one (R35).
type FallbackList []clustermap.Node

// HasQuorum reports whether isCounted holds for three servers of l. Two on different hosts suffice in a list
// of up to five, or if they are what remains of l after the loss of two hosts or of one zone (P5).
func (l FallbackList) HasQuorum(isCounted func(name string) bool) bool {
	counted := slices.DeleteFunc(slices.Clone(l), func(server clustermap.Node) bool { return !isCounted(server.Name) })
	return len(counted) >= maxFallbackQuorum || SpansHosts(counted) && (len(l) < maxFallbackQuorum+ToleratedWitnessCount ||
		l.remainsAfterLoss(counted, toleratedHostCount, func(server clustermap.Node) string { return server.Host }) ||
		l.remainsAfterLoss(counted, toleratedZoneCount, func(server clustermap.Node) string { return server.Zone }))
}

// remainsAfterLoss reports whether the loss of at most maxDomainCount failure domains leaves exactly the servers of remaining.
func (l FallbackList) remainsAfterLoss(remaining []clustermap.Node, maxDomainCount int, getDomain func(clustermap.Node) string) bool {
	isLost := map[string]bool{}
	for _, server := range l {
		if !slices.Contains(remaining, server) {
			isLost[getDomain(server)] = true
		}
	}
	return len(isLost) <= maxDomainCount && !slices.ContainsFunc(remaining, func(server clustermap.Node) bool { return isLost[getDomain(server)] })
}

// SpansHosts reports whether servers are on at least two hosts. The loss of one host must block neither a start nor a write (P5).
func SpansHosts(servers []clustermap.Node) bool {
	return slices.ContainsFunc(servers, func(server clustermap.Node) bool { return server.Host != servers[0].Host })
}

// ListNames returns the Name of each of servers.
func ListNames(servers []clustermap.Node) (names []string) {
	for _, server := range servers {
		names = append(names, server.Name)
	}
	return names
}
