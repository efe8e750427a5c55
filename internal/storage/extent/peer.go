package extent

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// callTimeout is the least time after which a call that nothing else has replaced counts as lost.
	callTimeout = 3 * time.Second
	// avoidanceDuration is how long a server or a volume is avoided after it was slow, failed or refused an append.
	avoidanceDuration = time.Second
	// A call is overdue after overdueFactor times the mean latency, but no sooner than a minimum. So a
	// call that is as slow as all others, as under overload, is never repeated.
	overdueFactor       = 4
	minAppendHedgeDelay = 50 * time.Millisecond
	minReadHedgeDelay   = 10 * time.Millisecond
	// minStallDuration is the minimum for failover from a server that answers probes, whose disk may have stalled.
	minStallDuration = 400 * time.Millisecond
	// outOfServiceDelay is how long a server that returns no error must be silent, or complete no append, before a body gets a copy or a zone less.
	outOfServiceDelay = 2 * time.Second
	// maxDelayBalance limits how long a server's past delays count against it.
	maxDelayBalance = 2 * outOfServiceDelay
	// A server lags if it takes overdueFactor times as long as the fastest replica, and minLag longer, for maxLagCount batches in sequence.
	minLag      = 10 * time.Millisecond
	maxLagCount = 3
	// A batch that one replica has synced is hedged after lagHedgeFactor times the mean latency, but no sooner than minLag.
	// That reply rules out a stall of the gateway, and getSerialTransferBound its link. See journal/stalled-machines.md.
	lagHedgeFactor = 2
)

// rank orders storage servers and volumes by preference. Lower is better.
type rank uint8

const (
	rankHealthy    rank = iota
	rankSlow            // Has recently been slower than others, or is reached through a relay.
	rankSharedZone      // Only of a volume: it is in fewer zones than another one of its copy count.
	rankFallback        // Only of a volume: it lacks a replica, and another one of its copy count does not.
	rankFailing         // Is unreachable, has an overdue append, or has recently failed.
)

// peer is a storage server. rpc.Health says whether its process answers, and the other fields what that cannot show: how its disk does.
type peer struct {
	destination rpc.Peer
	health      *rpc.Health
	// verifications limits the reads of VerifyPiece, so that they do not time out behind each other.
	verifications *flow.Gate
	// verificationFailedAt is when the last read of readSerially timed out, as a value of Runtime.Now, or 0 if it got a reply.
	verificationFailedAt atomic.Int64
	// slowUntil and failingUntil are values of Runtime.Now.
	slowUntil, failingUntil atomic.Int64
	overdueCount            atomic.Int32
	// pendingReadCount is the number of this client's reads that the server has yet to answer.
	pendingReadCount atomic.Int32
	// See permitClient.getExemption.
	appendExemptUntil, readExemptUntil atomic.Int64

	// appender.mutex guards the remaining fields.
	// acknowledgedAt and lastLatency are those of the last append that has succeeded.
	acknowledgedAt, lastLatency time.Duration
	// batchLatency is that of the last batch, which the server acknowledged at batchTime.
	batchLatency, batchTime time.Duration
	lagCount                int
	// slowLinkAt is when a chunk that was in transit to the server last left it for a faster one, or 0.
	slowLinkAt time.Duration
	// overdueAt is when overdueCount last rose from 0.
	overdueAt time.Duration
	// delayBalance is the time with an overdue append, less the time without one, up to delayCountedUntil. It is between 0 and maxDelayBalance.
	delayBalance, delayCountedUntil time.Duration
	// batchCount is the number of batches that the server has not answered.
	batchCount int
	// isSuspect is set from when a forwarded append to the server is overdue, of which another may be the cause, until it acknowledges any append.
	isSuspect bool
	// fullUntil excludes the server's volumes after it has refused an append for lack of space. Each leaves garbage on its partner, which could fill that too.
	fullUntil time.Duration
}

func (p *peer) getRank(now time.Duration) rank {
	switch state := p.health.GetState(); {
	case state > rpc.PeerRelayed || p.overdueCount.Load() > 0 || int64(now) < p.failingUntil.Load():
		return rankFailing
	case state == rpc.PeerRelayed || int64(now) < p.slowUntil.Load():
		return rankSlow
	}
	return rankHealthy
}

// hasFailed reports whether the server is unreachable, or has recently returned an error.
func (p *peer) hasFailed(now time.Duration) bool {
	return !p.health.IsReachable() || int64(now) < p.failingUntil.Load()
}

// isOutOfService reports whether the server stores no append, and is not merely slow or overloaded. It requires appender.mutex.
func (p *peer) isOutOfService(now time.Duration) bool {
	state := p.health.GetState()
	return state == rpc.PeerRefused || int64(now) < p.failingUntil.Load() || now < p.fullUntil ||
		state == rpc.PeerSilent && (p.health.GetFailureDuration() >= outOfServiceDelay || p.hasDelayedWrites(now)) ||
		p.overdueCount.Load() > 0 && now-max(p.overdueAt, p.acknowledgedAt) >= outOfServiceDelay
}

// hasDelayedWrites reports whether the server has an overdue append, and its recent delays add up to outOfServiceDelay.
// It may store appends between those, and so never be out of service. It requires appender.mutex.
func (p *peer) hasDelayedWrites(now time.Duration) bool {
	return p.overdueCount.Load() > 0 && p.delayBalance+now-p.delayCountedUntil >= outOfServiceDelay
}

// addOverdueAppend counts an append that has been pending since startedAt. It requires appender.mutex.
func (p *peer) addOverdueAppend(startedAt, now time.Duration) {
	if p.overdueCount.Add(1) == 1 {
		start := max(startedAt, p.delayCountedUntil)
		p.overdueAt, p.delayBalance, p.delayCountedUntil = now, max(0, p.delayBalance-(start-p.delayCountedUntil)), start
	}
}

// removeOverdueAppend follows the end of an append of addOverdueAppend. It requires appender.mutex.
func (p *peer) removeOverdueAppend(now time.Duration) {
	p.overdueCount.Add(-1)
	p.delayBalance, p.delayCountedUntil = min(maxDelayBalance, p.delayBalance+now-p.delayCountedUntil), now
	p.markSlow(now)
}

// hasQueue reports whether the server's last batch was recent, and took at least minLag. It requires appender.mutex.
func (p *peer) hasQueue(now time.Duration) bool {
	return p.batchLatency >= minLag && now-p.batchTime <= avoidanceDuration
}

// getLastAppend requires appender.mutex.
func (p *peer) getLastAppend() (acknowledgedAt, latency time.Duration) {
	return p.acknowledgedAt, p.lastLatency
}

func (p *peer) markSlow(now time.Duration) { p.markSlowUntil(now + avoidanceDuration) }

func (p *peer) markSlowUntil(end time.Duration) {
	p.slowUntil.Store(max(p.slowUntil.Load(), int64(end)))
}

func (p *peer) markFailing(now time.Duration) { p.failingUntil.Store(int64(now + avoidanceDuration)) }

// compareWithFastest marks a server that is consistently slow, although never slow enough
// for a hedge. The servers got the same request, so load on the gateway cancels out.
func (p *peer) compareWithFastest(latency, minLatency, now time.Duration) {
	if !isLagging(latency, minLatency) {
		p.lagCount = 0
	} else if p.lagCount++; p.lagCount >= maxLagCount {
		p.markSlow(now)
	}
}

func isLagging(latency, minLatency time.Duration) bool {
	return latency >= overdueFactor*minLatency && latency >= minLatency+minLag
}

// peerTable holds the peers of one Client, for appends and reads alike.
type peerTable struct {
	endpoint rpc.Endpoint
	// verifications limits the sum of the reads of VerifyPiece, since all servers may share one link.
	verifications *flow.Gate
	// serialVerification admits one read of readSerially.
	serialVerification *sched.Semaphore
	// peers is replaced under mutex for each new peer, so that a lookup takes no lock.
	peers atomic.Pointer[map[rpc.Peer]*peer]
	mutex sync.Mutex
}

func newPeerTable(endpoint rpc.Endpoint) *peerTable {
	table := &peerTable{endpoint: endpoint, verifications: flow.NewGate(endpoint.Runtime), serialVerification: sched.NewSemaphore(endpoint.Runtime, 1)}
	table.peers.Store(&map[rpc.Peer]*peer{})
	return table
}

func (t *peerTable) getPeer(server *clustermap.StorageServer) *peer {
	destination := server.GetPeer()
	if known := (*t.peers.Load())[destination]; known != nil {
		return known
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peers := maps.Clone(*t.peers.Load())
	if peers[destination] == nil {
		peers[destination] = &peer{destination: destination, health: t.endpoint.GetHealth(destination), verifications: flow.NewGate(t.endpoint.Runtime)}
		t.peers.Store(&peers)
	}
	return peers[destination]
}

// countAvoided returns the number of servers in current, which may be nil, that are not healthy.
func (t *peerTable) countAvoided(current *clustermap.Map, now time.Duration) (count int64) {
	if current == nil {
		return 0
	}
	for index := range current.StorageServers {
		if known := (*t.peers.Load())[current.StorageServers[index].GetPeer()]; known != nil && known.getRank(now) != rankHealthy {
			count++
		}
	}
	return count
}

// meanLatency is an exponentially weighted mean. Of two concurrent samples, one may be lost.
type meanLatency struct{ nanoseconds atomic.Int64 }

func (m *meanLatency) getMean() time.Duration { return time.Duration(m.nanoseconds.Load()) }

func (m *meanLatency) addSample(sample time.Duration) {
	const sampleWeightDivisor = 8
	mean := m.getMean()
	m.nanoseconds.Store(int64(mean + (sample-mean)/sampleWeightDivisor))
}

// raiseMean makes the mean at least minimum.
func (m *meanLatency) raiseMean(minimum time.Duration) {
	if m.getMean() < minimum {
		m.nanoseconds.Store(int64(minimum))
	}
}

// getOverdueDelay returns the latency beyond which a call is an outlier.
func (m *meanLatency) getOverdueDelay(minimum time.Duration) time.Duration {
	return max(overdueFactor*m.getMean(), minimum)
}

// getCallTimeout returns the time after which a call counts as lost. One that is only as slow as all others does not.
func (m *meanLatency) getCallTimeout(options *Options) time.Duration {
	return max(min(overdueFactor*m.getMean(), options.OperationTimeout), callTimeout)
}
