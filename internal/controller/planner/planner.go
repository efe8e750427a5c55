// Package planner registers and observes storage servers (R23, R24), allocates volumes, and repairs their replicas (R18, R27).
// It changes the map only through plans, which the controller checks and commits (R37).
//
// One goroutine runs the rounds, one submits plans, and one runs for each copy. A Planner keeps nothing that its successor needs.
package planner

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/controller/submission"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	minRoundInterval = 20 * time.Millisecond
	// Every process reads each map, so the changes of planInterval share one, unless they replace 1/urgentShareDivisor of the open volumes.
	planInterval       = 500 * time.Millisecond
	urgentShareDivisor = 16
)

// Planner registers and observes storage servers. One goroutine runs its rounds, each of which
// plans volumes and repairs from one view. stateMutex and repairer.mutex are never held together.
type Planner struct {
	*submitter
	maps     clustermap.Watcher
	endpoint rpc.Endpoint
	runtime  sched.Runtime
	options  *Options
	logger   *slog.Logger
	// relaying is endpoint with relays.
	relaying  rpc.Endpoint
	wakeRound sched.Signal
	repairs   *repairer
	// indexMutex guards volumes, and precedes repairer.mutex.
	indexMutex  sync.Mutex
	volumes     volumeIndex
	isCongested func() bool
	// volumeRequest is nil, or the latest argument of RequestVolume that no round has decided.
	volumeRequest atomic.Pointer[controllerrpc.VolumeRequest]

	stateMutex sync.Mutex
	servers    map[string]*serverState
	// firstAnswerAt is when any server last answered for the first time.
	firstAnswerAt time.Duration
}

// Dependencies holds what a Planner uses.
type Dependencies struct {
	Endpoint rpc.Endpoint
	// Watcher has a map.
	Watcher clustermap.Watcher
	Logger  *slog.Logger
	Self    clustermap.IncarnationID
	// CallController makes one attempt of a request.
	CallController func(request controllerrpc.Request, timeout time.Duration) (*controllerrpc.Reply, error)
	// IsCongested reports whether this process's own calls take so long that a timeout says nothing about the peer.
	IsCongested func() bool
	// MoveCount counts the published copies.
	MoveCount *atomic.Uint64
}

// Start runs a Planner until ctx is canceled. It does not block.
func Start(ctx context.Context, dependencies Dependencies, options *Options) *Planner {
	runtime := dependencies.Endpoint.Runtime
	s := &Planner{
		submitter: &submitter{runtime: runtime, dependencies: &dependencies, queue: submission.NewQueue(runtime)},
		maps:      dependencies.Watcher, endpoint: dependencies.Endpoint, runtime: runtime, options: options, logger: dependencies.Logger,
		wakeRound: runtime.NewSignal(), servers: map[string]*serverState{}, isCongested: dependencies.IsCongested,
	}
	s.relaying = s.endpoint.WithRelays(clustermap.ListRelays(dependencies.Watcher))
	s.repairs = &repairer{
		endpoint: s.relaying, options: s.options, logger: s.logger, jobEnded: s.wakeRound,
		moveCount: dependencies.MoveCount, jobs: map[clustermap.VolumeID]*copyJob{}, resumed: resumedCopies{}, oversized: map[clustermap.VolumeID]int64{},
	}
	runtime.Go(func() { s.runSubmissions(ctx) })
	runtime.Go(func() { s.runRounds(ctx) })
	return s
}

// WakeRounds asks for the next round.
func (s *Planner) WakeRounds() { s.wakeRound.Notify() }

func (s *Planner) runRounds(ctx context.Context) {
	for nextPlanAt := time.Duration(0); ctx.Err() == nil; {
		current := s.maps.GetMap()
		s.startPolls(current)
		if transitions := s.planRound(ctx, current, s.runtime.Now() >= nextPlanAt); len(transitions) > 0 {
			nextPlanAt = s.runtime.Now() + planInterval
			s.publishRound(ctx, transitions)
		}
		s.runtime.Sleep(minRoundInterval)
		s.wakeRound.Wait(storagePollInterval/2 - minRoundInterval)
	}
}

// publishRound tries until the role ends, since no later round repeats the transitions of finished copies.
func (s *Planner) publishRound(ctx context.Context, transitions []transition) {
	for ctx.Err() == nil {
		if _, err := s.Submit(combineTransitions(transitions)); err == nil {
			return
		}
		s.runtime.Sleep(minRoundInterval)
	}
}

func combineTransitions(transitions []transition) transition {
	return func(draft *clustermap.Draft) {
		for _, change := range transitions {
			change(draft)
		}
	}
}

// planRound starts copies, and returns the transitions to publish. Unless isPlanDue is set, it returns only urgent ones.
func (s *Planner) planRound(ctx context.Context, current *clustermap.Map, isPlanDue bool) []transition {
	view := s.getView(current)
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	s.volumes.followMap(current)
	allocations := s.planVolumes(current, view)
	isPlanDue = isPlanDue || len(allocations) > 0 && len(allocations)*urgentShareDivisor >= current.Volumes.CountVolumes(clustermap.VolumeOpen)
	transitions := slices.Concat(s.repairs.planRound(ctx, &s.volumes, view, isPlanDue), planDowntimeUpdates(view, s.options.RepairDelay))
	if !isPlanDue {
		return nil
	}
	if len(allocations) == 0 {
		return transitions
	}
	return slices.Insert(transitions, 0, func(draft *clustermap.Draft) {
		if draft.NextVolumeID == current.NextVolumeID { // An earlier attempt may have added the volumes.
			combineTransitions(allocations)(draft)
		}
	})
}

func (s *Planner) getView(current *clustermap.Map) storageView {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	view := storageView{now: s.runtime.Now(), byName: make(map[string]*serverState, len(current.StorageServers)), lossAcceptedBelow: current.LossAcceptedBelow}
	states := make([]serverState, len(current.StorageServers))
	for index, server := range current.StorageServers {
		state := &states[index]
		if observed := s.servers[server.Name]; observed != nil && observed.BootID == server.BootID {
			*state = *observed
		}
		state.StorageServer = server
		view.servers, view.byName[server.Name] = append(view.servers, state), state
		if state.acceptsVolumes() {
			view.usable = append(view.usable, state)
		}
	}
	return view
}
