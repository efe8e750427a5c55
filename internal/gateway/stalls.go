package gateway

import (
	"time"

	"tenure/internal/platform/flow"
)

// Stall is a time during which admitted requests waited for the servers of Role without progress.
// It excludes the time in which a request waits for its client, or in the queue of a busy gate.
type Stall struct {
	Role     Role
	Duration time.Duration
}

// SampleStall returns the longest stall that is in progress, or that a request to an owner has had since the previous call.
func (g *Gateway) SampleStall() Stall {
	e, longest := g.admission, Stall{RoleMetadata, g.router.TakeLongestWait()}
	sampleGate := func(gate *flow.Gate, role Role) {
		if duration := gate.GetStallDuration(); duration > longest.Duration {
			longest = Stall{role, duration}
		}
	}
	sampleGate(e.uploads, RoleStorage)
	sampleGate(e.downloads, RoleStorage)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, gates := range e.owners {
		if gates.isLimitedByStorage() { // The router has measured the requests that wait for the owner.
			sampleGate(gates.shared, RoleStorage)
		}
	}
	return longest
}
