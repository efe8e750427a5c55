package witness

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

// This file runs the round that protects a change of the map, or a batch without a copy (R35). No other disk would show that the backend has lost it.

// commitTimeout limits what the witnesses add to an answer.
const commitTimeout = 250 * time.Millisecond

// requiredRoundTimeout limits the second round of a change that must not be answered unprotected.
const requiredRoundTimeout = 2 * time.Second

// failureSet holds the witnesses whose last call for a commit has failed. They get one such call at a time, and are not awaited.
// So a paused witness, or one whose disk has stalled, delays at most one commit, and collects no backlog.
type failureSet struct {
	mutex sync.Mutex
	// isProbed has the name of each such witness, and whether that call is pending.
	isProbed map[string]bool
}

func (f *failureSet) startCall(peer rpc.Peer) (maySend, hasFailed bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isProbed, hasFailed := f.isProbed[peer.Name]
	if hasFailed {
		f.isProbed[peer.Name] = true
	}
	return !isProbed, hasFailed
}

func (f *failureSet) finishCall(peer rpc.Peer, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err == nil {
		delete(f.isProbed, peer.Name)
	} else {
		f.isProbed[peer.Name] = false
	}
}

// CountWitnesses returns the length of the longest list of which a round needs a majority.
func (p *Publisher) CountWitnesses(current *clustermap.Map) int {
	return len(p.getWitnessList(current).active)
}

// RecordChange is RecordCommit for a write of the controller that continues after a failed round (P5).
func (p *Publisher) RecordChange() {
	if !p.RecordCommit(p.GetIncarnation()) {
		p.unprotectedCount.Add(1)
	}
}

// RequireRound is RecordChange for a write that P5 does not cover. It fails if the round does, unless the witnesses
// that have recorded nothing are on one host. Its second attempt also waits for slow witnesses, and for those that have just failed.
func (p *Publisher) RequireRound() error {
	if p.RecordCommit(p.GetIncarnation()) {
		return nil
	}
	current := p.Watcher.GetMap()
	if current == nil {
		return errNoMap
	}
	listed, request := p.getWitnessList(current), &ExchangeRequest{Incarnation: p.GetIncarnation(), Observations: p.Client.ListObservations()}
	hasRecorded, _ := p.exchangeObservations(listed, request, requiredRoundTimeout)
	if listed.hasMajorities(hasRecorded) {
		return nil
	}
	var names []string
	hosts := map[string]bool{}
	for _, peer := range slices.DeleteFunc(slices.Clone(listed.peers), hasRecorded) {
		names, hosts[current.FindStorageServer(peer.Name).Host] = append(names, peer.Name), true
	}
	if len(hosts) > 1 {
		return fmt.Errorf("too few witnesses have recorded it, so a rollback of the backend could undo it (no record: %s); "+
			"start those or declare them lost, and repeat the request", strings.Join(names, ", "))
	}
	p.unprotectedCount.Add(1)
	return nil
}

// GetUnprotectedCount returns the number of calls of RecordChange and RequireRound that have continued after a failed round.
func (p *Publisher) GetUnprotectedCount() uint64 { return p.unprotectedCount.Load() }

// RecordCommit is RecordForMap with the current map.
func (p *Publisher) RecordCommit(incarnation clustermap.IncarnationID) (isRecorded bool) {
	return p.RecordForMap(incarnation, p.Watcher.GetMap())
}

// RecordForMap returns once most witnesses of current have stored the Client's observations, or no other one can be expected to.
// An answer also depends on the map and on the index, so it sends those of every replica set that has changed.
func (p *Publisher) RecordForMap(incarnation clustermap.IncarnationID, current *clustermap.Map) (isRecorded bool) {
	if current == nil {
		return false
	}
	listed, observations := p.getWitnessList(current), map[backendrpc.Observation]bool{}
	request, recorded := &ExchangeRequest{Incarnation: incarnation, IsForCommit: true}, listed.recorded.Load()
	for _, observation := range p.Client.ListObservations() {
		if observations[observation] = true; recorded == nil || !(*recorded)[observation] {
			request.Observations = append(request.Observations, observation)
		}
	}
	hasRecorded, _ := p.exchangeObservations(listed, request, commitTimeout)
	if isRecorded = listed.hasMajorities(hasRecorded); isRecorded {
		listed.recorded.Store(&observations)
	}
	return isRecorded
}
