package backendmodel

import (
	"bytes"
	"errors"
	"strings"
	"time"

	"tenure/internal/backend"
	"tenure/internal/simulation/simulator"
)

// Address is the name to pass to BlockLink to cut a process off from a FaultInjectingBackend.
const Address = "backend"

const (
	minLatency = 100 * time.Microsecond
	maxLatency = 2 * time.Millisecond
	// callTimeout is the longest duration of a failed call, as in the real client.
	callTimeout = 2 * time.Second
	// maxLandingDelay bounds how late an unacknowledged put appears, and how long a deleted key stays.
	maxLandingDelay = 8 * time.Second
)

// ErrInjected is the error of every failed call.
var ErrInjected = errors.New("injected backend failure")

// Faults holds the probabilities of a FaultInjectingBackend's misbehavior. With the
// zero value, calls are fast and succeed, and each key's visibility is stable.
type Faults struct {
	// FailureProbability is the probability that a call fails.
	FailureProbability float64
	// DelayProbability is the probability that a call takes up to MaxDelay longer.
	DelayProbability float64
	MaxDelay         time.Duration
	// MaxPublicationDelay bounds the extra duration of a put of a map, during which only some readers see it.
	MaxPublicationDelay time.Duration
	// FlickerProbability is the probability that an unacknowledged put appears and disappears.
	FlickerProbability float64
	// ReturnProbability is the probability that a deleted key returns, as after a duplicated put.
	ReturnProbability float64
}

// visibility decides the reads that the guarantee leaves open.
type visibility struct {
	// From changeAt on, the key is present unless it was deleted and does not
	// return. Before changeAt, the opposite holds.
	changeAt   time.Duration
	flickers   bool
	willReturn bool
	// remainingGetCount, if positive, makes the key present for that many more gets.
	remainingGetCount int
}

// FaultInjectingBackend is one backend shared by all processes.
type FaultInjectingBackend struct {
	*Ledger
	faults Faults
}

// NewFaultInjectingBackend returns an empty backend with no faults.
func NewFaultInjectingBackend(s *simulator.Simulator) *FaultInjectingBackend {
	return &FaultInjectingBackend{Ledger: newLedger(s)}
}

// SetFaults replaces the probabilities.
func (h *FaultInjectingBackend) SetFaults(faults Faults) { h.faults = faults }

// Connect returns process's client.
func (h *FaultInjectingBackend) Connect(process *simulator.Process) backend.Backend {
	return &faultInjectingClient{FaultInjectingBackend: h, process: process}
}

// isVisible decides whether a read that started at logical time start sees e.
func (h *FaultInjectingBackend) isVisible(e *entry, start uint64, operation Operation) bool {
	s := h.simulator
	switch {
	case e.isGuaranteed(start):
		return true
	case e.durableAt > start && !e.isDeleted:
		if s.DrawChance(0.5) {
			return true
		}
		if operation == OperationList {
			s.CountFault("backend list torn")
		}
		return false
	}
	if e.visibility.remainingGetCount > 0 {
		if operation == OperationGet {
			s.CountFault("backend unacknowledged put was read")
			e.visibility.remainingGetCount--
		}
		return true
	}
	isVisible := s.Now() >= e.visibility.changeAt
	if e.isDeleted && !e.visibility.willReturn {
		isVisible = !isVisible
	}
	if e.visibility.flickers && h.faults.FlickerProbability > 0 && s.DrawChance(0.5) {
		s.CountFault("backend key flickered")
		isVisible = !isVisible
	}
	if isVisible && e.isDeleted {
		s.CountFault("backend deleted key returned")
	}
	return isVisible
}

type faultInjectingClient struct {
	*FaultInjectingBackend
	process *simulator.Process
}

// waitForDelivery spends the time of one message between the client and the backend.
func (c *faultInjectingClient) waitForDelivery(source, destination string) error {
	s := c.simulator
	if s.DrawChance(c.faults.FailureProbability / 2) {
		s.CountFault("backend call failed")
		c.process.Sleep(minLatency + s.DrawSkewedDuration(callTimeout))
		return ErrInjected
	}
	if !s.WaitUntil(callTimeout, func() bool { return !s.IsLinkBlocked(source, destination) }) {
		s.CountFault("backend call timed out in a partition")
		return ErrInjected
	}
	latency := s.DrawDuration(minLatency, maxLatency)/2 + s.DrawLinkDelay(source, destination)
	if s.DrawChance(c.faults.DelayProbability / 2) {
		s.CountFault("backend call delayed")
		latency += s.DrawSkewedDuration(c.faults.MaxDelay)
	}
	c.process.Sleep(latency)
	return nil
}

// runCall calls execute between the request and the reply, unless the request fails.
func (c *faultInjectingClient) runCall(execute func()) error {
	if err := c.waitForDelivery(c.process.GetName(), Address); err != nil {
		return err
	}
	execute()
	return c.waitForDelivery(Address, c.process.GetName())
}

func (c *faultInjectingClient) Put(partition backend.Partition, key string, value []byte) error {
	s := c.simulator
	e, isFirst := c.startPut(Call{c.process, OperationPut, partition, key}, value)
	if isFirst {
		e.visibility.flickers = s.DrawChance(c.faults.FlickerProbability)
		e.visibility.changeAt = s.Now() + []time.Duration{0, s.DrawSkewedDuration(maxLandingDelay), time.Hour}[s.GetRandom().IntN(3)]
		if s.DrawChance(c.faults.FlickerProbability / 2) {
			e.visibility = visibility{changeAt: s.Now() + time.Hour, remainingGetCount: 1 + s.GetRandom().IntN(6)}
		}
	}
	if c.faults.MaxPublicationDelay > 0 && strings.HasPrefix(key, "map/") {
		s.CountFault("backend map publication delayed")
		e.visibility = visibility{flickers: true}
		c.process.Sleep(s.DrawDuration(0, c.faults.MaxPublicationDelay))
	}
	// The key becomes durable only as the call returns, which is the latest that the contract allows.
	if err := c.runCall(func() {}); err != nil {
		if e.durableAt == 0 && e.visibility.changeAt > s.Now() && e.visibility.changeAt < s.Now()+maxLandingDelay {
			s.CountFault("backend put landed late")
		}
		return err
	}
	c.markDurable(e)
	return nil
}

func (c *faultInjectingClient) Get(partition backend.Partition, key string, options backend.GetOptions) (value []byte, found bool, err error) {
	state, start := c.startCall(Call{c.process, OperationGet, partition, key})
	err = c.runCall(func() {
		if e := state.byKey[key]; e != nil && c.isVisible(e, start, OperationGet) {
			value, found = bytes.Clone(options.ClipValue(e.value)), true
		}
	})
	if err != nil {
		return nil, false, err
	}
	return value, found, nil
}

func (c *faultInjectingClient) Delete(partition backend.Partition, keys ...string) error {
	s := c.simulator
	state, deleted := c.startDelete(c.process, partition, keys)
	for _, e := range deleted {
		e.visibility = visibility{changeAt: s.Now()}
		if !s.DrawChance(c.faults.ReturnProbability) {
			state.removeListed(e.key)
			continue
		}
		e.visibility = visibility{
			changeAt:   s.Now() + s.DrawSkewedDuration(maxLandingDelay),
			flickers:   s.DrawChance(c.faults.FlickerProbability),
			willReturn: s.DrawChance(0.5),
		}
	}
	return c.runCall(func() {})
}

func (c *faultInjectingClient) List(partition backend.Partition, prefix, after string, limit int) (keys []string, err error) {
	state, start := c.startCall(Call{c.process, OperationList, partition, prefix})
	err = c.runCall(func() {
		for e := range state.scanListed(prefix, after) {
			if len(keys) == limit {
				break
			}
			if c.isVisible(e, start, OperationList) {
				keys = append(keys, e.key)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return keys, nil
}
