package liveness

import (
	"time"

	"tenure/internal/cluster/quorum"
)

// One batch and one answer renew a lease, and both fit between two pauses of a process. A request needs several round trips in sequence, and a
// release many more. So the pauses of a member add up until it has worked for steadyListCount lists in sequence (bug 1370).

const (
	// maxStallTickCount exceeds ticksPerLease, so that the lease alone decides about a single pause.
	maxStallTickCount = 10
	// steadyListCount exceeds the two lists that one instant of work can show: one its answer, and the next its batch.
	steadyListCount = 3
)

// stallEvidence measures the pauses of a member since it last worked steadily.
type stallEvidence struct {
	// duration is the time between lists in which the member has neither renewed its lease nor answered an overdue probe.
	duration time.Duration
	// activeListCount counts the lists since the last such one.
	activeListCount int
	// hasClients is set if an answer before one of those pauses has reported requests. A member without any delays nobody.
	hasClients bool
}

// applyListToStalls follows a successful list, which is elapsed after the previous one. hasGrown is set if it has shown a new batch.
func (t *Table) applyListToStalls(now time.Duration, record *Record, elapsed time.Duration, hasGrown bool) {
	stalls, probes := &record.stalls, &record.probes
	isSilent := probes.contact == contactAnswered && probes.activeAt <= record.lease.listedAt && (probes.failedCount > 0 || t.isOverdue(now, record))
	if isSilent && !hasGrown {
		stalls.duration, stalls.activeListCount = stalls.duration+elapsed, 0
		stalls.hasClients = stalls.hasClients || probes.reply.IsServing
	} else if stalls.activeListCount++; stalls.activeListCount >= steadyListCount {
		*stalls = stallEvidence{}
	}
}

// isStalling reports whether record's member has paused for too long in total, while this process and most other members work steadily.
// An overload that stalls them too is no fault of that member, and a takeover would add to it.
func (t *Table) isStalling(record *Record) bool {
	if !record.stalls.hasClients || record.stalls.duration < t.getAgeOfTicks(maxStallTickCount) || t.wasStalled(t.stepAt) {
		return false
	}
	var steady quorum.Tally
	for _, other := range t.records {
		if other != record {
			if steady.Total++; other.stalls.duration == 0 && other.lease.age < t.getAgeOfTicks(suspicionTickCount) {
				steady.Count++
			}
		}
	}
	return steady.IsMajority()
}
