package client

import (
	"errors"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/prefetch"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// maxBatchCount keeps a reply below rpc.MaxPayloadBytes even if each of its objects has 10,000 parts.
	maxBatchCount = 64
	// maxRetainedObjectBytes limits the buffer that a pooled reply keeps.
	maxRetainedObjectBytes = 1 << 10
)

var errIncompleteBatch = errors.New("the owner's reply does not cover each request of the batch")

// startedCall holds the arguments of Router.Start.
type startedCall struct {
	shard    clustermap.ShardID
	request  *metadatarpc.Request
	deadline time.Duration
	receiver sched.Receiver[*metadatarpc.Reply]
}

// callQueue holds the calls that one event loop has started in its current turn.
type callQueue struct {
	mutex sync.Mutex
	// open is nil until the turn's first call.
	open *callGroup
}

// callGroup is the calls of one turn. One task sends them, in one batch of writes and one of lookups for each owner, and waits for the replies.
type callGroup struct {
	router *Router
	queue  *callQueue
	// task is run, bound once.
	task   func()
	signal sched.Signal
	calls  []startedCall
	// batches holds those without a result, and spareBatches the storage of the others.
	batches, spareBatches []*ownerBatch
}

// ownerBatch is the first attempt of each of its calls.
type ownerBatch struct {
	owner   *clustermap.Member
	health  *rpc.Health
	isWrite bool
	calls   []startedCall
	message metadatarpc.Batch
	pending rpc.PendingCall[metadatarpc.Batch, metadatarpc.BatchReply]
	sentAt  time.Duration
	reply   metadatarpc.BatchReply
	replies []*metadatarpc.Reply
	// results replaces calls once those continue in tasks of their own.
	results []*batchedResult
}

// Start is Call without a wait, for a request that IsBatchable. The reply is valid only until receiver returns.
//
// The requests that one turn of an event loop starts share one message to each owner. A request gets a task only if that message does not answer it.
func (r *Router) Start(shard clustermap.ShardID, request *metadatarpc.Request, deadline time.Duration, receiver sched.Receiver[*metadatarpc.Reply]) {
	queue := &r.queues[r.endpoint.Runtime.GetLoopIndex()]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.open == nil {
		queue.open = r.acquireGroup(queue)
		r.endpoint.Runtime.GoOnLoop(queue.open.task)
	}
	queue.open.calls = append(queue.open.calls, startedCall{shard: shard, request: request, deadline: deadline, receiver: receiver})
}

func (r *Router) acquireGroup(queue *callQueue) *callGroup {
	group, _ := r.groups.Get().(*callGroup)
	if group == nil {
		group = &callGroup{router: r, signal: r.endpoint.Runtime.NewSignal()}
		group.task = group.run
	}
	group.queue = queue
	return group
}

func (g *callGroup) run() {
	g.queue.mutex.Lock()
	g.queue.open = nil
	g.queue.mutex.Unlock()
	runtime := g.router.endpoint.Runtime
	now := runtime.Now()
	for checkAt := min(g.sendBatches(now), now+maxCheckInterval); len(g.batches) > 0; {
		g.signal.Wait(max(0, checkAt-now))
		g.batches = slices.DeleteFunc(g.batches, g.finishBatch)
		if now = runtime.Now(); now >= checkAt {
			checkAt = g.checkBatches(now)
		}
	}
	g.signal.Wait(0) // A pending notification would make the simulation depend on what the pool retains.
	g.router.groups.Put(g)
}

// sendBatches returns the earliest deadline of their calls.
func (g *callGroup) sendBatches(now time.Duration) (firstDeadline time.Duration) {
	r, current := g.router, g.router.watcher.GetMap()
	firstDeadline, lastDeadline := sched.Forever, now
	for _, call := range g.calls {
		var batch *ownerBatch
		if permit := call.request.Permit; now < call.deadline && (permit == nil || permit.IsHeld()) {
			batch = g.selectBatch(current, current.Shards[call.shard].Owner, call.request.Write != nil)
		}
		if batch == nil {
			r.continueAlone(call, nil)
			continue
		}
		batch.calls, batch.message.Requests = append(batch.calls, call), append(batch.message.Requests, call.request)
		firstDeadline, lastDeadline = min(firstDeadline, call.deadline), max(lastDeadline, call.deadline)
	}
	clear(g.calls)
	g.calls = g.calls[:0]
	for _, batch := range g.batches {
		batch.message.MapVersion, batch.message.Owner, batch.sentAt = current.Version, batch.owner.Incarnation, now
		batch.pending = metadatarpc.ExecuteBatch.Start(r.endpoint, batch.owner.GetPeer(), lastDeadline-now, &batch.message, g.signal)
		clear(batch.message.Requests)
		batch.message.Requests = batch.message.Requests[:0]
	}
	return firstDeadline
}

// selectBatch returns nil unless incarnation is a reachable member.
func (g *callGroup) selectBatch(current *clustermap.Map, incarnation clustermap.IncarnationID, isWrite bool) (batch *ownerBatch) {
	for _, batch := range g.batches {
		if batch.owner.Incarnation == incarnation && batch.isWrite == isWrite && len(batch.calls) < maxBatchCount {
			return batch
		}
	}
	owner := current.FindMember(incarnation)
	if owner == nil {
		return nil
	}
	health := g.router.endpoint.GetHealth(owner.GetPeer())
	if !health.IsReachable() {
		return nil
	}
	if last := len(g.spareBatches) - 1; last >= 0 {
		batch, g.spareBatches = g.spareBatches[last], g.spareBatches[:last]
	} else {
		batch = new(ownerBatch)
	}
	batch.owner, batch.health, batch.isWrite, g.batches = owner, health, isWrite, append(g.batches, batch)
	return batch
}

// checkBatches gives a task to each call of a batch for which a delivery would no longer just wait. It returns the time of the next check.
func (g *callGroup) checkBatches(now time.Duration) (checkAt time.Duration) {
	current, checkAt := g.router.watcher.GetMap(), now+maxCheckInterval
	for _, batch := range g.batches {
		if len(batch.calls) == 0 {
			continue
		}
		g.router.recordWait(now - batch.sentAt)
		isReplyExpected := now-batch.sentAt < slowResendDelay && batch.health.IsReachable()
		for _, call := range batch.calls {
			if isReplyExpected = isReplyExpected && now < call.deadline && current.Shards[call.shard].Owner == batch.owner.Incarnation; isReplyExpected {
				checkAt = min(checkAt, call.deadline)
			}
		}
		if !isReplyExpected {
			for _, call := range batch.calls {
				batch.results = append(batch.results, g.detachCall(batch, call))
			}
			batch.clearCalls()
		}
	}
	return checkAt
}

// detachCall continues call in a task, whose first attempt ends with the result.
func (g *callGroup) detachCall(batch *ownerBatch, call startedCall) *batchedResult {
	result := &batchedResult{signal: g.router.endpoint.Runtime.NewSignal()}
	g.router.continueAlone(call, &attempt{batched: result, owner: batch.owner.Incarnation, sentAt: batch.sentAt})
	return result
}

// finishBatch reports whether batch has ended, and then passes on the result of each call.
func (g *callGroup) finishBatch(batch *ownerBatch) bool {
	if !batch.pending.IsDone() {
		return false
	}
	for depth := range prefetch.MaxDepth {
		for index := range batch.calls {
			prefetch.LoadChain(batch.calls[index].receiver, depth)
		}
	}
	replies, err := batch.takeReplies(len(batch.calls) + len(batch.results))
	for index, call := range batch.calls {
		if err == nil && isAnswer(replies[index]) {
			call.receiver.HandleResult(replies[index], nil)
		} else {
			g.detachCall(batch, call).setResult(replies[index], err)
		}
	}
	for index, result := range batch.results {
		result.setResult(replies[index], err)
	}
	for _, reply := range replies {
		if *reply = (metadatarpc.Reply{Object: reply.Object[:0]}); cap(reply.Object) > maxRetainedObjectBytes {
			reply.Object = nil
		}
	}
	batch.clearCalls()
	batch.owner, batch.results, g.spareBatches = nil, nil, append(g.spareBatches, batch)
	return true
}

// takeReplies returns count replies, which are meaningless after an error.
func (b *ownerBatch) takeReplies(count int) ([]*metadatarpc.Reply, error) {
	for len(b.replies) < count {
		b.replies = append(b.replies, new(metadatarpc.Reply))
	}
	b.reply.Replies = append(b.reply.Replies[:0], b.replies[:count]...) // The decoder fills these.
	_, err := b.pending.TakeResult(&b.reply)
	if err == nil && !slices.Equal(b.reply.Replies, b.replies[:count]) {
		err = errIncompleteBatch
	}
	return b.replies[:count], err
}

func (b *ownerBatch) clearCalls() {
	clear(b.calls)
	b.calls = b.calls[:0]
}

// continueAlone delivers call in a task of its own. first is its attempt in a batch, or nil if it has made none.
func (r *Router) continueAlone(call startedCall, first *attempt) {
	r.endpoint.Runtime.GoOnLoop(func() {
		d := &delivery{router: r, request: call.request, shards: []clustermap.ShardID{call.shard}, deadline: call.deadline, failure: errNotSent}
		if first == nil {
			d.signal = r.endpoint.Runtime.NewSignal()
		} else {
			d.signal, d.attempts, d.sentCount, d.startedAt, d.failure = first.batched.signal, []attempt{*first}, 1, first.sentAt, errNoReply
		}
		call.receiver.HandleResult(d.run())
	})
}
