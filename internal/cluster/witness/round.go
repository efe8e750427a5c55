package witness

import (
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/rollback"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// This file runs one round: it calls the witnesses, and the reserve witness only if those are too few (R35).

// roundResult has no silent witnesses if isRecorded.
type roundResult struct {
	isRecorded bool
	// isDeclined means that some witnesses have answered, and none has recorded the observations.
	isDeclined bool
	// silent holds the witnesses without a record, of the first map whose quorum is missing.
	silent []clustermap.Node
}

// round holds the calls of one ExchangeRequest.
type round struct {
	publisher *Publisher
	current   *clustermap.Map
	endpoint  rpc.Endpoint
	request   *ExchangeRequest
	timeout   time.Duration
	progress  sched.Signal
	called    []rpc.Peer

	mutex         sync.Mutex
	recordedNames []string
	// pendingCount counts only the calls that are awaited.
	pendingCount, answeredCount int
}

// exchangeObservations returns once a quorum has recorded the observations, or all that are not silent have answered. It blocks for at most twice timeout.
// With requiredRoundTimeout it calls all witnesses at once, and also waits for the silent ones.
func (p *Publisher) exchangeObservations(listed *witnessList, request *ExchangeRequest, timeout time.Duration) roundResult {
	request.MapVersion = listed.source.Version
	r := &round{
		publisher: p, current: listed.source, endpoint: p.selectEndpoint(listed), request: request, timeout: timeout, progress: p.Endpoint.Runtime.NewSignal(),
	}
	required := p.usedLists.listRequired(listed)
	hasQuorums := func() bool {
		return !slices.ContainsFunc(required, func(lists witnessLists) bool { return !lists.hasWriteQuorum(r.hasRecorded) })
	}
	if timeout == requiredRoundTimeout {
		r.endpoint = p.relaying // A witness behind a link that drops large packets is responsive until a call with relays stalls.
	} else {
		r.sendRequests(listed.peers)
		r.waitUntil(func() bool { return listed.hasMajorities(func(peer rpc.Peer) bool { return r.hasRecorded(peer.Name) }) })
	}
	if !hasQuorums() {
		for _, lists := range required {
			r.sendRequests(lists.listPeers(r.current))
		}
		r.waitUntil(hasQuorums)
	}
	result := r.computeResult(required)
	if result.isRecorded {
		p.usedLists.removeEarlier(r.current.Version)
	}
	return result
}

// computeResult requires a quorum of required[0], which is of the round's map, and of each earlier one that mustAwait.
func (r *round) computeResult(required []witnessLists) roundResult {
	isUnprotected := false
	for index, lists := range required {
		if lists.hasWriteQuorum(r.hasRecorded) {
			continue
		}
		silent := slices.DeleteFunc(slices.Clone(lists.nodes), func(node clustermap.Node) bool { return r.hasRecorded(node.Name) })
		if index == 0 || lists.mustAwait(silent, listCandidates(r.current, r.publisher.RepairDelay)) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			return roundResult{isDeclined: len(r.recordedNames) == 0 && r.answeredCount > 0, silent: silent}
		}
		isUnprotected = true
	}
	if isUnprotected {
		r.publisher.unprotectedCount.Add(1)
	}
	return roundResult{isRecorded: true}
}

// mustAwait reports whether rounds fail until some of silent, which are witnesses of an earlier map, return.
// A drain, a loss or a repair removes a server from candidates, and must end the wait for it.
func (l witnessLists) mustAwait(silent []clustermap.Node, candidates []*clustermap.StorageServer) bool {
	isRemoved := func(node clustermap.Node) bool {
		return !slices.ContainsFunc(candidates, func(candidate *clustermap.StorageServer) bool { return candidate.Name == node.Name })
	}
	return len(l.fallback) > 0 && rollback.SpansHosts(silent) && !slices.ContainsFunc(silent, isRemoved)
}

func (r *round) hasRecorded(name string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Contains(r.recordedNames, name)
}

// addPendingCount returns the sum.
func (r *round) addPendingCount(count int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pendingCount += count
	return r.pendingCount
}

// waitUntil also returns once no awaited call is pending.
func (r *round) waitUntil(isComplete func() bool) {
	for r.addPendingCount(0) > 0 && !isComplete() {
		r.progress.Wait(sched.Forever)
	}
}

// sendRequests calls those of peers that the round has not called yet.
func (r *round) sendRequests(peers []rpc.Peer) {
	for _, peer := range peers {
		if !slices.Contains(r.called, peer) {
			r.called = append(r.called, peer)
			r.sendRequest(peer)
		}
	}
}

func (r *round) sendRequest(peer rpc.Peer) {
	p, health := r.publisher, r.endpoint.GetHealth(peer)
	isAwaited := r.timeout == requiredRoundTimeout || health.IsResponsive() || r.endpoint == p.relaying && health.IsReachable()
	if r.request.IsForCommit {
		maySend, hasFailed := p.failures.startCall(peer)
		if isAwaited = isAwaited && !hasFailed; !maySend {
			return
		}
	}
	if isAwaited {
		r.addPendingCount(1)
	}
	exchange.Send(r.endpoint, peer, r.timeout, r.request, func(reply *ExchangeReply, err error) {
		if r.request.IsForCommit {
			p.failures.finishCall(peer, err)
		}
		if err == nil {
			r.addReply(peer, reply)
		}
		if isAwaited {
			r.addPendingCount(-1)
		}
		r.progress.Notify()
	})
}

func (r *round) addReply(peer rpc.Peer, reply *ExchangeReply) {
	// A process that the map does not list may have run across a restore, and would stop the restored cluster.
	if reply.BootID == r.current.FindStorageServer(peer.Name).BootID {
		r.publisher.Client.AdoptObservations(reply.Observations)
	}
	if reply.IsRecorded && !r.request.IsForCommit {
		r.publisher.waivers.recordTimes.Store(peer.Name, r.endpoint.Runtime.Now())
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.answeredCount++; reply.IsRecorded {
		r.recordedNames = append(r.recordedNames, peer.Name)
	}
}

// listHistory holds the distinct lists of the maps from that of the last successful round on.
// A rollback may end at any of those maps, and its check then awaits only the witnesses of that map.
type listHistory struct {
	mutex   sync.Mutex
	entries []usedList
}

type usedList struct {
	witnessLists
	// lastVersion is the latest map with these lists.
	lastVersion clustermap.Version
}

// listRequired adds listed to h. It returns the lists of which a round on its map needs a quorum, with listed first.
func (h *listHistory) listRequired(listed *witnessList) []witnessLists {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	required, isKnown := []witnessLists{listed.witnessLists}, len(listed.nodes) == 0
	for index := range h.entries {
		if entry := &h.entries[index]; entry.hasSameServers(listed.witnessLists) {
			entry.lastVersion, isKnown = max(entry.lastVersion, listed.source.Version), true
		} else if len(listed.fallback) > 0 {
			required = append(required, entry.witnessLists)
		}
	}
	if !isKnown {
		h.entries = append(h.entries, usedList{listed.witnessLists, listed.source.Version})
	}
	return required
}

// removeEarlier follows a successful round on the map with version.
func (h *listHistory) removeEarlier(version clustermap.Version) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.entries = slices.DeleteFunc(h.entries, func(entry usedList) bool { return entry.lastVersion < version })
}
