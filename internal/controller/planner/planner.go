// Package planner registers and observes storage servers, allocates volumes, and repairs their replicas.
package planner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

const (
	// pollIntervalPerServer caps the controller's status calls at 250 per second.
	pollIntervalPerServer = 4 * time.Millisecond
	// Every process reads each map. These pauses limit the rate of the maps that change volumes.
	roundIntervalPerServer = time.Millisecond
	minRoundInterval       = 20 * time.Millisecond
	// downPollCount is the number of failed status calls in sequence that mark a server as down.
	downPollCount = 2
)

// Planner registers and polls storage servers. One goroutine runs its rounds, each of which
// plans volumes and repairs from one view. stateMutex and repairer.mutex are never held together.
type Planner struct {
	maps     MapPublisher
	endpoint rpc.Endpoint
	runtime  sched.Runtime
	options  *Options
	logger   *slog.Logger
	// relaying is endpoint with relays.
	relaying  rpc.Endpoint
	wakeRound sched.Signal
	repairs   *repairer
	volumes   volumeIndex
	// isCongested reports whether this process's own calls take so long that a timeout says nothing about the peer.
	isCongested func() bool

	stateMutex sync.Mutex
	servers    map[string]*serverState
	// firstAnswerAt is when any server last answered for the first time.
	firstAnswerAt time.Duration
}

// MapPublisher reads and changes the map.
type MapPublisher interface {
	GetMap() *clustermap.Map
	Submit(func(*clustermap.Draft)) (*clustermap.Map, error)
	SubmitUntilEnd(func(*clustermap.Draft))
}

// Dependencies holds what a Planner uses.
type Dependencies struct {
	Endpoint rpc.Endpoint
	Watcher  clustermap.Watcher
	Logger   *slog.Logger
}

// New returns a Planner.
func New(publisher MapPublisher, dependencies Dependencies, options *Options, isCongested func() bool, moveCount *atomic.Uint64) *Planner {
	runtime := dependencies.Endpoint.Runtime
	s := &Planner{
		maps: publisher, endpoint: dependencies.Endpoint, runtime: runtime, options: options, logger: dependencies.Logger,
		wakeRound: runtime.NewSignal(), servers: map[string]*serverState{}, isCongested: isCongested,
	}
	s.relaying = s.endpoint.WithRelays(clustermap.ListRelays(dependencies.Watcher))
	s.repairs = &repairer{
		endpoint: s.relaying, options: s.options, logger: s.logger, jobEnded: s.wakeRound,
		moveCount: moveCount, jobs: map[clustermap.VolumeID]*copyJob{}, resumed: resumedCopies{},
	}
	return s
}

// IsCutOff reports whether more storage servers run without answering this process than answer it,
// or whether all that answer have long needed a relay, for a cut that isCutInherited does not accept.
func (s *Planner) IsCutOff(leaseDuration time.Duration, isCutInherited func(rpc.Peer) bool) bool {
	heartbeatLifetime := leaseDuration + controllerrpc.GetStorageHeartbeatInterval(s.maps.GetMap())
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	balance, directCount, relayedCount, now := 0, 0, 0, s.runtime.Now()
	for _, state := range s.servers {
		if !state.isDown() {
			// Health outlives a term. A server that no relay reaches either may be dead or have a new address, which is no evidence against this process.
			health := s.endpoint.GetHealth(state.GetPeer())
			if balance--; health.GetState() == rpc.PeerRelayed && health.GetFailureDuration() > 2*downPollCount*s.options.StorageTimeout && !isCutInherited(state.GetPeer()) {
				relayedCount++
			} else {
				directCount++
			}
		} else if state.heardAt > state.failingSince+2*downPollCount*s.options.StorageTimeout && now-state.heardAt < heartbeatLifetime && state.failedPollCount > 2*downPollCount {
			balance++
		}
	}
	return balance > 0 || directCount == 0 && relayedCount > 0
}

// WakeRounds asks for the next round.
func (s *Planner) WakeRounds() { s.wakeRound.Notify() }

// RunRounds plans until ctx is canceled.
func (s *Planner) RunRounds(ctx context.Context) {
	for ctx.Err() == nil {
		current := s.maps.GetMap()
		s.startPolls(current)
		transitions := s.planRound(ctx, current)
		pause := minRoundInterval
		if len(transitions) > 0 {
			s.maps.SubmitUntilEnd(func(draft *clustermap.Draft) {
				for _, transition := range transitions {
					transition(draft)
				}
			})
			pause += time.Duration(len(current.StorageServers)) * roundIntervalPerServer
		}
		s.runtime.Sleep(pause)
		s.wakeRound.Wait(storagePollInterval/2 - minRoundInterval)
	}
}

func (s *Planner) planRound(ctx context.Context, current *clustermap.Map) []transition {
	view := s.getView(current)
	s.volumes.followMap(current)
	return slices.Concat(s.planVolumes(current, view), s.repairs.planRound(ctx, &s.volumes, view), planDowntimeUpdates(view, s.options.RepairDelay))
}

// startPolls sends the status calls that are due, without waiting for them.
func (s *Planner) startPolls(current *clustermap.Map) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	maps.DeleteFunc(s.servers, func(name string, _ *serverState) bool { return current.FindStorageServer(name) == nil })
	now, firstPollCount := s.runtime.Now(), 0
	interval := max(storagePollInterval, time.Duration(len(current.StorageServers))*pollIntervalPerServer)
	for index, server := range current.StorageServers {
		state := s.servers[server.Name]
		if state == nil {
			state = &serverState{downtime: loadDowntime(&server, current.ClusterTime, now)}
		} else if state.BootID != server.BootID {
			state = &serverState{downtime: state.downtime, diskChangedAt: state.diskChangedAt, StorageServer: state.StorageServer}
			if state.DiskID != server.DiskID {
				state.diskChangedAt = current.Version
			}
		}
		state.StorageServer, s.servers[server.Name] = server, state
		// The first polls of a term are all due at once, and each needs a handshake on the event loop.
		if state.polling || now < state.nextPollAt || state.nextPollAt == 0 && firstPollCount >= controllerrpc.MaxFanOut || s.awaitsOtherPolls(state) {
			continue
		}
		firstPollCount += countIf(state.nextPollAt == 0)
		// Each server has its own phase, since a burst of calls would delay the requests of this process's shards.
		phase := interval * time.Duration(index) / time.Duration(len(current.StorageServers))
		state.polling, state.nextPollAt = true, now+interval-(now+interval-phase)%interval
		s.sendPoll(current, state)
	}
}

// awaitsOtherPolls reports whether state has a new disk, and another server may count as healthy on the evidence of an earlier poll.
// That server may have lost its mount together with this one, and this server's original disk could not restore a new volume on both (R23).
// A server gets no volume before its first poll. It requires s.stateMutex.
func (s *Planner) awaitsOtherPolls(state *serverState) bool {
	if state.diskChangedAt == 0 || state.wasPolled() {
		return false
	}
	for _, other := range s.servers {
		if other.wasPolled() && !other.isDown() && other.answeredPollVersion < state.diskChangedAt {
			return true
		}
	}
	return false
}

// sendPoll asks through a relay if the link to this one is cut. So a cut
// link does not close the server's volumes, which may be the only ones that some gateway reaches.
func (s *Planner) sendPoll(current *clustermap.Map, state *serverState) {
	request, peer := &storagerpc.StatusRequest{MapVersion: current.Version}, state.GetPeer()
	storagerpc.GetStatus.Send(s.relaying, peer, s.options.StorageTimeout, request, func(status *storagerpc.Status, err error) {
		isInconclusive := errors.Is(err, rpc.ErrTimeout) && s.isCongested()
		s.stateMutex.Lock()
		defer s.stateMutex.Unlock()
		if state.polling = false; isInconclusive {
			return
		}
		state.directCallFailed = err != nil || !s.endpoint.GetHealth(peer).IsResponsive()
		if s.recordPoll(state, status, err); state.failedPollCount == 0 && err == nil {
			state.answeredPollVersion = current.Version
		}
	})
}

// recordPoll requires s.stateMutex.
func (s *Planner) recordPoll(state *serverState, status *storagerpc.Status, err error) {
	wasHealthy, wasDown := state.isHealthy(), state.isDown()
	if err == nil && status.BootID != state.BootID {
		err = fmt.Errorf("%w: the process at %s has not registered", rpc.ErrRefused, state.Address)
	}
	switch now := s.runtime.Now(); {
	case err == nil:
		if state.status == nil {
			s.firstAnswerAt = now
		}
		state.recordStatus(status, now)
	case state.status == nil && errors.Is(err, rpc.ErrTimeout) && now-s.firstAnswerAt < s.options.StorageTimeout/2:
		// The first connections of a large cluster take seconds. While others still complete, a timeout proves nothing.
	default:
		if state.failedPollCount++; state.failedPollCount == 1 {
			state.failingSince = now
		}
		if errors.Is(err, rpc.ErrRefused) {
			state.failedPollCount = max(state.failedPollCount, downPollCount)
		}
	}
	state.downtime.recordPoll(state, s.runtime.Now(), s.options.RepairDelay)
	if state.isDown() != wasDown {
		s.logger.Warn("a storage server's state changed", "name", state.Name, "down", state.isDown(), "error", err)
	}
	if state.isHealthy() != wasHealthy || err == nil && slices.ContainsFunc(status.Volumes, func(replica storagerpc.VolumeStatus) bool {
		return refusesAppends(replica) && isOpenVolume(s.maps.GetMap(), replica.ID)
	}) {
		s.wakeRound.Notify()
	}
}

func (s *Planner) getView(current *clustermap.Map) storageView {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	view := storageView{now: s.runtime.Now(), byName: make(map[string]*serverState, len(current.StorageServers))}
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
