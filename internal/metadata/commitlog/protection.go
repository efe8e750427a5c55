package commitlog

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/logwitness"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
)

// This file holds back the answers of a batch until it is protected against a rollback of the backend (R35).
// Most batches are copied to the log witnesses beside their put. The others need a round of the cluster witnesses after it.
// A busy log runs its routine rounds before any batch depends on them, so that no answer waits for one: see rounds.go.

const (
	// maxUnobservedAge bounds the time for which a log holds segments of its witnesses' journals while no new map causes a round.
	maxUnobservedAge = 3 * time.Second
	// entryOverheadBytes is about what a header without a table adds to a copy.
	entryOverheadBytes = 256
)

// protection is guarded by Log.mutex. Invariant: observed <= protected <= Log.writtenPrefix, and observed <= attempted.
type protection struct {
	// observed is the last batch whose put a successful round has followed, observedMapVersion the map at its start, and observedTime its end.
	observed           uint64
	observedMapVersion clustermap.Version
	observedTime       time.Duration
	// attempted is the last batch whose put a round has followed that has succeeded, or after which answers may go out unprotected.
	attempted uint64
	// protected is the highest n such that each of the batches 1..n is put, and is observed or copied.
	protected uint64
	// The headers from selectionSequence on name selection, which may be nil.
	selection         *logwitness.Selection
	selectionSequence uint64
	// indexSequence is the last batch with a checkpoint whose index no earlier round had observed.
	indexSequence uint64
	// sentSequence is the last batch whose copy was sent, to sentSelection.
	sentSelection *logwitness.Selection
	sentSequence  uint64
	// sentBytes is the size of all copies. observedBytes is its value at the start of the last successful round.
	sentBytes, observedBytes int
	// busyUntil is busyDuration after the last batch with records.
	busyUntil time.Duration
	// isRenewing is set while a task is in renewObservation.
	isRenewing bool
	// isRunning is set while a task is in runRounds, where copyEnded wakes it.
	isRunning bool
	copyEnded sched.Signal
}

// copyState is the progress of the copy of one batch.
type copyState uint8

const (
	copyAbsent  copyState = iota // It was not sent, or has failed.
	copyPending                  // It is synced or has failed within a bounded time.
	copySynced
)

// planCopy names in batchHeader each list that may hold unobserved copies. It returns the request of the batch's own copy, or nil.
// selection may be nil. It requires l.mutex.
func (l *Log) planCopy(closed *pendingBatch, batchHeader *header, selection *logwitness.Selection) *logwitness.AppendRequest {
	p, witnesses := &l.protection, l.options.LogWitnesses
	isEmpty, hasCopies := len(closed.records) == 0 && l.tableSequence != batchHeader.Sequence, p.sentSequence > p.observed
	closed.needsProtection = l.options.RecordCommit != nil && (!isEmpty || hasCopies)
	if witnesses == nil {
		return nil
	}
	if len(closed.records) > 0 {
		p.busyUntil = l.runtime.Now() + busyDuration
	}
	// A seal puts a copy into a backend that holds only what is observed. So that must include the maps and the indexes to which the batch refers.
	mapVersion := witnesses.Watcher.GetMap().Version
	mayCopy := mapVersion <= p.observedMapVersion && p.indexSequence <= p.observed && p.protected >= l.released &&
		len(closed.records) <= witnesses.GetMaxBatchBytes() && p.sentBytes-p.observedBytes < witnesses.GetMaxUnobservedBytes() &&
		l.runtime.Now()-p.observedTime < maxUnobservedAge
	if isEmpty && !mayCopy { // The log stops using its witnesses until it has a decision, so an idle one costs them nothing.
		selection = nil
	}
	if selection != p.selection {
		p.selection, p.selectionSequence = selection, batchHeader.Sequence
	}
	if hasCopies && p.sentSelection != selection {
		batchHeader.Witnesses = append(batchHeader.Witnesses, p.sentSelection.List)
	}
	if selection == nil {
		return nil
	}
	batchHeader.Witnesses = append(batchHeader.Witnesses, selection.List)
	if !mayCopy || p.selectionSequence > p.observed { // A seal finds the list only in a batch that the backend has kept.
		return nil
	}
	closed.copyState, closed.needsProtection = copyPending, true
	p.sentSelection, p.sentSequence, p.sentBytes = selection, batchHeader.Sequence, p.sentBytes+len(closed.records)+entryOverheadBytes
	if !isEmpty {
		l.startRenewalOfObservation()
	}
	return &logwitness.AppendRequest{Incarnation: l.incarnation, MapVersion: mapVersion, Sequence: batchHeader.Sequence, Observed: p.observed}
}

// sendCopy precedes the put of closed, whose encoding is value. It returns the delay after which the copy is late.
func (l *Log) sendCopy(closed *pendingBatch, selection *logwitness.Selection, request *logwitness.AppendRequest, value []byte) time.Duration {
	request.Data = buffer.Wrap(value)
	return l.options.LogWitnesses.SendCopy(selection, request, func(isCopied bool) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if closed.copyState = copyAbsent; isCopied {
			closed.copyState = copySynced
		}
		l.releaseBatches()
		l.protection.copyEnded.Notify()
	})
}

// isAwaitingCopy reports whether a pending copy would protect first, the first unreleased batch. It requires l.mutex.
func (l *Log) isAwaitingCopy(first *pendingBatch) bool {
	return first.copyState == copyPending && l.protection.protected == l.released
}

// releaseBatches passes on the waiters of each written batch that is protected, or is attempted and has no pending copy. Their fence get starts
// only then (R4): an earlier one would miss a rollback and a seal in between, of which the witnesses could warn nobody. It requires l.mutex.
func (l *Log) releaseBatches() {
	p, remaining := &l.protection, l.pending
	for l.released < l.writtenPrefix {
		first, sequence := remaining[0], l.released+1
		if first.copyState == copySynced && p.protected == l.released {
			p.protected = sequence
		}
		if sequence > p.protected && first.needsProtection {
			if sequence > p.attempted || l.isAwaitingCopy(first) {
				break
			}
			l.statistics.UnprotectedCount += uint64(len(first.waiters))
		}
		l.released, remaining, l.unchecked = sequence, remaining[1:], append(l.unchecked, first.waiters...)
		if clear(first.waiters); cap(first.records) <= maxSpareBytes {
			*l.spare = pendingBatch{records: first.records[:0], waiters: first.waiters[:0]}
		}
	}
	l.pending = slices.Delete(l.pending, 0, len(l.pending)-len(remaining)) // A long wait for the witnesses releases many batches at once.
	l.startChecker()
}
