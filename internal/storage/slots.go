package storage

import (
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/platform/flow"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

const (
	// recordsPerSlotCost gives a MiB the cost that it has in a gateway's gates.
	recordsPerSlotCost = 8
	// maxSlotDuration ends a slot whose holder has died.
	maxSlotDuration = 3 * time.Second
	// maxSlotStall is the time without a completed transfer after which the waiters fail, and try another server.
	maxSlotStall = 4 * time.Second
	// minReportedWaiterCount exceeds the waiters of one client whose own link is slow, behind whom no other should queue.
	minReportedWaiterCount = 8
)

// slotQueue is the gate of one direction.
type slotQueue struct {
	gate        *flow.Gate
	waiterCount atomic.Int64
}

func (q *slotQueue) hasWaiters() bool { return q.waiterCount.Load() >= minReportedWaiterCount }

// slotTable limits the large transfers that all clients together have in flight to and from this server. A client's
// own gate cannot go below one, and dozens of connections that share a slow link lose so many packets that all time out.
type slotTable struct {
	runtime        sched.Runtime
	appends, reads slotQueue

	mutex   sync.Mutex
	granted map[uint64]*grantedSlot
	// expiredAt has, by ClientID, the recent time at which a slot last expired.
	expiredAt map[uint64]time.Duration
}

type grantedSlot struct {
	released    sched.Signal
	isCompleted atomic.Bool
}

func newSlotTable(runtime sched.Runtime) *slotTable {
	return &slotTable{
		runtime: runtime, appends: slotQueue{gate: flow.NewGate(runtime)}, reads: slotQueue{gate: flow.NewGate(runtime)},
		granted: map[uint64]*grantedSlot{}, expiredAt: map[uint64]time.Duration{},
	}
}

func (t *slotTable) handleAcquire(request *storagerpc.SlotRequest, respond func(*rpc.Empty, error)) {
	if request.RecordCount < 1 || request.RecordCount > storagerpc.MaxRecordCount {
		respond(nil, fmt.Errorf("%w: slot for %d records", storagerpc.ErrBadRequest, request.RecordCount))
		return
	}
	t.runtime.Go(func() { t.runSlot(request, respond) })
}

// runSlot waits for a permit, and holds it until the slot is released or expires.
func (t *slotTable) runSlot(request *storagerpc.SlotRequest, respond func(*rpc.Empty, error)) {
	queue := &t.appends
	if request.IsRead {
		queue = &t.reads
	}
	permit := &flow.Permit{Destination: queue.gate, Cost: 1 + int(request.RecordCount/recordsPerSlotCost)}
	defer permit.Suspend()
	queue.waiterCount.Add(1)
	arrivedAt := t.runtime.Now()
	err := permit.Continue(maxSlotStall)
	if queue.waiterCount.Add(-1); err != nil || request.HasExpired(t.runtime.Now()) {
		respond(nil, rpc.ErrTimeout)
		return
	}
	slot := &grantedSlot{released: t.runtime.NewSignal()}
	t.mutex.Lock()
	// The earlier requests of a client that may be dead keep no permit, or each would block the others in turn.
	mayBeDead := t.expiredAt[request.ClientID] > arrivedAt
	if !mayBeDead {
		t.granted[request.ID] = slot
	}
	t.mutex.Unlock()
	if respond(&rpc.Empty{}, nil); mayBeDead {
		return
	}
	isReleased := slot.released.Wait(maxSlotDuration)
	t.mutex.Lock()
	delete(t.granted, request.ID)
	if now := t.runtime.Now(); !isReleased {
		maps.DeleteFunc(t.expiredAt, func(_ uint64, expiredAt time.Duration) bool { return now-expiredAt > time.Minute })
		t.expiredAt[request.ClientID] = now
	}
	t.mutex.Unlock()
	if slot.isCompleted.Load() {
		permit.Release()
	}
}

func (t *slotTable) handleRelease(request *storagerpc.SlotRelease, respond func(*rpc.Empty, error)) {
	t.mutex.Lock()
	if slot := t.granted[request.ID]; slot != nil {
		slot.isCompleted.Store(request.IsCompleted)
		slot.released.Notify()
	}
	t.mutex.Unlock()
	respond(&rpc.Empty{}, nil)
}
