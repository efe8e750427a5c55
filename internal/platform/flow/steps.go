package flow

import (
	"math"
	"time"
)

const (
	// spareStepCost is the queue that competing transfers keep at their destination: four steps of 1 MiB, which one transfer can have in flight.
	spareStepCost, spareStepCount = 132, 4
	// The queue shrinks, down to minQueueCost, while a tenant starts less than targetShare of an equal share.
	// queueGain is its change for each unit of cost and of that shortfall.
	minQueueCost, targetShare, queueGain = 32, 0.87, 0.25
	// baseRoundTrips is the least lifetime of a base latency in round trips. Measuring it again leaves a long path idle for about three.
	baseRoundTrips = 64
)

// stepWindow limits the steps of transfers while those of several tenants compete. A destination serves steps in order of arrival, so a tenant's
// bandwidth is its part of the cost in flight, and one transfer has only a few steps in flight. So the limit is the cost that keeps the
// destination busy, plus a short queue, and the other steps wait in the Gate, which serves tenants equally. The gate's mutex guards it.
type stepWindow struct {
	inFlightCost, inFlightCount int
	// started has the cost of the steps that each tenant has started. It is halved every TargetLatency, so a tenant stays in it between two transfers.
	started  usage
	halvedAt time.Duration
	// competingUntil is TargetLatency after a step last started while its tenant had a sibling in started.
	competingUntil time.Duration

	size float64
	// queueReduction is the part of spareStepCost that is not queued, for the sake of a tenant whose few steps would wait behind it.
	queueReduction float64
	// latency is the mean of the latest round trip. baseLatency is the lowest of the largest steps, which have baseCost,
	// since its latest measurement began. Both are in nanoseconds.
	latency, baseLatency, baseCost float64
	// A measurement begins at baseExpiry, and limits the steps until enough have completed. measuredCost is the cost of those.
	baseExpiry   time.Duration
	measuredCost float64
}

// getLimit returns the cost from which no further step starts. windowSize is the gate's own limit.
func (w *stepWindow) getLimit(windowSize float64, now time.Duration) float64 {
	switch {
	case now >= w.competingUntil:
		return windowSize
	case now >= w.baseExpiry && w.inFlightCount >= spareStepCount: // Short steps need a seek too.
		return min(windowSize, spareStepCost, float64(w.inFlightCost))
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
	w.inFlightCost, w.inFlightCount = w.inFlightCost+permit.Cost, w.inFlightCount+1
}

// addSample records that the step of permit completed at now.
func (w *stepWindow) addSample(permit *Permit, now time.Duration) {
	cost, latency := float64(permit.Cost), float64(max(now-permit.grantedAt, 1))
	totalCost := float64(permit.otherStepCost) + cost
	w.latency += (latency - w.latency) * cost / totalCost
	isMeasured := now >= w.baseExpiry && permit.otherStepCost < spareStepCost
	if isMeasured && (w.measuredCost == 0 || cost > w.baseCost) || cost >= w.baseCost && latency < w.baseLatency {
		w.baseLatency, w.baseCost = latency, cost
	}
	if isMeasured {
		if w.measuredCost += cost; w.measuredCost >= 2*spareStepCost {
			w.measuredCost, w.baseExpiry = 0, now+max(baseLifetime, time.Duration(baseRoundTrips*w.baseLatency))
		}
	}
	if now < w.baseExpiry { // By Little's law, the first term is the rate times baseLatency.
		// On a long path the queue is a small part of the latency, so shortening it would only cost bandwidth.
		maxReduction := (spareStepCost - minQueueCost) * min(1, 2*spareStepCost/max(w.size, 1))
		w.queueReduction = min(max(w.queueReduction+queueGain*cost*(targetShare-w.findLowestShare()), 0), maxReduction)
		equilibrium := totalCost*min(1, w.baseLatency/w.latency) + spareStepCost - w.queueReduction
		w.size += (equilibrium - w.size) * cost / totalCost
	}
}

// findLowestShare returns the least cost that an access key has recently started, as a part of an equal share.
func (w *stepWindow) findLowestShare() float64 {
	lowestCost := w.started.offeredCost
	for _, accessKey := range w.started.children {
		lowestCost = min(lowestCost, accessKey.offeredCost)
	}
	return lowestCost * float64(max(len(w.started.children), 1)) / max(w.started.offeredCost, 1)
}
