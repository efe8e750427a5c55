package client

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// slowResendDelay is half of P5's limit. It covers a message that was lost without any other evidence.
	slowResendDelay = 5 * time.Second
	// hedgeDelay separates the copies after that one, which need the owner's hedge budget.
	hedgeDelay = time.Second
	// pageTimeout is the time within which an owner returns a page of a listing, even if it is partial.
	pageTimeout = 2 * time.Second
	// maxCheckInterval is how often a waiting request looks at the map, its owner's health and its client.
	maxCheckInterval = 64 * time.Millisecond
	// minCheckInterval replaces it at first after a failed attempt. It also separates the resends that test a failing shard.
	minCheckInterval = 4 * time.Millisecond
)

var (
	errNoOwner      = errors.New("the shard has no owner")
	errNotSent      = errors.New("the deadline passed before the request was sent")
	errNoReply      = errors.New("the owner has not replied")
	errUnreachable  = errors.New("the owner does not answer probes")
	errNotServing   = errors.New("the owner is not serving the shard, or is overloaded")
	errOwnerChanged = errors.New("a shard of the request has moved")
)

// delivery carries one request to its owner. It belongs to the request's task.
type delivery struct {
	router  *Router
	request *metadatarpc.Request
	// shards all had one owner when the request was built.
	shards    []clustermap.ShardID
	deadline  time.Duration
	signal    sched.Signal
	startedAt time.Duration

	// attempts is ordered by sentAt.
	attempts        []attempt
	sentCount       int
	hasResentSlowly bool
	// isHeld is set once the request has had to wait without a reachable owner that works on it.
	isHeld bool
	// failure is why the request has no answer so far.
	failure error
	// failedOwner returned the latest failure at failedAt, when the shard's recoveryCount was failedRecoveryCount.
	failedOwner         clustermap.IncarnationID
	failedAt            time.Duration
	failedRecoveryCount uint32
	// checkInterval doubles with each wait.
	checkInterval time.Duration
}

// run returns the first answer to any attempt.
func (d *delivery) run() (*metadatarpc.Reply, error) {
	defer d.finish()
	for runtime := d.router.endpoint.Runtime; ; {
		if reply := d.takeAnswer(); reply != nil {
			return reply, nil
		}
		now := runtime.Now()
		d.startedAt = cmp.Or(d.startedAt, now)
		d.router.recordWait(now - d.startedAt)
		if now >= d.deadline {
			return nil, fmt.Errorf("%w: %w", object.ErrUnavailable, d.failure)
		}
		timeout, err := d.advanceDelivery(now)
		if errors.Is(err, flow.ErrRefused) {
			return nil, object.ErrOverloaded
		} else if err != nil {
			return nil, err
		}
		if timeout > 0 {
			d.signal.Wait(min(timeout, d.deadline-now))
		}
	}
}

// advanceDelivery sends the request if there is a reason to, and returns how long to wait before the next call.
func (d *delivery) advanceDelivery(now time.Duration) (timeout time.Duration, err error) {
	current := d.router.watcher.GetMap()
	incarnation := current.Shards[d.shards[0]].Owner
	for _, shard := range d.shards[1:] {
		if current.Shards[shard].Owner == incarnation {
			continue
		}
		if d.isReplyExpected(current, now) {
			return maxCheckInterval, nil
		}
		return 0, errOwnerChanged
	}
	owner := current.FindMember(incarnation)
	var health *rpc.Health
	if owner != nil {
		health = d.router.endpoint.GetHealth(owner.GetPeer())
	}
	switch latest := len(d.attempts) - 1; {
	case owner == nil:
		d.failure = errNoOwner
	case !health.IsReachable():
		d.failure = errUnreachable
	case latest >= 0 && d.attempts[latest].owner == incarnation && d.failedOwner != incarnation:
		age := now - d.attempts[latest].sentAt
		if !d.hasResentSlowly && age < slowResendDelay || d.hasResentSlowly && (age < hedgeDelay || !health.TryHedge()) {
			return maxCheckInterval, nil
		}
		d.hasResentSlowly = true
		return d.sendAttempt(current, owner)
	case incarnation != d.failedOwner || d.mayResend(now):
		return d.sendAttempt(current, owner)
	}
	d.markHeld()
	d.router.watcher.RequestRefresh()
	d.checkInterval = min(max(2*d.checkInterval, minCheckInterval), maxCheckInterval)
	return d.checkInterval, object.CheckClient(d.request.Client)
}

// isReplyExpected reports whether the latest attempt is at a reachable member, and not yet due for a resend. Its reply covers
// the shards that have stayed, and during a rebalance the next shard would move before the reply to any new attempt.
func (d *delivery) isReplyExpected(current *clustermap.Map, now time.Duration) bool {
	if len(d.attempts) == 0 {
		return false
	}
	latest := &d.attempts[len(d.attempts)-1]
	member := current.FindMember(latest.owner)
	return member != nil && now-latest.sentAt < slowResendDelay && d.router.endpoint.GetHealth(member.GetPeer()).IsReachable()
}

// markHeld frees the request's permit, since a handoff says nothing about an owner's capacity.
func (d *delivery) markHeld() {
	if d.request.Permit.Suspend(); d.request.HandleHold != nil {
		d.request.HandleHold()
	}
	if !d.isHeld {
		d.isHeld = true
		d.router.heldCount.Add(1)
	}
}

// mayResend decides for a request that its current owner has failed. After a request's first resend, the requests
// of a shard take turns until one of them gets an answer, so the load on a failing shard does not grow with their number.
func (d *delivery) mayResend(now time.Duration) bool {
	shard := d.router.getShardState(d.shards[0])
	if now-d.failedAt < minCheckInterval {
		return false
	}
	if d.sentCount == 1 || shard.recoveryCount.Load() != d.failedRecoveryCount {
		return true
	}
	nextTurn := shard.nextTurnTime.Load()
	return int64(now) >= nextTurn && shard.nextTurnTime.CompareAndSwap(nextTurn, int64(now+minCheckInterval))
}

// sendAttempt returns a timeout of 0 if the map has changed while the request waited for its permit.
func (d *delivery) sendAttempt(current *clustermap.Map, owner *clustermap.Member) (timeout time.Duration, err error) {
	request, endpoint := d.request, d.router.endpoint
	if d.sentCount > 0 {
		request.Permit.Suspend() // The permit may be that of the former owner.
	}
	if err := request.Permit.Resume(d.deadline); err != nil {
		return 0, err
	}
	if d.sentCount > 0 || d.isHeld {
		if err := object.CheckClient(request.Client); err != nil {
			return 0, err
		}
		if current = d.router.watcher.GetMap(); current.Shards[d.shards[0]].Owner != owner.Incarnation {
			request.Permit.Suspend()
			return 0, nil
		}
	}
	if d.sentCount++; d.sentCount > 1 {
		d.router.retryCount.Add(1)
	}
	now, method := endpoint.Runtime.Now(), metadatarpc.Execute
	if request.Write == nil && request.Lookup == nil {
		method = method.WithLane(rpc.LaneData)
	}
	request.Owner, request.MapVersion, request.Timeout = owner.Incarnation, current.Version, min(d.deadline-now, pageTimeout)
	call := method.Start(endpoint, owner.GetPeer(), d.deadline-now, request, d.signal)
	d.attempts, d.failure, d.failedOwner = append(d.attempts, attempt{call: call, owner: owner.Incarnation, sentAt: now}), errNoReply, 0
	if request.HandleSend != nil {
		request.HandleSend()
	}
	return maxCheckInterval, nil
}

// takeAnswer removes the attempts that are done, and returns a reply that needs no resend, or nil.
func (d *delivery) takeAnswer() *metadatarpc.Reply {
	for index := len(d.attempts) - 1; index >= 0; index-- {
		done, isLatest := d.attempts[index], index == len(d.attempts)-1
		if !done.isDone() {
			continue
		}
		d.attempts = append(d.attempts[:index], d.attempts[index+1:]...)
		switch reply, err := done.takeResult(d.request.ReplyStorage); {
		case err == nil && isAnswer(reply):
			if d.isHeld {
				d.router.getShardState(d.shards[0]).recoveryCount.Add(1)
			}
			return reply
		case err == nil && reply.Status == metadatarpc.StatusDeferred: // The owner has only declined to delay the batch, so the next copy is no resend.
			d.sentCount--
		default:
			d.recordFailure(&done, isLatest, reply, err)
		}
	}
	return nil
}

// recordFailure takes the result of an attempt that has no answer.
func (d *delivery) recordFailure(done *attempt, isLatest bool, reply *metadatarpc.Reply, err error) {
	switch {
	case err != nil:
	case reply.Status == metadatarpc.StatusOverloaded:
		d.request.Permit.ReportOverload()
		err = errNotServing
	default:
		d.router.watcher.WaitForVersion(reply.MapVersion, 0) // A map that is known to exist is read without delay.
		err = errNotServing
	}
	if isLatest {
		d.failure, d.failedOwner, d.failedAt = err, done.owner, d.router.endpoint.Runtime.Now()
		d.failedRecoveryCount = d.router.getShardState(d.shards[0]).recoveryCount.Load()
	}
}

func (d *delivery) finish() {
	for _, abandoned := range d.attempts {
		abandoned.abandon()
	}
	if d.isHeld {
		d.router.heldCount.Add(-1)
	}
}
