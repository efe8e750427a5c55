package liveness

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/quorum"
	"tenure/internal/controller/controllerrpc"
)

// A member whose clients wait is sealed before its lease expires if it has stopped: it answers neither this process nor two arbiters, and
// its log does not grow while others do. A starved process looks the same for a while. So only a sudden silence counts: the member, most
// other members, this process and the arbiters must all have been punctual. Otherwise only the silence of its host's kernel counts, which
// answers for a starved process. If that answers, the lease decides.

const (
	// SilenceVoteCount is the number of arbiters that must confirm a silence.
	SilenceVoteCount = 2
	// punctualLeaseCount is for how many lease durations one late answer, or one late step of this process, prevents an early seal.
	punctualLeaseCount = 5
	// membersPerEarlySeal is the number of members for each takeover that may be in progress at once, including an early one.
	membersPerEarlySeal = 10
)

// silencePhase is a stage of one confirmation. An answer of the member to this process resets it.
type silencePhase uint8

const (
	silenceNone silencePhase = iota
	// silenceProbingHost waits for this process's own probe of the member's host, which spares a starved cluster the calls to the arbiters.
	silenceProbingHost
	// silenceVoting waits for the arbiters, and silenceListing for a list that starts at about the time of their votes.
	silenceVoting
	silenceListing
	silenceConfirmed
	// silenceRefuted lasts until the member answers this process, so that it is confirmed only once.
	silenceRefuted
)

type silenceEvidence struct {
	phase     silencePhase
	startedAt time.Duration
	voteCount int
	// isOfHost is set if the arbiters probe the member's host, and not its process.
	isOfHost bool
	// grewAt is when a list after the first has shown a new batch, or 0. One such batch may be a put that landed late.
	grewAt time.Duration
}

func (e silenceEvidence) isActive() bool {
	return e.phase >= silenceVoting && e.phase != silenceRefuted
}

// GetSilenceTimeout returns for how long an arbiter waits for a silent member.
func (t Timing) GetSilenceTimeout() time.Duration { return 4 * t.GetStep() }

// GetHostProbeTimeout returns for how long an observer waits for a member's host before it asks the arbiters.
func (t Timing) GetHostProbeTimeout() time.Duration { return t.GetStep() / 4 }

func (t *Table) getPenaltyEnd(now time.Duration) time.Duration {
	return now + punctualLeaseCount*t.timing.Lease
}

// recordStepStart finds the delays of this process.
func (t *Table) recordStepStart(now time.Duration) {
	if step := t.timing.GetStep(); t.stepAt != 0 && now-t.stepAt > step*3/2 {
		t.punctualFrom = t.getPenaltyEnd(now)
	}
	t.stepAt = now
}

// isPunctual reports whether this process and most members other than suspect have had no recent delay.
func (t *Table) isPunctual(now time.Duration, suspect *Record) bool {
	var others quorum.Tally
	for member, record := range t.records {
		if record != suspect && member != t.self {
			if others.Total++; now >= record.probes.punctualFrom && t.getState(record) == StateResponsive && !t.isOverdue(now, record) {
				others.Count++
			}
		}
	}
	return now >= t.punctualFrom && now-t.stepAt <= t.timing.GetStep()*3/2 && others.IntersectsEveryMajority()
}

// isOverdue reports whether a probe from an earlier step has no answer.
func (t *Table) isOverdue(now time.Duration, record *Record) bool {
	return record.probes.isPending && now-record.probes.startedAt >= t.timing.GetStep()*3/4
}

// ConfirmationStep is what the caller must do next to confirm a silence.
type ConfirmationStep uint8

const (
	// StepNone needs no call.
	StepNone ConfirmationStep = iota
	// StepProbeHost probes the member's host for Timing.GetHostProbeTimeout, and passes the result to RecordHostProbe.
	StepProbeHost
	// StepAskArbiters lists the member's log, has arbiters call it, and passes their replies to RecordSilenceVote.
	StepAskArbiters
	// StepAskArbitersAboutHost is StepAskArbiters with NodeProbe.ProbesHost.
	StepAskArbitersAboutHost
)

// StartConfirmation returns the first step for record's member.
func (t *Table) StartConfirmation(now time.Duration, record *Record) ConfirmationStep {
	probes := &record.probes
	if !t.isOverdue(now, record) || record.silence.phase != silenceNone || t.getState(record) != StateResponsive || !probes.reply.IsServing {
		return StepNone
	}
	if now < probes.punctualFrom || !t.isPunctual(now, record) {
		record.silence = silenceEvidence{phase: silenceProbingHost, startedAt: now}
		return StepProbeHost
	}
	return t.startVoting(now, record, StepAskArbiters)
}

// RecordHostProbe takes the result of the StepProbeHost that started at startedAt, and returns the next step.
func (t *Table) RecordHostProbe(now time.Duration, record *Record, startedAt time.Duration, isSilent bool) ConfirmationStep {
	if record.silence.phase != silenceProbingHost || record.silence.startedAt != startedAt {
		return StepNone
	}
	if record.silence.phase = silenceRefuted; !isSilent {
		return StepNone
	}
	return t.startVoting(now, record, StepAskArbitersAboutHost)
}

// startVoting returns step, unless too many confirmations are in progress.
func (t *Table) startVoting(now time.Duration, record *Record, step ConfirmationStep) ConfirmationStep {
	confirmingCount := 0
	for _, other := range t.records {
		if other.silence.isActive() {
			confirmingCount++
		}
	}
	if confirmingCount >= getEarlySealLimit(len(t.records)) {
		record.silence.phase = silenceRefuted
		return StepNone
	}
	record.silence = silenceEvidence{phase: silenceVoting, startedAt: now, isOfHost: step == StepAskArbitersAboutHost}
	return step
}

// RecordSilenceVote takes an arbiter's reply to the confirmation that started at startedAt. It reports whether the caller must list the log again.
func (t *Table) RecordSilenceVote(now time.Duration, record *Record, startedAt time.Duration, reply *controllerrpc.NodeProbeReply, err error) bool {
	silence, delay := &record.silence, now-startedAt-t.timing.GetSilenceTimeout()
	switch {
	case err != nil || silence.startedAt != startedAt || !silence.isActive():
	case reply.IsAnswered:
		silence.phase = silenceRefuted
	case silence.phase == silenceVoting && delay.Abs() <= t.timing.GetStep()/2: // An early reply is from a firewall, and a late one from a starved arbiter.
		if silence.voteCount++; silence.voteCount == SilenceVoteCount {
			silence.phase = silenceListing
			return true
		}
	}
	return false
}

// applyListToSilence follows a successful list. hasGrown is set if that has shown a new batch.
func (t *Table) applyListToSilence(now time.Duration, record *Record, hasGrown bool) {
	silence, lease, step := &record.silence, &record.lease, t.timing.GetStep()
	// The last list must coincide with the votes, and follow any batch by more than the interval of renewals.
	earliestListAt := max(silence.startedAt+t.timing.GetSilenceTimeout()-step/2, silence.grewAt+t.timing.GetTick()+step/2)
	switch {
	case !silence.isActive():
	case hasGrown && silence.grewAt != 0:
		silence.phase = silenceRefuted
	case hasGrown && lease.listStartedAt > silence.startedAt:
		silence.grewAt = now
	case silence.phase == silenceListing && lease.listStartedAt >= earliestListAt:
		// A takeover needs a backend that is fast and accepts writes.
		isBackendFast := lease.listDuration <= step && t.renewedAt > silence.startedAt
		if silence.phase = silenceRefuted; isBackendFast && (silence.isOfHost || t.isPunctual(now, record)) {
			silence.phase = silenceConfirmed
		}
	}
}

func getEarlySealLimit(memberCount int) int { return max(1, memberCount/membersPerEarlySeal) }

// canSealEarly reports whether the members with StateStopped or StateStalling may be sealed. A takeover counts against the limit
// until its shards have been flushed. So if takeovers slow the backend or the successors down, no further one starts early.
func (s *Snapshot) canSealEarly(current *clustermap.Map) bool {
	takeovers := map[clustermap.IncarnationID]bool{}
	for _, member := range current.Members {
		if s.GetState(member.Incarnation) >= StateStopped {
			takeovers[member.Incarnation] = true
		}
	}
	for _, shard := range current.Shards {
		if shard.Source.Incarnation != 0 {
			takeovers[shard.Source.Incarnation] = true
		}
	}
	return len(takeovers) <= getEarlySealLimit(len(current.Members))
}
