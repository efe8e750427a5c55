package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	quorumSize = 2
	// maxCheckInterval limits the time between two looks of a waiting call at its replicas' health and at the layout.
	maxCheckInterval = 100 * time.Millisecond
	// A call waits for 1/backoffDivisor of its age before it asks a failed replica again, so
	// that a replica set that is down does not get requests from every process at a high rate.
	backoffDivisor = 4
)

// ErrNoQuorum reports that a call timed out. It is joined with each replica's last error.
var ErrNoQuorum = errors.New("no quorum of backend replicas answered")

var (
	errBootIDsDiffer = errors.New("replies disagree on a boot ID")
	errWriteSkipped  = errors.New("the write arrived before the replica's boot was verified")
	errSlotMoved     = errors.New("the slot has moved")
)

// quorumCall describes one request to a group.
type quorumCall[Request, Reply any] struct {
	method  rpc.Method[Request, Reply]
	lane    rpc.Lane
	group   placement.GroupID
	request *Request
	// route points into request, and so does verifiedBootIDs for a write.
	verifiedBootIDs *backendrpc.BootIDs
	route           *backendrpc.Route
	getOrigin       func(*Reply) origin
	// initialCount replicas are asked at once. It is backendrpc.ReplicaCount for a write.
	initialCount int
	// isBulky means that the request or the reply may be large, so a late reply may only be waiting for its bytes.
	isBulky bool
	// isSufficient, if set, reports whether a reply answers the call alone.
	isSufficient func(*Reply) bool
}

// attempt is the state of one replica within a call.
type attempt[Reply any] struct {
	isStarted bool
	// pendingCount is the number of requests in flight.
	pendingCount int
	// wasSilent means that the replica has missed its probes while a request was in flight. isResent limits that request to one copy.
	wasSilent, isResent bool
	// retryTime is when the replica may be asked again after err.
	retryTime time.Duration
	reply     *Reply
	err       error
}

// quorumState is one execution of a quorumCall. Arrays are indexed by position in the group.
type quorumState[Request, Reply any] struct {
	quorumCall[Request, Reply]
	client   *Client
	routing  *routing
	replicas backendrpc.ReplicaSet
	history  *setHistory
	wake     sched.Signal
	// No request outlasts deadline.
	startTime, deadline time.Duration
	// sentBootIDs holds, for each replica, the boot that its last write was meant for, or 0.
	sentBootIDs backendrpc.BootIDs

	mutex         sync.Mutex
	attempts      [backendrpc.ReplicaCount]attempt[Reply]
	first, second *Reply
	// These are set with first, the second by setHistory.recordQuorum.
	isQuorumMember     [backendrpc.ReplicaCount]bool
	unwitnessedBootIDs *backendrpc.BootIDs
	// isDegraded means that the replicas that were asked at first cannot answer the call.
	isDegraded bool
}

// waitForQuorum returns two replies that agree on both repliers' boot IDs (R3),
// or one sufficient reply and nil.
func (q *quorumCall[Request, Reply]) waitForQuorum(client *Client) (first, second *Reply, err error) {
	timeout := client.options.Timeout
	if q.isBulky {
		timeout = client.options.BulkTimeout
	}
	now := client.endpoint.Runtime.Now()
	for deadline := now + timeout; ; now = client.endpoint.Runtime.Now() {
		if first, second, err = q.callReplicaSet(client, now, deadline); !errors.Is(err, errSlotMoved) {
			return first, second, err
		}
	}
}

func (q *quorumCall[Request, Reply]) getGroup() placement.GroupID { return q.group }

// callReplicaSet uses one epoch of the slot, so that replies from two epochs never pair (R26).
func (q *quorumCall[Request, Reply]) callReplicaSet(client *Client, now, deadline time.Duration) (first, second *Reply, err error) {
	runtime, current := client.endpoint.Runtime, client.directory.routing.Load()
	s := &quorumState[Request, Reply]{
		quorumCall: *q, client: client, routing: current, replicas: current.GetReplicas(q.group), wake: runtime.NewSignal(), startTime: now, deadline: deadline,
		history: current.histories[q.group.GetSlot()],
	}
	*q.route = current.GetRoute(q.group)
	wakeTime := now + s.sendInitialRequests(now)
	for {
		s.wake.Wait(min(wakeTime, deadline) - now)
		if first, second = s.getResult(); first != nil {
			s.repeatSkippedWrites()
			if s.unwitnessedBootIDs != nil {
				client.waitForWitnesses(s.history, *s.unwitnessedBootIDs)
			}
			return first, second, nil
		}
		if now = runtime.Now(); now >= deadline || now-s.startTime >= client.options.Timeout && s.isRefused() {
			client.failedCallCount.Add(1)
			err = s.describeFailure(now)
			s.history.recordFailure(now, err)
			return nil, nil, err
		}
		if client.directory.routing.Load().GetRoute(q.group) != *q.route {
			return nil, nil, errSlotMoved
		}
		var positions []int
		positions, wakeTime = s.planRequests(now)
		for _, position := range positions {
			s.sendRequest(position, now)
		}
		s.requestLayouts()
	}
}

func (s *quorumState[Request, Reply]) getServer(position int) *serverState {
	return s.routing.servers[s.replicas[position]]
}

// sendInitialRequests sends a read to the replicas that should answer first. It sends a write to all,
// unless one lags behind the other two: its queue would grow for as long as they keep up. It returns the delay until the next step.
func (s *quorumState[Request, Reply]) sendInitialRequests(now time.Duration) time.Duration {
	delays, count := getLaneDelays(s.lane), s.initialCount
	var ranks [backendrpc.ReplicaCount]time.Duration
	for position := range ranks {
		switch server := s.getServer(position); {
		case count == backendrpc.ReplicaCount:
			ranks[position] = server.backlogs[s.lane].getLag(now)
		case server.destination.Load().health.IsResponsive():
			ranks[position] = server.backlogs[s.lane].estimateLatency(now).Truncate(delays.rankStep)
		default:
			ranks[position] = sched.Forever
		}
	}
	// Among equals, each slot prefers another replica, so each server's page cache holds a third of the index.
	first := s.group.GetSlot() % backendrpc.ReplicaCount
	positions := [...]int{first, (first + 1) % backendrpc.ReplicaCount, (first + 2) % backendrpc.ReplicaCount}
	slices.SortStableFunc(positions[:], func(left, right int) int { return cmp.Compare(ranks[left], ranks[right]) })
	if count == backendrpc.ReplicaCount && ranks[positions[2]]-ranks[positions[1]] > delays.maxWriteLag {
		count = quorumSize
	}
	for _, position := range positions[:count] {
		s.attempts[position] = attempt[Reply]{isStarted: true, pendingCount: 1}
	}
	for _, position := range positions[:count] {
		s.sendRequest(position, now)
	}
	if count == backendrpc.ReplicaCount {
		return maxCheckInterval
	}
	return delays.getHedgeDelay(ranks[positions[count-1]])
}

func (s *quorumState[Request, Reply]) sendRequest(position int, now time.Duration) {
	server := s.getServer(position)
	server.backlogs[s.lane].recordStart(now)
	if s.verifiedBootIDs != nil {
		*s.verifiedBootIDs = s.history.listVerifiedBootIDs()
		s.sentBootIDs[position] = s.verifiedBootIDs[position]
	}
	s.method.WithLane(s.lane).Send(s.client.endpoint, server.destination.Load().peer, s.deadline-now, s.request, func(reply *Reply, err error) {
		s.receiveReply(position, now, reply, err)
	})
}

// repeatSkippedWrites sends a write again to a replica whose new boot the quorum has just revealed. Its
// catch-up may have ended before the write, which would leave a gap in a log until the next anti-entropy.
func (s *quorumState[Request, Reply]) repeatSkippedWrites() {
	if s.sentBootIDs == (backendrpc.BootIDs{}) {
		return
	}
	for position, bootID := range s.history.listVerifiedBootIDs() {
		if sent := s.sentBootIDs[position]; sent != 0 && sent != bootID && !s.isQuorumMember[position] {
			s.sendRequest(position, s.client.endpoint.Runtime.Now())
		}
	}
}

// receiveReply lets the reply of a boot count only if that boot holds what the Client has seen (R32).
func (s *quorumState[Request, Reply]) receiveReply(position int, sendTime time.Duration, reply *Reply, err error) {
	now := s.client.endpoint.Runtime.Now()
	s.getServer(position).backlogs[s.lane].recordEnd(sendTime, now, err)
	if err != nil {
		s.client.directory.handleFailure(s.getServer(position), s.findHelper(position), err)
	} else if bootIDs := s.getOrigin(reply).bootIDs; !s.history.isVerified(position, bootIDs[position]) {
		s.client.verifyBoot(s.history, position, bootIDs, s.getServer(position).destination.Load().peer, func(err error) {
			s.recordResult(position, s.client.endpoint.Runtime.Now(), reply, err)
		})
		return
	}
	s.recordResult(position, now, reply, err)
}

// recordResult wakes the caller only if the call is decided or needs more requests.
func (s *quorumState[Request, Reply]) recordResult(position int, now time.Duration, reply *Reply, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.first != nil {
		return
	}
	current := &s.attempts[position]
	current.pendingCount--
	if err == nil && s.getOrigin(reply).isSkipped {
		err = errWriteSkipped
	}
	current.retryTime, current.err = now+max(s.client.options.RetryInterval, min((now-s.startTime)/backoffDivisor, maxCheckInterval)), err
	if err == nil {
		current.reply = reply
		s.evaluateReply(position)
	}
	if s.first != nil || s.isDegraded || err != nil {
		s.wake.Notify()
	}
}

// findHelper returns another replica whose latest call has succeeded, or nil.
func (s *quorumState[Request, Reply]) findHelper(failedPosition int) *serverState {
	for position := range s.replicas {
		server := s.getServer(position)
		if position != failedPosition && server.destination.Load().health.IsResponsive() && !server.backlogs[s.lane].hasFailed() {
			return server
		}
	}
	return nil
}

// requestLayouts looks for the new address of each silent replica, whose requests fail only at the deadline.
func (s *quorumState[Request, Reply]) requestLayouts() {
	for position := range s.replicas {
		if server := s.getServer(position); !server.destination.Load().health.IsResponsive() {
			s.client.directory.handleFailure(server, s.findHelper(position), nil)
		}
	}
}

func (s *quorumState[Request, Reply]) evaluateReply(position int) {
	reply := s.attempts[position].reply
	if s.isSufficient != nil {
		if s.isSufficient(reply) {
			s.first = reply
			return
		}
		s.isDegraded = true
	}
	replyOrigin := s.getOrigin(reply)
	for otherPosition, other := range s.attempts {
		if otherPosition == position || other.reply == nil {
			continue
		}
		otherOrigin := s.getOrigin(other.reply)
		if backendrpc.CanFormQuorum(replyOrigin.bootIDs, position, otherOrigin.bootIDs, otherPosition) {
			s.unwitnessedBootIDs = s.history.recordQuorum(s.routing.Slots[s.group.GetSlot()].Epoch, replyOrigin, position, otherOrigin, otherPosition)
			s.first, s.second = other.reply, reply
			s.isQuorumMember[position], s.isQuorumMember[otherPosition] = true, true
			return
		}
		s.isDegraded = true
		s.attempts[position].err, s.attempts[otherPosition].err = errBootIDsDiffer, errBootIDsDiffer
	}
}

func (s *quorumState[Request, Reply]) getResult() (first, second *Reply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.first, s.second
}

// isRefused reports whether so many replicas have answered with an error that waiting for the others cannot help.
func (s *quorumState[Request, Reply]) isRefused() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	failedCount := 0
	for _, current := range s.attempts {
		if current.err != nil {
			failedCount++
		}
	}
	return failedCount >= quorumSize
}

// planRequests returns the replicas to ask now, whose requests it counts as pending, and the time of the next step.
//
// A replica that was skipped is asked once another has failed or is silent, or else on the slow one's budget of hedges. A pending request is
// sent again at most once: when its replica returns from silence, or after half of the timeout. The first copy's reply still counts.
func (s *quorumState[Request, Reply]) planRequests(now time.Duration) (positions []int, wakeTime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	age, isOverdue := now-s.startTime, now-s.startTime >= s.deadline-now
	needsAll, hasSkipped := s.isDegraded || isOverdue, false
	var slowHealth *rpc.Health
	var isResponsive [backendrpc.ReplicaCount]bool
	for position := range s.attempts {
		current, health := &s.attempts[position], s.getServer(position).destination.Load().health
		if isResponsive[position] = health.IsResponsive(); current.pendingCount > 0 {
			slowHealth, current.wasSilent = health, current.wasSilent || !isResponsive[position]
		}
		needsAll, hasSkipped = needsAll || current.err != nil || current.wasSilent, hasSkipped || !current.isStarted
	}
	if !needsAll && hasSkipped && slowHealth != nil && slowHealth.TryHedge() {
		needsAll = true
		s.client.hedgeCount.Add(1)
	}
	wakeTime = now + min(age, maxCheckInterval)
	if needsAll {
		wakeTime = now + maxCheckInterval
	}
	for position := range s.attempts {
		switch current := &s.attempts[position]; {
		case current.reply != nil && current.err == nil, !current.isStarted && !needsAll:
		case current.pendingCount > 0:
			if !current.isResent && isResponsive[position] && (current.wasSilent || isOverdue) {
				current.pendingCount, current.isResent = current.pendingCount+1, true
				positions = append(positions, position)
			}
		case current.retryTime <= now:
			current.isStarted, current.pendingCount, current.wasSilent, current.isResent = true, 1, false, false
			positions = append(positions, position)
		default:
			wakeTime = min(wakeTime, current.retryTime)
		}
	}
	return positions, wakeTime
}

func (s *quorumState[Request, Reply]) describeFailure(now time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := fmt.Errorf("%w for group %d within %s", ErrNoQuorum, s.group, (now - s.startTime).Round(time.Millisecond))
	for position, current := range s.attempts {
		if current.err != nil {
			err = fmt.Errorf("%w; %s: %w", err, s.routing.Servers[s.replicas[position]].Name, current.err)
		} else if current.pendingCount > 0 {
			err = fmt.Errorf("%w; %s has not answered", err, s.routing.Servers[s.replicas[position]].Name)
		}
	}
	return err
}
