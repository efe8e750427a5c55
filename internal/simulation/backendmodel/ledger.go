// Package backendmodel is the backend contract in executable form. FaultInjectingBackend does
// everything that the contract allows. Monitor verifies that another backend
// does nothing else. Both fail the simulation if a caller breaks R1.
package backendmodel

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"tenure/internal/backend"
	"tenure/internal/simulation/simulator"
)

// Call describes a backend call that is about to start.
type Call struct {
	Process   *simulator.Process
	Operation Operation
	Partition backend.Partition
	// Key is the key, the first of the deleted keys, or the prefix of a list.
	Key string
}

// Operation names one of the four calls.
type Operation string

// The operations.
const (
	OperationPut    Operation = "put"
	OperationGet    Operation = "get"
	OperationDelete Operation = "delete"
	OperationList   Operation = "list"
)

// entry is the history of one key since its first put started.
type entry struct {
	key   string
	value []byte
	// durableAt is the logical time at which a put first succeeded, or 0.
	durableAt uint64
	// isDeleted is set when the first delete starts.
	isDeleted bool
	// isRolledBack is set from RollBack until the next put, which may have another value.
	isRolledBack bool
	// visibility is used only by FaultInjectingBackend.
	visibility visibility
}

// isGuaranteed reports whether a read that started at logical time start must see the key.
func (e *entry) isGuaranteed(start uint64) bool {
	return e.durableAt != 0 && e.durableAt < start && !e.isDeleted
}

type partitionState struct {
	byKey map[string]*entry
	// listed holds the entries that a list may have to return, in descending order
	// of key, because new keys usually sort first.
	listed []*entry
}

func (p *partitionState) findListed(key string) (int, bool) {
	return slices.BinarySearchFunc(p.listed, key, func(e *entry, key string) int { return cmp.Compare(key, e.key) })
}

func (p *partitionState) removeListed(key string) {
	if index, found := p.findListed(key); found {
		p.listed = slices.Delete(p.listed, index, index+1)
	}
}

// scanListed yields, in ascending order, the entries with prefix that are greater than after.
func (p *partitionState) scanListed(prefix, after string) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		index, found := p.findListed(max(prefix, after))
		if found && prefix > after {
			index++
		}
		for _, e := range slices.Backward(p.listed[:index]) {
			if !strings.HasPrefix(e.key, prefix) || !yield(e) {
				return
			}
		}
	}
}

// Ledger records every put and delete of every process.
type Ledger struct {
	simulator   *simulator.Simulator
	partitions  map[backend.Partition]*partitionState
	logicalTime uint64
	observer    func(Call)
}

func newLedger(s *simulator.Simulator) *Ledger {
	return &Ledger{simulator: s, partitions: map[backend.Partition]*partitionState{}}
}

// SetCallObserver registers a function that sees each call, so that a fault can
// be injected at a chosen protocol step. observer runs in the caller's task.
func (l *Ledger) SetCallObserver(observer func(Call)) { l.observer = observer }

// startCall returns the call's partition and its logical start time.
func (l *Ledger) startCall(call Call) (*partitionState, uint64) {
	if l.observer != nil {
		l.observer(call)
	}
	if call.Process.IsCrashed() || call.Process.IsPaused() {
		call.Process.Sleep(0)
	}
	if l.partitions[call.Partition] == nil {
		l.partitions[call.Partition] = &partitionState{byKey: map[string]*entry{}}
	}
	l.logicalTime++
	return l.partitions[call.Partition], l.logicalTime
}

// startPut checks R1, and reports whether this is the key's first put.
func (l *Ledger) startPut(call Call, value []byte) (e *entry, isFirst bool) {
	state, _ := l.startCall(call)
	if e = state.byKey[call.Key]; e != nil {
		if e.isRolledBack {
			e.value, e.isRolledBack = bytes.Clone(value), false
		}
		if !bytes.Equal(e.value, value) {
			l.simulator.Fail(fmt.Errorf("R1: process %q put a second value to partition=%q key=%q", call.Process.GetName(), call.Partition.Name, call.Key))
		}
		return e, false
	}
	if len(value) > backend.MaxValueBytes {
		l.simulator.Fail(fmt.Errorf("the value of key=%q has %d bytes, more than MaxValueBytes", call.Key, len(value)))
	}
	e = &entry{key: call.Key, value: bytes.Clone(value)}
	state.byKey[call.Key] = e
	index, _ := state.findListed(call.Key)
	state.listed = slices.Insert(state.listed, index, e)
	return e, true
}

func (l *Ledger) markDurable(e *entry) {
	if e.durableAt == 0 {
		l.logicalTime++
		e.durableAt = l.logicalTime
	}
}

// startDelete returns the entries that no earlier delete has named.
func (l *Ledger) startDelete(process *simulator.Process, partition backend.Partition, keys []string) (state *partitionState, deleted []*entry) {
	if len(keys) == 0 {
		return nil, nil
	}
	state, _ = l.startCall(Call{process, OperationDelete, partition, keys[0]})
	for _, key := range keys {
		if key == "fence" || strings.HasPrefix(key, "ballot/") {
			l.simulator.Fail(fmt.Errorf("R6, R12: process %q deleted the permanent key=%q in partition=%q", process.GetName(), key, partition.Name))
		}
		if e := state.byKey[key]; e != nil && !e.isDeleted {
			e.isDeleted = true
			deleted = append(deleted, e)
		}
	}
	return state, deleted
}

// GuaranteedView reads, without blocking, only the keys that the contract guarantees now.
type GuaranteedView struct {
	// Backend is nil: a view supports only Get.
	backend.Backend
	ledger *Ledger
}

// GetGuaranteedView returns the worst case of what a successor could read.
func (l *Ledger) GetGuaranteedView() GuaranteedView { return GuaranteedView{ledger: l} }

func (v GuaranteedView) findEntry(partition backend.Partition, key string) *entry {
	if state := v.ledger.partitions[partition]; state != nil {
		return state.byKey[key]
	}
	return nil
}

// Get implements backend.Backend.
func (v GuaranteedView) Get(partition backend.Partition, key string, options backend.GetOptions) ([]byte, bool, error) {
	if e := v.findEntry(partition, key); e != nil && e.isGuaranteed(v.ledger.logicalTime+1) {
		return options.ClipValue(e.value), true, nil
	}
	return nil, false, nil
}
