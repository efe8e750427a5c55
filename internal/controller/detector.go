package controller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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

// health is what one process has observed of one member.
type health struct {
	// leaseAge is the observed time that the member's renewals do not cover.
	leaseAge time.Duration
	// failedProbeCount counts the probes that have failed since the last success.
	failedProbeCount int
	// answered is set once a probe has succeeded.
	answered bool
	// exited is set once the incarnation is known, or very likely, to have ended.
	exited bool
	// expired is set once leaseAge has reached the lease duration.
	expired bool
	// leadingAt is when the member last answered that it leads.
	leadingAt time.Duration
}

func (h health) isFailed() bool { return h.exited || h.expired }
func (h health) isReachable() bool {
	return !h.isFailed() && h.failedProbeCount < unreachableProbeCount
}

type observation struct {
	health
	sequence         uint64
	listedAt         time.Duration
	listed           bool // listedAt is the time of the latest list, which succeeded.
	listing, probing bool
	refused          bool
	// activeAt is when the member last answered that it reaches the backend.
	activeAt time.Duration
	// cutOffAt is when the member last answered that it does not, while this process's lists were fast.
	cutOffAt time.Duration
	// listStartedAt is when the latest list started, and listDuration how long the last finished one took.
	listStartedAt, listDuration time.Duration
}

// detector observes leases in the backend, and probes members over the network.
type detector struct {
	controller *Controller
	self       atomic.Uint64
	wake       sched.Signal

	mutex        sync.Mutex
	observations map[clustermap.IncarnationID]*observation
	// renewedAt is when any log was last seen to grow, which shows that the backend accepts writes.
	renewedAt time.Duration
}

func newDetector(controller *Controller) *detector {
	d := &detector{controller: controller, wake: controller.runtime.NewSignal(), observations: map[clustermap.IncarnationID]*observation{}}
	d.self.Store(uint64(controller.dependencies.Owner.GetReport().Incarnation))
	return d
}

func (d *detector) getSelf() clustermap.IncarnationID { return clustermap.IncarnationID(d.self.Load()) }

func (d *detector) setSelf(incarnation clustermap.IncarnationID) {
	if d.self.Swap(uint64(incarnation)) != uint64(incarnation) {
		d.controller.notifyObservation()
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
	return d.controller.runtime.Now()-instant < 2*d.controller.options.getTickInterval()
}

// reachesBackend reports whether this process has recently listed its own log.
func (d *detector) reachesBackend() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	own := d.observations[d.getSelf()]
	return own == nil || own.listed && d.isRecent(own.listedAt)
}

func (d *detector) runObservations(ctx context.Context) {
	c := d.controller
	var nextTickAt time.Duration
	for ctx.Err() == nil {
		current := c.dependencies.Watcher.GetMap()
		term := c.term.Load()
		if term != nil {
			current = term.getMap()
		}
		if current == nil {
			d.wake.Wait(c.options.getTickInterval() / 8)
			continue
		}
		watched := current.Members
		if term == nil && rankCandidate(current, c.dependencies.Node.Name) >= standbyCount {
			watched = slices.DeleteFunc(slices.Clone(watched), func(member clustermap.Member) bool {
				return member.Incarnation != current.Controller && member.Incarnation != d.getSelf()
			})
		}
		d.startObservations(watched)
		// An early wake keeps the phase of the ticks, so that it delays no expiry.
		now := c.runtime.Now()
		if now >= nextTickAt {
			nextTickAt = now + c.options.getTickInterval()
		}
		d.wake.Wait(nextTickAt - now)
	}
}

// startObservations does not wait, so that one stalled call delays no other member's observation.
func (d *detector) startObservations(members []clustermap.Member) {
	c := d.controller
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := maps.Clone(d.observations)
	clear(d.observations)
	for _, member := range members {
		observed := previous[member.Incarnation]
		if observed == nil {
			observed = &observation{}
		}
		d.observations[member.Incarnation] = observed
		if !observed.listing {
			observed.listing, observed.listStartedAt = true, c.runtime.Now()
			c.runtime.Go(func() {
				sequence, err := commitlog.GetHighestSequence(c.dependencies.Backend, member.Incarnation)
				d.updateObservation(observed, func() { d.recordSequence(observed, sequence, err) })
			})
		}
		if member.Incarnation == d.getSelf() {
			observed.activeAt = c.runtime.Now()
		} else if !observed.probing {
			observed.probing = true
			controllerrpc.Probe.Send(c.dependencies.Endpoint, member.GetPeer(), c.options.getCallTimeout(), &rpc.Empty{}, func(reply *controllerrpc.ProbeReply, err error) {
				d.updateObservation(observed, func() { d.recordProbe(observed, member.Incarnation, reply, err) })
			})
		}
	}
}

func (d *detector) updateObservation(observed *observation, update func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	wasFailed := observed.isFailed()
	update()
	// A firewall also refuses connections. So a member that never answered must miss renewals as well.
	if observed.refused && (observed.answered || observed.leaseAge >= 3*d.controller.options.getTickInterval()) {
		observed.exited = true
	}
	if observed.isFailed() && !wasFailed {
		d.controller.notifyObservation()
	}
}

// recordSequence adds to the lease's age only time that this process has observed:
// not its own pauses, its failed or slow lists, or periods in which no log grew, its own included.
//
// A new batch resets the age only if a recent probe shows that the member runs and
// reaches the backend. Otherwise it may be a put that landed late, and it earns
// just enough to sustain a member that renews on schedule, or nothing if the member
// has answered that it is cut off from a backend that this process finds fast.
func (d *detector) recordSequence(observed *observation, sequence uint64, err error) {
	options, now := &d.controller.options, d.controller.runtime.Now()
	observed.listDuration = now - observed.listStartedAt
	// A backend that is slow for this process delays the member's renewals and probe answers too.
	backendDelay := max(0, observed.listDuration-options.getTickInterval()/4)
	if err == nil && observed.listed {
		observed.leaseAge += min(now-observed.listedAt-backendDelay, 2*options.getTickInterval())
	}
	if err == nil && sequence > observed.sequence {
		if observed.sequence != 0 {
			d.renewedAt = now
		}
		credit := observed.leaseAge
		switch {
		case observed.cutOffAt > observed.activeAt && d.isRecent(observed.cutOffAt):
			credit = 0
		case !d.isRecent(observed.activeAt) && backendDelay == 0:
			credit = options.getTickInterval() * 3 / 2
		}
		observed.sequence, observed.leaseAge = sequence, max(0, observed.leaseAge-credit)
	}
	if isMember := d.observations[d.getSelf()] != nil; isMember && now-d.renewedAt > options.LeaseDuration/2 {
		observed.leaseAge = 0
	}
	observed.listing, observed.listed, observed.listedAt = false, err == nil, now
	// Lists are one tick apart, give or take their latency. The slack avoids waiting a whole tick for that.
	observed.expired = observed.leaseAge >= options.LeaseDuration-options.getTickInterval()/4
}

func (d *detector) recordProbe(observed *observation, incarnation clustermap.IncarnationID, reply *controllerrpc.ProbeReply, err error) {
	observed.probing, observed.refused = false, errors.Is(err, rpc.ErrRefused)
	if err != nil {
		observed.failedProbeCount++
		return
	}
	observed.failedProbeCount, observed.answered, observed.exited = 0, true, reply.Incarnation != incarnation
	if reply.ReachesBackend {
		observed.activeAt = d.controller.runtime.Now()
	} else if observed.listed && d.isRecent(observed.listedAt) && observed.listDuration < d.controller.options.getTickInterval()/4 {
		observed.cutOffAt = d.controller.runtime.Now()
	}
	if reply.Leading {
		observed.leadingAt = d.controller.runtime.Now()
	}
}
