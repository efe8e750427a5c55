package collector

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
)

const (
	// sealedMarksTimeout is how long a sealed server is expected to return. After that it counts as crashed.
	sealedMarksTimeout = time.Minute
	// sealedMarksGrace is the time that a sealed server gets to store its marks once it has joined again.
	sealedMarksGrace = 5 * time.Second
)

// sealedMarksWait delays eviction after a takeover. The sealed server may only be paused, and then stores its recent marks when it resumes.
type sealedMarksWait struct {
	// checkedVersion is that of the last map that followTakeovers has seen.
	checkedVersion clustermap.Version
	// isActive is set until the first followTakeovers at or after endsAt, which is a value of Runtime.Now.
	isActive bool
	endsAt   time.Duration
	// takeoverTime is the latest Handoff.Time that has extended the wait.
	takeoverTime int64
}

// isDelayed reports whether a sealed server may still store marks of cache.
func (w *sealedMarksWait) isDelayed(cache *clustermap.Bucket) bool {
	return w.isActive && cache.CreatedAt <= w.takeoverTime
}

// followTakeovers reports whether the wait has just ended. wallTime dates the takeovers, since a new process has seen none of them happen.
func (w *sealedMarksWait) followTakeovers(current *clustermap.Map, now time.Duration, wallTime time.Time) (hasEnded bool) {
	for _, handoff := range current.Handoffs {
		if handoff.Kind != clustermap.HandoffTakeover || wallTime.Sub(time.UnixMilli(handoff.Time)).Abs() > sealedMarksTimeout {
			continue
		}
		hasReturned := slices.ContainsFunc(current.Members, func(member clustermap.Member) bool { return slices.Contains(handoff.From, member.Name) })
		if !hasReturned || handoff.MapVersion > w.checkedVersion {
			w.isActive, w.endsAt, w.takeoverTime = true, now+sealedMarksGrace, max(w.takeoverTime, handoff.Time)
		}
	}
	w.checkedVersion, hasEnded = current.Version, w.isActive && now >= w.endsAt
	w.isActive = w.isActive && !hasEnded
	return hasEnded
}
