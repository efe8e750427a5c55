package extent

import (
	"slices"
	"time"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/storagerpc"
)

const (
	linkProbeBytes = 16 << 10
	// maxProbedServerCount limits one round of probes.
	maxProbedServerCount = 6
	// maxFastProbeLatency is that of a link which carries a chunk within congestedLatency.
	maxFastProbeLatency = congestedLatency * linkProbeBytes / chunkPayloadBytes
	// minLinkSpeedup is how much sooner a faster volume must be expected to take a chunk.
	minLinkSpeedup = 2
)

// linkProbeBackoff separates the rounds that find no faster volume, so that they take little of a client's own slow link.
var linkProbeBackoff = sched.Backoff{MinDelay: 500 * time.Millisecond, MaxDelay: 8 * time.Second}

// linkProber finds a faster volume for a chunk that crosses a slow link. That link may be the client's own, which a
// repeat of the chunk would only load further. Small probes tell the two cases apart. appender.mutex guards it.
type linkProber struct {
	// pendingBytes is the size of the appends of chunks that have not ended, once for each server.
	pendingBytes int64
	// targets are the volumes of the round that started at probedAt, and latencies has those of their servers that have answered.
	targets   []*target
	latencies map[*peer]time.Duration
	probedAt  time.Duration
	// roundCount counts the rounds since one has found a faster volume.
	roundCount  int
	nextRoundAt time.Duration
}

// findFastTarget returns nil, or a usable volume whose servers have each answered the latest round within maxLatency.
func (p *linkProber) findFastTarget(maxLatency, now time.Duration) *target {
	for _, candidate := range p.targets {
		isSlow := slices.ContainsFunc(candidate.servers, func(server *peer) bool {
			latency, hasAnswered := p.latencies[server]
			return !hasAnswered || latency > maxLatency
		})
		if !isSlow && now-p.probedAt <= linkProbeBackoff.MaxDelay && candidate.isUsable(now) {
			return candidate
		}
	}
	return nil
}

// findFasterTarget returns nil, or a volume that is expected to take the records of slow, which is in transit, much sooner.
func (p *linkProber) findFasterTarget(slow *attempt, now time.Duration) *target {
	age, partnerLatency := now-slow.startedAt, slow.getMinLatency()
	if age < minStallDuration {
		return nil
	}
	for index := range slow.calls {
		if slow.calls[index].isInTransit() { // Its link may have become slow since the round.
			delete(p.latencies, slow.calls[index].server)
		}
	}
	switch {
	case partnerLatency < congestedLatency && age >= minLinkSpeedup*partnerLatency: // The client's own link is fast.
		return p.findFastTarget(max(maxFastProbeLatency, partnerLatency), now)
	case age >= congestedLatency && p.probedAt >= slow.startedAt:
		// At this rate, all pending bytes would have been sent minLinkSpeedup times within age. No probe
		// is that fast if they share the client's own link, whichever packets that serves first.
		return p.findFastTarget(age*linkProbeBytes/time.Duration(minLinkSpeedup*p.pendingBytes), now)
	}
	return nil
}

// startRound selects the first of candidates that maxProbedServerCount allows, and returns their servers.
func (p *linkProber) startRound(candidates []*target, now time.Duration) (probed []*peer) {
	if now > p.nextRoundAt+linkProbeBackoff.MaxDelay {
		p.roundCount = 0
	}
	p.nextRoundAt, p.roundCount = now+linkProbeBackoff.GetDelay(p.roundCount), p.roundCount+1
	p.targets, p.latencies, p.probedAt = nil, map[*peer]time.Duration{}, now
	for _, candidate := range candidates {
		added := slices.DeleteFunc(slices.Clone(candidate.servers), func(server *peer) bool { return slices.Contains(probed, server) })
		if len(probed)+len(added) <= maxProbedServerCount {
			p.targets, probed = append(p.targets, candidate), append(probed, added...)
		}
	}
	return probed
}

// sendProbes must be called without a.mutex. The probes share the connections of chunks, whose queues a repeat would join too.
func (a *appender) sendProbes(servers []*peer, probedAt time.Duration) {
	request := &storagerpc.LinkProbe{Attachment: rpc.Attachment{Data: buffer.Wrap(make([]byte, linkProbeBytes))}}
	defer request.Data.Release()
	for _, server := range servers {
		storagerpc.ProbeLink.Send(a.endpoint, server.destination, callTimeout, request, func(_ *rpc.Empty, err error) {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			if err == nil && a.linkProber.probedAt == probedAt {
				a.linkProber.latencies[server] = a.runtime.Now() - probedAt
			}
		})
	}
}

// steerChunk requires a.mutex. It returns nil, or a function that repeats the chunk u on a fast volume or looks for one.
// If isRepeatDue is set, the caller repeats u on any volume otherwise.
func (a *appender) steerChunk(u *upload, isRepeatDue bool, now time.Duration) func() {
	prober, isInTransit := &a.linkProber, u.latest.hasUsedSlowLink()
	var fast *target
	if isRepeatDue {
		fast = prober.findFastTarget(maxFastProbeLatency, now)
	} else if isInTransit {
		fast = prober.findFasterTarget(u.latest, now)
	}
	switch {
	case fast != nil && fast != u.latestAppend.target:
		prober.roundCount, prober.nextRoundAt = 0, min(prober.nextRoundAt, now+linkProbeBackoff.MinDelay)
		return a.startAppend(u, fast, a.placer.startPiece(u, fast), now).sendAppends
	case isInTransit && !isRepeatDue && now >= prober.nextRoundAt:
		probed := prober.startRound(a.placer.listUsableTargets(u.class, now), now)
		return func() { a.sendProbes(probed, now) }
	}
	return nil
}
