package commitlog

import (
	"time"

	"tenure/internal/platform/sched"
)

// Hold delays the answers of a Log while the other owners take their parts of a cut (R48). Batches and the lease continue meanwhile.
type Hold struct {
	log   *Log
	ended sched.Signal
}

// StartHold keeps back every waiter that is added after the call, until End or for timeout. It replaces an earlier Hold.
func (l *Log) StartHold(timeout time.Duration) *Hold {
	started := &Hold{log: l, ended: l.runtime.NewSignal()}
	l.mutex.Lock()
	l.hold = started
	l.mutex.Unlock()
	l.runtime.Go(func() {
		started.ended.Wait(timeout)
		started.End()
	})
	return started
}

// End reports whether h has lasted until this call.
func (h *Hold) End() (wasActive bool) {
	l := h.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if wasActive = l.hold == h; wasActive {
		l.hold = nil
		l.startChecker()
		h.ended.Notify()
	}
	return wasActive
}
