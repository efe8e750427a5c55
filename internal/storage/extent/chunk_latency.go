package extent

import (
	"slices"
	"time"
)

const (
	// chunkLatencyLifetime is how long a server's last large append predicts the next one.
	chunkLatencyLifetime = 30 * time.Second
	// defaultChunkLatency ranks a server without such an append between a fast one and one that has stalled.
	defaultChunkLatency = minStallDuration / 2
)

// chunkLatencyEstimate predicts how long one server takes for a large append. It only directs repeats. appender.mutex guards it.
type chunkLatencyEstimate struct{ latency, expiry time.Duration }

func (e *chunkLatencyEstimate) getLatency(now time.Duration) time.Duration {
	if now >= e.expiry {
		return defaultChunkLatency
	}
	return e.latency
}

func (e *chunkLatencyEstimate) setLatency(latency, now time.Duration) {
	e.latency, e.expiry = latency, now+chunkLatencyLifetime
}

// raiseLatency records an append that has not succeeded after waited.
func (e *chunkLatencyEstimate) raiseLatency(waited, now time.Duration) {
	if waited >= minStallDuration {
		e.setLatency(max(waited, e.getLatency(now)), now)
	}
}

// recordChunkLatency records that a large append to server, which was sent at sentAt, has ended with err.
func (p *placer) recordChunkLatency(server *peer, sentAt time.Duration, err error, now time.Duration) {
	if err != nil {
		server.chunkLatency.raiseLatency(now-sentAt, now)
		return
	}
	if server.chunkLatency.setLatency(now-sentAt, now); now-sentAt < minStallDuration {
		p.fastChunkSentAt = max(p.fastChunkSentAt, sentAt)
	}
}

// estimateChunkLatencies returns the estimates of the volume's faster and slower server.
func (t *target) estimateChunkLatencies(now time.Duration) (lower, higher time.Duration) {
	first, second := t.servers[0].chunkLatency.getLatency(now), t.servers[1].chunkLatency.getLatency(now)
	return min(first, second), max(first, second)
}

// scoreChunkLatency adds the estimates of the volume's servers. The slower one, which determines the latency, counts twice.
func (t *target) scoreChunkLatency(now time.Duration) time.Duration {
	lower, higher := t.estimateChunkLatencies(now)
	return lower + 2*higher
}

// shouldCompareLatencies reports whether u is a large chunk that has been sent, and some server has stored one quickly since u began.
// Otherwise all servers, or this client's own link, may be the limit, and no other volume would be faster.
func (p *placer) shouldCompareLatencies(u *upload) bool {
	return u.attemptCount > 0 && u.isLargeChunk() && p.fastChunkSentAt >= u.startedAt
}

// selectChunkTarget is selectTarget for a chunk. If shouldCompareLatencies, it returns the equally healthy volume with the lowest latency.
// Smaller differences than minScoreGain leave the choice random, so that the repeats spread over the fast volumes.
func (p *placer) selectChunkTarget(u *upload, worst rank, now time.Duration) *target {
	const minScoreGain = defaultChunkLatency / 2
	best := p.selectTarget(u.class, worst, now)
	if best == nil || !p.shouldCompareLatencies(u) {
		return best
	}
	for classOffset := range classCount {
		targets := p.targets[(int(u.class)+classOffset)%classCount]
		firstIndex := slices.Index(targets, best) + 1
		for index := range targets {
			candidate := targets[(firstIndex+index)%len(targets)]
			if candidate != u.lastTarget && candidate.scoreChunkLatency(now)+minScoreGain < best.scoreChunkLatency(now) &&
				candidate.acceptsAppends(now) && candidate.getRank(now) <= best.getRank(now) {
				best = candidate
			}
		}
	}
	return best
}

// hasFastTarget reports whether a repeat of u would go to a healthy volume with no server that is known to be slow.
func (p *placer) hasFastTarget(u *upload, now time.Duration) bool {
	if !p.shouldCompareLatencies(u) {
		return false
	}
	selected := p.selectChunkTarget(u, rankHealthy, now)
	if selected == nil {
		return false
	}
	_, higher := selected.estimateChunkLatencies(now)
	return higher < minStallDuration
}
