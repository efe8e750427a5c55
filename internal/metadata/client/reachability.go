package client

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// unreachableAfter is how long calls must fail before an owner is reported.
	unreachableAfter = time.Second
	// failureRetention is how long a failure counts without a later one.
	failureRetention = 2 * metadatarpc.LaterAttemptTimeout
)

// failurePeriod is a sequence of failed direct calls with no success between them.
type failurePeriod struct {
	first, last time.Duration
	// refused is set if no process listened at the last call, which a relay cannot remedy.
	refused bool
}

// reachability tracks the owners that direct calls fail to reach.
type reachability struct {
	runtime sched.Runtime
	// hasFailures spares the common case the mutex.
	hasFailures atomic.Bool
	mutex       sync.Mutex
	failures    map[clustermap.IncarnationID]failurePeriod
}

func (r *reachability) recordResult(owner clustermap.IncarnationID, err error) {
	if err == nil && !r.hasFailures.Load() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.removeExpired()
	if err == nil {
		delete(r.failures, owner)
	} else {
		period, found := r.failures[owner]
		if !found {
			period.first = now
		}
		period.last, period.refused = now, errors.Is(err, rpc.ErrRefused)
		if r.failures == nil {
			r.failures = map[clustermap.IncarnationID]failurePeriod{}
		}
		r.failures[owner] = period
	}
	r.hasFailures.Store(len(r.failures) > 0)
}

func (r *reachability) findFailure(owner clustermap.IncarnationID) (failurePeriod, bool) {
	if !r.hasFailures.Load() {
		return failurePeriod{}, false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	period, found := r.failures[owner]
	return period, found
}

func (r *reachability) isFailing(owner clustermap.IncarnationID) bool {
	_, found := r.findFailure(owner)
	return found
}

// needsRelay is also true for an owner whose connections are refused for long,
// since a firewall between two hosts can cause that.
func (r *reachability) needsRelay(owner clustermap.IncarnationID) bool {
	period, found := r.findFailure(owner)
	return found && (!period.refused || period.last-period.first >= unreachableAfter)
}

func (r *reachability) listUnreachable() []clustermap.IncarnationID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpired()
	var owners []clustermap.IncarnationID
	for owner, period := range r.failures {
		if period.last-period.first >= unreachableAfter {
			owners = append(owners, owner)
		}
	}
	slices.Sort(owners)
	return owners
}

func (r *reachability) removeExpired() (now time.Duration) {
	now = r.runtime.Now()
	maps.DeleteFunc(r.failures, func(_ clustermap.IncarnationID, period failurePeriod) bool {
		return now-period.last > failureRetention
	})
	return now
}
