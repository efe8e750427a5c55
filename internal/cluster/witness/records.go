package witness

import (
	"fmt"
	"slices"
	"time"

	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// This file reads the records with which a running metadata server checks a new backend boot (R32).

// readSavedObservations returns the records on the witnesses' disks and those of some members, once all calls have ended: the first to answer may be rolled back too.
// An exchange does not return those of a witness that has restarted, and that cannot register while the backend is down.
// quorumErr means that too few witnesses have answered for a start.
func (p *Publisher) readSavedObservations() (saved []backendclient.NodeObservations, quorumErr error) {
	current := p.Watcher.GetMap()
	if current == nil {
		return nil, nil
	}
	listed := p.getWitnessList(current)
	peers := slices.Concat(listed.peers, p.drawOtherMembers(current))
	records := p.fetchRecords(peers, getRecord.Call)
	hasAnswered := map[string]bool{}
	for index, record := range records {
		name := peers[index].Name
		if hasAnswered[name] = record != nil; index < len(listed.peers) {
			record = p.updateCachedRecord(name, record, current)
		}
		if record != nil && record.isCompatibleWith(current) {
			saved = append(saved, backendclient.NodeObservations{NodeName: name, Observations: record.Observations})
		}
	}
	var replies replySummary
	replies.selectWitnesses(current, listed.witnessLists, hasAnswered)
	if err := replies.checkWitnessQuorum(); err != nil && p.hasReachedMajorities.Load() {
		members := slices.DeleteFunc(peers[len(listed.peers):], func(member rpc.Peer) bool { return !hasAnswered[member.Name] })
		for index, record := range p.fetchRecords(members, getConfirmedRecord.Call) {
			if record != nil && record.isCompatibleWith(current) {
				saved = append(saved, backendclient.NodeObservations{NodeName: members[index].Name, Observations: record.Observations, IsConfirmed: true})
			}
		}
		return saved, fmt.Errorf("%w, and restart the others", err)
	}
	return saved, nil
}

// fetchRecords returns nil for a peer that does not answer.
func (p *Publisher) fetchRecords(peers []rpc.Peer, call func(rpc.Endpoint, rpc.Peer, time.Duration, *rpc.Empty) (*Record, error)) []*Record {
	records := make([]*Record, len(peers))
	_ = sched.RunParallel(p.Endpoint.Runtime, len(peers), len(peers), func(index int) error {
		if record, err := call(p.relaying, peers[index], callTimeout, &rpc.Empty{}); err == nil {
			records[index] = record
		}
		return nil
	})
	return records
}

// drawOtherMembers omits the silent members, each of which would delay a new boot by callTimeout.
func (p *Publisher) drawOtherMembers(current *clustermap.Map) []rpc.Peer {
	incarnation := p.GetIncarnation()
	others := slices.DeleteFunc(slices.Clone(current.Members), func(member clustermap.Member) bool { return member.Incarnation == incarnation })
	return slices.DeleteFunc(clustermap.DrawPeers(others, maxWitnessCount, p.Endpoint.Runtime.Random()), func(peer rpc.Peer) bool {
		return !p.Endpoint.GetHealth(peer).IsReachable()
	})
}

// updateCachedRecord returns received, or the last record of the witness if received is nil. That of a disk whose term current lacks counts
// only while its server answers, as at a start: the disk may have missed a restore, and no controller can refuse it without the backend.
func (p *Publisher) updateCachedRecord(name string, received *Record, current *clustermap.Map) *Record {
	if received == nil {
		value, _ := p.records.Load(name)
		cached, _ := value.(*Record)
		return cached
	}
	isInKnownTerm := func(position clustermap.Position) bool {
		return position.Version <= current.Version || position.TermID == current.GetPosition().TermID
	}
	if isInKnownTerm(received.Position) && isInKnownTerm(received.DiskPosition) {
		p.records.Store(name, received)
	}
	return received
}
