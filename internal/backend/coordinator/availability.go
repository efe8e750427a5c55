package coordinator

import (
	"slices"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/sched"
)

// The layout records which servers do not answer, so that all coordinators and the status use one plan without them.
// A wrong record costs moves and no answer, and its server resets it.

// silenceDelay is how long a copy waits for a target that does not answer. It covers the restart of a machine.
const silenceDelay = 30 * time.Second

// planAvailability returns a successor of latest that records one more server as silent or down, or nil.
func (c *coordinator) planAvailability(latest *backendrpc.Layout) *backendrpc.Layout {
	for _, name := range c.ListDownPeers() {
		if next := lowerAvailability(latest, latest.FindServer(name), backendrpc.AvailabilityDown); next != nil {
			return next
		}
	}
	for _, index := range c.listSilentTargets(latest) {
		if next := lowerAvailability(latest, index, backendrpc.AvailabilitySilent); next != nil {
			return next
		}
	}
	return nil
}

// lowerAvailability returns nil if the record for the server at index would change no plan.
func lowerAvailability(latest *backendrpc.Layout, index int, availability backendrpc.Availability) *backendrpc.Layout {
	if index < 0 || latest.Servers[index].IsDrained || latest.Servers[index].Availability >= availability {
		return nil
	}
	next := latest.NewSuccessor()
	if next.Servers[index].Availability = availability; !placement.HasAvailableSet(next) {
		return nil
	}
	return next
}

// listSilentTargets returns the targets of the copies of latest that have answered no probe for silenceDelay. It probes once in each takeoverDelay.
func (c *coordinator) listSilentTargets(latest *backendrpc.Layout) (silent []int) {
	now := c.Endpoint.Runtime.Now()
	if now-max(c.versionTime, c.probeTime) < takeoverDelay {
		return nil
	}
	var targets []int
	for _, slot := range &latest.Slots {
		if slot.Phase == backendrpc.PhaseCopying {
			targets = append(targets, slot.Others[:]...)
		}
	}
	slices.Sort(targets)
	targets, c.probeTime = slices.Compact(targets), now
	errs, request := make([]error, len(targets)), &backendrpc.LayoutRequest{Fingerprint: latest.Fingerprint, Version: latest.Version}
	_ = sched.RunParallel(c.Endpoint.Runtime, len(targets), max(1, len(targets)), func(index int) error {
		_, errs[index] = backendrpc.GetLayout.Call(c.Relaying, c.directory.GetPeer(targets[index]), callTimeout, request)
		return nil
	})
	silentSince := map[int]time.Duration{}
	for index, serverIndex := range targets {
		if errs[index] == nil {
			continue
		}
		since, wasSilent := c.silentSince[serverIndex]
		if !wasSilent {
			since = now
		}
		if silentSince[serverIndex] = since; now-since >= silenceDelay {
			silent = append(silent, serverIndex)
		}
	}
	c.silentSince = silentSince
	return silent
}
