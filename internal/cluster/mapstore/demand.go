package mapstore

import (
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// refreshDemand holds the reasons why one goroutine should look for a newer map before its next poll.
type refreshDemand struct {
	wake sched.Signal
	// isRequested is set if a newer map may exist, and awaitedVersion is one that does, or 0.
	isRequested    atomic.Bool
	awaitedVersion atomic.Int64
}

func newRefreshDemand(runtime sched.Runtime) *refreshDemand {
	return &refreshDemand{wake: runtime.NewSignal()}
}

func (d *refreshDemand) requestRefresh() {
	if !d.isRequested.Load() && !d.isRequested.Swap(true) {
		d.wake.Notify()
	}
}

func (d *refreshDemand) awaitVersion(version clustermap.Version) {
	if raiseValue(&d.awaitedVersion, int64(version)) {
		d.wake.Notify()
	}
}

func (d *refreshDemand) getAwaitedVersion() clustermap.Version {
	return clustermap.Version(d.awaitedVersion.Load())
}

// takeDemand clears d, and returns the awaited version.
func (d *refreshDemand) takeDemand() clustermap.Version {
	d.isRequested.Store(false)
	return clustermap.Version(d.awaitedVersion.Swap(0))
}

// raiseValue stores minimum in value if that is lower, and reports whether it was.
func raiseValue(value *atomic.Int64, minimum int64) bool {
	for previous := value.Load(); previous < minimum; previous = value.Load() {
		if value.CompareAndSwap(previous, minimum) {
			return true
		}
	}
	return false
}
