package storage

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/platform/flow"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

const (
	// maxPermitDuration ends a permit whose holder has died.
	maxPermitDuration = 3 * time.Second
	// maxPermitStall is the time without a completed transfer after which the waiters fail, and try another server.
	maxPermitStall = 4 * time.Second
	// minReportedWaiterCount exceeds the waiters of one client whose own link is slow.
	minReportedWaiterCount = 8
	// extraJoinWait doubles the wait of an upload's first chunk. This queue has a chunk of every gateway, and
	// a refusal wastes the bandwidth of the partner that has granted its permit.
	extraJoinWait = 3 * time.Second
	// progressInterval is the least time between two rounds of ErrPermitQueued.
	progressInterval = time.Second
	// maxSmallTransferBytes is the size up to which a transfer never uses a permit.
	maxSmallTransferBytes = 256 << 10
)

// permitQueue is the gate of one direction.
type permitQueue struct {
	gate        *flow.Gate
	waiterCount atomic.Int64

	// permitTable.mutex guards the remaining fields.
	waiters []*transferPermit
	// reportedAt is when the waiters last got ErrPermitQueued.
	reportedAt time.Duration
}

func (q *permitQueue) hasWaiters() bool { return q.waiterCount.Load() >= minReportedWaiterCount }

// permitTable limits the large transfers that all clients together have in flight to and from this server. A client's
// own gate cannot go below one, and dozens of connections that share a slow link lose so many packets that all time out.
type permitTable struct {
	runtime        sched.Runtime
	appends, reads permitQueue

	mutex   sync.Mutex
	permits map[uint64]*transferPermit
	// expiredAt has, by ClientID, the recent time at which a permit last expired.
	expiredAt map[uint64]time.Duration
}

type transferPermit struct {
	released    sched.Signal
	isCompleted atomic.Bool

	// permitTable.mutex guards the remaining fields. request is that of the latest call, and respond is nil once that is answered.
	request *storagerpc.PermitRequest
	respond func(*rpc.Empty, error)
	// result is ErrPermitQueued until the permit is granted or has failed.
	result error
}

// takeReply requires permitTable.mutex. It returns a function, to be called without it, that answers the pending call, if there is one.
func (p *transferPermit) takeReply() func() {
	respond, result := p.respond, p.result
	p.respond = nil
	return func() {
		if respond != nil {
			respond(&rpc.Empty{}, result)
		}
	}
}

func newPermitTable(runtime sched.Runtime) *permitTable {
	return &permitTable{
		runtime: runtime, permits: map[uint64]*transferPermit{}, expiredAt: map[uint64]time.Duration{},
		appends: permitQueue{gate: flow.NewGate(runtime)}, reads: permitQueue{gate: flow.NewGate(runtime)},
	}
}

func (t *permitTable) getQueue(isRead bool) *permitQueue {
	if isRead {
		return &t.reads
	}
	return &t.appends
}

func (t *permitTable) handleAcquire(request *storagerpc.PermitRequest, respond func(*rpc.Empty, error)) {
	if request.RecordCount < 1 || request.RecordCount > storagerpc.MaxRecordCount {
		respond(nil, fmt.Errorf("%w: permit for %d records", storagerpc.ErrBadRequest, request.RecordCount))
		return
	}
	t.mutex.Lock()
	requested := t.permits[request.ID]
	if requested == nil {
		requested = &transferPermit{released: t.runtime.NewSignal(), result: storagerpc.ErrPermitQueued}
		t.permits[request.ID] = requested
		defer t.runtime.Go(func() { t.runPermit(requested, request) })
	}
	// The earlier call is pending only if this one is its duplicate.
	defer requested.takeReply()()
	requested.request, requested.respond = request, respond
	if !errors.Is(requested.result, storagerpc.ErrPermitQueued) {
		defer requested.takeReply()()
	}
	t.mutex.Unlock()
}

// runPermit waits for the gate, and holds it until the permit is released or expires. The result of a permit that has failed is kept as long.
func (t *permitTable) runPermit(requested *transferPermit, request *storagerpc.PermitRequest) {
	queue := t.getQueue(request.IsRead)
	gatePermit := &flow.Permit{
		Destination: queue.gate, Tenant: flow.Tenant{AccessKey: request.AccessKey, Bucket: request.Bucket},
		Cost: storagerpc.ComputeTransferCost(request.RecordCount), IsPart: request.IsPart, ExtraJoinWait: extraJoinWait,
	}
	defer gatePermit.Suspend()
	arrivedAt := t.runtime.Now()
	err := t.waitForPermit(queue, requested, gatePermit, request.IsFirst)
	t.mutex.Lock()
	if err == nil && requested.request.HasExpired(t.runtime.Now()) {
		err = rpc.ErrTimeout
	}
	// The earlier requests of a client that may be dead keep no permit, or each would block the others in turn.
	isHeld := err == nil && t.expiredAt[request.ClientID] <= arrivedAt
	requested.result = err
	sendReply := requested.takeReply()
	t.mutex.Unlock()
	if sendReply(); !isHeld {
		gatePermit.Suspend()
	}
	isReleased := requested.released.Wait(maxPermitDuration)
	t.mutex.Lock()
	delete(t.permits, request.ID)
	if now := t.runtime.Now(); isHeld && !isReleased {
		maps.DeleteFunc(t.expiredAt, func(_ uint64, expiredAt time.Duration) bool { return now-expiredAt > time.Minute })
		t.expiredAt[request.ClientID] = now
	}
	t.mutex.Unlock()
	if !isReleased {
		gatePermit.FinishStep(rpc.ErrTimeout)
	} else if requested.isCompleted.Load() {
		gatePermit.FinishStep(nil)
		t.reportProgress(queue)
	}
}

// waitForPermit returns nil once gatePermit is held.
func (t *permitTable) waitForPermit(queue *permitQueue, requested *transferPermit, gatePermit *flow.Permit, isFirst bool) error {
	t.mutex.Lock()
	queue.waiters = append(queue.waiters, requested)
	queue.waiterCount.Add(1)
	t.mutex.Unlock()
	enterGate := gatePermit.Continue
	if isFirst {
		enterGate = gatePermit.Join
	}
	err := enterGate(maxPermitStall)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue.waiters = slices.DeleteFunc(queue.waiters, func(other *transferPermit) bool { return other == requested })
	queue.waiterCount.Add(-1)
	switch {
	case errors.Is(err, flow.ErrRefused):
		return storagerpc.ErrPermitRefused
	case err != nil:
		return rpc.ErrTimeout
	}
	return nil
}

// reportProgress follows a completed transfer, which may have held no permit. It answers the waiters of queue, so that they can tell a long queue from a stall or a lost call.
func (t *permitTable) reportProgress(queue *permitQueue) {
	queue.gate.ReportProgress()
	var replies []func()
	t.mutex.Lock()
	if now := t.runtime.Now(); now-queue.reportedAt >= progressInterval {
		queue.reportedAt = now
		for _, waiter := range queue.waiters {
			replies = append(replies, waiter.takeReply())
		}
	}
	t.mutex.Unlock()
	for _, sendReply := range replies {
		sendReply()
	}
}

// recordDiskTransfer follows each append or read of byteCount. Large ones without permits delay those that have one, which is no stall.
func (t *permitTable) recordDiskTransfer(queue *permitQueue, byteCount int) {
	if byteCount > maxSmallTransferBytes && queue.waiterCount.Load() > 0 {
		t.reportProgress(queue)
	}
}

func (t *permitTable) handleRelease(request *storagerpc.PermitRelease, respond func(*rpc.Empty, error)) {
	t.mutex.Lock()
	released := t.permits[request.ID]
	t.mutex.Unlock()
	if released != nil {
		released.isCompleted.Store(request.IsCompleted)
		released.released.Notify()
	} else if request.IsCompleted { // The permit has expired, or a transfer is advancing on a slow link.
		t.reportProgress(t.getQueue(request.IsRead))
	}
	respond(&rpc.Empty{}, nil)
}
