package client

import (
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// lateMargin is the delay after the first answer of a round from which an answer is late.
	lateMargin = 20 * time.Millisecond
	// pingTimeout exceeds Options.AttemptTimeout, beyond which a member is reported as unreachable instead.
	pingTimeout = time.Second
	// slowRoundPauseFactor is the pause after a round whose first answer exceeded lateMargin, as a multiple of that round trip.
	// Such a round shows no late member, and further pings would add to the load that delayed it.
	slowRoundPauseFactor = 10
	// idleTimeout lets a pinger without targets observe a shutdown.
	idleTimeout = 5 * time.Second
)

// pinger measures which members answer a gateway later than the others do. It pings all of its targets
// at the same instant and compares their round trips, so a stall of the gateway itself cancels out.
type pinger struct {
	endpoint rpc.Endpoint
	watcher  clustermap.Watcher
	// hasTargets ends the wait of a gateway without targets, as most of a large cluster's are.
	hasTargets sched.Signal

	mutex   sync.Mutex
	targets []clustermap.IncarnationID
	counts  []controllerrpc.PingCounts
	// pausedUntil is the earliest start of the next round.
	pausedUntil time.Duration
}

// pingRound is one simultaneous ping of every target. pinger.mutex guards it.
type pingRound struct {
	startedAt     time.Duration
	hasAnswer     bool
	fastestAnswer time.Duration
}

// recordAnswer reports whether an answer is late. If even the round's first answer took longer than
// lateMargin, the gateway or the whole cluster is slow, and no answer of that round is late.
func (r *pingRound) recordAnswer(roundTrip time.Duration) (isLate bool) {
	if !r.hasAnswer {
		r.hasAnswer, r.fastestAnswer = true, roundTrip
	}
	return r.fastestAnswer <= lateMargin && roundTrip > r.fastestAnswer+lateMargin
}

func (p *pinger) setTargets(reply *controllerrpc.Reply) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.targets = reply.PingTargets; len(p.targets) > 0 {
		p.hasTargets.Notify()
	}
}

// takeCounts returns the counts since its previous call.
func (p *pinger) takeCounts() []controllerrpc.PingCounts {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	counts := p.counts
	p.counts = nil
	return counts
}

// sendRound does not wait for the answers. A failed ping is not counted, since failure detection covers it.
func (p *pinger) sendRound() {
	p.mutex.Lock()
	targets, isPaused := p.targets, p.endpoint.Runtime.Now() < p.pausedUntil
	p.mutex.Unlock()
	if len(targets) == 0 {
		p.hasTargets.Wait(idleTimeout)
		return
	}
	if isPaused {
		return
	}
	current, runtime := p.watcher.GetMap(), p.endpoint.Runtime
	round := &pingRound{startedAt: runtime.Now()}
	// The order varies, so that a stall between two sends does not always count against the same member.
	firstIndex := int(runtime.Random() % uint64(len(targets)))
	for offset := range targets {
		target := targets[(firstIndex+offset)%len(targets)]
		// Each ping of a member that refuses connections would cost a dial.
		if member := current.FindMember(target); member != nil && p.endpoint.GetHealth(member.GetPeer()).GetState() != rpc.PeerRefused {
			controllerrpc.Ping.Send(p.endpoint, member.GetPeer(), pingTimeout, &rpc.Empty{}, func(_ *rpc.Empty, err error) {
				if err == nil {
					p.countAnswer(round, target)
				}
			})
		}
	}
}

func (p *pinger) countAnswer(round *pingRound, member clustermap.IncarnationID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.counts, func(counts controllerrpc.PingCounts) bool { return counts.Member == member })
	if index < 0 {
		index, p.counts = len(p.counts), append(p.counts, controllerrpc.PingCounts{Member: member})
	}
	p.counts[index].AnsweredCount++
	if round.recordAnswer(p.endpoint.Runtime.Now() - round.startedAt) {
		p.counts[index].LateCount++
	}
	if round.fastestAnswer > lateMargin {
		p.pausedUntil = max(p.pausedUntil, round.startedAt+round.fastestAnswer+min(slowRoundPauseFactor*round.fastestAnswer, pingTimeout))
	}
}
