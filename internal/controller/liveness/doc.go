// Package liveness decides which metadata servers work, and what the controller does about the others. It performs no I/O,
// and reads no clock. No safety rule depends on it: only the fence decides who writes (R4, R9).
//
// A Table accumulates one process's evidence: lists of logs, probes, and the answers of arbiters. Table.TakeSnapshot
// gives each member one State. Plan turns a map and a Snapshot into transitions, and FindReasonToCampaign
// is its counterpart for a process that does not lead. testdata holds their scenarios.
package liveness

import "time"

const (
	// ticksPerLease is the number of renewals, and of observations, in one lease duration.
	ticksPerLease = 8
	// stepsPerTick is the number of instants in a tick at which probes start.
	stepsPerTick = 2
	// StandbyCount is the number of candidates that watch every member. The others
	// watch only the controller, so that the total cost is linear in the number of members.
	StandbyCount = 2
)

// Timing derives every interval of failure detection from the lease duration. None depends on the cluster's size.
type Timing struct {
	// Lease is how long a member's log may stop growing before the member is sealed.
	Lease time.Duration
}

// GetTick returns the interval between two observations of a lease.
func (t Timing) GetTick() time.Duration { return t.Lease / ticksPerLease }

// GetStep returns the interval between two calls of Table.StartTick or Table.StartStep.
func (t Timing) GetStep() time.Duration { return t.GetTick() / stepsPerTick }

// GetCallTimeout returns the timeout of a probe, an announcement or a report.
func (t Timing) GetCallTimeout() time.Duration { return t.Lease / 2 }
