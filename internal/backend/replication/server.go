// Package replication implements a backend server, for either model.
//
// Every group has three replicas, and a client waits for two. A replica cannot
// tell that its disk is old, so at every start it takes a new boot ID, announces
// it to both peers, merges their contents, and only then counts toward the
// group's quorums (R3). The same merge then repeats as anti-entropy.
package replication

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// Options tunes a Server.
type Options struct {
	// MaxQueuedBytes limits the writes that wait for a commit, per class.
	MaxQueuedBytes int
	// MaxPendingReads limits the value reads in progress, per class.
	MaxPendingReads int
	// MaxFetchBytes is the size at which a reply to a peer's fetch is cut.
	MaxFetchBytes int
	// FetchBytesPerSecond limits the index values that the server copies from all peers together.
	// Control and log values are not limited: they are small, and every write needs their quorums.
	FetchBytesPerSecond int64
	// PeerTimeout limits a call to a peer that transfers no values, and FetchTimeout one that does.
	PeerTimeout  time.Duration
	FetchTimeout time.Duration
	// RetryInterval is the period between attempts to catch up.
	RetryInterval time.Duration
	// AntiEntropyInterval is the period between merges from a peer, once caught up.
	AntiEntropyInterval time.Duration
	// TombstoneRetention is the minimum time for which a tombstone suppresses late puts.
	TombstoneRetention time.Duration
}

// GetDefaultOptions returns the production Options.
func GetDefaultOptions() Options {
	return Options{
		MaxQueuedBytes:      64 << 20,
		MaxPendingReads:     1024,
		MaxFetchBytes:       4 << 20,
		FetchBytesPerSecond: 64 << 20,
		PeerTimeout:         time.Second,
		FetchTimeout:        5 * time.Second,
		RetryInterval:       50 * time.Millisecond,
		AntiEntropyInterval: 5 * time.Second,
		TombstoneRetention:  10 * time.Second,
	}
}

// Server holds one server's replicas.
type Server struct {
	ctx       context.Context
	endpoint  rpc.Endpoint
	placement *placement.Placement
	selfIndex int
	store     localstore.Store
	options   Options
	logger    *slog.Logger

	// bootIDs is indexed by server. It holds this server's own ID and its records of the peers' IDs.
	bootIDs []atomic.Uint64
	// groups is indexed by GroupID, and peers by server. Unrelated elements are nil.
	groups        [placement.GroupCount]*group
	peers         []*peer
	localGroups   []*group
	writers       [backendrpc.ClassCount]*writer
	readSlots     [backendrpc.ClassCount]*sched.Semaphore
	fetchThrottle *sched.Throttle
	counters      counters
}

// Start loads the keys of store, registers the handlers, and catches up in the
// background. The Server stops when ctx is canceled. At most one Server may run per selfName.
func Start(ctx context.Context, endpoint rpc.Endpoint, topology backend.Topology, selfName string,
	store localstore.Store, options Options, logger *slog.Logger,
) (*Server, error) {
	layout, err := placement.New(topology)
	if err != nil {
		return nil, err
	}
	selfIndex, err := layout.FindServer(selfName)
	if err != nil {
		return nil, err
	}
	s := &Server{
		ctx: ctx, endpoint: endpoint, placement: layout, selfIndex: selfIndex, store: store, options: options, logger: logger,
		bootIDs: make([]atomic.Uint64, len(layout.Servers)), peers: make([]*peer, len(layout.Servers)),
		fetchThrottle: sched.NewThrottle(endpoint.Runtime, options.FetchBytesPerSecond),
	}
	s.bootIDs[selfIndex].Store(max(1, endpoint.Runtime.Random()))
	s.createGroups()
	if err := s.checkIdentity(); err != nil {
		return nil, fmt.Errorf("check the identity of the backend disk: %w", err)
	}
	if err := s.loadKeys(); err != nil {
		return nil, fmt.Errorf("load backend keys (a damaged disk can be emptied, and is then refilled from the peers): %w", err)
	}
	for class := range backendrpc.ClassCount {
		s.writers[class] = startWriter(s, backend.Class(class))
		s.readSlots[class] = sched.NewSemaphore(endpoint.Runtime, int64(options.MaxPendingReads))
	}
	s.registerClientHandlers()
	s.registerPeerHandlers()
	for _, remote := range s.peers {
		if remote != nil {
			endpoint.Runtime.Go(remote.runSynchronization)
		}
	}
	sched.RunPeriodically(ctx, endpoint.Runtime, options.AntiEntropyInterval, s.purgeTombstones)
	return s, nil
}

func (s *Server) createGroups() {
	for index := range placement.GroupCount {
		id := placement.GroupID(index)
		replicas := s.placement.GetReplicas(id)
		if !slices.Contains(replicas[:], s.selfIndex) {
			continue
		}
		replica := newGroup(s.endpoint.Runtime, id, replicas)
		s.groups[id] = replica
		s.localGroups = append(s.localGroups, replica)
		for _, serverIndex := range replicas {
			if serverIndex == s.selfIndex {
				continue
			}
			if s.peers[serverIndex] == nil {
				s.peers[serverIndex] = newPeer(s, serverIndex)
			}
			s.peers[serverIndex].addGroup(replica)
		}
	}
}

func (s *Server) getName() string { return s.placement.Servers[s.selfIndex].Name }

func (s *Server) checkRoute(route backendrpc.Route) error {
	if s.ctx.Err() != nil {
		return backendrpc.ErrStopped
	}
	if route != s.placement.GetRoute(s.selfIndex) {
		return fmt.Errorf("%w: the request is for server %d of topology %016x, but %s is server %d of topology %016x",
			backendrpc.ErrTopologyMismatch, route.ServerIndex, route.Fingerprint, s.getName(), s.selfIndex, s.placement.Fingerprint)
	}
	return nil
}

func (s *Server) getGroup(id placement.GroupID) (*group, error) {
	if int(id) >= len(s.groups) || s.groups[id] == nil {
		return nil, fmt.Errorf("%w: %s holds no replica of group %d", backendrpc.ErrInvalidRequest, s.getName(), id)
	}
	return s.groups[id], nil
}

func (s *Server) locateGroup(key string) (*group, error) {
	if err := backendrpc.ValidateKey(key); err != nil {
		return nil, err
	}
	return s.getGroup(s.placement.LocateGroup(key))
}

// getBootIDs must be called after the reply's write is visible to merges (R3).
func (s *Server) getBootIDs(replica *group) (bootIDs backendrpc.BootIDs) {
	for position, serverIndex := range replica.replicas {
		bootIDs[position] = s.bootIDs[serverIndex].Load()
	}
	return bootIDs
}
