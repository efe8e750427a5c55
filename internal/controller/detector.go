package controller

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/controller/liveness"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// detector makes the calls whose results fill a liveness.Table: it lists logs in the backend, probes members, and calls arbiters.
type detector struct {
	endpoint rpc.Endpoint
	// relaying carries no probe, since a relay hides a refused connection. It makes the transport search for a silent member's relay.
	relaying rpc.Endpoint
	runtime  sched.Runtime
	backend  backend.Backend
	watcher  clustermap.Watcher
	timing   liveness.Timing
	node     clustermap.Node
	arbiter  *controllerrpc.Arbiter
	owner    Owner
	// getBusyTime may be nil.
	getBusyTime func() time.Duration
	// findTermMap returns nil unless this process leads.
	findTermMap func() *clustermap.Map
	// notifyChange is called, possibly under mutex, when a member fails or is suspected, or self changes. It must not block.
	notifyChange func()
	self         atomic.Uint64
	wake         sched.Signal

	mutex sync.Mutex
	table *liveness.Table
	// watchesAll is set for the controller and its standbys. Only they act early: another candidate would
	// win before a standby that sees several failures, and then wait a whole lease for those.
	watchesAll  bool
	meter       utilizationMeter
	utilization float64
	requests    requestMeter
}

func newDetector(dependencies Dependencies, timing liveness.Timing, findTermMap func() *clustermap.Map, notifyChange func()) *detector {
	endpoint, runtime := dependencies.Endpoint, dependencies.Endpoint.Runtime
	d := &detector{
		endpoint: endpoint, relaying: endpoint.WithRelays(clustermap.ListRelays(dependencies.Watcher)), runtime: runtime, backend: dependencies.Backend,
		watcher: dependencies.Watcher, timing: timing, node: dependencies.Node, arbiter: controllerrpc.ServeArbiter(endpoint),
		owner: dependencies.Owner, getBusyTime: dependencies.GetBusyTime, findTermMap: findTermMap, notifyChange: notifyChange,
		wake: runtime.NewSignal(), table: liveness.NewTable(timing),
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

// takeSnapshot returns the table's conclusions, with those about this process, which may have joined since the last tick.
func (d *detector) takeSnapshot() *liveness.Snapshot {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	snapshot := d.table.TakeSnapshot()
	snapshot.Self = d.getSelf()
	own := snapshot.Rows[snapshot.Self]
	own.State, own.Utilization = max(own.State, liveness.StateResponsive), d.utilization
	snapshot.Rows[snapshot.Self] = own
	return snapshot
}

func (d *detector) isCongested() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.table.IsCongested(d.runtime.Now())
}

func (d *detector) buildProbeReply(isLeading bool) *controllerrpc.ProbeReply {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	reply := &controllerrpc.ProbeReply{Incarnation: d.getSelf(), Leading: isLeading, Utilization: d.utilization}
	reply.IsServing = d.runtime.Now() < d.requests.servingUntil
	d.table.DescribeSelf(d.runtime.Now(), cmp.Or(d.watcher.GetMap(), &clustermap.Map{}).Controller, reply)
	return reply
}

func (d *detector) runObservations(ctx context.Context) {
	var nextTickAt time.Duration
	for ctx.Err() == nil {
		termMap := d.findTermMap()
		current := cmp.Or(termMap, d.watcher.GetMap())
		if current == nil {
			d.wake.Wait(d.timing.GetTick() / 8)
			continue
		}
		records := d.startTick(current, termMap != nil)
		// An early wake keeps the phase of the ticks, so that it delays no expiry.
		if now := d.runtime.Now(); now >= nextTickAt {
			nextTickAt = now + d.timing.GetTick()
		}
		if remaining := nextTickAt - d.timing.GetStep() - d.runtime.Now(); remaining > 0 {
			if d.wake.Wait(remaining) {
				continue
			}
			d.startStep(current, records)
		}
		d.wake.Wait(max(0, nextTickAt-d.runtime.Now()))
	}
}

// startTick does not wait, so that one stalled call delays no other member's observation. It returns the records of the watched members.
func (d *detector) startTick(current *clustermap.Map, isLeading bool) []*liveness.Record {
	watched, self := current.Members, d.getSelf()
	isStandby := liveness.RankCandidate(current, d.node.Name) < liveness.StandbyCount
	if !isLeading && !isStandby {
		watched = slices.DeleteFunc(slices.Clone(watched), func(member clustermap.Member) bool {
			return member.Incarnation != current.Controller && member.Incarnation != self
		})
	}
	var requestCount uint64
	d.owner.VisitShardLoads(func(_ clustermap.ShardID, _ clustermap.Version, count uint64) { requestCount += count })
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.watchesAll = isLeading || isStandby
	d.requests.recordSample(d.runtime.Now(), d.timing.GetCallTimeout(), requestCount)
	if d.getBusyTime != nil {
		d.utilization = d.meter.recordSample(d.runtime.Now(), d.getBusyTime())
	}
	records := d.table.StartTick(d.runtime.Now(), self, current, watched)
	for _, record := range records {
		if d.watchesAll {
			d.confirmSilence(current, record)
		}
		d.startList(record)
		d.startProbe(record)
	}
	d.measureReach(current, isStandby)
	return records
}

func (d *detector) startStep(current *clustermap.Map, records []*liveness.Record) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.table.StartStep(d.runtime.Now())
	for _, record := range records {
		if d.watchesAll {
			d.confirmSilence(current, record)
		}
		d.startProbe(record)
	}
}

// startList needs d.mutex.
func (d *detector) startList(record *liveness.Record) {
	if d.table.StartList(d.runtime.Now(), record) {
		d.runtime.Go(func() {
			sequence, err := commitlog.GetHighestSequence(d.backend, record.Member.Incarnation)
			d.updateRecord(record, func(now time.Duration) { d.table.RecordList(now, record, sequence, err) })
		})
	}
}

// startProbe needs d.mutex.
func (d *detector) startProbe(record *liveness.Record) {
	peer := record.Member.GetPeer()
	if record.Member.Incarnation != d.getSelf() && d.table.StartProbe(d.runtime.Now(), record, d.relaying.GetHealth(peer).GetState()) {
		controllerrpc.Probe.Send(d.endpoint, peer, d.timing.GetCallTimeout(), &rpc.Empty{}, func(reply *controllerrpc.ProbeReply, err error) {
			d.updateRecord(record, func(now time.Duration) { d.table.RecordProbe(now, record, reply, err) })
		})
	}
}

func (d *detector) updateRecord(record *liveness.Record, update func(now time.Duration)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	before := d.table.GetRow(record)
	update(d.runtime.Now())
	if after := d.table.GetRow(record); after.State >= liveness.StateStopped && after.State != before.State || after.IsSuspected && !before.IsSuspected {
		d.notifyChange()
	}
}
