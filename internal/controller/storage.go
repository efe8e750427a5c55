package controller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

const (
	// pollIntervalPerServer caps the controller's status calls at 500 per second.
	pollIntervalPerServer = 2 * time.Millisecond
	// roundIntervalPerVolume spaces out changes of the volume list, which every process copies.
	roundIntervalPerVolume = 5 * time.Microsecond
	minRoundInterval       = 20 * time.Millisecond
	// downPollCount is the number of failed status calls in sequence that mark a server as down.
	downPollCount = 2
)

// serverState is what the controller has observed of one storage server.
type serverState struct {
	clustermap.StorageServer
	// status is the latest reply, or nil before the first.
	status          *storagerpc.Status
	failedPollCount int
	failingSince    time.Duration
	polling         bool
	nextPollAt      time.Duration
	// heardAt is the time of the latest heartbeat, which may have been relayed.
	heardAt time.Duration
}

func (s *serverState) isDown() bool { return s.failedPollCount >= downPollCount }

func (s *serverState) isReady() bool { return !s.isDown() && s.status != nil && s.status.Ready }

func (s *serverState) acceptsVolumes() bool {
	return s.isReady() && !s.Draining && s.status.FreeBytes > 0
}

// isReplicaComplete reports whether the server is reachable and has every record of volume.
func (s *serverState) isReplicaComplete(volume clustermap.VolumeID) bool {
	if !s.isReady() {
		return false
	}
	index, found := slices.BinarySearchFunc(s.status.Volumes, volume, func(replica storagerpc.VolumeStatus, id clustermap.VolumeID) int {
		return int(replica.ID) - int(id)
	})
	return !found || s.status.Volumes[index].CaughtUp && !s.status.Volumes[index].Damaged
}

// storageView is a snapshot of the storage servers that one map lists.
type storageView struct {
	servers []*serverState // Sorted by name.
	byName  map[string]*serverState
	// usable lists the servers that accept volumes.
	usable []*serverState
}

// storageManager polls storage servers, keeps volumes open, and repairs and drains replicas.
type storageManager struct {
	*term
	wakeRound sched.Signal
	repairs   repairTable

	stateMutex sync.Mutex
	servers    map[string]*serverState
}

func newStorageManager(t *term) *storageManager {
	return &storageManager{term: t, wakeRound: t.runtime.NewSignal(), servers: map[string]*serverState{}}
}

// isCutOff reports whether more storage servers run without answering this process than answer it.
func (s *storageManager) isCutOff() bool {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	balance, now := 0, s.runtime.Now()
	for _, state := range s.servers {
		if !state.isDown() {
			balance--
		} else if state.heardAt > state.failingSince+2*downPollCount*s.options.StorageTimeout && now-state.heardAt < 2*s.options.LeaseDuration && state.failedPollCount > 2*downPollCount {
			balance++
		}
	}
	return balance > 0
}

func (s *storageManager) runRounds(ctx context.Context) {
	for ctx.Err() == nil {
		current := s.getMap()
		s.startPolls(current)
		view := s.getView(current)
		transitions := slices.Concat(s.planVolumes(current, view), s.planRepairs(ctx, current, view))
		pause := minRoundInterval
		if len(transitions) > 0 {
			s.submitUntilEnd(func(draft *clustermap.Draft) {
				for _, transition := range transitions {
					transition(draft)
				}
			})
			pause += time.Duration(len(current.Volumes)) * roundIntervalPerVolume
		}
		s.runtime.Sleep(pause)
		s.wakeRound.Wait(s.options.StoragePollInterval/2 - minRoundInterval)
	}
}

// startPolls sends the status calls that are due, without waiting for them.
func (s *storageManager) startPolls(current *clustermap.Map) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	maps.DeleteFunc(s.servers, func(name string, _ *serverState) bool { return current.FindStorageServer(name) == nil })
	now := s.runtime.Now()
	interval := max(s.options.StoragePollInterval, time.Duration(len(current.StorageServers))*pollIntervalPerServer)
	for _, server := range current.StorageServers {
		state := s.servers[server.Name]
		if state == nil || state.Address != server.Address {
			state = &serverState{}
			s.servers[server.Name] = state
		}
		state.StorageServer = server
		if state.polling || now < state.nextPollAt {
			continue
		}
		state.polling, state.nextPollAt = true, now+interval-minRoundInterval
		request := &storagerpc.StatusRequest{MapVersion: current.Version}
		storagerpc.GetStatus.Send(s.dependencies.Endpoint, server.GetPeer(), s.options.StorageTimeout, request, func(status *storagerpc.Status, err error) {
			s.recordPoll(state, status, err)
		})
	}
}

func (s *storageManager) recordPoll(state *serverState, status *storagerpc.Status, err error) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	wasReady, wasDown := state.isReady(), state.isDown()
	state.polling = false
	if err == nil {
		state.status, state.failedPollCount = status, 0
	} else {
		if state.failedPollCount++; state.failedPollCount == 1 {
			state.failingSince = s.runtime.Now()
		}
		if errors.Is(err, rpc.ErrRefused) {
			state.failedPollCount = max(state.failedPollCount, downPollCount)
		}
	}
	if state.isDown() != wasDown {
		s.dependencies.Logger.Warn("a storage server's state changed", "name", state.Name, "down", state.isDown(), "error", err)
	}
	if state.isReady() != wasReady || err == nil && slices.ContainsFunc(status.Volumes, func(replica storagerpc.VolumeStatus) bool {
		return refusesAppends(replica) && isOpenVolume(s.getMap(), replica.ID)
	}) {
		s.wakeRound.Notify()
	}
}

func (s *storageManager) getView(current *clustermap.Map) storageView {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	view := storageView{byName: make(map[string]*serverState, len(current.StorageServers))}
	states := make([]serverState, len(current.StorageServers))
	for index, server := range current.StorageServers {
		state := &states[index]
		if observed := s.servers[server.Name]; observed != nil {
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
