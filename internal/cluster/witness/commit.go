package witness

import (
	"slices"
	"sync"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

// This file tells the witnesses of a commit before that is acknowledged (R32). No other disk would show that two backend disks have lost it.

// commitTimeout limits what the witnesses add to an answer.
const commitTimeout = 250 * time.Millisecond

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

// RecordCommit returns once most witnesses have stored the Client's observations, or no other one can be expected to.
// An answer also depends on the map and on the index, so it sends those of every replica set that has changed.
func (p *Publisher) RecordCommit(incarnation clustermap.IncarnationID) (isRecorded bool) {
	current := p.Watcher.GetMap()
	if current == nil {
		return false
	}
	var groups [2]uint16
	if member := current.FindMember(incarnation); member != nil {
		// A check with an earlier map learns of a group only from group 0, so the first commit is recorded there too.
		if groups[0] = member.WitnessGroup; uint32(groups[0]) <= p.announcedGroup.Load() {
			groups[1] = groups[0]
		}
	}
	listed, observations := p.getCachedList(&p.commitListed, current, groups), p.Client.ListObservations()
	request := &ExchangeRequest{Incarnation: incarnation, IsForCommit: true, Observations: observations}
	if recorded := listed.recorded.Load(); recorded != nil {
		request.Observations = listChangedObservations(*recorded, observations)
	}
	if isRecorded, _ = p.exchangeObservations(listed, request, commitTimeout); isRecorded {
		listed.recorded.Store(&observations)
		if groups[0] != groups[1] {
			p.announcedGroup.Store(uint32(groups[0]))
		}
	}
	return isRecorded
}

// listChangedObservations may also return unchanged ones. The order of the replica sets is constant, so it compares only nearby indexes.
func listChangedObservations(recorded, observations []backendrpc.Observation) (changed []backendrpc.Observation) {
	for index, observation := range observations {
		end := min(index+backendrpc.ReplicaCount, len(recorded))
		if !slices.Contains(recorded[min(max(index-backendrpc.ReplicaCount, 0), end):end], observation) {
			changed = append(changed, observation)
		}
	}
	return changed
}
