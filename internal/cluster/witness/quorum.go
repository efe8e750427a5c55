package witness

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

// This file decides whether a starting node has heard from enough others to trust the backend (R32). Silence confirms nothing.

var errNoMetadataServer = errors.New("waiting for a metadata server to confirm that the backend disks are current")

// replySummary describes who has answered one round of getRecord.
type replySummary struct {
	observations []backendrpc.Observation
	// hasMetadataServer means that a running metadata server of the map's creation has sent its observations.
	hasMetadataServer bool
	// hasUnconfirmedBoots means that the map was read from boots that none of those servers has used, so their answers confirm nothing.
	hasUnconfirmedBoots bool
	// isMapSwitching means that a backend server has read the map from its own replica. No metadata server can read it then.
	isMapSwitching  bool
	witnessCount    int
	silentWitnesses []clustermap.Node
}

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
	return hasMajority(l.active, isCounted) && hasMajority(l.withoutFailed, isCounted)
}

func hasMajority(witnesses []rpc.Peer, isCounted func(rpc.Peer) bool) bool {
	count := 0
	for _, peer := range witnesses {
		if isCounted(peer) {
			count++
		}
	}
	return 2*count > len(witnesses)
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

// selectWitnesses sets the list on which checkWitnessQuorum decides. A start needs a quorum of lists.active, and one of lists.withoutFailed,
// since a failed server may have recorded nothing. It needs no repaired server: after a repair, the loss of one host would block it.
func (r *replySummary) selectWitnesses(current *clustermap.Map, lists witnessLists, hasAnswered map[string]bool) {
	listSilentNodes := func(witnesses []rpc.Peer) (silent []clustermap.Node) {
		for _, peer := range witnesses {
			if !hasAnswered[peer.Name] {
				silent = append(silent, current.FindStorageServer(peer.Name).Node)
			}
		}
		return silent
	}
	r.witnessCount, r.silentWitnesses = len(lists.active), listSilentNodes(lists.active)
	if r.checkWitnessQuorum() == nil {
		r.witnessCount, r.silentWitnesses = len(lists.withoutFailed), listSilentNodes(lists.withoutFailed)
	}
}

// checkWitnessQuorum fails if the silent witnesses may be the only ones that have recorded a write. An exchange awaits
// most witnesses, so half suffice. The loss of one host must not block a start, even if it has most of them.
func (r *replySummary) checkWitnessQuorum() error {
	spansHosts := slices.ContainsFunc(r.silentWitnesses, func(silent clustermap.Node) bool { return silent.Host != r.silentWitnesses[0].Host })
	if r.hasMetadataServer && !r.hasUnconfirmedBoots || 2*len(r.silentWitnesses) <= r.witnessCount || !spansHosts {
		return nil
	}
	servers := "a metadata server"
	if r.isMapSwitching {
		servers = "this backend server, its peers and one metadata server"
	}
	return fmt.Errorf("waiting for at least half of %d storage servers to confirm that the backend disks are current (no answer: %s); start those. "+
		"To continue without their confirmation, start %s with --accept-loss", r.witnessCount, strings.Join(r.listSilentNames(), ", "), servers)
}

func (r *replySummary) listSilentNames() (names []string) {
	for _, silent := range r.silentWitnesses {
		names = append(names, silent.Name)
	}
	return names
}

// ListAwaitedWitnesses returns the witnesses of current that isRunning lacks, or nil if the others are a quorum for the check of a new backend boot.
func ListAwaitedWitnesses(current *clustermap.Map, repairDelay time.Duration, isRunning map[string]bool) []string {
	var replies replySummary
	if replies.selectWitnesses(current, newWitnessLists(current, repairDelay), isRunning); replies.checkWitnessQuorum() == nil {
		return nil
	}
	return replies.listSilentNames()
}
