package witness

import (
	"cmp"
	"errors"
	"slices"

	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/rollback"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// This file collects the evidence for a running metadata server, and passes it to rollback.CheckHistory (R32).

// maxFetchCount bounds the calls of fetchRecords that are in flight. A starting node opens a connection for each. Hundreds at once would
// delay each other beyond callTimeout, and each late one would cause a probe and a search for relays, which open further connections.
const maxFetchCount = 16

var errNoMap = errors.New("the metadata server has no cluster map yet")

// installEvidenceReader makes the Client check each new boot. The reader of the start check, if any, stays in use until the Watcher has a map.
func (p *Publisher) installEvidenceReader() {
	readAtStart, surveyor := p.Client.GetEvidenceReader(), p.Client.NewSurveyor()
	p.Client.SetEvidenceReader(func() func(*backendclient.ReplicaState) error {
		current := p.Watcher.GetMap()
		if current != nil {
			checkBoot := newBootCheck(current, p.collectEvidence(current))
			survey := surveyor.SurveyReplicaSets(checkBoot)
			return func(replica *backendclient.ReplicaState) error {
				return cmp.Or(checkBoot(replica), survey.CheckOtherSets(replica.Set))
			}
		} else if readAtStart != nil {
			return readAtStart()
		}
		return newBootCheck(nil, &rollback.Evidence{})
	})
}

// VerifyBackend reads the witnesses again, and then fails unless every replica set holds what they have recorded. It needs their quorum or a waiver:
// another member may have verified the boots before the last record was saved. It returns the names that the waivers of all replicas share.
func (p *Publisher) VerifyBackend() (waivedNames []string, err error) {
	current := p.Watcher.GetMap()
	if current == nil {
		return nil, errNoMap
	}
	evidence := p.collectWitnessRecords(current)
	if err := p.Client.ReadEveryReplicaSet(); err != nil {
		return nil, err
	}
	local := &rollback.Local{Map: current}
	verdict, err := checkUsedReplicas(p.Client, local, evidence)
	return local.WaivedWitnesses, cmp.Or(err, verdict.Err)
}

// collectEvidence adds the confirmations of other members if too few witnesses answer.
// The witnesses may have new addresses, in a map that only a new boot can return.
func (p *Publisher) collectEvidence(current *clustermap.Map) *rollback.Evidence {
	members := p.drawOtherMembers(current)
	evidence := p.collectWitnessRecords(current, members...)
	if awaitedNames, _ := evidence.ListAwaitedWitnesses(nil); awaitedNames != nil {
		members = slices.DeleteFunc(members, func(member rpc.Peer) bool {
			return !slices.ContainsFunc(evidence.Records, func(record rollback.Record) bool { return record.NodeName == member.Name })
		})
		addRecords(evidence, rollback.SourceVerifier, members, fetchRecords(p.relaying, getConfirmedRecord, members))
	}
	return evidence
}

// collectWitnessRecords returns the records on the witnesses' disks and those of members, once all calls have ended: the first to answer
// may be rolled back too. An exchange does not return those of a witness that has restarted, and that cannot register while the backend is down.
func (p *Publisher) collectWitnessRecords(current *clustermap.Map, members ...rpc.Peer) *rollback.Evidence {
	listed := p.getWitnessList(current)
	witnesses := listed.listPeers(current)
	witnesses = append(witnesses, p.listOtherAddresses(witnesses)...)
	evidence, records := listed.newEvidence(current), fetchRecords(p.relaying, getRecord, slices.Concat(witnesses, members))
	addRecords(evidence, rollback.SourceStorage, witnesses, records[:len(witnesses)])
	addRecords(evidence, rollback.SourceOther, members, records[len(witnesses):])
	cached := make([]*Record, len(witnesses))
	for index, peer := range witnesses {
		if records[index] != nil {
			p.cacheRecord(peer.Name, records[index], current)
		} else if value, isCached := p.records.Load(peer.Name); isCached {
			cached[index], _ = value.(*Record)
		}
	}
	addRecords(evidence, rollback.SourceOther, witnesses, cached)
	return evidence
}

// fetchRecords returns nil for a peer that does not answer.
func fetchRecords(endpoint rpc.Endpoint, method rpc.Method[rpc.Empty, Record], peers []rpc.Peer) []*Record {
	records := make([]*Record, len(peers))
	_ = sched.RunParallel(endpoint.Runtime, len(peers), maxFetchCount, func(index int) error {
		if record, err := method.Call(endpoint, peers[index], callTimeout, &rpc.Empty{}); err == nil {
			records[index] = record
		}
		return nil
	})
	return records
}

// addRecords adds those of records that are not nil. records is parallel to peers.
func addRecords(evidence *rollback.Evidence, source rollback.Source, peers []rpc.Peer, records []*Record) {
	for index, record := range records {
		if record != nil {
			evidence.Records = append(evidence.Records, rollback.Record{
				NodeName: peers[index].Name, Source: source, CreationID: record.CreationID,
				Position: record.Position, DiskPosition: record.DiskPosition, MemberPosition: record.MemberPosition, Observations: record.Observations,
			})
		}
	}
}

// drawOtherMembers omits the silent members, each of which would delay a new boot by callTimeout.
func (p *Publisher) drawOtherMembers(current *clustermap.Map) []rpc.Peer {
	incarnation := p.GetIncarnation()
	others := slices.DeleteFunc(slices.Clone(current.Members), func(member clustermap.Member) bool { return member.Incarnation == incarnation })
	return slices.DeleteFunc(clustermap.DrawPeers(others, maxWitnessCount, p.Endpoint.Runtime.Random()), func(peer rpc.Peer) bool {
		return !p.Endpoint.GetHealth(peer).IsReachable()
	})
}

// cacheRecord omits the record of a disk whose term current lacks. That one counts only while its server answers, as at a start:
// the disk may have missed a restore, and no controller can refuse it without the backend.
func (p *Publisher) cacheRecord(name string, received *Record, current *clustermap.Map) {
	isInKnownTerm := func(position clustermap.Position) bool {
		return position.Version <= current.Version || position.TermID == current.GetPosition().TermID
	}
	if isInKnownTerm(received.Position) && isInKnownTerm(received.DiskPosition) {
		p.records.Store(name, received)
	}
}
