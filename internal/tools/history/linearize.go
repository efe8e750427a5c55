package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// minSegmentLength is the number of events after which a key's history is cut
	// at the next opportunity. Porcupine needs memory quadratic in the length.
	minSegmentLength = 1000
	maxEvidenceCount = 24
)

// segment is a run of definite events that overlaps no other, and starts in a known state.
type segment struct {
	initial version
	events  []event
}

// modelState is the key's version, and the rank of the last read of presence and of absence.
type modelState struct {
	current                 version
	presentRank, absentRank int32
}

func applyEvent(state modelState, e *event) (bool, modelState) {
	if !e.isSatisfiedBy(state.current) {
		return e.isOptional, state
	}
	// Equal reads that start and end in the same order can take effect in that
	// order. Requiring it makes the search linear in their number, not exponential.
	switch {
	case e.isWrite:
		state.current = e.written
	case e.rank != 0 && e.guard == guardPresent:
		state.presentRank++
		return state.presentRank == e.rank, state
	case e.rank != 0:
		state.absentRank++
		return state.absentRank == e.rank, state
	}
	return true, state
}

func (k *keyHistory) checkLinearizability(events []event, timeout time.Duration) {
	if !k.checkWinners(events) {
		return
	}
	var definite, optional []event
	for _, e := range reduceEvents(events) {
		if e.isOptional {
			optional = append(optional, e)
		} else {
			definite = append(definite, e)
		}
	}
	for _, part := range splitIntoSegments(definite) {
		switch part.search(optional, timeout) {
		case porcupine.Illegal:
			k.reportIllegalSegment(part, optional, timeout)
			return
		case porcupine.Unknown:
			k.addViolation(Inconclusive, fmt.Sprintf("the search of %d events from %v timed out after %v; use fewer concurrent unconditional writers for each key",
				len(part.events), part.events[0].start, timeout))
			return
		case porcupine.Ok:
		}
	}
}

// checkWinners finds the violations of P2 that need no search.
func (k *keyHistory) checkWinners(events []event) (isValid bool) {
	hasDelete := slices.ContainsFunc(events, func(e event) bool { return e.isWrite && e.written == versionAbsent })
	winners := map[string]*Operation{}
	for _, e := range events {
		if !e.isWrite || e.isOptional || e.guard == guardAny || e.guard == guardAbsent && hasDelete || e.attempt.Kind == KindPatch && e.attempt.IfMatch == "" {
			continue
		}
		ifMatch := e.attempt.IfMatch
		if e.guard == guardAbsent {
			ifMatch = ""
		}
		if other := winners[ifMatch]; other != nil {
			k.addViolation(PromiseTotalOrder, "two conditional writes succeeded against the same state", other, e.attempt)
			return false
		}
		winners[ifMatch] = e.attempt
	}
	return true
}

func splitIntoSegments(events []event) []segment {
	var segments []segment
	initial, current, isKnown := versionAbsent, versionAbsent, true
	lastEnd, lastWriteEnd, firstIndex := -never, -never, 0
	for index, e := range events {
		if index-firstIndex >= minSegmentLength && isKnown && e.start > lastEnd {
			segments = append(segments, segment{initial: initial, events: events[firstIndex:index]})
			initial, firstIndex = current, index
		}
		followsAllWrites := e.start > lastWriteEnd
		switch {
		case e.isWrite:
			current, isKnown, lastWriteEnd = e.written, followsAllWrites, max(lastWriteEnd, e.end)
		case followsAllWrites && e.guard == guardEqual:
			current, isKnown = e.operand, true
		case followsAllWrites && e.guard == guardAbsent:
			current, isKnown = versionAbsent, true
		}
		lastEnd = max(lastEnd, e.end)
	}
	return append(segments, segment{initial: initial, events: events[firstIndex:]})
}

// search first assumes that no optional write took effect, which is usual and
// cheap. An optional write is offered to every segment that it could affect.
func (s segment) search(optional []event, timeout time.Duration) porcupine.CheckResult {
	var operations []porcupine.Operation
	var ranks [guardCount]int32
	lastEnd := -never
	addOperation := func(e event) {
		if e.isPresenceRead() {
			ranks[e.guard]++
			e.rank = ranks[e.guard]
		}
		operations = append(operations, porcupine.Operation{Input: &e, Call: int64(e.start), Return: int64(e.end)})
	}
	for _, e := range s.events {
		addOperation(e)
		lastEnd = max(lastEnd, e.end)
	}
	model := porcupine.Model{
		Init: func() any { return modelState{current: s.initial} },
		Step: func(state, input, _ any) (bool, any) { return applyEvent(state.(modelState), input.(*event)) },
	}
	result := porcupine.CheckOperationsTimeout(model, operations, timeout)
	if result == porcupine.Ok || len(optional) == 0 {
		return result
	}
	for _, e := range optional {
		if e.start <= lastEnd {
			addOperation(e)
		}
	}
	return porcupine.CheckOperationsTimeout(model, operations, timeout)
}

// reportIllegalSegment bisects for the first event that no order can explain.
func (k *keyHistory) reportIllegalSegment(part segment, optional []event, timeout time.Duration) {
	byEnd := slices.SortedStableFunc(slices.Values(part.events), func(left, right event) int { return cmp.Compare(left.end, right.end) })
	index, _ := slices.BinarySearchFunc(byEnd, 0, func(last event, _ int) int {
		prefix, pending := segment{initial: part.initial}, slices.Clone(optional)
		for _, e := range part.events {
			if e.end <= last.end {
				prefix.events = append(prefix.events, e)
			} else if e.isWrite {
				e.isOptional, e.end = true, never
				pending = append(pending, e)
			}
		}
		if prefix.search(pending, timeout) == porcupine.Illegal {
			return 1
		}
		return -1
	})
	index = min(index, len(byEnd)-1)
	culprit := byEnd[index]
	promise, description := PromiseFreshReads, "no order of the operations explains: "
	switch {
	case culprit.attempt.Kind.IsWrite():
		promise = PromiseTotalOrder
	case culprit.guard == guardAbsent && !isPresentAgain(byEnd[index+1:]):
		promise, description = PromiseDurability, "an acknowledged write is missing from: "
	}
	var evidence []*Operation
	for _, e := range byEnd[max(0, index+1-maxEvidenceCount) : index+1] {
		evidence = append(evidence, e.attempt)
	}
	slices.SortStableFunc(evidence, func(left, right *Operation) int { return cmp.Compare(left.Start, right.Start) })
	k.addViolation(promise, description+culprit.attempt.String(), evidence...)
}

// isPresentAgain reports whether the first of later shows the key present, in which case it was hidden and not lost.
func isPresentAgain(later []event) bool {
	index := slices.IndexFunc(later, func(e event) bool { return e.isWrite || e.guard != guardAbsent })
	return index >= 0 && (later[index].guard == guardEqual || later[index].guard == guardPresent)
}
