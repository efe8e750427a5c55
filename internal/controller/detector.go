package controller

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// standbyCount is the number of candidates that watch every member. The others
// watch only the controller, so that the total cost is linear in the number of members.
const standbyCount = 2

// unreachableProbeCount is the number of failed probes in sequence that make a member unreachable.
const unreachableProbeCount = 2

// suspicionTickCount is the number of ticks after which a takeover is prepared. A member renews its lease once per tick.
const suspicionTickCount = 3

// relaxedProbeTickCount is the number of ticks between the probes of a member that renews its lease, in a large cluster.
const relaxedProbeTickCount = 4

// health is what one process has observed of one member.
type health struct {
	// leaseAge is the observed time that the member's renewals do not cover.
	leaseAge time.Duration
	// failedProbeCount counts the probes that have failed since the last success.
	failedProbeCount int
	// answered is set once a probe has succeeded.
	answered bool
	// isRelayed is set if the member answered only through a relay when it was last probed.
	isRelayed bool
	// cannotCallBack is set if the member's latest answer, direct or relayed, said that it has no route to this process.
	cannotCallBack bool
	// isOutvoted is set if most arbiters have recently reached this process and not the member.
	isOutvoted bool
	// exited is set once the incarnation is known, or very likely, to have ended.
	exited bool
	// suspected is set while the member has neither renewed its lease nor answered a probe for suspicionTickCount ticks.
	suspected bool
	// isSteady is set while the member has renewed its lease within every suspicionTickCount ticks of the last lease duration.
	isSteady bool
	// expired is set once leaseAge has reached the lease duration.
	expired bool
	// leadingAt is when the member last answered that it leads.
	leadingAt time.Duration
	// utilization is from the member's latest answer.
	utilization float64
}

func (h health) isFailed() bool { return h.exited || h.expired }
func (h health) isReachable() bool {
	return !h.isFailed() && h.failedProbeCount < unreachableProbeCount
}

// isPartitioned reports whether the member, and not this process, is known to be cut off from the cluster.
func (h health) isPartitioned() bool { return h.isOutvoted && !h.isReachable() }

type observation struct {
	health
	sequence                 uint64
	listedAt                 time.Duration
	listed                   bool // listedAt is the time of the latest list, which succeeded.
	listing, probing         bool
	refused, hasEverAnswered bool
	// activeAt is when the member last answered that it reaches the backend.
	activeAt time.Duration
	// cutOffAt is when the member last answered that it does not, while this process's lists were fast.
	cutOffAt time.Duration
	// lateAt is when the member last had no batch, or a leaseAge of suspicionTickCount ticks.
	lateAt time.Duration
	// recoveredAt is when the member joined or last answered after a failed probe, or a relay to it was last found.
	recoveredAt time.Duration
	// outvotedAt is when isOutvoted was last confirmed.
	outvotedAt time.Duration
	// silentRenewalCount counts the lists that have shown a renewal since the member last answered, or its last arbitration started.
	silentRenewalCount int
	// listStartedAt is when the latest list started, and listDuration how long the last finished one took.
	listStartedAt, listDuration time.Duration
}

// detector observes leases in the backend, and probes members over the network.
type detector struct {
	endpoint rpc.Endpoint
	// relaying carries no probe that detects failures, since a relay hides a refused connection. It finds a silent member's relay, and carries sendRelayedProbe.
	relaying rpc.Endpoint
	runtime  sched.Runtime
	backend  backend.Backend
	watcher  clustermap.Watcher
	options  *Options
	node     clustermap.Node
	// getBusyTime may be nil.
	getBusyTime func() time.Duration
	// findTermMap returns nil unless this process leads.
	findTermMap func() *clustermap.Map
	// notifyChange is called, possibly under mutex, when a member fails or is suspected, or self changes. It must not block.
	notifyChange func()
	self         atomic.Uint64
	wake         sched.Signal

	mutex        sync.Mutex
	observations map[clustermap.IncarnationID]*observation
	// answeredMembers outlasts the observations, which end when this process stops being the controller or a standby.
	answeredMembers map[clustermap.IncarnationID]bool
	// renewedAt is when any log was last seen to grow, which shows that the backend accepts writes.
	renewedAt time.Duration
	// firstAnswerAt is when any member last answered for the first time.
	firstAnswerAt time.Duration
	// tickAt is when the latest tick started, and resumedAt when the latest one started that a stall of this process had delayed.
	tickAt, resumedAt time.Duration
	meter             utilizationMeter
	utilization       float64
}

func newDetector(dependencies Dependencies, options *Options, findTermMap func() *clustermap.Map, notifyChange func()) *detector {
	runtime := dependencies.Endpoint.Runtime
	d := &detector{
		endpoint: dependencies.Endpoint, runtime: runtime, backend: dependencies.Backend, watcher: dependencies.Watcher, options: options,
		relaying: dependencies.Endpoint.WithRelays(clustermap.ListRelays(dependencies.Watcher)),
		node:     dependencies.Node, getBusyTime: dependencies.GetBusyTime, findTermMap: findTermMap, notifyChange: notifyChange, wake: runtime.NewSignal(),
		observations: map[clustermap.IncarnationID]*observation{}, answeredMembers: map[clustermap.IncarnationID]bool{},
	}
	d.self.Store(uint64(dependencies.Owner.GetReport().Incarnation))
	return d
}

func (d *detector) getSelf() clustermap.IncarnationID { return clustermap.IncarnationID(d.self.Load()) }

func (d *detector) setSelf(incarnation clustermap.IncarnationID) {
	if d.self.Swap(uint64(incarnation)) != uint64(incarnation) {
		d.notifyChange()
	}
}

// getHealth returns the zero value, which is healthy, for a member that is not observed.
func (d *detector) getHealth(incarnation clustermap.IncarnationID) health {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if observed := d.observations[incarnation]; observed != nil {
		return observed.health
	}
	return health{}
}

func (d *detector) isRecent(instant time.Duration) bool {
	return d.runtime.Now()-instant < 2*d.options.getTickInterval()
}

// wasStalled reports whether this process has just missed a tick, as it does when a CPU quota stops it for most of
// each period. The lack of a recent list or probe is then no evidence against anyone. It needs d.mutex.
func (d *detector) wasStalled() bool { return !d.isRecent(d.tickAt) || d.isRecent(d.resumedAt) }

// buildProbeReply describes this process. It reaches the backend if it has recently listed its own log, or was stalled since.
func (d *detector) buildProbeReply(isLeading bool) *controllerrpc.ProbeReply {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	own := d.observations[d.getSelf()]
	reply := &controllerrpc.ProbeReply{
		Incarnation: d.getSelf(), Leading: isLeading, ReachesBackend: own == nil || own.listed && (d.wasStalled() || d.isRecent(own.listedAt)), Utilization: d.utilization,
	}
	if current := d.watcher.GetMap(); current != nil {
		if observed := d.observations[current.Controller]; observed != nil && observed.failedProbeCount >= unreachableProbeCount && !observed.isRelayed {
			reply.UnreachableController = current.Controller
		}
	}
	return reply
}

func (d *detector) runObservations(ctx context.Context) {
	var nextTickAt time.Duration
	for ctx.Err() == nil {
		termMap := d.findTermMap()
		current := cmp.Or(termMap, d.watcher.GetMap())
		if current == nil {
			d.wake.Wait(d.options.getTickInterval() / 8)
			continue
		}
		watched := current.Members
		isStandby := rankCandidate(current, d.node.Name) < standbyCount
		if termMap == nil && !isStandby {
			watched = slices.DeleteFunc(slices.Clone(watched), func(member clustermap.Member) bool {
				return member.Incarnation != current.Controller && member.Incarnation != d.getSelf()
			})
		}
		d.startObservations(current, watched, isStandby)
		// An early wake keeps the phase of the ticks, so that it delays no expiry.
		now := d.runtime.Now()
		if now >= nextTickAt {
			nextTickAt = now + sched.AlignInterval(d.runtime, d.options.getTickInterval())
		}
		d.wake.Wait(nextTickAt - now)
	}
}

// startObservations does not wait, so that one stalled call delays no other member's observation.
func (d *detector) startObservations(current *clustermap.Map, members []clustermap.Member, isStandby bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isRecent(d.tickAt) {
		d.resumedAt = d.runtime.Now()
	}
	d.tickAt = d.runtime.Now()
	if d.getBusyTime != nil {
		d.utilization = d.meter.recordSample(d.runtime.Now(), d.getBusyTime())
	}
	maps.DeleteFunc(d.answeredMembers, func(member clustermap.IncarnationID, _ bool) bool { return current.FindMember(member) == nil })
	previous := maps.Clone(d.observations)
	clear(d.observations)
	for _, member := range members {
		observed := previous[member.Incarnation]
		if observed == nil {
			observed = &observation{hasEverAnswered: d.answeredMembers[member.Incarnation], lateAt: d.runtime.Now()}
			if len(previous) > 0 { // The member may have joined again just after a cut has healed.
				observed.recoveredAt = d.runtime.Now()
			}
		}
		d.observations[member.Incarnation] = observed
		if !observed.listing {
			observed.listing, observed.listStartedAt = true, d.runtime.Now()
			d.runtime.Go(func() {
				sequence, err := commitlog.GetHighestSequence(d.backend, member.Incarnation)
				d.updateObservation(observed, func() { d.recordSequence(observed, sequence, err) })
			})
		}
		if member.Incarnation == d.getSelf() {
			observed.activeAt, observed.utilization = d.runtime.Now(), d.utilization
		} else if isRelaxed := len(current.Members) > controllerrpc.MaxFanOut && (!isStandby || member.Incarnation != current.Controller); d.isProbeDue(member.Incarnation, observed, isRelaxed) {
			wasRelayed := observed.isRelayed
			observed.probing, observed.isRelayed = true, d.relaying.GetHealth(member.GetPeer()).GetState() == rpc.PeerRelayed
			if observed.isRelayed && !wasRelayed {
				observed.recoveredAt, observed.cannotCallBack = d.runtime.Now(), false
			}
			if observed.isRelayed && current.Controller == d.getSelf() {
				d.sendRelayedProbe(observed, member.GetPeer())
			}
			d.updateArbitration(current, member.Node, observed)
			controllerrpc.Probe.Send(d.endpoint, member.GetPeer(), d.options.getCallTimeout(), &rpc.Empty{}, func(reply *controllerrpc.ProbeReply, err error) {
				d.updateObservation(observed, func() { d.recordProbe(observed, member.Incarnation, reply, err) })
			})
		}
	}
}

// sendRelayedProbe updates only cannotCallBack. A relay that carries this process's calls to peer may carry none in the other direction.
func (d *detector) sendRelayedProbe(observed *observation, peer rpc.Peer) {
	controllerrpc.Probe.Send(d.relaying, peer, d.options.getCallTimeout(), &rpc.Empty{}, func(reply *controllerrpc.ProbeReply, err error) {
		if err == nil {
			d.updateObservation(observed, func() { d.recordReturnRoute(observed, reply) })
		}
	})
}

func (d *detector) recordReturnRoute(observed *observation, reply *controllerrpc.ProbeReply) {
	// After a cut has healed or a relay was found, the member's own probe may still have to time out, and its next one to start.
	isCurrent := d.runtime.Now()-observed.recoveredAt > d.options.getCallTimeout()+2*d.options.getTickInterval()
	observed.cannotCallBack = reply.UnreachableController == d.getSelf() && isCurrent
}

// isProbeDue is true on every tick, unless isRelaxed is set and the member answers and renews its lease.
func (d *detector) isProbeDue(member clustermap.IncarnationID, observed *observation, isRelaxed bool) bool {
	tick := d.options.getTickInterval()
	isHealthy := observed.answered && observed.failedProbeCount == 0 && observed.leaseAge < tick*3/2
	phase := uint64(d.runtime.Now()/tick) + uint64(member^d.getSelf())
	return !observed.probing && (!isRelaxed || !isHealthy || phase%relaxedProbeTickCount == 0)
}

// isCongested reports whether the latest list of this process's own log has taken half of a call's timeout.
func (d *detector) isCongested() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	own, limit := d.observations[d.getSelf()], d.options.getCallTimeout()/2
	return own != nil && (own.listDuration > limit || own.listing && d.runtime.Now()-own.listStartedAt > limit)
}

func (d *detector) updateObservation(observed *observation, update func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	wasFailed, wasSuspected := observed.isFailed(), observed.suspected
	update()
	// A firewall also refuses connections. So a member that never answered must miss renewals as well.
	if observed.refused && (observed.hasEverAnswered || observed.leaseAge >= 3*d.options.getTickInterval()) {
		observed.exited = true
	}
	if observed.isFailed() && !wasFailed || observed.suspected && !wasSuspected {
		d.notifyChange()
	}
}

// recordSequence updates leaseAge from one list of the member's log, whose highest batch is sequence.
//
// The age grows by the time between two successful lists, and by at most two ticks, so a pause of this process or a
// failed list does not count. It stays 0 while no log grows, this process's included, since the backend is then at fault.
//
// A new batch does not prove that the member runs: the put of a dead process can land late. So it lowers the age
//   - to 0, if a recent probe shows that the member reaches the backend, or if this list was slow or this process stalled;
//   - not at all, if the member has answered that it cannot reach a backend that answers this process quickly;
//   - otherwise by 1.5 ticks, which sustains a member that renews once per tick.
func (d *detector) recordSequence(observed *observation, sequence uint64, err error) {
	options, now := d.options, d.runtime.Now()
	observed.listDuration = now - observed.listStartedAt
	// A backend that is slow for this process delays the member's renewals and probe answers too.
	backendDelay := max(0, observed.listDuration-options.getTickInterval()/4)
	if err == nil && observed.listed {
		observed.leaseAge += min(now-observed.listedAt-backendDelay, 2*options.getTickInterval())
	}
	if err == nil && sequence > observed.sequence {
		if observed.sequence != 0 {
			d.renewedAt = now
			observed.silentRenewalCount++
		}
		credit := observed.leaseAge
		switch {
		case observed.cutOffAt > observed.activeAt && d.isRecent(observed.cutOffAt):
			credit = 0
		case !d.isRecent(observed.activeAt) && backendDelay == 0 && !d.wasStalled():
			credit = options.getTickInterval() * 3 / 2
		}
		observed.sequence, observed.leaseAge = sequence, max(0, observed.leaseAge-credit)
	}
	if isMember := d.observations[d.getSelf()] != nil; isMember && now-d.renewedAt > options.LeaseDuration/2 {
		observed.leaseAge = 0
	}
	observed.listing, observed.listed, observed.listedAt = false, err == nil, now
	// Lists are one tick apart, give or take their latency. The slack avoids waiting a whole tick for that.
	slack := options.getTickInterval() / 4
	observed.expired = observed.leaseAge >= options.LeaseDuration-slack
	suspicionAge := suspicionTickCount*options.getTickInterval() - slack
	observed.suspected = min(observed.leaseAge, now-observed.activeAt) >= suspicionAge
	if observed.sequence == 0 || observed.leaseAge >= suspicionAge {
		observed.lateAt = now
	}
	observed.isSteady = now-observed.lateAt >= options.LeaseDuration
}

func (d *detector) recordProbe(observed *observation, incarnation clustermap.IncarnationID, reply *controllerrpc.ProbeReply, err error) {
	observed.probing, observed.refused = false, errors.Is(err, rpc.ErrRefused)
	if err != nil {
		// The first connections of a large cluster take seconds. While others still complete, a timeout proves nothing.
		if observed.answered || observed.refused || d.runtime.Now()-d.firstAnswerAt > d.options.getCallTimeout()/2 {
			observed.failedProbeCount++
		}
		return
	}
	if observed.utilization = reply.Utilization; !observed.answered {
		d.firstAnswerAt, observed.hasEverAnswered, d.answeredMembers[incarnation] = d.runtime.Now(), true, true
	}
	if observed.failedProbeCount > 0 {
		observed.recoveredAt = d.runtime.Now()
	}
	observed.failedProbeCount, observed.answered, observed.exited = 0, true, reply.Incarnation != incarnation
	observed.silentRenewalCount = 0
	d.recordReturnRoute(observed, reply)
	if reply.ReachesBackend {
		observed.activeAt = d.runtime.Now()
	} else if observed.listed && d.isRecent(observed.listedAt) && observed.listDuration < d.options.getTickInterval()/4 {
		observed.cutOffAt = d.runtime.Now()
	}
	if reply.Leading {
		observed.leadingAt = d.runtime.Now()
	}
}
