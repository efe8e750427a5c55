package flow

import (
	"container/list"
	"time"

	"tenure/internal/platform/sched"
)

// waiter is a Permit that waits in a Gate. The gate's mutex guards it.
type waiter struct {
	permit *Permit
	done   sched.Signal
	// err is the result, once isDone is set.
	err    error
	isDone bool

	share *share
	// element is the waiter's position in queue.
	queue   *list.List
	element *list.Element
	// arrival is its position in Gate.refusable or Gate.resumedArrivals, if any, and arrivedAt is Gate.progressTime at its arrival.
	arrival   *list.Element
	arrivedAt time.Duration
}

// share is a node of the tree of tenants that have waiters. Each node serves its children by deficit round robin, weighted by cost.
type share struct {
	parent *share
	name   string
	// turn is the position in parent.rotation, and skipCount the number of turns that the node must skip.
	turn      *list.Element
	skipCount int
	// waitingCost covers the whole subtree.
	waitingCost int

	children map[string]*share
	rotation list.List

	// Only leaves have waiters. Those that continue an admitted request precede those that start one.
	continuing, starting list.List
	// isOverloaded is set after a refusal, until the leaf is empty. The newest request is then served first,
	// so that the admitted ones do not wait, and the backlog is gone as soon as the overload ends.
	isOverloaded bool
}

// findLeaf returns the leaf of tenant below the root s, and creates the nodes that are missing.
func (s *share) findLeaf(tenant Tenant) *share {
	for _, name := range tenant.getPath() {
		child := s.children[name]
		if child == nil {
			if s.children == nil {
				s.children = map[string]*share{}
			}
			child = &share{parent: s, name: name}
			child.turn, s.children[name] = s.rotation.PushBack(child), child
		}
		s = child
	}
	return s
}

// hasWaiter reports whether tenant has a leaf below the root s.
func (s *share) hasWaiter(tenant Tenant) bool {
	for _, name := range tenant.getPath() {
		if s = s.children[name]; s == nil {
			return false
		}
	}
	return true
}

// selectWaiter returns the waiter whose turn it is, and charges its cost. s must not be empty.
func (s *share) selectWaiter() *waiter {
	switch {
	case s.continuing.Len() > 0:
		return s.continuing.Front().Value.(*waiter)
	case s.isOverloaded:
		return s.starting.Back().Value.(*waiter)
	case s.starting.Len() > 0:
		return s.starting.Front().Value.(*waiter)
	}
	for {
		child := s.rotation.Front().Value.(*share)
		s.rotation.MoveToBack(child.turn)
		if child.skipCount <= 0 || s.rotation.Len() == 1 {
			selected := child.selectWaiter()
			child.skipCount = selected.permit.Cost - 1
			return selected
		}
		child.skipCount--
	}
}

// addWaitingCost updates the leaf s and its ancestors. It removes the nodes that become empty.
func (s *share) addWaitingCost(cost int) {
	for ; s != nil; s = s.parent {
		if s.waitingCost += cost; s.waitingCost == 0 && s.parent != nil {
			s.parent.rotation.Remove(s.turn)
			delete(s.parent.children, s.name)
		}
	}
}
