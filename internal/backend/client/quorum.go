package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	quorumSize = 2
	// Each readsPerHedgeDelay pending reads of a lane add one hedge delay, up to maxHedgeDelayFactor
	// in all. Reads that are late because of their own queue gain nothing from a hedge, which triples it.
	readsPerHedgeDelay  = 64
	maxHedgeDelayFactor = 25
)

// ErrNoQuorum reports that a call timed out. It is joined with each replica's last error.
var ErrNoQuorum = errors.New("no quorum of backend replicas answered")

var (
	errBootIDsDiffer = errors.New("replies disagree on a boot ID")
	errSlotMoved     = errors.New("the slot has moved")
)

// quorumCall describes one request to a group.
type quorumCall[Request, Reply any] struct {
	method  rpc.Method[Request, Reply]
	lane    rpc.Lane
	group   placement.GroupID
	request *Request
	// route points into request.
	route      *backendrpc.Route
	getBootIDs func(*Reply) backendrpc.BootIDs
	// initialCount replicas are asked at once. It is backendrpc.ReplicaCount for a write.
	initialCount int
	// isSufficient, if set, reports whether a reply answers the call alone.
	isSufficient func(*Reply) bool
}

// attempt is the state of one replica within a call.
type attempt[Reply any] struct {
	isStarted  bool
	isInFlight bool
	// retryTime is when the replica may be asked again.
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
	wake     sched.Signal

	mutex         sync.Mutex
	attempts      [backendrpc.ReplicaCount]attempt[Reply]
	first, second *Reply
	// isDegraded means that the replicas that were asked at first cannot answer the call.
	isDegraded bool
}

// waitForQuorum returns two replies that agree on both repliers' boot IDs (R3),
// or one sufficient reply and nil.
func (q *quorumCall[Request, Reply]) waitForQuorum(client *Client) (first, second *Reply, err error) {
	timeout := client.options.Timeout
	if q.group.GetClass() == backend.ClassIndex {
		timeout = client.options.IndexTimeout
	}
	now := client.endpoint.Runtime.Now()
	for deadline := now + timeout; ; now = client.endpoint.Runtime.Now() {
		if first, second, err = q.callReplicaSet(client, now, deadline, timeout); !errors.Is(err, errSlotMoved) {
			return first, second, err
		}
	}
}

func (q *quorumCall[Request, Reply]) getGroup() placement.GroupID { return q.group }

// callReplicaSet uses one epoch of the slot, so that replies from two epochs never pair (R26).
func (q *quorumCall[Request, Reply]) callReplicaSet(client *Client, now, deadline, timeout time.Duration) (first, second *Reply, err error) {
	runtime, current, attemptTimeout := client.endpoint.Runtime, client.directory.routing.Load(), timeout/2
	s := &quorumState[Request, Reply]{quorumCall: *q, client: client, routing: current, replicas: current.GetReplicas(q.group), wake: runtime.NewSignal()}
	*q.route = current.GetRoute(q.group)
	s.sendInitialRequests(now, attemptTimeout)
	wakeTime := deadline
	if s.isRead() {
		pendingCount := client.pendingReadCounts[q.lane].Add(1)
		defer client.pendingReadCounts[q.lane].Add(-1)
		wakeTime = now + client.options.HedgeDelays[q.lane]*time.Duration(min(1+pendingCount/readsPerHedgeDelay, maxHedgeDelayFactor))
	}
	for {
		s.wake.Wait(min(wakeTime, deadline) - now)
		if first, second = s.getResult(); first != nil {
			return first, second, nil
		}
		if now = runtime.Now(); now >= deadline {
			client.failedCallCount.Add(1)
			return nil, nil, s.describeFailure(timeout)
		}
		if client.directory.routing.Load().GetRoute(q.group) != *q.route {
			return nil, nil, errSlotMoved
		}
		var positions []int
		positions, wakeTime = s.planRetries(now)
		for _, position := range positions {
			s.sendRequest(position, now, min(attemptTimeout, deadline-now))
		}
	}
}

func (s *quorumState[Request, Reply]) isRead() bool { return s.initialCount < backendrpc.ReplicaCount }

func (s *quorumState[Request, Reply]) getEstimate(position int) *latencyEstimate {
	return &s.routing.servers[s.replicas[position]].estimates[s.lane]
}

// sendInitialRequests asks the fastest replicas, and any other whose estimate is stale.
func (s *quorumState[Request, Reply]) sendInitialRequests(now, timeout time.Duration) {
	positions := [...]int{0, 1, 2}
	if s.isRead() {
		var latencies [backendrpc.ReplicaCount]time.Duration
		for position := range latencies {
			latencies[position] = s.getEstimate(position).getLatency()
		}
		slices.SortStableFunc(positions[:], func(left, right int) int { return cmp.Compare(latencies[left], latencies[right]) })
	}
	selected := positions[:0]
	for rank, position := range positions {
		if rank < s.initialCount || s.getEstimate(position).isStale(now, s.client.options.ProbeInterval) {
			selected = append(selected, position)
			s.attempts[position] = attempt[Reply]{isStarted: true, isInFlight: true}
		}
	}
	for _, position := range selected {
		s.sendRequest(position, now, timeout)
	}
}

func (s *quorumState[Request, Reply]) sendRequest(position int, now, timeout time.Duration) {
	if s.isRead() {
		s.getEstimate(position).requestTime.Store(int64(now))
	}
	s.method.WithLane(s.lane).Send(s.client.endpoint, *s.routing.servers[s.replicas[position]].peer.Load(), timeout, s.request, func(reply *Reply, err error) {
		s.receiveReply(position, now, reply, err)
	})
}

// receiveReply wakes the caller only if the call is decided or needs more requests.
func (s *quorumState[Request, Reply]) receiveReply(position int, sendTime time.Duration, reply *Reply, err error) {
	now := s.client.endpoint.Runtime.Now()
	if s.isRead() {
		s.getEstimate(position).recordReply(now-sendTime, err)
	}
	if err != nil {
		s.client.directory.handleFailure(s.routing.servers[s.replicas[position]], err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.first != nil {
		return
	}
	current := &s.attempts[position]
	current.isInFlight, current.retryTime, current.err = false, now+s.client.options.RetryInterval, err
	if err == nil {
		current.reply = reply
		s.evaluateReply(position)
	}
	if s.first != nil || s.isDegraded || err != nil {
		s.wake.Notify()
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
	bootIDs := s.getBootIDs(reply)
	for otherPosition, other := range s.attempts {
		if otherPosition == position || other.reply == nil {
			continue
		}
		if backendrpc.CanFormQuorum(bootIDs, position, s.getBootIDs(other.reply), otherPosition) {
			s.first, s.second = other.reply, reply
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

// planRetries marks as in flight, and returns, the replicas that were never
// asked and the failed ones whose retry is due. It also returns when the next is due.
func (s *quorumState[Request, Reply]) planRetries(now time.Duration) (positions []int, wakeTime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isHedge := !s.isDegraded
	hasUnstarted := false
	for _, current := range s.attempts {
		isHedge = isHedge && current.err == nil
		hasUnstarted = hasUnstarted || !current.isStarted
	}
	if isHedge = isHedge && hasUnstarted; isHedge {
		s.client.hedgeCount.Add(1)
	}
	wakeTime = sched.Forever
	for position := range s.attempts {
		switch current := &s.attempts[position]; {
		case current.isInFlight:
			if isHedge {
				s.getEstimate(position).recordOverdueReply(s.client.options.HedgeDelays[s.lane])
			}
		case !current.isStarted, current.err != nil && current.retryTime <= now:
			current.isStarted, current.isInFlight = true, true
			positions = append(positions, position)
		case current.err != nil:
			wakeTime = min(wakeTime, current.retryTime)
		}
	}
	return positions, wakeTime
}

func (s *quorumState[Request, Reply]) describeFailure(timeout time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := fmt.Errorf("%w for group %d within %s", ErrNoQuorum, s.group, timeout)
	for position, current := range s.attempts {
		if current.err != nil {
			err = fmt.Errorf("%w; %s: %w", err, s.routing.Servers[s.replicas[position]].Name, current.err)
		}
	}
	return err
}
