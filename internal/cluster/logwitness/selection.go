package logwitness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/witness"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	maxListLength = 3
	// logsPerList logs share a list on average, and so its syncs. With a list for each log, nearly every copy cost a sync: see journal/log-copies.md.
	logsPerList = 16
	// A penalty lasts for minPenalty, and twice as long as the last one if that has ended less than maxPenalty ago.
	minPenalty = time.Second
	maxPenalty = 32 * time.Second
	// demotionTime is how long after its penalty a server is taken only if the list needs it. Each change of a list makes answers wait for rounds.
	demotionTime = 5 * time.Minute
)

// Selection is a List, and the means to call its witnesses.
type Selection struct {
	List
	// peers and latencies are parallel to Witnesses. Client.mutex guards latencies.
	peers     []rpc.Peer
	latencies []time.Duration
}

func (s *Selection) getLateDelay() time.Duration {
	return lateFactor*slices.Min(s.latencies) + lateMargin
}

// penalty keeps a server out of the selection until endTime. One that is only slow is still taken if no other is left.
type penalty struct {
	endTime, duration time.Duration
	hasFailed         bool
}

// selector holds the penalties by server name, and the inputs of the last selection, which is valid until expiryTime.
type selector struct {
	penalties  map[string]penalty
	source     *clustermap.Map
	partition  backend.Partition
	expiryTime time.Duration
}

func (s *selector) addPenalty(name string, now time.Duration, hasFailed bool) {
	last, isKnown := s.penalties[name]
	if isKnown && now < last.endTime && (last.hasFailed || !hasFailed) {
		return
	}
	if now > last.endTime+maxPenalty {
		last.duration = 0
	}
	duration := min(max(2*last.duration, minPenalty), maxPenalty)
	s.penalties[name], s.expiryTime = penalty{endTime: now + duration, duration: duration, hasFailed: hasFailed}, now
}

// SelectWitnesses returns the witnesses for the next batch of the log in partition, or nil if too few servers work.
// It returns the same pointer for as long as they stay the same, and never blocks.
func (c *Client) SelectWitnesses(partition backend.Partition) *Selection {
	current, now := c.Watcher.GetMap(), c.Endpoint.Runtime.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s := &c.selector; current != s.source || partition != s.partition || now >= s.expiryTime {
		s.source, s.partition = current, partition
		// As many copies as a round needs records, so that as many disks must fail before a rollback is missed.
		next := newSelection(s.listServers(c.ListReplicaHosts(partition), now), c.CountWitnesses(current)/2+1)
		c.selection = replaceSelection(c.selection, next)
	}
	return c.selection
}

// listServers returns the best servers of s.source, and sets s.expiryTime. Each list orders the servers by another hash, which spreads the load.
// Those on replicaHosts come last, since a snapshot of such a host would roll back a replica and a copy together.
func (s *selector) listServers(replicaHosts []string, now time.Duration) []*clustermap.StorageServer {
	s.expiryTime = sched.Forever
	maps.DeleteFunc(s.penalties, func(_ string, ended penalty) bool { return now > ended.endTime+demotionTime })
	var fast, slow []*clustermap.StorageServer
	listCount := 1 + max(len(s.source.Members)-1, 0)/logsPerList
	ranks, seed := map[string]uint64{}, xxh3.HashString(s.partition.Name)%uint64(listCount)
	for index := range s.source.StorageServers {
		listed := &s.source.StorageServers[index]
		if listed.Lost || listed.Draining || listed.Failed {
			continue
		}
		if ranks[listed.Name] = xxh3.HashStringSeed(listed.Name, seed) >> 2; slices.Contains(replicaHosts, listed.Host) {
			ranks[listed.Name] |= 1 << 63
		}
		current, isKnown := s.penalties[listed.Name]
		if isKnown {
			ranks[listed.Name] |= 1 << 62
		}
		if !isKnown || now >= current.endTime {
			fast = append(fast, listed)
		} else if s.expiryTime = min(s.expiryTime, current.endTime); !current.hasFailed {
			slow = append(slow, listed)
		}
	}
	if len(fast) < maxListLength || !spansHosts(fast) {
		fast = append(fast, slow...)
	}
	slices.SortFunc(fast, func(left, right *clustermap.StorageServer) int {
		return cmp.Compare(ranks[left.Name], ranks[right.Name])
	})
	return witness.SpreadServers(fast, maxListLength)
}

func spansHosts(servers []*clustermap.StorageServer) bool {
	return slices.ContainsFunc(servers, func(server *clustermap.StorageServer) bool { return server.Host != servers[0].Host })
}

// newSelection returns nil for servers of one host, since a seal does not wait for one host.
func newSelection(servers []*clustermap.StorageServer, requiredCount int) *Selection {
	if len(servers) < requiredCount || !spansHosts(servers) {
		return nil
	}
	created := &Selection{List: List{RequiredCount: requiredCount}, latencies: make([]time.Duration, len(servers))}
	for _, server := range servers {
		created.Witnesses, created.peers = append(created.Witnesses, Witness{server.Name, server.DiskID}), append(created.peers, server.GetPeer())
	}
	return created
}

// replaceSelection returns previous if next equals it. Otherwise each witness of next starts with the best latency of previous.
func replaceSelection(previous, next *Selection) *Selection {
	if previous == nil || next == nil {
		return next
	}
	if previous.RequiredCount == next.RequiredCount && slices.Equal(previous.Witnesses, next.Witnesses) && slices.Equal(previous.peers, next.peers) {
		return previous
	}
	next.latencies = slices.Repeat([]time.Duration{slices.Min(previous.latencies)}, len(next.peers))
	return next
}
