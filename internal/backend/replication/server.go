// Package replication implements a backend server, for either model.
//
// The layout assigns every slot to a replica set of three servers, and a client waits for two. A replica cannot tell
// that its disk is old, so at every start it takes a new boot ID, has both peers record it, merges their contents, and
// only then counts toward quorums (R3). Two members exclude a silent third and merge each other, after which a restart
// needs only the other survivor (R25). A slot moves between replica sets in three layouts (R26).
//
// Goroutines: per replica set, one heartbeat loop per peer and one that merges; and one
// each for the layout, copies, imports, the coordinator, purges, the disk probe, corrupt keys and the scrub.
// Package backend describes the paths of requests, and the locks.
package replication

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/coordinator"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// Dependencies is what a Server runs on.
type Dependencies struct {
	Endpoint rpc.Endpoint
	Topology backend.Topology
	// Name selects the Server in Topology.
	Name   string
	Store  localstore.Store
	Logger *slog.Logger
	// Exit is called once if the Server has stopped because it was superseded or its disk failed. It must not block.
	Exit func(error)
	// Recovery may be nil. Start applies it to Store, unless that has been done.
	Recovery *Recovery
	// ListWitnessed returns the observations of enough witnesses, and may block. If it is nil, slots move without that check (R32).
	// switching reads this server's replicas of the slots that are switching away from it, which no client can read before their import.
	// It returns backendrpc.ErrTopologyMismatch for any other slot.
	ListWitnessed func(switching backend.Backend, waivedNames []string) ([]backendrpc.Observation, error)
}

// Server holds one server's replicas.
type Server struct {
	ctx      context.Context
	endpoint rpc.Endpoint
	// relaying carries the heartbeats and the reads of other replicas, which are safe to repeat. A catch-up needs both peers (R3).
	relaying rpc.Endpoint
	topology backend.Topology
	self     backend.Server
	store    *monitoredStore
	records  *recordStore
	options  Options
	logger   *slog.Logger
	// stop ends the Server for a reason that a restart of the process must handle.
	stop func(error)

	directory *client.Directory
	// locator only locates groups, which are the same in every layout.
	locator *placement.Placement
	// layoutLock serializes the changes of view.
	layoutLock *sched.Semaphore
	view       atomic.Pointer[view]
	// awaitedServers names the configured servers that keep this one from creating the first layout.
	awaitedServers atomic.Pointer[[]string]
	// refusedLayoutVersion is that of the last layout that canAdoptLayout has refused.
	refusedLayoutVersion atomic.Uint64
	// newerLayout is the last report of recordLayoutReply, or nil.
	newerLayout atomic.Pointer[layoutReport]
	// predatesFirstLayout means that the disk is older than the first layout, and so lacks no write of that layout's replica sets.
	predatesFirstLayout atomic.Bool
	// startCommitCounts is what the disk had when this process started.
	startCommitCounts backendrpc.CommitCounts
	// witnessed is nil until a call of listWitnessed has succeeded.
	listWitnessed      func(switching backend.Backend, waivedNames []string) ([]backendrpc.Observation, error)
	witnessed          atomic.Pointer[[]backendrpc.Observation]
	isReadingWitnesses atomic.Bool
	// witnessErr is nil until a call of listWitnessed has failed.
	witnessErr atomic.Pointer[error]
	waiver     waiver
	// These end the waits of their goroutines.
	layoutWake, copyWake, importWake sched.Signal

	groups        [placement.GroupCount]*group
	writers       [backendrpc.ClassCount]*writer
	readQueues    [backendrpc.ClassCount]*readQueue
	fetchThrottle *sched.Throttle
	counters      counters
}

// Start loads the keys of the store, registers the handlers, and catches up in the
// background. The Server stops when ctx is canceled.
func Start(ctx context.Context, dependencies Dependencies, options Options) (*Server, error) {
	runtime, topology := dependencies.Endpoint.Runtime, dependencies.Topology
	selfIndex := slices.IndexFunc(topology.Servers, func(server backend.Server) bool { return server.Name == dependencies.Name })
	if selfIndex < 0 {
		return nil, fmt.Errorf("the backend topology has no server named %q", dependencies.Name)
	}
	s := &Server{
		endpoint: dependencies.Endpoint, topology: topology, self: topology.Servers[selfIndex], options: options, logger: dependencies.Logger,
		layoutLock: sched.NewSemaphore(runtime, 1), layoutWake: runtime.NewSignal(), copyWake: runtime.NewSignal(), importWake: runtime.NewSignal(),
		fetchThrottle: sched.NewThrottle(runtime, options.FetchBytesPerSecond), listWitnessed: dependencies.ListWitnessed,
	}
	s.ctx, s.stop = newStopFunction(ctx, dependencies.Exit)
	s.store = &monitoredStore{Store: dependencies.Store, runtime: runtime, stallTimeout: options.StallTimeout, onWriteError: s.stop}
	s.records = newRecordStore(s.store, runtime, s.logger)
	clientOptions := client.GetDefaultOptions()
	clientOptions.SelfName, clientOptions.OnLayoutChange, clientOptions.OnLayoutReply = s.self.Name, s.layoutWake.Notify, s.recordLayoutReply
	clientOptions.CanAdoptLayout = func(current, next *backendrpc.Layout) bool {
		return s.canAdoptLayout(current, next) && s.checkRegistration(current, next)
	}
	backendClient, err := client.New(s.endpoint, topology, clientOptions)
	if err != nil {
		return nil, err
	}
	s.directory = backendClient.GetDirectory()
	s.relaying = s.endpoint.WithRelays(s.directory.ListPeers)
	s.locator, _ = s.directory.GetPlacement()
	if err := s.loadStore(dependencies.Recovery); err != nil {
		return nil, err
	}
	s.registerClientHandlers()
	s.registerPeerHandlers()
	s.registerLayoutHandlers()
	s.registerLineageHandlers()
	backendrpc.WaiveWitnesses.Handle(s.endpoint, s.handleWaiveWitnesses)
	backendrpc.Exclude.Handle(s.endpoint, s.handleExclude)
	backendrpc.CheckExclusion.Handle(s.endpoint, s.handleCheckExclusion)
	backendrpc.MergeDisks.Handle(s.endpoint, s.handleMergeDisks)
	runtime.Go(s.waitForFirstLayout)
	runtime.Go(s.runLayoutUpdates)
	runtime.Go(s.runCopies)
	runtime.Go(s.runImports)
	sched.RunPeriodically(s.ctx, runtime, options.AntiEntropyInterval, s.purgeGroups)
	sched.RunPeriodically(s.ctx, runtime, options.DiskProbeInterval, s.store.probeDisk)
	sched.RunPeriodically(s.ctx, runtime, options.DiskProbeInterval, s.resolveCorruptKeys)
	sched.RunPeriodically(s.ctx, runtime, options.AntiEntropyInterval, newScrubber(s).takeStep)
	coordinator.Start(s.ctx, coordinator.Dependencies{
		Endpoint: s.endpoint, Relaying: s.relaying, Client: backendClient, Self: s.self, Logger: s.logger,
		AreAllSetsCaughtUp: s.areAllSetsCaughtUp, ListDownPeers: s.listDownPeers,
	}, maxMovingSlots)
	return s, nil
}

func newStopFunction(parent context.Context, exit func(error)) (context.Context, func(error)) {
	ctx, cancel := context.WithCancel(parent)
	var isStopped atomic.Bool
	return ctx, func(reason error) {
		if ctx.Err() == nil && !isStopped.Swap(true) {
			cancel()
			exit(reason)
		}
	}
}

func (s *Server) loadStore(recovery *Recovery) error {
	for index := range s.groups {
		s.groups[index] = newGroup(placement.GroupID(index))
	}
	s.startCommitCounts = s.getCommitCounts()
	if err := s.checkIdentity(); err != nil {
		return fmt.Errorf("check the identity of the backend disk: %w", err)
	}
	if err := s.applyRecovery(recovery); err != nil {
		return fmt.Errorf("apply the plan of 'tenure recover': %w", err)
	}
	var stored backendrpc.Layout
	err := s.loadKeys()
	if err == nil {
		err = s.loadRecord(layoutKey, &stored)
	}
	if err == nil {
		err = s.upgradeMemberships(&stored)
	}
	if err == nil {
		var founder backendrpc.Membership
		err = s.loadRecord(founderKey, &founder)
		s.predatesFirstLayout.Store(founder.HasCaughtUp)
	}
	if err == nil {
		for class := range backendrpc.ClassCount {
			s.writers[class] = newWriter(s, backend.Class(class))
			s.readQueues[class] = newReadQueue(s)
		}
		err = s.installStoredLayout(&stored)
	}
	if err != nil {
		return fmt.Errorf("load the backend disk (a damaged disk can be emptied, and is then refilled from the peers): %w", err)
	}
	return nil
}

// areAllSetsCaughtUp reports whether every replica set that the server is in has accepted this process.
func (s *Server) areAllSetsCaughtUp() bool {
	current := s.view.Load()
	return current.Version != 0 && !slices.ContainsFunc(current.activeSets, func(set *replicaSet) bool {
		return len(current.setGroups[set.members]) > 0 && !set.isCaughtUp(set.membership.Load())
	})
}

func (s *Server) getGroup(id placement.GroupID) (*group, error) {
	if int(id) >= len(s.groups) {
		return nil, fmt.Errorf("%w: group is %d, expected less than %d", backendrpc.ErrInvalidRequest, id, len(s.groups))
	}
	return s.groups[id], nil
}

func (s *Server) locateGroup(key string) (*group, error) {
	if err := backendrpc.ValidateKey(key); err != nil {
		return nil, err
	}
	return s.groups[s.locator.LocateGroup(key)], nil
}
