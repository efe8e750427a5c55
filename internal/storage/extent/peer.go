package extent

import (
	"slices"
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
	// fullDiskDelay spaces the appends to a full server. Each leaves garbage on its partner, which could fill that too.
	fullDiskDelay = time.Second
	// refusalDelay spaces the appends to a volume that a replica refuses while the map lists it as open.
	refusalDelay = time.Second
)

// health ranks storage servers. Lower is better. It affects only speed.
type health uint8

const (
	healthy      health = iota
	penalized           // Answers, but recently was slow or failed.
	lastResort          // Only of a volume: it has both replicas in one zone, and others do not.
	unresponsive        // Has an overdue append, or has failed and not answered since.
)

// peer is what the client has observed of one storage server. Client.mutex guards it.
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

// getPeer requires c.mutex.
func (c *Client) getPeer(destination rpc.Peer) *peer {
	server := c.peers[destination]
	if server == nil {
		server = &peer{destination: destination}
		c.peers[destination] = server
	}
	return server
}

// markFailed makes traffic avoid server until it answers a ping. It requires c.mutex.
func (c *Client) markFailed(server *peer, err error) {
	now := c.runtime.Now()
	server.addPenalty(now)
	if !server.failed {
		c.logger.Debug("avoiding a storage server", "server", server.destination.String(), "error", err)
		server.failed, server.pingAt = true, now
		c.failedPeers = append(c.failedPeers, server)
		c.wakeMonitor()
	}
}

// pingFailedPeers starts the pings that are due.
func (c *Client) pingFailedPeers() {
	var due []*peer
	current := c.watcher.GetMap()
	c.mutex.Lock()
	now := c.runtime.Now()
	for _, server := range c.failedPeers {
		if now >= server.pingAt {
			server.pingAt = sched.Forever
			due = append(due, server)
		}
	}
	c.mutex.Unlock()
	for _, server := range due {
		if !slices.ContainsFunc(current.StorageServers, func(listed clustermap.StorageServer) bool { return listed.GetPeer() == server.destination }) {
			c.finishPing(server, nil) // The server has left the cluster, so nothing selects it.
			continue
		}
		storagerpc.Ping.Send(c.endpoint, server.destination, pingTimeout, &rpc.Empty{}, func(_ *rpc.Empty, err error) { c.finishPing(server, err) })
	}
}

func (c *Client) finishPing(server *peer, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if server.pingAt = c.runtime.Now() + pingInterval; err == nil {
		server.failed = false
		c.failedPeers = slices.DeleteFunc(c.failedPeers, func(other *peer) bool { return other == server })
	}
}
