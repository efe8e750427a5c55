package extent

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

// target is an open volume. appender.mutex guards it.
type target struct {
	volume clustermap.VolumeID
	// servers is replaced, and never changed, since attempts share it.
	servers       []*peer
	capacityBytes int64
	// closed is set once a map has sealed the volume.
	closed bool
	// refusedUntil follows a replica's refusal. That is not final, since a replica with an older map refuses an open volume.
	refusedUntil time.Duration
	// No append is forwarded before directUntil.
	directUntil time.Duration
	// bestRank is rankHealthy, rankSharedZone or rankFallback.
	bestRank  rank
	zoneCount int
	// batchCount is the number of batches that are in flight to the volume.
	batchCount int
	// Batches and large bodies use separate extents, so that a small append never queues behind a large one.
	batchExtent, streamExtent record.Address
}

// reservation is the unused part of a range of addresses that keeps the chunks of a large body adjacent.
type reservation struct {
	target *target
	next   record.Address
	end    int64
	// unplacedCount is the number of the body's records that have no address yet.
	unplacedCount int64
	// volumes lists every volume that the body has had a reservation in.
	volumes []clustermap.VolumeID
	// firstErr is set once one of the body's chunks has failed.
	firstErr atomic.Pointer[error]
	// awaitedChunk is the latest argument of waitForChunk.
	awaitedChunk atomic.Pointer[chunkWrite]
}

func (t *target) acceptsAppends(now time.Duration) bool {
	return !t.closed && now >= t.refusedUntil && !slices.ContainsFunc(t.servers, func(server *peer) bool { return now < server.fullUntil })
}

func (t *target) isUsable(now time.Duration) bool {
	return t.acceptsAppends(now) && t.getRank(now) != rankFailing
}

func (t *target) getRank(now time.Duration) rank {
	worst := t.bestRank
	for _, server := range t.servers {
		worst = max(worst, server.getRank(now))
	}
	return worst
}

// estimateLoad counts the batches in flight to the volume's servers. The busiest one, which determines the latency, counts twice.
func (t *target) estimateLoad() int {
	totalCount, maxCount := 0, 0
	for _, server := range t.servers {
		totalCount, maxCount = totalCount+server.batchCount, max(maxCount, server.batchCount)
	}
	return totalCount + maxCount
}

const (
	// affinityCount is the number of volumes of one class that a busy client keeps appending to.
	affinityCount = 4
	// An affinity ends after affinityDuration, or once it has filled 1/affinityCapacityDivisor of its volume, so that load and space stay even.
	affinityDuration = 2 * time.Second
	// A client counts as busy for busyDuration after a batch with several bodies, so a single body between two such batches starts an affinity too.
	busyDuration            = 50 * time.Millisecond
	affinityCapacityDivisor = 16
)

// affinity is a volume that gets further batches, until expiry or until they have used up remainingBytes.
type affinity struct {
	target         *target
	expiry         time.Duration
	remainingBytes int64
}

// placer chooses the volume and the address of each append. Its methods require appender.mutex.
type placer struct {
	runtime       sched.Runtime
	watcher       clustermap.Watcher
	peers         *peerTable
	maxPieceBytes int64

	// routedMap is the map that targets was built from.
	routedMap  *clustermap.Map
	targets    [classCount][]*target
	affinities [classCount][affinityCount]affinity
	// busyUntil is busyDuration after the latest batch with several bodies.
	busyUntil [classCount]time.Duration
}

// selectTarget returns a random one of the healthiest open volumes with the copy count of class, preferring
// class itself. It returns nil if none is at least as healthy as worst.
func (p *placer) selectTarget(class clustermap.VolumeClass, worst rank, now time.Duration) *target {
	const sampleCount = 4
	if preferred := p.targets[class]; len(preferred) > 0 {
		for range sampleCount {
			if sample := preferred[p.runtime.Random()%uint64(len(preferred))]; sample.acceptsAppends(now) && sample.getRank(now) == rankHealthy {
				return sample
			}
		}
	}
	var best *target
	class = p.findUsedClass(class)
	bestRank, requiredRank := worst+1, p.findBestRankInService(class, now)
	for classOffset := range lifetimeClassCount {
		targets := p.getTargets(class, classOffset)
		firstIndex := int(p.runtime.Random() >> 33)
		for index := range targets {
			candidate := targets[(firstIndex+index)%len(targets)]
			if candidate.acceptsAppends(now) && candidate.getRank(now) < bestRank && candidate.bestRank <= requiredRank {
				best, bestRank = candidate, candidate.getRank(now)
			}
		}
	}
	return best
}

// selectBatchTarget is selectTarget for a batch. Once bodies share batches, it returns to the same few
// volumes for a while, whose connections and files are then in use already. Each has one batch in flight.
func (p *placer) selectBatchTarget(u *upload, worst rank, now time.Duration) *target {
	if u.bodyCount > 1 {
		p.busyUntil[u.class] = now + busyDuration
	}
	for index := range p.affinities[u.class] {
		current := &p.affinities[u.class][index]
		isValid := now < current.expiry && current.remainingBytes > 0 && current.target.acceptsAppends(now) && current.target.getRank(now) == rankHealthy
		if isValid && current.target.batchCount > 0 {
			continue
		}
		selected := current.target
		if !isValid {
			selected = p.selectTarget(u.class, worst, now)
		}
		if selected = p.preferShorterQueue(selected, u.class, now); !isValid || selected != current.target {
			*current = affinity{target: selected}
			if selected != nil && now < p.busyUntil[u.class] {
				current.expiry, current.remainingBytes = now+affinityDuration, selected.capacityBytes/affinityCapacityDivisor
			}
		}
		current.remainingBytes -= u.recordCount * record.Size
		return selected
	}
	return p.preferShorterQueue(p.selectTarget(u.class, worst, now), u.class, now)
}

// preferShorterQueue returns first, which may be nil. If its servers have a queue, it returns a second random volume whose servers have
// fewer batches in flight. It does not compare latencies, which lag behind the queues, and would send a whole burst to the same servers.
func (p *placer) preferShorterQueue(first *target, class clustermap.VolumeClass, now time.Duration) *target {
	if first == nil || !slices.ContainsFunc(first.servers, func(server *peer) bool { return server.hasQueue(now) }) {
		return first
	}
	if second := p.selectTarget(class, rankHealthy, now); second != nil && second.estimateLoad() < first.estimateLoad() {
		return second
	}
	return first
}

// findConnectedTarget returns nil for the first attempt of u. Otherwise it returns a random healthy volume that needs no new connection, if there is one.
func (p *placer) findConnectedTarget(u *upload, now time.Duration) *target {
	targets, lane := p.targets[u.class], selectLane(u.recordCount)
	if u.latestAppend == nil || len(targets) == 0 {
		return nil
	}
	firstIndex := int(p.runtime.Random() >> 33)
	for index := range targets {
		candidate := targets[(firstIndex+index)%len(targets)]
		if candidate != u.latestAppend.target && candidate.acceptsAppends(now) && candidate.getRank(now) == rankHealthy &&
			!slices.ContainsFunc(candidate.servers, func(server *peer) bool { return !server.health.IsConnected(lane) }) {
			return candidate
		}
	}
	return nil
}

// placeUpload returns a new address for u, or a nil target if no volume is at least as healthy as worst.
func (p *placer) placeUpload(u *upload, worst rank, now time.Duration) (*target, record.Address) {
	p.updateTargets()
	reserved := u.reservation
	if reserved == nil {
		selected := p.findConnectedTarget(u, now)
		if selected == nil {
			selected = p.selectBatchTarget(u, worst, now)
		}
		if selected == nil {
			return nil, record.Address{}
		}
		return selected, p.allocateAddresses(selected, &selected.batchExtent, u.recordCount)
	}
	if p.canContinuePiece(u, now) {
		return reserved.target, reserved.takeAddress(u)
	}
	selected := p.findConnectedTarget(u, now)
	if selected == nil {
		selected = p.selectTarget(u.class, worst, now)
	}
	if selected == nil {
		return nil, record.Address{}
	}
	return selected, p.startPiece(u, selected)
}

// getRequiredCount returns the number of the body's records that need an address, including those of u.
func (r *reservation) getRequiredCount(u *upload) int64 {
	if u.history.count > 0 {
		return r.unplacedCount + u.recordCount
	}
	return r.unplacedCount
}

// takeAddress returns the next reserved address for the chunk u.
func (r *reservation) takeAddress(u *upload) record.Address {
	address := r.next
	r.next, r.unplacedCount = address.Add(u.recordCount), r.getRequiredCount(u)-u.recordCount
	return address
}

// startPiece moves the reservation of the chunk u to selected, and returns the address of u.
func (p *placer) startPiece(u *upload, selected *target) record.Address {
	reserved := u.reservation
	count := min(reserved.getRequiredCount(u), max(record.GetCount(p.maxPieceBytes)/chunkRecordCount, 1)*chunkRecordCount)
	reserved.target, reserved.next = selected, p.allocateAddresses(selected, &selected.streamExtent, count)
	reserved.end = reserved.next.Index + count
	reserved.volumes = append(reserved.volumes, selected.volume)
	return reserved.takeAddress(u)
}

// listUsableTargets returns the open volumes that have all replicas, the zones of findBestRankInService, and no failing server:
// the healthiest first, and of those the ones of class. The order is otherwise random.
func (p *placer) listUsableTargets(class clustermap.VolumeClass, now time.Duration) (usable []*target) {
	class = p.findUsedClass(class)
	for classOffset := range lifetimeClassCount {
		if targets := p.getTargets(class, classOffset); len(targets) > 0 {
			firstIndex := p.runtime.Random() % uint64(len(targets))
			usable = append(append(usable, targets[firstIndex:]...), targets[:firstIndex]...)
		}
	}
	requiredRank := min(p.findBestRankInService(class, now), rankSharedZone)
	usable = slices.DeleteFunc(usable, func(candidate *target) bool { return !candidate.isUsable(now) || candidate.bestRank > requiredRank })
	slices.SortStableFunc(usable, func(left, right *target) int { return cmp.Compare(left.getRank(now), right.getRank(now)) })
	return usable
}

// canContinuePiece reports whether u should use its reservation. A slow volume is
// left only for a healthy one, or a loaded cluster would store large bodies in many pieces.
func (p *placer) canContinuePiece(u *upload, now time.Duration) bool {
	reserved := u.reservation
	isRepeat := u.latestAppend != nil && u.latestAppend.target == reserved.target
	if reserved.target == nil || !reserved.target.acceptsAppends(now) || isRepeat || reserved.next.Index+u.recordCount > reserved.end {
		return false
	}
	if slices.ContainsFunc(reserved.target.servers, func(server *peer) bool { return server.hasFailed(now) }) {
		return false
	}
	return reserved.target.getRank(now) != rankFailing || p.selectTarget(u.class, rankHealthy, now) == nil
}

// allocateAddresses returns the first of count addresses that were never returned before.
func (p *placer) allocateAddresses(selected *target, next *record.Address, count int64) record.Address {
	if next.Volume == 0 || next.Index+count > record.MaxIndex {
		*next = record.Address{Volume: selected.volume, Extent: p.runtime.Random()}
	}
	address := *next
	*next = address.Add(count)
	return address
}
