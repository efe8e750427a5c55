package coordinator

import (
	"errors"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/sched"
)

var errNotCopied = errors.New("a member of the target set has not copied the group")

// planMoves returns the successor of latest that advances the moves, or nil if they must wait or none is left.
// Copies start only while no slot is switching, so that they never delay an import.
func (c *coordinator) planMoves(latest *backendrpc.Layout) *backendrpc.Layout {
	targets, planErr := placement.PlanTargets(latest)
	next := latest.NewSuccessor()
	var movingSlots []int
	for index, slot := range latest.Slots {
		if slot.Phase != backendrpc.PhaseStable {
			movingSlots = append(movingSlots, index)
		}
	}
	_ = sched.RunParallel(c.Endpoint.Runtime, len(movingSlots), max(1, len(movingSlots)), func(index int) error {
		slot := &next.Slots[movingSlots[index]]
		if slot.Phase == backendrpc.PhaseCopying && (planErr != nil || slot.Others != targets[movingSlots[index]]) {
			*slot = backendrpc.Slot{Replicas: slot.Replicas, Epoch: slot.Epoch, PhaseVersion: next.Version}
		} else if c.isPhaseComplete(movingSlots[index], slot) {
			advancePhase(slot, next.Version)
		}
		return nil
	})
	if len(movingSlots) == 0 && planErr == nil {
		c.startCopies(next, &targets)
	}
	if next.Slots == latest.Slots {
		c.isFinal = len(movingSlots) == 0
		return nil
	}
	return next
}

func (c *coordinator) startCopies(next *backendrpc.Layout, targets *placement.Assignment) {
	startedCount := 0
	for index := range next.Slots {
		if slot := &next.Slots[index]; slot.Replicas != targets[index] && startedCount < c.maxMovingSlots {
			slot.Phase, slot.Others, slot.PhaseVersion = backendrpc.PhaseCopying, targets[index], next.Version
			startedCount++
		}
	}
}

func advancePhase(slot *backendrpc.Slot, version uint64) {
	if slot.Phase == backendrpc.PhaseCopying {
		*slot = backendrpc.Slot{Replicas: slot.Others, Epoch: version, Phase: backendrpc.PhaseSwitching, Others: slot.Replicas, PhaseVersion: version}
	} else {
		*slot = backendrpc.Slot{Replicas: slot.Replicas, Epoch: slot.Epoch, PhaseVersion: version}
	}
}

// isPhaseComplete requires a copy on all three targets, so that the switch survives the failure of one.
// It requires an import on a quorum, which makes the imported keys as durable as a put (R26).
func (c *coordinator) isPhaseComplete(slotIndex int, slot *backendrpc.Slot) bool {
	_, target := slot.GetMove()
	for _, class := range []backend.Class{backend.ClassIndex, backend.ClassLog, backend.ClassControl} {
		request := &backendrpc.ProbeRequest{Set: target, Group: uint16(placement.GetGroupID(class, slotIndex)), PhaseVersion: slot.PhaseVersion}
		var err error
		if slot.Phase == backendrpc.PhaseCopying {
			err = c.checkAllCopies(request)
		} else {
			_, err = c.directory.ProbeQuorum(request, callTimeout, func(reply *backendrpc.ProbeReply) bool { return reply.IsCopied })
		}
		if err != nil {
			return false
		}
	}
	return true
}

func (c *coordinator) checkAllCopies(request *backendrpc.ProbeRequest) error {
	for _, serverIndex := range request.Set {
		reply, err := backendrpc.ProbeGroup.Call(c.Endpoint, c.directory.GetPeer(serverIndex), callTimeout, request)
		if err != nil {
			c.directory.ReportFailure(serverIndex, err)
			return err
		}
		if !reply.IsCopied {
			return errNotCopied
		}
	}
	return nil
}
