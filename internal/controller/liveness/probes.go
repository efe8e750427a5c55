package liveness

import (
	"errors"
	"time"

	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

const (
	// unreachableProbeCount is the number of failed probes in sequence that make a member unreachable.
	unreachableProbeCount = 2
	// probeBudget limits the probes of healthy members in one step. The controller's own lease and commits share its network with them.
	probeBudget = 16
	// A list adds renewalScore to unheardScore if it shows a renewal, and otherwise subtracts 1. So two renewals that lists
	// show after a member's death do not reach minUnheardScore, and one in every second list sustains it.
	renewalScore    = 2
	minUnheardScore = 2*renewalScore + 1
	maxUnheardScore = 2 * minUnheardScore
)

// contact is what the probes of a member have established.
type contact uint8

const (
	contactNone contact = iota
	contactAnswered
	// contactEnded means that the incarnation is known, or very likely, to have ended. An answer revokes it.
	contactEnded
)

// probeEvidence is what the probes of a member have shown. They use no relay, since that would hide a refused connection.
type probeEvidence struct {
	contact   contact
	isPending bool
	// startedAt is when the latest probe started. The member counts as punctual from punctualFrom.
	startedAt, punctualFrom time.Duration
	// failedCount counts the probes that have failed since the last answer, and lastError is the latest one's result.
	failedCount int
	lastError   error
	// route is the transport's state of the member's address when the latest probe started.
	route rpc.PeerState
	// relayedUntil is a lease duration after route was last rpc.PeerRelayed. An overloaded relay is given up and found again.
	relayedUntil time.Duration
	// unheardScore measures the renewals since the last answer.
	unheardScore int
	// reply is the latest answer.
	reply controllerrpc.ProbeReply
	// activeAt is when the member last answered that it reaches the backend.
	activeAt time.Duration
	// cutOffAt is when the member last answered that it does not, while this process's lists were fast.
	cutOffAt time.Duration
	// leadingAt is when the member last answered that it leads.
	leadingAt time.Duration
}

// isRunningUnheard reports whether the member renews its lease, and does not answer direct calls. So a link is cut, at an unknown end.
func (r *Record) isRunningUnheard() bool {
	return r.probes.route != rpc.PeerResponsive && r.probes.unheardScore >= minUnheardScore
}

// StartProbe reports whether the caller must probe record's member, and then call RecordProbe. route is the transport's state of its address.
func (t *Table) StartProbe(now time.Duration, record *Record, route rpc.PeerState) bool {
	probes := &record.probes
	if probes.route = route; route == rpc.PeerRelayed {
		probes.relayedUntil = now + t.timing.Lease
	}
	if probes.isPending || !t.isProbeDue(record) {
		return false
	}
	probes.isPending, probes.startedAt = true, now
	return true
}

// isProbeDue is true in every step for a member with clients, and otherwise in every tick. Healthy members other than the controller share probeBudget.
func (t *Table) isProbeDue(record *Record) bool {
	stepCount, maxAge := uint64(stepsPerTick), t.timing.GetTick()*3/2
	if t.getState(record) != StateResponsive {
		return t.stepIndex%stepCount == 0
	}
	if record.probes.reply.IsServing {
		stepCount, maxAge = 1, t.timing.GetStep()
	}
	if record.lease.age < maxAge && record.Member.Incarnation != t.controller {
		stepCount = max(stepCount, uint64(len(t.records)+probeBudget-1)/probeBudget)
	}
	return (t.stepIndex+uint64(record.Member.Incarnation^t.self))%stepCount == 0
}

// RecordProbe records the result of one probe.
func (t *Table) RecordProbe(now time.Duration, record *Record, reply *controllerrpc.ProbeReply, err error) {
	probes, lease := &record.probes, &record.lease
	probes.isPending, probes.lastError = false, err
	if err != nil {
		// The first connections of a large cluster take seconds. While others still complete, a timeout proves nothing.
		if probes.contact != contactNone || errors.Is(err, rpc.ErrRefused) || now-t.firstAnswerAt > t.timing.GetCallTimeout()/2 {
			probes.failedCount++
		}
		t.applyRefusal(record)
		return
	}
	if probes.contact == contactNone {
		t.firstAnswerAt, t.answeredMembers[record.Member.Incarnation], probes.punctualFrom = now, true, now+t.timing.Lease
	} else if probes.failedCount > 0 || now-probes.startedAt > t.timing.GetStep() {
		probes.punctualFrom = t.getPenaltyEnd(now)
	}
	record.silence = silenceEvidence{}
	probes.contact, probes.failedCount, probes.unheardScore, probes.reply = contactAnswered, 0, 0, *reply
	if reply.Incarnation != record.Member.Incarnation {
		probes.contact = contactEnded
	}
	if reply.ReachesBackend {
		probes.activeAt = now
	} else if lease.isListed && t.isRecent(now, lease.listedAt) && lease.listDuration < t.timing.GetTick()/4 {
		probes.cutOffAt = now
	}
	if reply.Leading {
		probes.leadingAt = now
	}
}

// applyRefusal concludes an exit from a refused connection. A firewall also refuses, so a member that never answered must miss renewals as well.
func (t *Table) applyRefusal(record *Record) {
	isConfirmed := t.answeredMembers[record.Member.Incarnation] || record.lease.age >= suspicionTickCount*t.timing.GetTick()
	if isConfirmed && errors.Is(record.probes.lastError, rpc.ErrRefused) {
		record.probes.contact = contactEnded
	}
}
