package liveness

import (
	"maps"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

// Table is one process's evidence about the members that it watches, and about its own links. It is not safe for concurrent use.
type Table struct {
	timing           Timing
	self, controller clustermap.IncarnationID
	// stepIndex is a multiple of stepsPerTick at each tick.
	stepIndex uint64
	records   map[clustermap.IncarnationID]*Record
	// answeredMembers outlasts the records, which end when this process stops being the controller or a standby.
	answeredMembers map[clustermap.IncarnationID]bool
	// probationNames holds the names for which Row.IsOnProbation is set.
	probationNames map[string]bool
	reach          reachMeter

	// renewedAt is when any log was last seen to grow, which shows that the backend accepts writes.
	renewedAt time.Duration
	// firstAnswerAt is when any member last answered for the first time.
	firstAnswerAt time.Duration
	// tickAt is when the latest tick started, and resumedAt when the latest one started that a stall of this process had delayed.
	tickAt, resumedAt time.Duration
	// stepAt is when the latest step started. This process counts as punctual from punctualFrom.
	stepAt, punctualFrom time.Duration
}

// Record is the evidence about one member.
type Record struct {
	// Member is from the map in which it was first watched.
	Member  clustermap.Member
	lease   leaseEvidence
	probes  probeEvidence
	silence silenceEvidence
	stalls  stallEvidence
}

// NewTable returns an empty Table.
func NewTable(timing Timing) *Table {
	return &Table{timing: timing, answeredMembers: map[clustermap.IncarnationID]bool{}, probationNames: map[string]bool{}, reach: reachMeter{timing: timing}}
}

// StartTick makes watched, which are members of current, the table's members. It returns their records in the same order.
func (t *Table) StartTick(now time.Duration, self clustermap.IncarnationID, current *clustermap.Map, watched []clustermap.Member) []*Record {
	if !t.isRecent(now, t.tickAt) {
		t.resumedAt = now
	}
	t.reach.observedTime += min(now-t.tickAt, 2*t.timing.GetTick())
	t.self, t.controller, t.tickAt = self, current.Controller, now
	t.recordStepStart(now)
	t.stepIndex += stepsPerTick - t.stepIndex%stepsPerTick
	maps.DeleteFunc(t.answeredMembers, func(member clustermap.IncarnationID, _ bool) bool { return current.FindMember(member) == nil })
	previous, records := t.records, make([]*Record, len(watched))
	t.records = make(map[clustermap.IncarnationID]*Record, len(watched))
	for index, member := range watched {
		if records[index] = previous[member.Incarnation]; records[index] == nil {
			records[index] = &Record{Member: member, lease: leaseEvidence{lateAt: now}}
		}
		t.records[member.Incarnation] = records[index]
	}
	if own := t.records[self]; own != nil {
		own.probes.contact, own.probes.activeAt = contactAnswered, now
	}
	return records
}

// StartStep begins a step between two ticks.
func (t *Table) StartStep(now time.Duration) {
	t.recordStepStart(now)
	t.stepIndex++
}

func (t *Table) isRecent(now, instant time.Duration) bool { return now-instant < 2*t.timing.GetTick() }

// wasStalled reports whether this process has just missed a tick, as it does when a CPU quota stops it
// for most of each period. The lack of a recent list or probe is then no evidence against anyone.
func (t *Table) wasStalled(now time.Duration) bool {
	return !t.isRecent(now, t.tickAt) || t.isRecent(now, t.resumedAt)
}

// IsCongested reports whether the latest list of this process's own log has taken half of a call's timeout.
func (t *Table) IsCongested(now time.Duration) bool {
	own, limit := t.records[t.self], t.timing.GetCallTimeout()/2
	return own != nil && (own.lease.listDuration > limit || own.lease.isListing && now-own.lease.listStartedAt > limit)
}

// DescribeSelf sets the fields of reply that follow from the table.
// This process reaches the backend if it has recently listed its own log, or was stalled since.
func (t *Table) DescribeSelf(now time.Duration, controller clustermap.IncarnationID, reply *controllerrpc.ProbeReply) {
	own := t.records[t.self]
	reply.ReachesBackend = own == nil || own.lease.isListed && (t.wasStalled(now) || t.isRecent(now, own.lease.listedAt))
	reply.Deficit = t.reach.ProvenDeficit
	if record := t.records[controller]; record != nil && record.probes.failedCount > 0 {
		reply.UnreachableController = controller
	}
}

// GetRow returns the conclusion from record.
func (t *Table) GetRow(record *Record) Row {
	return Row{
		State: t.getState(record), IsSuspected: record.lease.isSuspected || record.silence.isActive(),
		IsOnProbation: t.probationNames[record.Member.Name], LeaseAge: record.lease.age, HasClients: record.probes.reply.IsServing || record.stalls.hasClients,
		LeadingAt: record.probes.leadingAt, Utilization: record.probes.reply.Utilization, Deficit: record.probes.reply.Deficit,
	}
}

// getState is the only definition of the states, apart from StateSealing.
func (t *Table) getState(record *Record) State {
	probes := &record.probes
	switch {
	case probes.contact == contactEnded:
		return StateExited
	case record.lease.age >= t.getAgeOfTicks(ticksPerLease):
		return StateExpired
	case record.silence.phase == silenceConfirmed:
		return StateStopped
	case t.isStalling(record):
		return StateStalling
	case probes.failedCount >= unreachableProbeCount && t.stepAt < probes.relayedUntil:
		return StateRelayed
	case probes.failedCount >= unreachableProbeCount && record.isRunningUnheard():
		return StateCutOff
	case probes.failedCount >= unreachableProbeCount:
		return StateUnreachable
	case probes.contact == contactAnswered && probes.failedCount > 0:
		return StateLate
	case probes.contact == contactAnswered:
		return StateResponsive
	case probes.failedCount > 0:
		return StateUnanswered
	}
	return StateUnprobed
}

// TakeSnapshot returns the table's conclusions.
func (t *Table) TakeSnapshot() *Snapshot {
	snapshot := &Snapshot{Timing: t.timing, Self: t.self, Rows: make(map[clustermap.IncarnationID]Row, len(t.records)), Reach: t.reach.Reach}
	for member, record := range t.records {
		snapshot.Rows[member] = t.GetRow(record)
	}
	return snapshot
}
