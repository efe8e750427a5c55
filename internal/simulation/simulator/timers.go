package simulator

import (
	"container/heap"
	"time"
)

// timer makes step runnable at deadline.
type timer struct {
	step     step
	deadline time.Duration
	sequence uint64
	// position is the timer's index in the heap plus 1, or 0 if it is not pending.
	position int
}

// timerHeap orders the pending timers by deadline, then by creation.
type timerHeap struct {
	entries      []*timer
	lastSequence uint64
}

func (s *Simulator) startTimer(t *timer, delay time.Duration) {
	s.timers.lastSequence++
	t.sequence = s.timers.lastSequence
	t.deadline = s.now + min(max(delay, 0), s.options.TimeLimit+1)
	heap.Push(&s.timers, t)
}

// remove cancels t, and reports whether it was pending.
func (h *timerHeap) remove(t *timer) bool {
	if t.position == 0 {
		return false
	}
	heap.Remove(h, t.position-1)
	return true
}

func (h *timerHeap) Len() int { return len(h.entries) }

func (h *timerHeap) Less(i, j int) bool {
	left, right := h.entries[i], h.entries[j]
	return left.deadline < right.deadline || left.deadline == right.deadline && left.sequence < right.sequence
}

func (h *timerHeap) Swap(i, j int) {
	h.entries[i], h.entries[j] = h.entries[j], h.entries[i]
	h.entries[i].position, h.entries[j].position = i+1, j+1
}

func (h *timerHeap) Push(value any) {
	t := value.(*timer)
	h.entries = append(h.entries, t)
	t.position = len(h.entries)
}

func (h *timerHeap) Pop() any {
	last := len(h.entries) - 1
	t := h.entries[last]
	h.entries[last], h.entries = nil, h.entries[:last]
	t.position = 0
	return t
}
