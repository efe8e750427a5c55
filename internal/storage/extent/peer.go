package extent

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

const (
	minPenalty   = 250 * time.Millisecond
	maxPenalty   = 8 * time.Second
	pingInterval = 100 * time.Millisecond
	minLag       = 10 * time.Millisecond
	maxLagCount  = 3
	pingTimeout  = time.Second
	// fullDiskDelay is the minimum interval between appends to a full server. Each leaves garbage on its partner, which could fill that too.
	fullDiskDelay = time.Second
	// refusalDelay is the minimum interval between appends to a volume that a replica refuses while the map lists it as open.
	refusalDelay = time.Second
)

// health ranks storage servers. Lower is better. It affects only speed.
type health uint8

const (
	healthy      health = iota
	penalized           // Answers, but recently was slow or failed.
	sharedZone          // Only of a volume: it has both replicas in one zone, and others do not.
	unresponsive        // Has an overdue append, or has failed and not answered since.
)

// peer is what the client has observed of one storage server. peerTable.mutex guards it.
type peer struct {
	destination  rpc.Peer
	overdueCount int
	// acknowledgedAt is when the server last acknowledged an append.
	acknowledgedAt time.Duration
	// lagCount is the number of batches in sequence that the server acknowledged long after its partner.
	lagCount   int
	failed     bool
	pingAt     time.Duration
	penalty    time.Duration
	penaltyEnd time.Duration
	// fullUntil excludes the server's volumes after it has refused an append for lack of space.
	fullUntil time.Duration
}

func (p *peer) getHealth(now time.Duration) health {
	switch {
	case p.failed || p.overdueCount > 0:
		return unresponsive
	case now < p.penaltyEnd:
		return penalized
	}
	return healthy
}

// addPenalty makes traffic avoid the server for a time that doubles while it keeps misbehaving.
func (p *peer) addPenalty(now time.Duration) {
	switch {
	case now < p.penaltyEnd:
		return
	case now-p.penaltyEnd < maxPenalty/4:
		p.penalty = min(max(2*p.penalty, minPenalty), maxPenalty)
	default:
		p.penalty = minPenalty
	}
	p.penaltyEnd = now + p.penalty
}

// compareWithPartner penalizes a server that is consistently slow, although never
// slow enough for a hedge. Both servers got the same request, so load on the gateway cancels out.
func (p *peer) compareWithPartner(latency, partnerLatency, now time.Duration) {
	if latency < 4*partnerLatency || latency < partnerLatency+minLag {
		p.lagCount = 0
	} else if p.lagCount++; p.lagCount >= maxLagCount {
		p.addPenalty(now)
	}
}

// peerTable tracks the health of storage servers, for appends and reads alike.
type peerTable struct {
	endpoint rpc.Endpoint
	watcher  clustermap.Watcher
	logger   *slog.Logger
	// onFailure is called with the mutex held, when a server starts to need pingFailedPeers.
	onFailure func()

	// mutex also guards the placer, the appender and the fetches, since each reply updates one of them together with a peer.
	mutex       sync.Mutex
	peers       map[rpc.Peer]*peer
	failedPeers []*peer // Those that await a successful ping.
}

// getPeer requires t.mutex.
func (t *peerTable) getPeer(destination rpc.Peer) *peer {
	server := t.peers[destination]
	if server == nil {
		server = &peer{destination: destination}
		t.peers[destination] = server
	}
	return server
}

// markFailed makes traffic avoid server until it answers a ping. It requires t.mutex.
func (t *peerTable) markFailed(server *peer, err error) {
	now := t.endpoint.Runtime.Now()
	server.addPenalty(now)
	if !server.failed {
		t.logger.Debug("avoiding a storage server", "server", server.destination.String(), "error", err)
		server.failed, server.pingAt = true, now
		t.failedPeers = append(t.failedPeers, server)
		t.onFailure()
	}
}

// pingFailedPeers starts the pings that are due.
func (t *peerTable) pingFailedPeers() {
	var due []*peer
	current := t.watcher.GetMap()
	t.mutex.Lock()
	now := t.endpoint.Runtime.Now()
	for _, server := range t.failedPeers {
		if now >= server.pingAt {
			server.pingAt = sched.Forever
			due = append(due, server)
		}
	}
	t.mutex.Unlock()
	for _, server := range due {
		if !slices.ContainsFunc(current.StorageServers, func(listed clustermap.StorageServer) bool { return listed.GetPeer() == server.destination }) {
			t.finishPing(server, nil) // The server has left the cluster, so nothing selects it.
			continue
		}
		storagerpc.Ping.Send(t.endpoint, server.destination, pingTimeout, &rpc.Empty{}, func(_ *rpc.Empty, err error) { t.finishPing(server, err) })
	}
}

func (t *peerTable) finishPing(server *peer, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if server.pingAt = t.endpoint.Runtime.Now() + pingInterval; err == nil {
		server.failed = false
		t.failedPeers = slices.DeleteFunc(t.failedPeers, func(other *peer) bool { return other == server })
	}
}
