package liveness

import "time"

const (
	// suspicionTickCount is the age of a lease, in ticks, from which a takeover is prepared. A member renews its lease once per tick.
	suspicionTickCount = 3
	// extensionIntervalLeaseCount is the time, in leases, for which a member whose batch has needed an extension gets no other.
	// Otherwise one whose every put takes longer than the lease would keep its shards, and each write would wait for two such puts.
	extensionIntervalLeaseCount = 3
)

// leaseEvidence is what the lists of a member's log have shown.
type leaseEvidence struct {
	// sequence is the highest batch that a list has shown, and age is Row.LeaseAge.
	sequence uint64
	age      time.Duration
	// extension is the time since that batch that age omits. It grows only from extensibleAt on.
	extension, extensibleAt time.Duration
	// isListed is set if the latest list, which ended at listedAt, succeeded.
	isListing, isListed bool
	listedAt            time.Duration
	// listStartedAt is when the latest list started, and listDuration how long the last finished one took.
	listStartedAt, listDuration time.Duration
	// lateAt is when the member last had no batch, or an age of suspicionTickCount ticks.
	lateAt time.Duration
	// isSuspected is set while the member has neither renewed its lease nor answered a probe for suspicionTickCount ticks.
	isSuspected bool
}

// getAgeOfTicks returns the age that a lease has after tickCount lists. Those are one tick apart, give or take their latency.
func (t *Table) getAgeOfTicks(tickCount time.Duration) time.Duration {
	return tickCount*t.timing.GetTick() - t.timing.GetTick()/4
}

// StartList reports whether the caller must list the log of record's member, and then call RecordList.
func (t *Table) StartList(now time.Duration, record *Record) bool {
	if record.lease.isListing {
		return false
	}
	record.lease.isListing, record.lease.listStartedAt = true, now
	return true
}

// RecordList updates the age of a lease from one list of the member's log, whose highest batch is sequence.
//
// The age grows by the time between two successful lists, and by at most two ticks, so a pause of this process or a
// failed list does not count. It stays 0 while no log grows, this process's included, since the backend is then at fault.
func (t *Table) RecordList(now time.Duration, record *Record, sequence uint64, err error) {
	lease, tick := &record.lease, t.timing.GetTick()
	lease.listDuration = now - lease.listStartedAt
	// A backend that is slow for this process delays the member's renewals and probe answers too.
	backendDelay := max(0, lease.listDuration-tick/4)
	if err == nil && lease.isListed {
		elapsed := min(now-lease.listedAt-backendDelay, 2*tick)
		t.applyListToStalls(now, record, elapsed, sequence > lease.sequence)
		if lease.age >= t.getAgeOfTicks(suspicionTickCount) && record.probes.activeAt > lease.listedAt && now >= lease.extensibleAt {
			elapsed /= 2 // The member runs, and its small calls reach the backend, so a large batch may be crossing a slow link.
			lease.extension += elapsed
		}
		lease.age += elapsed
	}
	if err == nil {
		t.applyListToSilence(now, record, sequence > lease.sequence)
	}
	if err == nil && sequence > lease.sequence {
		t.recordRenewal(now, record, sequence, backendDelay)
	} else {
		record.probes.unheardScore = max(0, record.probes.unheardScore-1)
	}
	if isMember := t.records[t.self] != nil; isMember && now-t.renewedAt > t.timing.Lease/2 {
		lease.age, lease.extension, record.stalls = 0, 0, stallEvidence{}
	}
	lease.isListing, lease.isListed, lease.listedAt = false, err == nil, now
	suspicionAge := t.getAgeOfTicks(suspicionTickCount)
	lease.isSuspected = min(lease.age, now-record.probes.activeAt) >= suspicionAge
	if lease.sequence == 0 || lease.age >= suspicionAge {
		lease.lateAt = now
	}
	t.applyRefusal(record)
	if state := t.getState(record); state >= StateStopped && state <= StateExpired {
		t.probationNames[record.Member.Name] = true
	} else if !state.IsFailed() && now-lease.lateAt >= t.timing.Lease {
		delete(t.probationNames, record.Member.Name)
	}
}

// recordRenewal follows the first list that shows the batch sequence.
func (t *Table) recordRenewal(now time.Duration, record *Record, sequence uint64, backendDelay time.Duration) {
	lease := &record.lease
	if lease.sequence != 0 {
		t.renewedAt = now
		record.probes.unheardScore = min(record.probes.unheardScore+renewalScore, maxUnheardScore)
	}
	if lease.extension > 0 && lease.age+lease.extension >= t.getAgeOfTicks(ticksPerLease) {
		lease.extensibleAt = now + extensionIntervalLeaseCount*t.timing.Lease
	}
	lease.sequence, lease.extension, lease.age = sequence, 0, max(0, lease.age-t.getRenewalCredit(now, record, backendDelay))
}

// getRenewalCredit returns by how much a new batch lowers the age of a lease.
// It does not prove that the member runs, since the put of a dead process can land late.
func (t *Table) getRenewalCredit(now time.Duration, record *Record, backendDelay time.Duration) time.Duration {
	switch probes := &record.probes; {
	case probes.cutOffAt > probes.activeAt && t.isRecent(now, probes.cutOffAt):
		return 0 // The member has answered that it cannot reach a backend that answers this process quickly.
	case t.isRecent(now, probes.activeAt) || backendDelay > 0 || t.wasStalled(now):
		return record.lease.age
	}
	return t.timing.GetTick() * 3 / 2 // That sustains a member that renews once per tick.
}
