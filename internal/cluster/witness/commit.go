package witness

import (
	"sync"
	"time"

	"tenure/internal/backend"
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

// RecordLog returns once most witnesses have stored how far the replica set of incarnation's log has come, or no other one can be expected to.
func (p *Publisher) RecordLog(incarnation clustermap.IncarnationID, log backend.Partition) {
	p.recordCommit(&ExchangeRequest{Incarnation: incarnation, Observations: p.Client.ListPartitionObservations(log)})
}

// RecordAll is RecordLog for every replica set, that of the map included.
func (p *Publisher) RecordAll() {
	p.recordCommit(&ExchangeRequest{Incarnation: p.GetIncarnation(), Observations: p.Client.ListObservations()})
}

func (p *Publisher) recordCommit(request *ExchangeRequest) {
	if current := p.Watcher.GetMap(); current != nil {
		request.IsForCommit = true
		p.exchangeObservations(current, request, commitTimeout)
	}
}
