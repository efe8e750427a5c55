package history

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// version identifies a key's state: absent, or the content of one put.
type version int32

const (
	versionAbsent version = 0
	// versionNeverWritten stands for an If-Match value that no put produced.
	versionNeverWritten version = -1
	// versionAmbiguous stands for an ETag that several writes may have produced.
	versionAmbiguous version = -2
)

const never = time.Duration(math.MaxInt64)

// guard is a predicate on the state at an event's linearization point.
type guard uint8

const (
	guardAny guard = iota
	guardAbsent
	guardPresent
	guardEqual
	guardDifferent
	guardCount
)

// event is a request in the form that the model checks.
type event struct {
	start, end time.Duration
	guard      guard
	// operand is the version that guardEqual and guardDifferent compare with.
	operand version
	isWrite bool
	written version
	// isOptional marks a write that may have been refused, or may never take effect.
	isOptional bool
	// rank, unless 0, is the 1-based order among the segment's reads with this guard.
	rank    int32
	attempt *Operation
}

func (e *event) isSatisfiedBy(state version) bool {
	switch e.guard {
	case guardAbsent:
		return state == versionAbsent
	case guardPresent:
		return state != versionAbsent
	case guardEqual:
		return state == e.operand
	case guardDifferent:
		return state != e.operand
	default:
		return true
	}
}

// buildEvents returns one event for each request. It reports a violation for a
// response that is wrong in every order.
func (k *keyHistory) buildEvents(requests []request) (events []event, isValid bool) {
	table, isValid := k.buildVersionTable(requests)
	if !isValid || !k.resolvePredecessors(table, requests) {
		return nil, false
	}
	events = make([]event, len(requests))
	for index, request := range requests {
		attempt, e := request.attempt, &events[index]
		*e = event{start: request.start, end: attempt.End, attempt: attempt}
		isMatch := attempt.Kind == KindPutIfMatch || attempt.Kind == KindDeleteIfMatch
		if isMatch {
			e.guard, e.operand = guardEqual, cmp.Or(table.byETag[attempt.IfMatch], versionNeverWritten)
		}
		switch outcome := attempt.Outcome; {
		case attempt.Kind == KindPatch:
			if !k.initializePatch(e, table, version(index+1)) {
				return nil, false
			}
		case outcome == OutcomeNotFound && (isMatch || attempt.Kind == KindSelfCopy || !attempt.Kind.IsWrite()):
			e.guard = guardAbsent
		case outcome == OutcomePreconditionFailed && isMatch && table.mayHaveChangedETag(e.operand):
			e.guard, e.operand = guardDifferent, versionNeverWritten
		case outcome == OutcomePreconditionFailed && isMatch:
			e.guard = guardDifferent
		case outcome == OutcomePreconditionFailed && attempt.Kind == KindPutIfAbsent:
			e.guard = guardPresent
		case outcome != OutcomeSuccess && outcome != OutcomeUnknown:
			k.addViolation(PromiseTotalOrder, "the outcome is impossible for the operation", attempt)
			return nil, false
		case attempt.Kind == KindSelfCopy && outcome == OutcomeUnknown:
		case attempt.Kind.IsWrite() && attempt.Kind != KindSelfCopy:
			e.initializeWrite(version(index + 1))
		default:
			e.guard, e.operand = guardEqual, table.byETag[attempt.ETag]
			if e.operand == versionAbsent || attempt.Kind == KindGet && table.byContent[attempt.Content] != e.operand {
				k.addViolation(PromiseFreshReads, "a read returned an ETag or a body that no accepted put wrote", attempt)
				return nil, false
			}
		}
		if e.guard == guardEqual && e.operand == versionAmbiguous {
			e.guard = guardPresent
		}
	}
	return events, k.applyObservations(events)
}

func (e *event) initializeWrite(written version) {
	e.isWrite = true
	if e.attempt.Kind.isPut() {
		e.written = written
	}
	if e.attempt.Kind == KindPutIfAbsent {
		e.guard = guardAbsent
	}
	if e.attempt.Outcome == OutcomeUnknown {
		e.isOptional, e.end = true, never
	}
}

// applyObservations uses the fact that a put took effect before any event that
// observed its version ended. That also settles an unknown put's outcome.
func (k *keyHistory) applyObservations(events []event) (isValid bool) {
	for index := range events {
		for observer := &events[index]; observer.guard == guardEqual && observer.operand > 0 && !observer.isOptional; {
			put := &events[observer.operand-1]
			if observer.end >= put.end {
				break
			}
			if observer.end < put.start {
				k.addViolation(PromiseFreshReads, "a version was observed before its put started", observer.attempt, put.attempt)
				return false
			}
			put.end, put.isOptional = observer.end, false
			observer = put
		}
	}
	return true
}

// reduceEvents drops the events that others imply. The result, in order of
// start, is linearizable exactly if events is. It relies on a version being
// current during one contiguous interval.
func reduceEvents(events []event) []event {
	type summary struct {
		lastRead, firstRefusal *event
		isReplaced             bool
	}
	summaries := make([]summary, len(events)+1)
	var reduced []event
	for index := range events {
		e := &events[index]
		if e.operand <= 0 || e.guard != guardEqual && e.guard != guardDifferent {
			if e.guard != guardDifferent && (e.guard != guardEqual || !e.isOptional) {
				reduced = append(reduced, *e)
			}
			continue
		}
		switch s := &summaries[e.operand]; {
		case e.isWrite:
			s.isReplaced = s.isReplaced || !e.isOptional
			reduced = append(reduced, *e)
		case e.guard == guardEqual:
			if s.lastRead == nil || e.start > s.lastRead.start {
				s.lastRead = e
			}
		case events[e.operand-1].end >= e.start:
			reduced = append(reduced, *e)
		case s.firstRefusal == nil || e.end < s.firstRefusal.end:
			s.firstRefusal = e
		}
	}
	for operand, s := range summaries {
		if read := s.lastRead; read != nil {
			// The version is current from the end of its put until its last read starts.
			reduced = append(reduced, *read)
			reduced[len(reduced)-1].end = max(read.start, events[operand-1].end)
		}
		if refusal := s.firstRefusal; refusal != nil {
			// The version was replaced by the time that the first refusal ended.
			reduced = append(reduced, *refusal)
			reduced[len(reduced)-1].start = refusal.end
		}
	}
	reduced = slices.DeleteFunc(reduced, func(e event) bool {
		return e.isOptional && e.guard == guardEqual && summaries[e.operand].isReplaced
	})
	slices.SortStableFunc(reduced, func(left, right event) int {
		return cmp.Or(cmp.Compare(left.start, right.start), cmp.Compare(right.end, left.end))
	})
	return dropEnclosingReads(reduced)
}

// dropEnclosingReads drops each read of presence or absence whose interval
// encloses an event that proves the same fact. Those that remain end in the
// order in which they start.
func dropEnclosingReads(events []event) []event {
	earliestEnd := [guardCount]time.Duration{guardAbsent: never, guardPresent: never}
	keptIndex := len(events)
	for _, e := range slices.Backward(events) {
		if e.isPresenceRead() && earliestEnd[e.guard] <= e.end {
			continue
		}
		keptIndex--
		events[keptIndex] = e
		if e.isOptional {
			continue
		}
		if e.guard == guardAbsent || e.isWrite && e.written == versionAbsent {
			earliestEnd[guardAbsent] = min(earliestEnd[guardAbsent], e.end)
		}
		if e.guard == guardPresent || e.guard == guardEqual || e.written != versionAbsent {
			earliestEnd[guardPresent] = min(earliestEnd[guardPresent], e.end)
		}
	}
	return events[keptIndex:]
}

func (e *event) isPresenceRead() bool {
	return !e.isWrite && (e.guard == guardAbsent || e.guard == guardPresent)
}
