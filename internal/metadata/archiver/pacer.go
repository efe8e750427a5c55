package archiver

import "time"

const (
	// The cost of shipping is counted in bytes of bodies. An entry adds entryCost, and the disk read of a piece adds pieceCost.
	entryCost, pieceCost = 256, 4096
	// unpacedStepCount is the number of steps from which a shipment is spread over its PaceDuration.
	unpacedStepCount = 8
	// costDecay is the factor by which a smaller shard lowers the expected cost.
	costDecay = 0.75
)

// shardPacer spreads the changes of one shard over its equal share of the round's PaceDuration, in steps of Options.PaceStepBytes.
// Keys are hashed to shards, so it expects the cost of the largest recent shard of the owner. It ships any excess without a pause.
type shardPacer struct {
	shipment             *shipment
	position, shardCount int
	// cost is that of the shard so far, and stepCost that of the current step.
	cost, stepCost int64
}

// addCost reports whether cost ends a step ahead of the schedule. A nil shardPacer is never ahead.
func (p *shardPacer) addCost(cost int64) (isAhead bool) {
	if p == nil {
		return false
	}
	if p.cost, p.stepCost = p.cost+cost, p.stepCost+cost; p.stepCost < p.shipment.options.PaceStepBytes {
		return false
	}
	p.stepCost = 0
	p.updateExpectedCost(1)
	return p.getDelay() > 0
}

// updateExpectedCost multiplies the owner's expected cost by factor, and raises it to that of the shard so far.
func (p *shardPacer) updateExpectedCost(factor float64) {
	s := p.shipment
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.expectedShardCost = max(p.cost, int64(factor*float64(s.expectedShardCost)))
}

// getDelay returns the time until the next step is due.
func (p *shardPacer) getDelay() time.Duration {
	s := p.shipment
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.expectedShardCost*int64(p.shardCount) < unpacedStepCount*s.options.PaceStepBytes || s.round.ctx.Err() != nil {
		return 0
	}
	share := (float64(p.position) + min(1, float64(p.cost)/float64(s.expectedShardCost))) / float64(p.shardCount)
	return s.startTime + time.Duration(share*float64(s.round.request.PaceDuration)) - s.Endpoint.Runtime.Now()
}

// waitForStep returns once the next step is due, or the round has become urgent.
func (p *shardPacer) waitForStep() {
	p.shipment.changed.WaitUntil(p.shipment.Endpoint.Runtime, max(0, p.getDelay()), func() bool { return p.getDelay() <= 0 })
}
