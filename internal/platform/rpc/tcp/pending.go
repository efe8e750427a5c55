package tcp

import (
	"time"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
)

// slotBits is the number of low bits of a call ID that hold the call's index in pendingCalls.slots.
const slotBits = 24

type pendingCall struct {
	// id is 0 in a free slot.
	id                  uint64
	startTime, deadline time.Duration
	method              rpc.MethodID
	done                func(message []byte, attachment *buffer.Buffer, err error)
	// sentDeadline is the deadline that the peer knows. It differs from deadline only if progress is set.
	sentDeadline time.Duration
	progress     *callProgress
}

// pendingCalls holds the unanswered calls of a connection. A later call has a higher ID.
type pendingCalls struct {
	slots     []pendingCall
	freeSlots []uint32
	lastID    uint64
}

func (p *pendingCalls) getCount() int { return len(p.slots) - len(p.freeSlots) }

// getNextID returns the ID that the next call of add must have.
func (p *pendingCalls) getNextID() uint64 {
	index := uint64(len(p.slots))
	if last := len(p.freeSlots) - 1; last >= 0 {
		index = uint64(p.freeSlots[last])
	}
	return (p.lastID>>slotBits+1)<<slotBits | index
}

func (p *pendingCalls) add(call pendingCall) {
	if p.lastID = call.id; len(p.freeSlots) == 0 {
		p.slots = append(p.slots, call)
		return
	}
	last := len(p.freeSlots) - 1
	p.slots[p.freeSlots[last]], p.freeSlots = call, p.freeSlots[:last]
}

// find returns nil unless the call with id is pending.
func (p *pendingCalls) find(id uint64) *pendingCall {
	if index := id % (1 << slotBits); id != 0 && index < uint64(len(p.slots)) && p.slots[index].id == id {
		return &p.slots[index]
	}
	return nil
}

// remove frees the slot to which call points, and returns its content.
func (p *pendingCalls) remove(call *pendingCall) (removed pendingCall) {
	removed, *call = *call, pendingCall{}
	p.freeSlots = append(p.freeSlots, uint32(removed.id%(1<<slotBits)))
	return removed
}

// removeExpired returns the calls whose deadline is at most now, and the earliest deadline of the others, up to limit.
func (p *pendingCalls) removeExpired(now, limit time.Duration) (expired []pendingCall, nextDeadline time.Duration) {
	for index := range p.slots {
		if call := &p.slots[index]; call.id != 0 && call.deadline <= now {
			expired = append(expired, p.remove(call))
		} else if call.id != 0 {
			limit = min(limit, call.deadline)
		}
	}
	if p.getCount() == 0 { // The memory of a burst is not kept.
		p.slots, p.freeSlots = nil, nil
	}
	return expired, limit
}
