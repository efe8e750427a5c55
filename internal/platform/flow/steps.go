package flow

import (
	"math"
	"time"
)

const (
	// spareStepCost is the queue that competing transfers keep at their destination: four steps of 1 MiB, which one transfer can have in flight.
	spareStepCost = 132
	// baseRoundTrips is the least lifetime of a base latency in round trips. Measuring it again leaves a long path idle for about three.
	baseRoundTrips = 64
)

// stepWindow limits the steps of transfers while those of several tenants compete. A destination serves steps in order of arrival, so a tenant's
// bandwidth is its part of the cost in flight, and one transfer has only a few steps in flight. So the limit is the cost that keeps the
// destination busy, plus spareStepCost, and the other steps wait in the Gate, which serves tenants equally. The gate's mutex guards it.
type stepWindow struct {
	inFlightCost int
	// started has the cost of the steps that each tenant has started. It is halved every TargetLatency, so a tenant stays in it between two transfers.
	started  usage
	halvedAt time.Duration
	// competingUntil is TargetLatency after a step last started while its tenant had a sibling in started.
	competingUntil time.Duration

	size float64
	// latency is the mean of the latest round trip, and baseLatency that of the steps that started beside less than spareStepCost. Both are in nanoseconds.
	latency, baseLatency float64
	// baseSampleCost is the cost of those steps since baseExpiry was last set. After baseExpiry, the limit is spareStepCost until there are enough.
	baseSampleCost float64
	baseExpiry     time.Duration
}

// getLimit returns the cost from which no further step starts. windowSize is the gate's own limit.
func (w *stepWindow) getLimit(windowSize float64, now time.Duration) float64 {
	switch {
	case now >= w.competingUntil:
		return windowSize
	case now >= w.baseExpiry:
		return min(windowSize, spareStepCost)
	}
	return min(windowSize, max(w.size, spareStepCost))
}

// isBelowShare reports whether tenant has a sibling, and has recently started at most an equal share at each level of its path.
func (w *stepWindow) isBelowShare(tenant Tenant) (hasSibling bool) {
	parent := &w.started
	for _, name := range tenant.getPath() {
		node := parent.findChild(name)
		if node.offeredCost*float64(len(parent.children)) > parent.offeredCost {
			return false
		}
		parent, hasSibling = node, hasSibling || len(parent.children) > 1
	}
	return hasSibling
}

func (w *stepWindow) startStep(permit *Permit, now time.Duration) {
	if halvingCount := (now - w.halvedAt) / TargetLatency; halvingCount > 0 {
		w.started.scaleCosts(math.Ldexp(1, -int(halvingCount)))
		w.halvedAt = now
	}
	node := &w.started
	node.offeredCost += float64(permit.Cost)
	for _, name := range permit.Tenant.getPath() {
		parent := node
		node = parent.findChild(name)
		if node.offeredCost += float64(permit.Cost); len(parent.children) > 1 {
			w.competingUntil = now + TargetLatency
		}
	}
	permit.otherStepCost = w.inFlightCost
	w.inFlightCost += permit.Cost
}

// addSample records that the step of permit completed at now.
func (w *stepWindow) addSample(permit *Permit, now time.Duration) {
	cost, latency := float64(permit.Cost), float64(max(now-permit.grantedAt, 1))
	totalCost := float64(permit.otherStepCost) + cost
	w.latency += (latency - w.latency) * cost / totalCost
	if permit.otherStepCost < spareStepCost {
		w.baseLatency += (latency - w.baseLatency) * min(1, cost/spareStepCost)
		if w.baseSampleCost += cost; w.baseSampleCost >= 2*spareStepCost {
			w.baseSampleCost, w.baseExpiry = 0, now+max(baseLifetime, time.Duration(baseRoundTrips*w.baseLatency))
		}
	}
	if now < w.baseExpiry { // By Little's law, the first term is the rate times baseLatency.
		equilibrium := totalCost*min(1, w.baseLatency/w.latency) + spareStepCost
		w.size += (equilibrium - w.size) * cost / totalCost
	}
}
