package controller

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// A weight rises after raiseSampleCount samples in sequence that call for it, and falls after lowerSampleCount.
	raiseSampleCount = 4
	lowerSampleCount = 15
	// lowerMarginFactor multiplies a shard's rate in the test for a lower weight, which gives that test hysteresis.
	lowerMarginFactor = 1.5
	// maxHotToMovableRatio excludes a shard whose owner's other shards carry too little load for their move to help.
	maxHotToMovableRatio = 10
	loadPollConcurrency  = 32
	// Between two polls, a member gains the shards of at most Options.GrowthRequestRate, or 1/growthStepCount of its share if that is more.
	// A member that gets its whole share at once must accept every gateway's connections and load every filter under its full load (bug 1061).
	growthStepCount = 10
	// meanSampleCount is the time constant of shardHistory.meanRate, in polls. With the default interval, that is the window of the pings.
	meanSampleCount = 4
)

// shardHistory holds what a weightManager knows of one shard.
type shardHistory struct {
	latest   controllerrpc.ShardLoad
	latestAt time.Duration
	// rate is in requests per second. It keeps its value while the shard moves. meanRate is its moving average.
	rate, meanRate float64
	// streakLength counts the samples in sequence that call for a higher weight, or, if negative, for a lower one.
	streakLength int
	// streakWeight is the extra weight nearest to the map's that one of those samples called for.
	streakWeight int
}

// weightManager polls the owners for the request rate of each shard, and sets Shard.ExtraWeight for the hot ones.
// Placement then balances weights. One goroutine owns its other state.
type weightManager struct {
	maps     mapPublisher
	endpoint rpc.Endpoint
	options  *Options
	shards   []shardHistory
	// summary receives a new value after each poll.
	summary *atomic.Pointer[loadSummary]
}

// loadSummary is what one poll of a weightManager contributes to the placement.
type loadSummary struct {
	growthLimit clustermap.GrowthLimit
	// requestRates has the recent requests per second of each owner that has answered the poll.
	requestRates map[clustermap.IncarnationID]float64
}

func (w *weightManager) startPolls(ctx context.Context) {
	w.shards = make([]shardHistory, len(w.maps.getMap().Shards))
	sched.RunPeriodically(ctx, w.endpoint.Runtime, w.options.LoadInterval, func() {
		requestRates := w.pollOwners(w.maps.getMap())
		w.summary.Store(&loadSummary{growthLimit: w.planGrowth(w.maps.getMap()), requestRates: requestRates})
		if changes := w.planWeights(w.maps.getMap()); len(changes) > 0 {
			w.maps.submitUntilEnd(func(draft *clustermap.Draft) {
				for _, change := range changes {
					change(draft)
				}
			})
		}
	})
}

// pollOwners updates the shards' rates, and returns loadSummary.requestRates.
func (w *weightManager) pollOwners(current *clustermap.Map) map[clustermap.IncarnationID]float64 {
	runtime, requestRates := w.endpoint.Runtime, map[clustermap.IncarnationID]float64{}
	replies, receiveTimes := make([]controllerrpc.ShardLoads, len(current.Members)), make([]time.Duration, len(current.Members))
	_ = sched.RunParallel(runtime, len(replies), loadPollConcurrency, func(index int) error {
		if reply, err := controllerrpc.GetShardLoads.Call(w.endpoint, current.Members[index].GetPeer(), w.options.getCallTimeout(), &rpc.Empty{}); err == nil {
			replies[index], receiveTimes[index] = *reply, runtime.Now()
		}
		return nil
	})
	for index, reply := range replies {
		for _, load := range reply.Shards {
			if int(load.Shard) < len(w.shards) && load.Epoch == current.Shards[load.Shard].Epoch {
				w.shards[load.Shard].recordLoad(load, receiveTimes[index])
				requestRates[current.Members[index].Incarnation] += w.shards[load.Shard].meanRate
			}
		}
	}
	return requestRates
}

func (h *shardHistory) recordLoad(load controllerrpc.ShardLoad, now time.Duration) {
	if load.Epoch == h.latest.Epoch && now > h.latestAt {
		h.rate = float64(load.RequestCount-h.latest.RequestCount) / (now - h.latestAt).Seconds()
		h.meanRate += (h.rate - h.meanRate) / meanSampleCount
	}
	h.latest, h.latestAt = load, now
}

// planGrowth returns the limit for the time until the next poll. Under a light load it exceeds any member's share.
func (w *weightManager) planGrowth(current *clustermap.Map) clustermap.GrowthLimit {
	weights, totalRate := map[clustermap.IncarnationID]int{}, 0.0
	for id, shard := range current.Shards {
		weights[shard.Owner], totalRate = weights[shard.Owner]+shard.GetWeight(), totalRate+w.shards[id].rate
	}
	share, stepByRate := float64(len(w.shards))/float64(len(weights)), float64(len(w.shards))*w.options.GrowthRequestRate/max(totalRate, 1)
	return clustermap.GrowthLimit{BaseWeights: weights, Step: int(max(1, share/growthStepCount, stepByRate))}
}

// planWeights counts the current rates as one sample, and returns the changes of weight that are due.
func (w *weightManager) planWeights(current *clustermap.Map) (changes []transition) {
	rates, ownerCount := make([]float64, len(w.shards)), 0
	// lowestRates has the lowest rate among each owner's shards that have no extra weight.
	lowestRates := map[clustermap.IncarnationID]float64{}
	for id, shard := range current.Shards {
		rates[id] = w.shards[id].rate
		if lowest, found := lowestRates[shard.Owner]; shard.ExtraWeight == 0 && (!found || rates[id] < lowest) {
			lowestRates[shard.Owner] = rates[id]
		}
	}
	for _, member := range current.Members {
		ownerCount += countIf(member.IsEligible())
	}
	slices.Sort(rates)
	medianRate, shardsPerOwner := rates[(len(rates)-1)/2], len(rates)/max(1, ownerCount)
	// The limit of shardsPerOwner bounds the imbalance of shard counts, which determine the owners' memory.
	computeExtraWeight := func(id int, marginFactor float64) int {
		rate := w.shards[id].rate
		// Under overload, all shards of a faster owner have a higher rate. That makes none of them hot.
		typicalRate := max(medianRate, lowestRates[current.Shards[id].Owner])
		if ownerCount < 2 || rate*marginFactor < w.options.MinHotShardRate || rate > marginFactor*maxHotToMovableRatio*typicalRate*float64(shardsPerOwner) {
			return 0
		}
		return min(shardsPerOwner, max(0, int(rate*marginFactor/typicalRate)-1))
	}
	for id := range w.shards {
		history := &w.shards[id]
		if history.recordSample(int(current.Shards[id].ExtraWeight), computeExtraWeight(id, 1), computeExtraWeight(id, lowerMarginFactor)) {
			extraWeight := uint16(history.streakWeight)
			changes = append(changes, func(draft *clustermap.Draft) { draft.SetExtraWeight(clustermap.ShardID(id), extraWeight) })
		}
	}
	return changes
}

// recordSample reports whether the extra weight should change from published to streakWeight.
// measured is the sample's extra weight, and upperBound is that with lowerMarginFactor.
func (h *shardHistory) recordSample(published, measured, upperBound int) bool {
	switch {
	case measured > published+published/4:
		if h.streakLength <= 0 {
			h.streakLength, h.streakWeight = 0, measured
		}
		h.streakLength, h.streakWeight = h.streakLength+1, min(h.streakWeight, measured)
	case upperBound < published:
		if h.streakLength >= 0 {
			h.streakLength, h.streakWeight = 0, measured
		}
		h.streakLength, h.streakWeight = h.streakLength-1, max(h.streakWeight, measured)
	default:
		h.streakLength = 0
	}
	isDue := h.streakLength == raiseSampleCount || h.streakLength == -lowerSampleCount
	if isDue {
		h.streakLength = 0
	}
	return isDue
}
