package planner

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagerpc"
)

// A storage server sends its status in each heartbeat, and at once after a change. A heartbeat does not show that the server
// accepts calls, and a missing one not that it has failed. So only polls decide that. The planner polls a server at first,
// while its heartbeat is overdue or a poll has failed, and otherwise once in about routinePollInterval.
const (
	heartbeatTimeout    = controllerrpc.HeartbeatInterval * 3 / 2
	routinePollInterval = 5 * time.Second
	// failedPollInterval applies to a server that is down, or that needs a relay.
	failedPollInterval = time.Second
	// maxConcurrentCalls limits the calls that are started at once, since each may need a handshake on the event loop.
	maxConcurrentCalls = 48
	// downPollCount is the number of failed polls in sequence that mark a server as down.
	downPollCount = 2
)

// startPolls sends the status calls that are due, without waiting for them.
func (s *Planner) startPolls(current *clustermap.Map) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	maps.DeleteFunc(s.servers, func(name string, _ *serverState) bool { return current.FindStorageServer(name) == nil })
	now, startedCount := s.runtime.Now(), 0
	for _, server := range current.StorageServers {
		state := s.servers[server.Name]
		if state == nil {
			state = &serverState{downtime: loadDowntime(&server, current.ClusterTime, now)}
		} else if state.BootID != server.BootID {
			state = &serverState{downtime: state.downtime, diskChangedAt: state.diskChangedAt, StorageServer: state.StorageServer}
			if state.DiskID != server.DiskID {
				state.diskChangedAt = current.Version
				for _, other := range s.servers {
					other.nextPollAt = 0
				}
			}
		}
		state.StorageServer, s.servers[server.Name] = server, state
		if !state.polling && now >= state.getPollTime() && startedCount < maxConcurrentCalls && !s.awaitsOtherPolls(state) {
			startedCount++
			state.polling, state.polledAt = true, now
			state.nextPollAt = now + routinePollInterval/2 + time.Duration(s.runtime.Random()%uint64(routinePollInterval))
			s.sendPoll(current, state)
		}
	}
}

// getPollTime returns when the next poll of the server is due.
func (s *serverState) getPollTime() time.Duration {
	switch {
	case s.isDown() || s.directCallFailed && s.failedPollCount == 0:
		return min(s.nextPollAt, s.polledAt+failedPollInterval)
	case s.status == nil || s.failedPollCount > 0:
		return min(s.nextPollAt, s.polledAt+storagePollInterval)
	}
	return min(s.nextPollAt, max(s.polledAt+storagePollInterval, s.lastHeartbeatTime+heartbeatTimeout))
}

// recordHeartbeat takes the status of a server whose last poll has succeeded, and polls any other.
func (s *Planner) recordHeartbeat(claim *controllerrpc.StorageRegistration) {
	s.stateMutex.Lock()
	state := s.servers[claim.Node.Name]
	if state != nil {
		state.lastHeartbeat = diskReport{bootID: claim.BootID, version: claim.DiskVersion}
		if state.lastHeartbeatTime = s.runtime.Now(); state.isDown() {
			state.nextPollAt = 0
			s.wakeRound.Notify()
		} else if state.status != nil && state.failedPollCount == 0 && claim.Status != nil && claim.BootID == state.BootID {
			s.recordPoll(state, claim.Status, nil)
		}
	}
	s.stateMutex.Unlock()
	if claim.Status != nil {
		s.repairs.recordProgress(claim.Status)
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
		if err == nil {
			s.repairs.recordProgress(status)
		}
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

// recordPoll takes the result of a poll, or the status in a heartbeat. It requires s.stateMutex.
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
	if state.isHealthy() != wasHealthy || err == nil && status.Stopping ||
		err == nil && slices.ContainsFunc(status.Volumes, func(replica storagerpc.VolumeStatus) bool {
			return refusesAppends(replica) && isOpenVolume(s.maps.GetMap(), replica.ID)
		}) {
		s.wakeRound.Notify()
	}
}
