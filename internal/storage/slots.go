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
	// maxSlotDuration ends a slot whose holder has died.
	maxSlotDuration = 3 * time.Second
	// maxSlotStall is the time without a completed transfer after which the waiters fail, and try another server.
	maxSlotStall = 4 * time.Second
	// minReportedWaiterCount exceeds the waiters of one client whose own link is slow.
	minReportedWaiterCount = 8
	// extraJoinWait doubles the wait of an upload's first chunk. This queue has a chunk of every gateway, and
	// a refusal wastes the bandwidth of the partner that has granted its slot.
	extraJoinWait = 3 * time.Second
	// progressInterval is the least time between two rounds of ErrSlotQueued.
	progressInterval = time.Second
	// maxSmallTransferBytes is the size up to which a transfer never uses a slot.
	maxSmallTransferBytes = 256 << 10
)

// slotQueue is the gate of one direction.
type slotQueue struct {
	gate        *flow.Gate
	waiterCount atomic.Int64

	// slotTable.mutex guards the remaining fields.
	waiters []*slot
	// reportedAt is when the waiters last got ErrSlotQueued.
	reportedAt time.Duration
}

func (q *slotQueue) hasWaiters() bool { return q.waiterCount.Load() >= minReportedWaiterCount }

// slotTable limits the large transfers that all clients together have in flight to and from this server. A client's
// own gate cannot go below one, and dozens of connections that share a slow link lose so many packets that all time out.
type slotTable struct {
	runtime        sched.Runtime
	appends, reads slotQueue

	mutex sync.Mutex
	slots map[uint64]*slot
	// expiredAt has, by ClientID, the recent time at which a slot last expired.
	expiredAt map[uint64]time.Duration
}

type slot struct {
	released    sched.Signal
	isCompleted atomic.Bool

	// slotTable.mutex guards the remaining fields. request is that of the latest call, and respond is nil once that is answered.
	request *storagerpc.SlotRequest
	respond func(*rpc.Empty, error)
	// result is ErrSlotQueued until the slot is granted or has failed.
	result error
}

// takeReply requires slotTable.mutex. It returns a function, to be called without it, that answers the pending call, if there is one.
func (s *slot) takeReply() func() {
	respond, result := s.respond, s.result
	s.respond = nil
	return func() {
		if respond != nil {
			respond(&rpc.Empty{}, result)
		}
	}
}

func newSlotTable(runtime sched.Runtime) *slotTable {
	return &slotTable{
		runtime: runtime, slots: map[uint64]*slot{}, expiredAt: map[uint64]time.Duration{},
		appends: slotQueue{gate: flow.NewGate(runtime)}, reads: slotQueue{gate: flow.NewGate(runtime)},
	}
}

func (t *slotTable) getQueue(isRead bool) *slotQueue {
	if isRead {
		return &t.reads
	}
	return &t.appends
}

func (t *slotTable) handleAcquire(request *storagerpc.SlotRequest, respond func(*rpc.Empty, error)) {
	if request.RecordCount < 1 || request.RecordCount > storagerpc.MaxRecordCount {
		respond(nil, fmt.Errorf("%w: slot for %d records", storagerpc.ErrBadRequest, request.RecordCount))
		return
	}
	t.mutex.Lock()
	requested := t.slots[request.ID]
	if requested == nil {
		requested = &slot{released: t.runtime.NewSignal(), result: storagerpc.ErrSlotQueued}
		t.slots[request.ID] = requested
		defer t.runtime.Go(func() { t.runSlot(requested, request) })
	}
	// The earlier call is pending only if this one is its duplicate.
	defer requested.takeReply()()
	requested.request, requested.respond = request, respond
	if !errors.Is(requested.result, storagerpc.ErrSlotQueued) {
		defer requested.takeReply()()
	}
	t.mutex.Unlock()
}

// runSlot waits for a permit, and holds it until the slot is released or expires. The result of a slot that has failed is kept as long.
func (t *slotTable) runSlot(requested *slot, request *storagerpc.SlotRequest) {
	queue := t.getQueue(request.IsRead)
	permit := &flow.Permit{
		Destination: queue.gate, Tenant: flow.Tenant{AccessKey: request.AccessKey, Bucket: request.Bucket},
		Cost: storagerpc.ComputeTransferCost(request.RecordCount), IsPart: request.IsPart, ExtraJoinWait: extraJoinWait,
	}
	defer permit.Suspend()
	arrivedAt := t.runtime.Now()
	err := t.waitForPermit(queue, requested, permit, request.IsFirst)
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
		permit.Suspend()
	}
	isReleased := requested.released.Wait(maxSlotDuration)
	t.mutex.Lock()
	delete(t.slots, request.ID)
	if now := t.runtime.Now(); isHeld && !isReleased {
		maps.DeleteFunc(t.expiredAt, func(_ uint64, expiredAt time.Duration) bool { return now-expiredAt > time.Minute })
		t.expiredAt[request.ClientID] = now
	}
	t.mutex.Unlock()
	if !isReleased {
		permit.FinishStep(rpc.ErrTimeout)
	} else if requested.isCompleted.Load() {
		permit.FinishStep(nil)
		t.reportProgress(queue)
	}
}

// waitForPermit returns nil once permit is held.
func (t *slotTable) waitForPermit(queue *slotQueue, requested *slot, permit *flow.Permit, isFirst bool) error {
	t.mutex.Lock()
	queue.waiters = append(queue.waiters, requested)
	queue.waiterCount.Add(1)
	t.mutex.Unlock()
	acquirePermit := permit.Continue
	if isFirst {
		acquirePermit = permit.Join
	}
	err := acquirePermit(maxSlotStall)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue.waiters = slices.DeleteFunc(queue.waiters, func(other *slot) bool { return other == requested })
	queue.waiterCount.Add(-1)
	switch {
	case errors.Is(err, flow.ErrRefused):
		return storagerpc.ErrSlotRefused
	case err != nil:
		return rpc.ErrTimeout
	}
	return nil
}

// reportProgress follows a completed transfer, which may have held no permit. It answers the waiters of queue, so that they can tell a long queue from a stall or a lost call.
func (t *slotTable) reportProgress(queue *slotQueue) {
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

// recordDiskTransfer follows each append or read of byteCount. Large ones without slots delay those that have one, which is no stall.
func (t *slotTable) recordDiskTransfer(queue *slotQueue, byteCount int) {
	if byteCount > maxSmallTransferBytes && queue.waiterCount.Load() > 0 {
		t.reportProgress(queue)
	}
}

func (t *slotTable) handleRelease(request *storagerpc.SlotRelease, respond func(*rpc.Empty, error)) {
	t.mutex.Lock()
	released := t.slots[request.ID]
	t.mutex.Unlock()
	if released != nil {
		released.isCompleted.Store(request.IsCompleted)
		released.released.Notify()
	} else if request.IsCompleted { // The slot has expired, or a transfer is advancing on a slow link.
		t.reportProgress(t.getQueue(request.IsRead))
	}
	respond(&rpc.Empty{}, nil)
}
