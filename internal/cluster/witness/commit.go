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

// failureSet holds the witnesses whose last call for a commit has failed. They are called, and not awaited, so a stalled disk delays only one commit.
type failureSet struct{ names sync.Map }

func (f *failureSet) hasFailed(peer rpc.Peer) bool {
	hasFailed, _ := f.names.Load(peer.Name)
	return hasFailed == true
}

func (f *failureSet) recordResult(peer rpc.Peer, err error) {
	if f.hasFailed(peer) != (err != nil) {
		f.names.Store(peer.Name, err != nil)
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
