package witness

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/rollback"
	"tenure/internal/platform/rpc"
)

// This file runs the round that protects a change of the map, or a batch without a copy (R35). No other disk would show that the backend has lost it.

// commitTimeout limits the calls of the first round of a write.
const commitTimeout = 250 * time.Millisecond

// requiredRoundTimeout limits the second round of a write that must not be answered unprotected.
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

// RecordChange is RecordCommit for a write of the controller that continues after a failed round, such as the drain that replaces a dead witness.
func (p *Publisher) RecordChange() {
	if !p.RecordCommit(p.GetIncarnation()) {
		p.unprotectedCount.Add(1)
	}
}

// ProtectChange is ProtectCommit for a seal, or for a write of the controller that P5 covers.
func (p *Publisher) ProtectChange() error {
	isRecorded, err := p.ProtectCommit(p.GetIncarnation(), p.Watcher.GetMap())
	if err == nil && !isRecorded {
		p.unprotectedCount.Add(1)
	}
	return err
}

// ProtectCommit is RecordForMap for a write whose answer waits. After an error, that answer must wait for another call.
// It fails if a second round does, unless the witnesses without a record are waived or on one host, or current precedes fallbackVersion.
func (p *Publisher) ProtectCommit(incarnation clustermap.IncarnationID, current *clustermap.Map) (isRecorded bool, err error) {
	if current == nil {
		return false, errNoMap
	}
	result := p.runCommitRound(incarnation, current)
	if mustHoldAnswers(current, result.silent, p.waivers.getNames()) {
		if result = p.runRequiredRound(incarnation, current); mustHoldAnswers(current, result.silent, p.waivers.getNames()) {
			return false, newUnprotectedError(result.silent)
		}
	}
	return result.isRecorded, nil
}

// RequireRound is ProtectChange for a write that P5 does not cover. No waiver or cluster version exempts it.
func (p *Publisher) RequireRound() error {
	if p.RecordCommit(p.GetIncarnation()) {
		return nil
	}
	current := p.Watcher.GetMap()
	if current == nil {
		return errNoMap
	}
	result := p.runRequiredRound(p.GetIncarnation(), current)
	if rollback.SpansHosts(result.silent) {
		return newUnprotectedError(result.silent)
	} else if !result.isRecorded {
		p.unprotectedCount.Add(1)
	}
	return nil
}

// runRequiredRound also waits for slow witnesses, and for those that have just failed.
func (p *Publisher) runRequiredRound(incarnation clustermap.IncarnationID, current *clustermap.Map) roundResult {
	request := &ExchangeRequest{Incarnation: incarnation, Observations: p.Client.ListObservations()}
	return p.exchangeObservations(p.getWitnessList(current), request, requiredRoundTimeout)
}

func newUnprotectedError(silent []clustermap.Node) error {
	return fmt.Errorf("too few witnesses have recorded it, so a rollback of the backend could undo it (no record: %s); "+
		"start or drain those, or declare them lost", strings.Join(rollback.ListNames(silent), ", "))
}

// GetUnprotectedCount returns the number of seals and changes, also of the list of witnesses, that have continued after a failed round.
func (p *Publisher) GetUnprotectedCount() uint64 { return p.unprotectedCount.Load() }

// RecordCommit is RecordForMap with the current map.
func (p *Publisher) RecordCommit(incarnation clustermap.IncarnationID) (isRecorded bool) {
	return p.RecordForMap(incarnation, p.Watcher.GetMap())
}

// RecordForMap returns once a quorum of the witnesses of current has stored the Client's observations, or no other one can be expected to.
func (p *Publisher) RecordForMap(incarnation clustermap.IncarnationID, current *clustermap.Map) (isRecorded bool) {
	return current != nil && p.runCommitRound(incarnation, current).isRecorded
}

// runCommitRound sends the observations of every replica set that has changed, since an answer also depends on the map and on the index.
func (p *Publisher) runCommitRound(incarnation clustermap.IncarnationID, current *clustermap.Map) roundResult {
	listed, observations := p.getWitnessList(current), map[backendrpc.Observation]bool{}
	request, recorded := &ExchangeRequest{Incarnation: incarnation, IsForCommit: true}, listed.recorded.Load()
	for _, observation := range p.Client.ListObservations() {
		if observations[observation] = true; recorded == nil || !(*recorded)[observation] {
			request.Observations = append(request.Observations, observation)
		}
	}
	result := p.exchangeObservations(listed, request, commitTimeout)
	if result.isRecorded {
		listed.recorded.Store(&observations)
	}
	return result
}
