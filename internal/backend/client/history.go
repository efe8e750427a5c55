package client

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
)

// ErrRolledBack is the error of a replica that lacks writes which the Client has seen (R32).
var ErrRolledBack = errors.New("its disk lacks writes that the cluster has used, so the backend disks were rolled back; " +
	"mount the current ones, and follow 'tenure status' if they then wait. If those are lost, run 'tenure recover'")

// origin is the part of a reply that identifies its history.
type origin struct {
	bootIDs  backendrpc.BootIDs
	progress backendrpc.Progress
	// isSkipped is that of a backendrpc.WriteReply.
	isSkipped bool
}

// refusal is the error of a reply whose boot has failed its verification.
type refusal struct {
	error
	bootIDs backendrpc.BootIDs
}

func (r *refusal) Unwrap() error { return r.error }

// setHistory is what a Client has seen of one replica set. A running replica loses no write, so each boot is verified once (R32).
type setHistory struct {
	set             backendrpc.ReplicaSet
	verifiedBootIDs [backendrpc.ReplicaCount]atomic.Uint64
	// joiningBootIDs holds what the last quorum of the other two has recorded for each position. That boot merges them, so it may store their writes.
	joiningBootIDs  [backendrpc.ReplicaCount]atomic.Uint64
	hasObservations atomic.Bool

	mutex sync.Mutex
	// own has the Client's quorums, and adopted those of other processes.
	own, adopted []backendrpc.Observation
	// maxLossCount is the highest LossCount in own and adopted. Each new observation takes it, since a set that is created again may
	// restart at 0, and the count on a snapshot of its predecessor would then pass for a later accepted loss.
	maxLossCount uint64
	// firstEpoch is the lowest epoch of the set's slots, in the last layout that gave it any.
	firstEpoch uint64
	// lineages holds the last reply of each position.
	lineages [backendrpc.ReplicaCount]backendrpc.LineageReply
	// waiters holds the verifications that share a call for the lineage, by boot ID.
	waiters map[uint64][]func(error)
	// lastRefusal has failed a call since the last quorum, or is nil.
	lastRefusal *refusal
	refusalTime time.Duration
	// lastQuorumBootIDs has the two boots of the last quorum, and 0 at the third position.
	lastQuorumBootIDs backendrpc.BootIDs
	// witnessedBootIDs are those of the last quorum for which no call needs to wait for the witnesses.
	witnessedBootIDs backendrpc.BootIDs
}

// getHistoryLocked needs Directory.mutex.
func (d *Directory) getHistoryLocked(set backendrpc.ReplicaSet) *setHistory {
	if index := slices.IndexFunc(d.histories, func(history *setHistory) bool { return history.set == set }); index >= 0 {
		return d.histories[index]
	}
	history := &setHistory{set: set, waiters: map[uint64][]func(error){}}
	d.histories = append(d.histories, history)
	return history
}

// installHistories needs Directory.mutex.
func (d *Directory) installHistories(installed *routing) {
	isListed := map[backendrpc.ReplicaSet]bool{}
	for index, slot := range &installed.Slots {
		installed.histories[index] = d.getHistoryLocked(slot.Replicas)
		for _, set := range slot.ListSets() {
			if !isListed[set] && slot.GetEpoch(set) != 0 {
				isListed[set] = true
				history, firstEpoch := d.getHistoryLocked(set), installed.GetFirstEpoch(set)
				history.mutex.Lock()
				installed.activeHistories, history.firstEpoch = append(installed.activeHistories, history), firstEpoch
				history.mutex.Unlock()
			}
		}
	}
}

func (h *setHistory) isVerified(position int, bootID uint64) bool {
	return h.verifiedBootIDs[position].Load() == bootID
}

// listVerifiedBootIDs returns the VerifiedBootIDs of a write.
func (h *setHistory) listVerifiedBootIDs() (bootIDs backendrpc.BootIDs) {
	const noBootID = 1 // An odd ID names no run.
	if h.hasObservations.Load() {
		for position := range bootIDs {
			bootIDs[position] = max(h.verifiedBootIDs[position].Load(), h.joiningBootIDs[position].Load(), noBootID)
		}
	}
	return bootIDs
}

// lacksWritesLocked reports whether the boot at position contradicts observation.
func (h *setHistory) lacksWritesLocked(observation *backendrpc.Observation, position int, bootID uint64, lineage *backendrpc.Lineage) bool {
	return observation.Epoch >= h.firstEpoch && lineage.LacksWrites(observation, position, bootID)
}

// lacksUnacceptedWritesLocked is lacksWritesLocked, unless lineage has accepted a loss since observation.
func (h *setHistory) lacksUnacceptedWritesLocked(observation *backendrpc.Observation, position int, bootID uint64, lineage *backendrpc.Lineage) bool {
	return h.lacksWritesLocked(observation, position, bootID, lineage) && lineage.LossCount <= observation.LossCount
}

// lacksObservedWritesLocked reports whether the boot at position contradicts an own or adopted observation.
func (h *setHistory) lacksObservedWritesLocked(position int, bootID uint64, lineage *backendrpc.Lineage) bool {
	return slices.ContainsFunc(h.own, func(own backendrpc.Observation) bool { return h.lacksWritesLocked(&own, position, bootID, lineage) }) ||
		slices.ContainsFunc(h.adopted, func(adopted backendrpc.Observation) bool {
			return h.lacksUnacceptedWritesLocked(&adopted, position, bootID, lineage)
		})
}

// checkBootLocked compares a boot with every observation. Without the boot's lineage, only success is final.
func (h *setHistory) checkBootLocked(position int, bootID uint64) error {
	lineage := &backendrpc.Lineage{}
	if h.lineages[position].BootID == bootID {
		lineage = &h.lineages[position].Lineage
	}
	if h.lacksObservedWritesLocked(position, bootID, lineage) {
		return ErrRolledBack
	}
	h.verifiedBootIDs[position].Store(bootID)
	return nil
}

// verifyBoot calls done with nil if replies of the boot at position of bootIDs may count. It never blocks.
// A failure is not remembered, so a late reply of an ended boot costs one retry.
func (c *Client) verifyBoot(h *setHistory, position int, bootIDs backendrpc.BootIDs, peer rpc.Peer, done func(error)) {
	bootID := bootIDs[position]
	h.mutex.Lock()
	isVerified, isFetching := h.checkBootLocked(position, bootID) == nil, len(h.waiters[bootID]) > 0
	if !isVerified {
		h.waiters[bootID] = append(h.waiters[bootID], done)
	}
	h.mutex.Unlock()
	if isVerified {
		done(nil)
	}
	if isVerified || isFetching {
		return
	}
	publish, readEvidence := c.publishObservations.Load(), c.GetEvidenceReader()
	if publish == nil && readEvidence == nil {
		c.fetchLineage(h, position, bootIDs, peer, nil)
		return
	}
	// The boot may lack a write that only another process has seen, and that the witnesses have recorded since the last exchange.
	c.endpoint.Runtime.Go(func() {
		if publish != nil {
			(*publish)()
		}
		var checkBoot func(*ReplicaState) error
		if readEvidence != nil {
			checkBoot = readEvidence()
		}
		c.fetchLineage(h, position, bootIDs, peer, checkBoot)
	})
}

// fetchLineage checks the boot at position of bootIDs against its lineage, with checkBoot unless that is nil, and passes the result to its waiters.
// It never blocks.
func (c *Client) fetchLineage(h *setHistory, position int, bootIDs backendrpc.BootIDs, peer rpc.Peer, checkBoot func(*ReplicaState) error) {
	bootID := bootIDs[position]
	request := &backendrpc.LineageRequest{Route: backendrpc.PeerRoute{Set: h.set, BootID: bootID}}
	backendrpc.GetLineage.Send(c.endpoint, peer, c.options.Timeout/lineageTimeoutDivisor, request, func(reply *backendrpc.LineageReply, err error) {
		h.mutex.Lock()
		if err == nil {
			if checkBoot != nil {
				err = checkBoot(&ReplicaState{ServerName: peer.Name, Set: h.set, Position: position, FirstEpoch: h.firstEpoch, LineageReply: *reply})
			}
			// After a failure the lineage is not cached, since checkBootLocked would accept it without the evidence.
			if err == nil {
				h.lineages[position] = *reply
				if err = h.checkBootLocked(position, bootID); err != nil {
					err = fmt.Errorf("backend server %s: %w", peer.Name, err)
				}
			}
			if err != nil {
				err = &refusal{error: err, bootIDs: bootIDs}
			}
		}
		waiters := h.waiters[bootID]
		delete(h.waiters, bootID)
		h.mutex.Unlock()
		for _, waiter := range waiters {
			waiter(err)
		}
	})
}

// recordQuorum returns the quorum's boot IDs if no disk but the two repliers' may know of these boots, and otherwise nil.
func (h *setHistory) recordQuorum(epoch uint64, left origin, leftPosition int, right origin, rightPosition int) (unwitnessed *backendrpc.BootIDs) {
	const positionSum = backendrpc.ReplicaCount * (backendrpc.ReplicaCount - 1) / 2
	omitted := positionSum - leftPosition - rightPosition
	observation := backendrpc.Observation{Set: h.set, OmittedPosition: omitted, BootIDs: left.bootIDs, Epoch: epoch}
	observation.BootIDs[omitted] = max(left.bootIDs[omitted], right.bootIDs[omitted])
	observation.CommitCounts[leftPosition], observation.CommitCounts[rightPosition] = left.progress.CommitCounts, right.progress.CommitCounts
	observation.IsProvisional = left.progress.IsCatchingUp || right.progress.IsCatchingUp
	h.mutex.Lock()
	defer h.mutex.Unlock()
	observation.FirstEpoch = min(h.firstEpoch, epoch) // The layout may be later than the call.
	h.maxLossCount = max(h.maxLossCount, left.progress.LossCount, right.progress.LossCount)
	observation.LossCount = h.maxLossCount
	h.own = backendrpc.AddObservation(h.own, observation)
	h.hasObservations.Store(true)
	h.lastRefusal, h.lastQuorumBootIDs = nil, observation.BootIDs
	h.lastQuorumBootIDs[omitted] = 0
	third := backendrpc.Boot{ID: observation.BootIDs[omitted]}
	h.joiningBootIDs[omitted].Store(third.GetRunID())
	h.joiningBootIDs[leftPosition].Store(0)
	h.joiningBootIDs[rightPosition].Store(0)
	if third.IsExcluded() && !observation.HasSameBoots(h.witnessedBootIDs) {
		return new(observation.BootIDs)
	}
	h.witnessedBootIDs = observation.BootIDs
	return nil
}

// waitForWitnesses keeps a call from returning before other disks know of its quorum. Two old disks could otherwise skip the excluded third unnoticed.
func (c *Client) waitForWitnesses(h *setHistory, bootIDs backendrpc.BootIDs) {
	if publish := c.publishObservations.Load(); publish != nil && (*publish)() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.witnessedBootIDs = bootIDs
	}
}

// recordFailure takes the error of a call that found no quorum.
func (h *setHistory) recordFailure(now time.Duration, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastRefusal, _ = errors.AsType[*refusal](err)
	h.refusalTime = now
	for position := range h.joiningBootIDs {
		h.joiningBootIDs[position].Store(0)
	}
}
