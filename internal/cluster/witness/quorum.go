package witness

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/quorum"
	"tenure/internal/cluster/rollback"
	"tenure/internal/platform/rpc"
)

// witnessLists holds the distinct results of listWitnesses for some groups of one map.
type witnessLists [][]rpc.Peer

// newWitnessLists returns the lists of the groups that current or one of records names. records may have nil elements.
func newWitnessLists(current *clustermap.Map, repairDelay time.Duration, records ...*Record) (lists witnessLists) {
	for group := range int(findLastGroup(current, records)) + 1 {
		lists = lists.addGroup(current, uint16(group), repairDelay)
	}
	return lists
}

func findLastGroup(current *clustermap.Map, records []*Record) uint16 {
	lastGroup := current.LastWitnessGroup
	for _, record := range records {
		if record != nil && record.CreationID == current.CreationID {
			lastGroup = max(lastGroup, record.LastWitnessGroup)
		}
	}
	return lastGroup
}

// addGroup adds two lists. One omits the servers without volumes that have failed for repairDelay, and the other omits them after any downtime,
// since a failed server may have recorded nothing. No list has a repaired server: after a repair, the loss of one host would block a check.
func (l witnessLists) addGroup(current *clustermap.Map, group uint16, repairDelay time.Duration) witnessLists {
	for _, minDowntime := range [...]time.Duration{repairDelay, 0} {
		witnesses := listWitnesses(current, group, minDowntime)
		if !slices.ContainsFunc(l, func(listed []rpc.Peer) bool { return slices.Equal(listed, witnesses) }) {
			l = append(l, witnesses)
		}
	}
	return l
}

// hasMajorities reports whether isCounted holds for most witnesses of each list.
func (l witnessLists) hasMajorities(isCounted func(rpc.Peer) bool) bool {
	return !slices.ContainsFunc(l, func(witnesses []rpc.Peer) bool { return !quorum.CountVotes(witnesses, isCounted).IsMajority() })
}

// listAll returns the union of the lists.
func (l witnessLists) listAll() (witnesses []rpc.Peer) {
	for _, peer := range slices.Concat(l...) {
		if !slices.Contains(witnesses, peer) {
			witnesses = append(witnesses, peer)
		}
	}
	return witnesses
}

// newEvidence returns the Evidence of current before any node has answered. A check needs a quorum of each list.
func (l witnessLists) newEvidence(current *clustermap.Map) *rollback.Evidence {
	evidence := &rollback.Evidence{WitnessLists: make([][]clustermap.Node, len(l))}
	for index, witnesses := range l {
		for _, peer := range witnesses {
			evidence.WitnessLists[index] = append(evidence.WitnessLists[index], current.FindStorageServer(peer.Name).Node)
		}
	}
	return evidence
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
