package coordinator

import (
	"errors"
	"slices"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/sched"
)

var errNotCopied = errors.New("a member of the target set has not copied the group, or lacks space")

// planMoves returns the successor of latest that advances the moves, or nil if they must wait or none is left.
// Copies start only while no slot is switching, so that they never delay an import.
func (c *coordinator) planMoves(latest *backendrpc.Layout) *backendrpc.Layout {
	targets, planErr := placement.PlanTargets(latest)
	next := latest.NewSuccessor()
	gainedCounts := make([]int, len(latest.Servers))
	var movingSlots []int
	for index, slot := range latest.Slots {
		for position, serverIndex := range slot.Replicas {
			gainedCounts[serverIndex]--
			gainedCounts[targets[index][position]]++
		}
		if slot.Phase != backendrpc.PhaseStable {
			movingSlots = append(movingSlots, index)
		}
	}
	_ = sched.RunParallel(c.Endpoint.Runtime, len(movingSlots), max(1, len(movingSlots)), func(index int) error {
		slot := &next.Slots[movingSlots[index]]
		if slot.Phase == backendrpc.PhaseCopying && (planErr != nil || slot.Others != targets[movingSlots[index]]) {
			*slot = backendrpc.Slot{Replicas: slot.Replicas, Epoch: slot.Epoch, PhaseVersion: next.Version}
		} else if c.isPhaseComplete(movingSlots[index], slot, gainedCounts) {
			advancePhase(slot, next.Version)
		}
		return nil
	})
	if len(movingSlots) == 0 && planErr == nil && targets.CountPendingSlots(latest) > 0 {
		report := c.readSpaceReport(latest)
		if c.startCopies(next, &targets, report, slices.Clone(gainedCounts)) == 0 || !c.hasSpaceForCopies(next, report, gainedCounts) {
			return nil
		}
	}
	if next.Slots == latest.Slots {
		c.isFinal = len(movingSlots) == 0
		return nil
	}
	if planErr == nil {
		next.Targets = targets[:]
	}
	return next
}

// startCopies postpones the moves to an exhausted server that also loses slots, since those moves free its space. Meanwhile no server loses so many slots
// that it would have to regain more than one step copies, for which checkAllCopies would deny it its reserve. It updates gainedCounts.
func (c *coordinator) startCopies(next *backendrpc.Layout, targets *placement.Assignment, report spaceReport, gainedCounts []int) (startedCount int) {
	hasPostponed := false
	for index := range next.Slots {
		slot, target := &next.Slots[index], targets[index]
		if slot.Replicas == target || startedCount == c.maxMovingSlots {
			continue
		}
		receivers, senders := subtractSet(target, slot.Replicas), subtractSet(slot.Replicas, target)
		isAtLimit := func(serverIndex int) bool { return gainedCounts[serverIndex] >= c.maxMovingSlots }
		awaitsSpace := func(serverIndex int) bool {
			return report.isExhausted(serverIndex) && gainedCounts[serverIndex] <= c.maxMovingSlots
		}
		if slices.ContainsFunc(receivers, awaitsSpace) || hasPostponed && slices.ContainsFunc(senders, isAtLimit) {
			hasPostponed = true
			continue
		}
		for position := range receivers {
			gainedCounts[receivers[position]]--
			gainedCounts[senders[position]]++
		}
		slot.Phase, slot.Others, slot.PhaseVersion = backendrpc.PhaseCopying, target, next.Version
		startedCount++
	}
	return startedCount
}

// subtractSet returns the members of left that right lacks.
func subtractSet(left, right backendrpc.ReplicaSet) []int {
	return slices.DeleteFunc(left[:], func(serverIndex int) bool { return right.FindPosition(serverIndex) >= 0 })
}

func advancePhase(slot *backendrpc.Slot, version uint64) {
	if slot.Phase == backendrpc.PhaseCopying {
		*slot = backendrpc.Slot{Replicas: slot.Others, Epoch: version, Phase: backendrpc.PhaseSwitching, Others: slot.Replicas, PhaseVersion: version, SourceEpoch: slot.Epoch}
	} else {
		*slot = backendrpc.Slot{Replicas: slot.Replicas, Epoch: slot.Epoch, PhaseVersion: version}
	}
}

// isPhaseComplete requires a copy on all three targets, so that the switch survives the failure of one.
// It requires an import on a quorum, which makes the imported keys as durable as a put (R26).
// gainedCounts holds, by server, how many slots the plan adds on balance.
func (c *coordinator) isPhaseComplete(slotIndex int, slot *backendrpc.Slot, gainedCounts []int) bool {
	_, target := slot.GetMove()
	for _, class := range []backend.Class{backend.ClassIndex, backend.ClassLog, backend.ClassControl} {
		request := &backendrpc.ProbeRequest{Set: target, Group: uint16(placement.GetGroupID(class, slotIndex)), PhaseVersion: slot.PhaseVersion}
		var err error
		if slot.Phase == backendrpc.PhaseCopying {
			err = c.checkAllCopies(request, slot.Replicas, gainedCounts)
		} else {
			_, err = c.directory.ProbeQuorum(request, callTimeout, func(reply *backendrpc.ProbeReply) bool { return reply.IsCopied })
		}
		if err != nil {
			return false
		}
	}
	return true
}

// checkAllCopies requires space only where the move takes some. A server that gains no more slots than one step copies may use its reserve.
func (c *coordinator) checkAllCopies(request *backendrpc.ProbeRequest, source backendrpc.ReplicaSet, gainedCounts []int) error {
	for _, serverIndex := range request.Set {
		reply, err := backendrpc.ProbeGroup.Call(c.Endpoint, c.directory.GetPeer(serverIndex), callTimeout, request)
		if err != nil {
			c.directory.ReportFailure(serverIndex, err)
			return err
		}
		level := backend.SpaceLevel(reply.SpaceLevel)
		hasSpace := level == backend.SpaceSufficient || source.FindPosition(serverIndex) >= 0 || level == backend.SpaceLow && gainedCounts[serverIndex] <= c.maxMovingSlots
		if !reply.IsCopied || !hasSpace {
			return errNotCopied
		}
	}
	return nil
}
