package witness

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend/backendrpc"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/roster"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	maxWitnessCount = 5
	// exchangeInterval is below half of the default lease. So a successor knows what an owner has seen before it takes over from that owner.
	exchangeInterval = time.Second
	// intervalPerMember limits the calls that a witness gets in a large cluster.
	intervalPerMember = 10 * time.Millisecond
	callTimeout       = 500 * time.Millisecond
)

// listWitnesses returns the cluster witnesses of current.
func listWitnesses(current *clustermap.Map, minDowntime time.Duration) (witnesses []rpc.Peer) {
	for _, chosen := range SpreadServers(listCandidates(current, minDowntime), maxWitnessCount) {
		witnesses = append(witnesses, chosen.GetPeer())
	}
	return witnesses
}

// SpreadServers returns the first count of candidates that are on as many hosts as possible, and spread evenly over the zones.
func SpreadServers(candidates []*clustermap.StorageServer, count int) (chosen []*clustermap.StorageServer) {
	for len(chosen) < min(count, len(candidates)) {
		var best *clustermap.StorageServer
		lowestOverlap := math.MaxInt
		for _, listed := range candidates {
			if overlap := measureOverlap(listed, chosen); overlap < lowestOverlap && !slices.Contains(chosen, listed) {
				best, lowestOverlap = listed, overlap
			}
		}
		chosen = append(chosen, best)
	}
	return chosen
}

// listCandidates omits the servers that are leaving or absent since a recovery, and those without volumes that have failed for minDowntime.
// Nobody has to bring those back.
func listCandidates(current *clustermap.Map, minDowntime time.Duration) (candidates []*clustermap.StorageServer) {
	for index := range current.StorageServers {
		listed := &current.StorageServers[index]
		isReplaced := listed.Failed && listed.Downtime >= minDowntime && current.Volumes.CountReplicas(listed.Name) == 0
		if !listed.Lost && !listed.Draining && !isReplaced && listed.BootID != clustermap.AbsentBootID {
			candidates = append(candidates, listed)
		}
	}
	return candidates
}

// measureOverlap counts the servers of chosen in the zone of candidate. One on its host outweighs all of those.
func measureOverlap(candidate *clustermap.StorageServer, chosen []*clustermap.StorageServer) (overlap int) {
	for _, other := range chosen {
		if other.Host == candidate.Host {
			overlap += maxWitnessCount
		} else if other.Zone == candidate.Zone {
			overlap++
		}
	}
	return overlap
}

// PublisherDependencies is what a metadata server's exchanges run on.
type PublisherDependencies struct {
	Endpoint       rpc.Endpoint
	Watcher        clustermap.Watcher
	Client         *backendclient.Client
	GetIncarnation func() clustermap.IncarnationID
	// RepairDelay is the downtime after which a server without volumes stops being a witness.
	RepairDelay time.Duration
	// MetadataServers and StorageServers are the other ones of the configuration.
	MetadataServers, StorageServers []rpc.Peer
	// Roster has the other metadata servers. It may be nil.
	Roster *roster.Client
	// Exit, if set, ends the process. It does not block.
	Exit func(reason error)
}

// Publisher passes the observations of a metadata server to the witnesses.
type Publisher struct {
	PublisherDependencies
	relaying rpc.Endpoint
	wake     sched.Signal
	// isDeclined means that the last round found no map, or only witnesses that cannot record yet.
	isDeclined atomic.Bool
	// hasReachedMajorities means that a round has succeeded. Until then, this server confirms no boot to a running member.
	hasReachedMajorities atomic.Bool
	// unprotectedCount counts the seals and changes that have continued after a failed round.
	unprotectedCount atomic.Uint64
	// Rounds of exchanges are numbered from 1, and never overlap.
	startedCount, finishedCount atomic.Uint64
	finished                    sched.Condition
	failures                    failureSet
	listed                      atomic.Pointer[witnessList]
	usedLists                   listHistory
	waivers                     waiverCache
	// records holds the last *Record of each witness by name, so that a refusal outlasts the witness's process.
	records sync.Map
	// announcedPeers holds the last rpc.Peer that each storage server has announced, by name.
	announcedPeers sync.Map
}

// witnessList caches newWitnessLists.
type witnessList struct {
	witnessLists
	source *clustermap.Map
	// peers is the union of the lists of which a round first awaits a majority.
	peers []rpc.Peer
	// recorded is nil, or holds the observations that a quorum has stored for a commit. A restart of a witness makes a new map.
	recorded atomic.Pointer[map[backendrpc.Observation]bool]
}

// StartPublisher exchanges the observations of a metadata server with the witnesses until ctx is canceled.
func StartPublisher(ctx context.Context, dependencies PublisherDependencies) *Publisher {
	p := &Publisher{PublisherDependencies: dependencies, wake: dependencies.Endpoint.Runtime.NewSignal(), failures: failureSet{isProbed: map[string]bool{}}}
	p.relaying = p.Endpoint.WithRelays(clustermap.ListRelays(p.Watcher))
	getRecord.Handle(p.Endpoint, func(*rpc.Empty) (*Record, error) {
		if current := p.Watcher.GetMap(); current != nil {
			return &Record{CreationID: current.CreationID, MemberPosition: current.GetPosition(), Observations: p.Client.ListObservations()}, nil
		}
		return &Record{}, nil
	})
	getConfirmedRecord.Handle(p.Endpoint, func(*rpc.Empty) (*Record, error) {
		if current := p.Watcher.GetMap(); current != nil && p.hasReachedMajorities.Load() {
			return &Record{CreationID: current.CreationID, Observations: p.Client.ListOwnObservations()}, nil
		}
		return &Record{}, nil
	})
	announce.Handle(p.Endpoint, p.handleAnnouncement)
	p.installEvidenceReader()
	p.Client.SetPublisher(p.waitForRound)
	p.Endpoint.Runtime.Go(func() {
		for ctx.Err() == nil {
			round, interval, isDeclined := p.startedCount.Add(1), exchangeInterval, true
			if current := p.Watcher.GetMap(); current != nil {
				request := &ExchangeRequest{Incarnation: p.GetIncarnation(), Observations: p.Client.ListObservations()}
				result := p.exchangeObservations(p.getWitnessList(current), request, callTimeout)
				if isDeclined = result.isDeclined; result.isRecorded {
					p.hasReachedMajorities.Store(true)
				}
				p.refreshWaivers(mustHoldAnswers(current, result.silent, nil))
				interval = max(interval, time.Duration(len(current.Members))*intervalPerMember)
			}
			p.isDeclined.Store(isDeclined)
			p.finishedCount.Store(round)
			p.finished.Broadcast()
			if current := p.Watcher.GetMap(); current != nil && isDeclined {
				p.exitIfSealedAfterRollback(current)
			}
			p.wake.Wait(interval)
		}
	})
	return p
}

// waitForRound waits, for at most callTimeout, for a round that starts after the call. It returns false if the witnesses have declined.
func (p *Publisher) waitForRound() bool {
	round := p.startedCount.Load() + 1
	p.wake.Notify()
	return !p.finished.WaitUntil(p.Endpoint.Runtime, callTimeout, func() bool { return p.finishedCount.Load() >= round }) || !p.isDeclined.Load()
}

// selectEndpoint uses relays unless most witnesses answer directly, which suffices for an exchange. A merge of observations is safe to repeat.
// Every metadata server would otherwise keep searching for a relay to a dead or overloaded witness.
func (p *Publisher) selectEndpoint(listed *witnessList) rpc.Endpoint {
	if listed.hasMajorities(func(peer rpc.Peer) bool { return p.Endpoint.GetHealth(peer).IsResponsive() }) {
		return p.Endpoint
	}
	return p.relaying
}

func (p *Publisher) getWitnessList(current *clustermap.Map) *witnessList {
	listed := p.listed.Load()
	if listed == nil || listed.source != current {
		lists := newWitnessLists(current, p.RepairDelay)
		listed = &witnessList{witnessLists: lists, source: current, peers: lists.listAll()}
		p.listed.Store(listed)
	}
	return listed
}
