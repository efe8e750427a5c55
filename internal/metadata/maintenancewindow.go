package metadata

import (
	"math"
	"sync"
	"time"

	"tenure/internal/platform/flow"
	"tenure/internal/platform/sched"
)

const (
	// minMaintenanceBytes is the limit of a maintenanceWindow without credit.
	minMaintenanceBytes = 2 << 10
	// maintenanceHalfLife is the commit latency below which the limit grows. Clients queue for twice as long, so maintenance yields to them.
	maintenanceHalfLife = flow.TargetLatency / 2
)

// maintenanceWindow limits the bytes of relocations, refreshes and expiries that wait for a commit. These pass no gateway's gate and
// arrive in bursts. A burst in one batch would delay every request, and the renewal of the lease, by its transfer time to the backend.
//
// A committed change adds its size to a credit, which halves in each maintenanceHalfLife since the change's admission.
// So the limit nearly doubles with each fast commit, and returns to minMaintenanceBytes after slow commits or an idle period.
type maintenanceWindow struct {
	mutex         sync.Mutex
	inFlightBytes int
	// creditBytes is the credit at creditTime.
	creditBytes float64
	creditTime  time.Duration
	// waiters is in order of arrival, and is empty while nothing is in flight.
	waiters []maintenanceWaiter
}

type maintenanceWaiter struct {
	byteCount int
	admitted  sched.Signal
}

// runChange calls commitChange, which logs about byteCount bytes, once the window has room. It returns that call's error.
func (w *maintenanceWindow) runChange(runtime sched.Runtime, byteCount int, commitChange func() error) error {
	admitted := runtime.NewSignal()
	w.mutex.Lock()
	w.waiters = append(w.waiters, maintenanceWaiter{byteCount, admitted})
	w.admitWaiters(runtime.Now())
	w.mutex.Unlock()
	admitted.Wait(sched.Forever)

	admissionTime := runtime.Now()
	err := commitChange()

	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := runtime.Now()
	if w.inFlightBytes -= byteCount; err == nil {
		w.creditBytes, w.creditTime = decayCredit(w.creditBytes, now-w.creditTime)+decayCredit(float64(byteCount), now-admissionTime), now
	}
	w.admitWaiters(now)
	return err
}

// admitWaiters requires w.mutex. A change above the limit runs alone.
func (w *maintenanceWindow) admitWaiters(now time.Duration) {
	limit := minMaintenanceBytes + int(decayCredit(w.creditBytes, now-w.creditTime))
	for len(w.waiters) > 0 && (w.inFlightBytes == 0 || w.inFlightBytes+w.waiters[0].byteCount <= limit) {
		w.inFlightBytes += w.waiters[0].byteCount
		w.waiters[0].admitted.Notify()
		w.waiters = w.waiters[1:]
	}
}

func decayCredit(creditBytes float64, age time.Duration) float64 {
	return creditBytes * math.Exp2(-float64(age)/float64(maintenanceHalfLife))
}
