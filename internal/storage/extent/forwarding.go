package extent

import (
	"fmt"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// This file sends the first attempt of a batch through one of its replicas, if congestionDetector asks for that.
// A late reply names no server, and a successor's delay may be that of its link to the forwarder. So neither
// counts against a server: the following appends go directly, and show which one is slow.

// directDuration is how long a volume gets direct appends after a successor was late or not reached.
const directDuration = 2 * time.Second

// errNoResult ends the calls of the successors if the forwarder has failed, and counts against none of them.
var errNoResult = fmt.Errorf("%w: the forwarder has returned no result", storagerpc.ErrNotForwarded)

// selectForwarder sets p.forwarder unless p is to be sent directly. It requires appender.mutex.
func (p *appendAttempt) selectForwarder(now time.Duration) {
	a := p.appender
	isPreferred := a.options.AlwaysForwards || p.isForwardingCandidate() && a.congestion.mayForward(a.runtime.Random, now)
	if !isPreferred || !p.upload.isBatch() || p != &p.upload.firstAttempt || len(p.calls) < 2 || now < p.target.directUntil {
		return
	}
	isInDoubt := func(server *peer) bool { return server.isSuspect || server.getRank(now) == rankFailing }
	// Each client draws its own extents, so all replicas forward equally, and this client keeps using one connection for the volume.
	selected := &p.calls[p.request.Address.Extent%uint64(len(p.calls))]
	if !selected.server.health.IsResponsive() || slices.ContainsFunc(p.target.servers, isInDoubt) {
		return
	}
	if a.endpoint.GetClusterVersion().IsActive(storagerpc.ForwardingVersion) {
		p.forwarder = selected
		a.congestion.forwardedCount++
		a.statistics.ForwardedCount++
	}
}

// isForwardingCandidate reports whether p is a batch that congestionDetector samples and may forward.
func (p *appendAttempt) isForwardingCandidate() bool {
	return p.upload.isBatch() && p.upload.recordCount*record.Size >= minForwardedBytes
}

// listForwardedCalls returns the calls of p in the order of ForwardedAppendReply.Results.
func (p *appendAttempt) listForwardedCalls() []*call {
	calls := append(make([]*call, 0, clustermap.MaxReplicaCount), p.forwarder)
	for index := range p.calls {
		if other := &p.calls[index]; other != p.forwarder {
			calls = append(calls, other)
		}
	}
	return calls
}

// sendToForwarder must be called without appender.mutex.
func (p *appendAttempt) sendToForwarder() {
	calls := p.listForwardedCalls()
	request := &storagerpc.ForwardedAppendRequest{Attachment: p.request.Attachment, Append: p.request, SuccessorTimeout: p.callTimeout / 2}
	for _, successor := range calls[1:] {
		request.Successors = append(request.Successors, storagerpc.Successor(successor.server.destination))
	}
	method, destination := storagerpc.AppendAndForward.WithLane(selectLane(p.upload.recordCount)), p.forwarder.server.destination
	method.Send(p.appender.endpoint, destination, p.callTimeout, request, func(reply *storagerpc.ForwardedAppendReply, err error) {
		if err == nil && len(reply.Results) != len(calls) {
			err = fmt.Errorf("%s has returned %d results, expected %d", destination, len(reply.Results), len(calls))
		}
		if err != nil {
			p.handleForwarderError(calls, err)
		} else {
			p.handleReplicaResults(calls, reply.Results)
		}
	})
}

func (p *appendAttempt) handleForwarderError(calls []*call, err error) {
	p.appender.mutex.Lock()
	p.appender.congestion.forwardedCount--
	p.appender.mutex.Unlock()
	p.handleResult(p.forwarder, false, err)
	for _, successor := range calls[1:] {
		p.handleResult(successor, false, errNoResult)
	}
}

// handleReplicaResults ends each of calls with the result of its own replica (R18).
func (p *appendAttempt) handleReplicaResults(calls []*call, results []storagerpc.ReplicaResult) {
	var maxLatency time.Duration
	for index := range results {
		maxLatency = max(maxLatency, results[index].Latency)
	}
	p.appender.mutex.Lock()
	for index, ended := range calls {
		ended.replyDelay = maxLatency - results[index].Latency
	}
	p.recordForwardedLatencies(calls, results, p.appender.runtime.Now())
	p.appender.congestion.forwardedCount--
	p.appender.mutex.Unlock()
	for index, ended := range calls {
		p.handleReply(ended, results[index].Reply, results[index].GetError())
	}
}

// The methods below require appender.mutex.

// recordForwardedLatencies records what results show of the forwarder, of the way to the successors, and of this client's link.
func (p *appendAttempt) recordForwardedLatencies(calls []*call, results []storagerpc.ReplicaResult, now time.Duration) {
	a, age := p.appender, now-p.startedAt
	sample, isComplete := forwardingSample{}, true
	for index, ended := range calls {
		sample.storageRoundTrip = max(sample.storageRoundTrip, ended.replyDelay)
		sample.includesHandshake = sample.includesHandshake || results[index].IncludesHandshake
		isComplete = isComplete && results[index].Reply != nil
	}
	ownLatency := max(0, age-p.forwarder.replyDelay)
	sample.latency, sample.gatewayRoundTrip = max(0, age-sample.storageRoundTrip), ownLatency-results[0].Latency
	p.forwarder.server.compareWithFastest(ownLatency, sample.latency, now)
	if p.isForwardingOverdue && ownLatency > age/2 { // A direct append would have been late too.
		p.forwarder.server.markSlow(now)
		p.target.directUntil = 0
	}
	isNotForwarded := slices.ContainsFunc(results, func(result storagerpc.ReplicaResult) bool { return result.ErrorCode == storagerpc.ErrNotForwarded.Code })
	if isNotForwarded || isLagging(age, ownLatency) && !sample.includesHandshake {
		p.target.directUntil = now + directDuration
	}
	if isNotForwarded {
		a.congestion.recordStorageDelay(now)
	} else if isComplete && p.isForwardingCandidate() {
		a.congestion.recordForwardedBatch(sample, now)
	}
}

// markForwardingOverdue makes the next appends to the volume of p, and to each of its servers, go directly.
func (p *appendAttempt) markForwardingOverdue(now time.Duration) {
	if !p.isForwardingOverdue {
		p.isForwardingOverdue, p.target.directUntil = true, now+directDuration
		for index := range p.calls {
			p.calls[index].server.isSuspect = true
		}
	}
}
