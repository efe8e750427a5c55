package witness

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/quorum"
	"tenure/internal/cluster/rollback"
	"tenure/internal/platform/rpc"
)

// witnessLists holds the results of listWitnesses for one map.
type witnessLists struct {
	// active omits the servers without volumes that have failed for repairDelay, and withoutFailed omits them after any downtime.
	active, withoutFailed []rpc.Peer
}

func newWitnessLists(current *clustermap.Map, repairDelay time.Duration) witnessLists {
	return witnessLists{active: listWitnesses(current, repairDelay), withoutFailed: listWitnesses(current, 0)}
}

// hasMajorities reports whether isCounted holds for most witnesses of each list of which a start needs a quorum.
func (l witnessLists) hasMajorities(isCounted func(rpc.Peer) bool) bool {
	return quorum.CountVotes(l.active, isCounted).IsMajority() && quorum.CountVotes(l.withoutFailed, isCounted).IsMajority()
}

// listAll returns the union of the lists.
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
	return &rollback.Evidence{WitnessLists: [][]clustermap.Node{listNodes(l.active), listNodes(l.withoutFailed)}}
}

// ListAwaitedWitnesses returns the witnesses of current that isRunning lacks, or nil if the others are a quorum for the check of a new backend boot.
func ListAwaitedWitnesses(current *clustermap.Map, repairDelay time.Duration, isRunning map[string]bool) []string {
	lists := newWitnessLists(current, repairDelay)
	evidence := lists.newEvidence(current)
	for _, peer := range lists.listAll() {
		if isRunning[peer.Name] {
			evidence.Records = append(evidence.Records, rollback.Record{NodeName: peer.Name, Source: rollback.SourceStorage})
		}
	}
	names, _ := evidence.ListAwaitedWitnesses(nil)
	return names
}
