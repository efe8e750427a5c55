package client

import (
	"slices"
	"time"

	"tenure/internal/backend/backendrpc"
)

// This file passes a Client's observations to and from other processes (R32).

// refusalLifetime is how long GetRefusal reports a failed call. A process that depends on the replica set repeats it sooner.
const refusalLifetime = 10 * time.Second

// Refusal describes a replica that lacks writes which the Client has seen.
type Refusal struct {
	Set backendrpc.ReplicaSet
	// BootIDs is from the replica's reply.
	BootIDs backendrpc.BootIDs
	Err     error
}

// visitHistories calls visit with the mutex of each setHistory.
func (c *Client) visitHistories(visit func(h *setHistory)) {
	c.directory.mutex.Lock()
	histories := c.directory.histories
	c.directory.mutex.Unlock()
	for _, h := range histories {
		h.mutex.Lock()
		visit(h)
		h.mutex.Unlock()
	}
}

// adoptObservation withdraws the verification of each boot that may lack observation.
func (h *setHistory) adoptObservation(observation *backendrpc.Observation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.adopted, h.maxLossCount = backendrpc.AddObservation(h.adopted, *observation), max(h.maxLossCount, observation.LossCount)
	h.hasObservations.Store(true)
	for position := range h.verifiedBootIDs {
		if h.checkBootLocked(position, h.verifiedBootIDs[position].Load()) != nil {
			h.verifiedBootIDs[position].Store(0)
		}
	}
}

// ListObservations returns what the Client has seen or adopted.
func (c *Client) ListObservations() (observations []backendrpc.Observation) {
	c.visitHistories(func(h *setHistory) {
		merged := slices.Clone(h.adopted)
		for _, own := range h.own {
			merged = backendrpc.AddObservation(merged, own)
		}
		observations = append(observations, merged...)
	})
	return observations
}

// ListOwnObservations returns what the Client has seen itself.
func (c *Client) ListOwnObservations() (observations []backendrpc.Observation) {
	c.visitHistories(func(h *setHistory) { observations = append(observations, h.own...) })
	return observations
}

// AdoptObservations makes the Client refuse replicas that lack what another process has seen, unless that loss has been accepted.
func (c *Client) AdoptObservations(observations []backendrpc.Observation) {
	for _, observation := range observations {
		if !observation.IsValid() {
			continue
		}
		c.directory.mutex.Lock()
		h := c.directory.getHistoryLocked(observation.Set)
		c.directory.mutex.Unlock()
		h.adoptObservation(&observation)
	}
}

// ForgetObservations lets the Client follow any history. The process must not have acted on what it has read, or must check that by other means.
func (c *Client) ForgetObservations() {
	c.visitHistories(func(h *setHistory) {
		h.own, h.adopted, h.maxLossCount, h.lastRefusal, h.lastQuorumBootIDs = nil, nil, 0, nil, backendrpc.BootIDs{}
	})
}

// SetPublisher sets a function that stores ListObservations on other machines, adopts theirs, and blocks for a bounded time. It runs before the lineage of a new boot is checked.
// A call also runs it before it returns the first quorum of new boots beside an excluded replica. While it returns false, the next call does so too.
func (c *Client) SetPublisher(publish func() bool) { c.publishObservations.Store(&publish) }

// GetRefusal returns a Refusal that has recently failed a call, or nil. It never blocks.
func (c *Client) GetRefusal() (found *Refusal) {
	now := c.endpoint.Runtime.Now()
	c.visitHistories(func(h *setHistory) {
		if h.lastRefusal != nil && now-h.refusalTime < refusalLifetime {
			found = &Refusal{Set: h.set, BootIDs: h.lastRefusal.bootIDs, Err: h.lastRefusal}
		}
	})
	return found
}
