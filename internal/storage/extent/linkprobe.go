package extent

import (
	"cmp"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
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
	// A server whose link a chunk has left gets no new ones for slowLinkAvoidance. For slowLinkMemory, a chunk does not wait for its transfer permits either.
	slowLinkAvoidance, slowLinkMemory = 8 * time.Second, time.Minute
)

// linkProbeBackoff separates the rounds that find no faster volume, so that they take little of a client's own slow link.
var linkProbeBackoff = sched.Backoff{MinDelay: 500 * time.Millisecond, MaxDelay: 8 * time.Second}

// linkProber finds a faster volume for a chunk that crosses a slow link. That link may be the client's own, which a
// repeat of the chunk would only load further. Small probes tell the two cases apart. appender.mutex guards it.
type linkProber struct {
	// pendingBytes is the size of the appends of chunks that have not ended, once for each server.
	pendingBytes int64
	// targets are the usable volumes of targetsMap for targetsClass. latencies has the servers that have answered the round that started at probedAt.
	targets      []*target
	targetsMap   *clustermap.Map
	targetsClass clustermap.VolumeClass
	latencies    map[*peer]time.Duration
	probedAt     time.Duration
	// roundCount counts the rounds since one has found a faster volume.
	roundCount  int
	nextRoundAt time.Duration
	// visited lists the servers that those rounds have probed, and starts anew once it has all.
	visited []*peer
	// fastServers is nil, or names the servers on which a chunk of fastClass lacks a volume.
	fastServers []string
	fastClass   clustermap.VolumeClass
}

// TakeVolumeRequest returns no names, or those of servers with fast links that share no open volume, while a body of class is on a slow link.
func (c *Client) TakeVolumeRequest() (class clustermap.VolumeClass, names []string) {
	c.appender.mutex.Lock()
	defer c.appender.mutex.Unlock()
	prober := &c.appender.linkProber
	names, prober.fastServers = prober.fastServers, nil
	return prober.fastClass, names
}

// requestVolume records the servers that have answered the latest round within maxLatency, if they are enough for a volume of class.
func (p *linkProber) requestVolume(class clustermap.VolumeClass, maxLatency time.Duration) {
	var names []string
	for server, latency := range p.latencies {
		if latency <= maxLatency {
			names = append(names, server.destination.Name)
		}
	}
	if slices.Sort(names); len(names) >= class.GetCopyCount() {
		p.fastClass, p.fastServers = class, names
	}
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

// getFasterLatency returns the probe latency of servers that are expected to take the records of slow, which is on a slow link, much sooner.
// It is negative if none can be.
func (p *linkProber) getFasterLatency(slow *attempt, now time.Duration) time.Duration {
	age, partnerLatency := now-slow.startedAt, slow.getMinLatency()
	if age < minStallDuration {
		return -1
	}
	for index := range slow.calls {
		if slow.calls[index].isInTransit() { // Its link may have become slow since the round.
			delete(p.latencies, slow.calls[index].server)
		}
	}
	switch {
	case slow.waitsForSlowLink(now):
		return maxFastProbeLatency
	case partnerLatency < congestedLatency && age >= minLinkSpeedup*partnerLatency: // The client's own link is fast.
		return max(maxFastProbeLatency, partnerLatency)
	case age >= congestedLatency && p.probedAt >= slow.startedAt:
		// At this rate, all pending bytes would have been sent minLinkSpeedup times within age. No probe
		// is that fast if they share the client's own link, whichever packets that serves first.
		return age * linkProbeBytes / time.Duration(minLinkSpeedup*p.pendingBytes)
	}
	return -1
}

// waitsForSlowLink reports whether a call is queued at a server whose link has recently been slower than others. The chunks before it take as long.
func (a *attempt) waitsForSlowLink(now time.Duration) bool {
	return slices.ContainsFunc(a.calls, func(made call) bool {
		return made.phase == phaseQueued && made.server.slowLinkAt != 0 && now-made.server.slowLinkAt < slowLinkMemory
	})
}

// recordSlowLinks follows the move of the chunk of a to a faster volume, which shows that the client's own link is not the slow one.
func (a *attempt) recordSlowLinks(now time.Duration) {
	for _, made := range a.calls {
		if made.isInTransit() {
			made.server.slowLinkAt = now
		}
		if made.isInTransit() || made.phase == phaseQueued && made.server.slowLinkAt != 0 {
			made.server.markSlowUntil(now + slowLinkAvoidance)
		}
	}
}

// startRound returns the servers to probe: the fastest of the previous round, which may only lack a partner, and others of candidates in turn.
func (p *linkProber) startRound(candidates []*target, now time.Duration) (probed []*peer) {
	if now > p.nextRoundAt+linkProbeBackoff.MaxDelay {
		p.roundCount = 0
	}
	if p.roundCount == 0 {
		p.visited = nil
	}
	probed = slices.DeleteFunc(slices.Clone(p.visited), func(server *peer) bool { return p.latencies[server] == 0 })
	slices.SortStableFunc(probed, func(left, right *peer) int { return cmp.Compare(p.latencies[left], p.latencies[right]) })
	probed = probed[:min(len(probed), clustermap.MaxReplicaCount-1)]
	isNew := func(server *peer) bool { return !slices.Contains(p.visited, server) }
	if !slices.ContainsFunc(candidates, func(candidate *target) bool { return slices.ContainsFunc(candidate.servers, isNew) }) {
		p.visited = slices.Clone(probed)
	}
	for _, candidate := range candidates {
		added := slices.DeleteFunc(slices.Clone(candidate.servers), func(server *peer) bool { return !isNew(server) })
		if len(probed)+len(added) <= maxProbedServerCount {
			probed, p.visited = append(probed, added...), append(p.visited, added...)
		}
	}
	p.nextRoundAt, p.roundCount = now+linkProbeBackoff.GetDelay(p.roundCount), p.roundCount+1
	p.targets, p.latencies, p.probedAt = candidates, map[*peer]time.Duration{}, now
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
	prober, isOnSlowLink := &a.linkProber, u.latest.hasUsedSlowLink() || u.latest.waitsForSlowLink(now)
	var fast *target
	// A new map may have the requested volume, and another class may have another copy count.
	if (isOnSlowLink || isRepeatDue) && len(prober.latencies) > 0 && (prober.targetsMap != a.placer.routedMap || prober.targetsClass != u.class) {
		prober.targets, prober.targetsMap, prober.targetsClass = a.placer.listUsableTargets(u.class, now), a.placer.routedMap, u.class
	}
	if isRepeatDue {
		fast = prober.findFastTarget(maxFastProbeLatency, now)
	} else if isOnSlowLink {
		maxLatency := prober.getFasterLatency(u.latest, now)
		if fast = prober.findFastTarget(maxLatency, now); fast == nil {
			prober.requestVolume(u.class, maxLatency)
		}
	}
	switch {
	case fast != nil && fast != u.latestAppend.target:
		u.latest.recordSlowLinks(now)
		prober.roundCount, prober.nextRoundAt = 0, min(prober.nextRoundAt, now+linkProbeBackoff.MinDelay)
		return a.startAppend(u, fast, a.placer.startPiece(u, fast), now).sendAppends
	case isOnSlowLink && !isRepeatDue && now >= prober.nextRoundAt:
		candidates := a.placer.listUsableTargets(u.class, now)
		if len(candidates) == 0 { // An empty round would only postpone the probes of a standby.
			prober.targets = nil
			return nil
		}
		prober.targetsMap, prober.targetsClass = a.placer.routedMap, u.class
		probed := prober.startRound(candidates, now)
		return func() { a.sendProbes(probed, now) }
	}
	return nil
}
