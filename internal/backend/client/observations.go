package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/sched"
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

// AcceptLoss gives up the adopted observations that the backend lacks, for all processes. It returns the count of each replica set that has ever accepted a loss, even if its slots have moved since.
func (c *Client) AcceptLoss() (losses []backendrpc.AcceptLossRequest, err error) {
	current := c.directory.routing.Load()
	for _, h := range current.activeHistories {
		setLosses, setErr := c.acceptSetLoss(current, h)
		losses, err = backendrpc.MergeLosses(losses, setLosses), errors.Join(err, setErr)
	}
	return losses, err
}

// acceptSetLoss needs a quorum of the set. The third replica takes the loss count from its peers.
func (c *Client) acceptSetLoss(current *routing, h *setHistory) (losses []backendrpc.AcceptLossRequest, err error) {
	var errs []error
	for position, serverIndex := range h.set {
		peer := current.servers[serverIndex].destination.Load().peer
		reply, err := backendrpc.GetLineage.Call(c.endpoint, peer, c.options.Timeout, &backendrpc.LineageRequest{Route: backendrpc.PeerRoute{Set: h.set}})
		if err == nil {
			lossCount := h.findRequiredLossCount(position, reply)
			losses = backendrpc.MergeLosses(losses, append(reply.Lineage.ListLosses(h.set), backendrpc.AcceptLossRequest{Set: h.set, LossCount: lossCount}))
			if lossCount > reply.Lineage.LossCount {
				_, err = backendrpc.AcceptLoss.Call(c.endpoint, peer, c.options.Timeout, &backendrpc.AcceptLossRequest{Set: h.set, LossCount: lossCount})
			}
		}
		if err != nil {
			c.directory.handleFailure(current.servers[serverIndex], nil, err) // The layout may be stale.
			errs = append(errs, fmt.Errorf("%s: %w", peer.Name, err))
		}
	}
	if len(errs) >= quorumSize {
		return nil, fmt.Errorf("%w for replica set %v: %w", ErrNoQuorum, h.set, errors.Join(errs...))
	}
	return losses, nil
}

// findRequiredLossCount returns the lowest loss count that gives up each adopted observation that the replier lacks.
func (h *setHistory) findRequiredLossCount(position int, reply *backendrpc.LineageReply) (lossCount uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, adopted := range h.adopted {
		if h.lacksWritesLocked(&adopted, position, reply.BootID, &reply.Lineage) {
			lossCount = max(lossCount, adopted.LossCount+1)
		}
	}
	return lossCount
}

// ListAbandonedSets returns the loss counts that give up the adopted observations of replica sets which only a later layout has had.
// A move may create such a set again, and it would then lack the observed writes.
func (c *Client) ListAbandonedSets() (losses []backendrpc.AcceptLossRequest) {
	current, lastEpoch := c.directory.routing.Load(), uint64(0)
	for _, slot := range &current.Slots {
		lastEpoch = max(lastEpoch, slot.Epoch)
	}
	c.visitHistories(func(h *setHistory) {
		for _, adopted := range h.adopted {
			if adopted.Epoch > lastEpoch && !slices.Contains(current.histories[:], h) {
				losses = backendrpc.MergeLosses(losses, []backendrpc.AcceptLossRequest{{Set: h.set, LossCount: adopted.LossCount + 1}})
			}
		}
	})
	return losses
}

// AbandonSets stores losses, from ListAbandonedSets, on a quorum of each replica set. Moves of slots then pass them on.
func (c *Client) AbandonSets(losses []backendrpc.AcceptLossRequest) error {
	current := c.directory.routing.Load()
	errs := make([]error, len(current.servers))
	_ = sched.RunParallel(c.endpoint.Runtime, len(errs), len(errs), func(serverIndex int) error {
		peer := current.servers[serverIndex].destination.Load().peer
		for index := 0; index < len(losses) && errs[serverIndex] == nil; index++ {
			_, errs[serverIndex] = backendrpc.AbandonSet.Call(c.endpoint, peer, c.options.Timeout, &losses[index])
		}
		return nil
	})
	for _, slot := range &current.Slots {
		var setErrs []error
		for _, serverIndex := range slot.Replicas {
			if errs[serverIndex] != nil {
				setErrs = append(setErrs, errs[serverIndex])
			}
		}
		if len(setErrs) >= quorumSize {
			return fmt.Errorf("%w for replica set %v: %w", ErrNoQuorum, slot.Replicas, errors.Join(setErrs...))
		}
	}
	return nil
}
