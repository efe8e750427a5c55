package coordinator

import (
	"fmt"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// A move must not take a server's reserve, since clients' writes fail from then on.

// spaceReport holds the status of each server of a layout, or nil if it does not answer.
type spaceReport []*backendrpc.Status

func (c *coordinator) readSpaceReport(layout *backendrpc.Layout) spaceReport {
	report := make(spaceReport, len(layout.Servers))
	_ = sched.RunParallel(c.Endpoint.Runtime, len(report), len(report), func(index int) error {
		if layout.Servers[index].IsDrained && layout.CountSlots(index) == 0 {
			return nil
		}
		if status, err := backendrpc.GetStatus.Call(c.Endpoint, c.directory.GetPeer(index), callTimeout/4, &rpc.Empty{}); err == nil {
			report[index] = status
		}
		return nil
	})
	return report
}

// estimateGrowth returns, by server, the bytes that it gains on balance if the slots of layout move to targets.
func (r spaceReport) estimateGrowth(layout *backendrpc.Layout, targets *placement.Assignment) []int64 {
	growth := make([]int64, len(r))
	for index, slot := range &layout.Slots {
		var slotBytes int64
		for _, serverIndex := range slot.Replicas {
			if r[serverIndex] != nil {
				slotBytes = max(slotBytes, r[serverIndex].SlotBytes[index])
			}
		}
		for _, serverIndex := range targets[index] {
			if r[serverIndex] != nil {
				growth[serverIndex] += max(0, slotBytes-r[serverIndex].SlotBytes[index])
			}
		}
		for _, serverIndex := range slot.Replicas {
			if r[serverIndex] != nil && targets[index].FindPosition(serverIndex) < 0 {
				growth[serverIndex] -= r[serverIndex].SlotBytes[index]
			}
		}
	}
	return growth
}

func (r spaceReport) lacksSpace(serverIndex int, growth []int64) bool {
	return r[serverIndex] != nil && growth[serverIndex] > r[serverIndex].SpareBytes
}

func (r spaceReport) isExhausted(serverIndex int) bool {
	return r[serverIndex] != nil && r[serverIndex].IsSpaceExhausted
}

// checkDrainSpace fails if the slots of a working server do not fit. Those of a failed one move as far as they do.
func (c *coordinator) checkDrainSpace(next *backendrpc.Layout, drainedIndex int, targets *placement.Assignment) error {
	report := c.readSpaceReport(next)
	if drained := report[drainedIndex]; drained == nil || drained.DiskError != "" || drained.SlotCount == 0 {
		return nil
	}
	growth := report.estimateGrowth(next, targets)
	for index, server := range next.Servers {
		if report.lacksSpace(index, growth) {
			return fmt.Errorf("%w: draining %s needs %d MiB on %s, which has %d MiB above its reserve; add a server, enlarge its disk or delete objects first",
				backendrpc.ErrRefused, next.Servers[drainedIndex].Name, growth[index]>>20+1, server.Name, report[index].SpareBytes>>20)
		}
	}
	return nil
}

// hasSpaceForCopies reports whether the copies that next starts fit. As in checkAllCopies, a server that gains no more slots than one step copies may use its reserve.
func (c *coordinator) hasSpaceForCopies(next *backendrpc.Layout, report spaceReport, gainedCounts []int) bool {
	var targets placement.Assignment
	for index, slot := range &next.Slots {
		if targets[index] = slot.Replicas; slot.Phase == backendrpc.PhaseCopying {
			targets[index] = slot.Others
		}
	}
	growth := report.estimateGrowth(next, &targets)
	for serverIndex, gainedCount := range gainedCounts {
		if gainedCount > c.maxMovingSlots && report.lacksSpace(serverIndex, growth) {
			return false
		}
	}
	return true
}
