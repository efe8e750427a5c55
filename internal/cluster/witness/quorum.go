package witness

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/quorum"
	"tenure/internal/cluster/rollback"
	"tenure/internal/platform/rpc"
)

// fallbackVersion is the first cluster version whose checks await a rollback.FallbackList, and whose answers wait for their round.
const fallbackVersion = 13

// witnessLists holds the results of listWitnesses for one map.
type witnessLists struct {
	// active omits the servers without volumes that have failed for repairDelay, and withoutFailed omits them after any downtime.
	active, withoutFailed []rpc.Peer
	// fallback is active and the next candidate, which is the reserve witness.
	fallback rollback.FallbackList
	// nodes is the union of the three lists.
	nodes []clustermap.Node
}

func newWitnessLists(current *clustermap.Map, repairDelay time.Duration) witnessLists {
	lists := witnessLists{active: listWitnesses(current, repairDelay), withoutFailed: listWitnesses(current, 0)}
	if current.ClusterVersion >= fallbackVersion {
		for _, chosen := range SpreadServers(listCandidates(current, repairDelay), maxWitnessCount+1) {
			lists.fallback = append(lists.fallback, chosen.Node)
		}
	}
	lists.nodes = slices.Clone(lists.fallback)
	for _, peer := range lists.listAll() {
		if node := current.FindStorageServer(peer.Name).Node; !slices.Contains(lists.nodes, node) {
			lists.nodes = append(lists.nodes, node)
		}
	}
	return lists
}

func (l witnessLists) hasSameServers(other witnessLists) bool {
	return slices.Equal(l.active, other.active) && slices.Equal(l.withoutFailed, other.withoutFailed) && slices.Equal(l.fallback, other.fallback)
}

// hasWriteQuorum reports whether the servers for which hasRecorded holds complete a round.
func (l witnessLists) hasWriteQuorum(hasRecorded func(name string) bool) bool {
	return l.hasMajorities(func(peer rpc.Peer) bool { return hasRecorded(peer.Name) }) || l.fallback.HasQuorum(hasRecorded)
}

// listPeers returns those of l.nodes that current lists, with their addresses in current.
func (l witnessLists) listPeers(current *clustermap.Map) (peers []rpc.Peer) {
	for _, node := range l.nodes {
		if listed := current.FindStorageServer(node.Name); listed != nil {
			peers = append(peers, listed.GetPeer())
		}
	}
	return peers
}

// hasMajorities reports whether isCounted holds for most witnesses of each list of which a start needs a quorum.
func (l witnessLists) hasMajorities(isCounted func(rpc.Peer) bool) bool {
	return quorum.CountVotes(l.active, isCounted).IsMajority() && quorum.CountVotes(l.withoutFailed, isCounted).IsMajority()
}

// listAll returns the union of l.active and l.withoutFailed.
func (l witnessLists) listAll() (witnesses []rpc.Peer) {
	for _, peer := range slices.Concat(l.active, l.withoutFailed) {
		if !slices.Contains(witnesses, peer) {
			witnesses = append(witnesses, peer)
		}
	}
	return witnesses
}

// newEvidence returns the Evidence of current before any node has answered. A check needs a quorum of l.active, and one of l.withoutFailed,
// since a failed server may have recorded nothing. It needs no repaired server: after a repair, the loss of one host would block it.
func (l witnessLists) newEvidence(current *clustermap.Map) *rollback.Evidence {
	listNodes := func(witnesses []rpc.Peer) (nodes []clustermap.Node) {
		for _, peer := range witnesses {
			nodes = append(nodes, current.FindStorageServer(peer.Name).Node)
		}
		return nodes
	}
	return &rollback.Evidence{WitnessLists: [][]clustermap.Node{listNodes(l.active), listNodes(l.withoutFailed)}, Fallback: l.fallback}
}

// ListAwaitedWitnesses returns the witnesses of current that isRunning lacks, or nil if the others are a quorum for the check of a new backend boot.
func ListAwaitedWitnesses(current *clustermap.Map, repairDelay time.Duration, isRunning map[string]bool) []string {
	lists := newWitnessLists(current, repairDelay)
	evidence := lists.newEvidence(current)
	for _, peer := range lists.listPeers(current) {
		if isRunning[peer.Name] {
			evidence.Records = append(evidence.Records, rollback.Record{NodeName: peer.Name, Source: rollback.SourceStorage})
		}
	}
	names, _ := evidence.ListAwaitedWitnesses(nil)
	return names
}

// ListBlockingWitnesses returns the witnesses of current that isRunning lacks, or nil if writes are answered without them.
func ListBlockingWitnesses(current *clustermap.Map, repairDelay time.Duration, isRunning map[string]bool) []string {
	lists := newWitnessLists(current, repairDelay)
	silent := slices.DeleteFunc(slices.Clone(lists.nodes), func(node clustermap.Node) bool { return isRunning[node.Name] })
	if lists.hasWriteQuorum(func(name string) bool { return isRunning[name] }) || !mustHoldAnswers(current, silent, nil) {
		return nil
	}
	return rollback.ListNames(silent)
}

// mustHoldAnswers reports whether answers wait after a round in which silent have recorded nothing.
func mustHoldAnswers(current *clustermap.Map, silent []clustermap.Node, waivedNames []string) bool {
	awaited := slices.DeleteFunc(slices.Clone(silent), func(node clustermap.Node) bool { return slices.Contains(waivedNames, node.Name) })
	return current.ClusterVersion >= fallbackVersion && rollback.SpansHosts(awaited)
}
