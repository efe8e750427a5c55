package gateway

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/sched"
)

// The work that counts as one unit of cost, beside the request itself.
const (
	bodyBytesPerCost   = 32 << 10
	listEntriesPerCost = 25
	// The limit of a listing of parts is usually far above their number.
	listPartsPerCost = 250
)

// initialListingsWindow holds four full pages.
const initialListingsWindow = 4 * 1000 / listEntriesPerCost

// computeBodyCost covers a body that is no transfer. A transfer's steps have permits of their own.
func computeBodyCost(size int64) int { return 1 + int(min(size, pacedBytes)/bodyBytesPerCost) }

// admissionController is where a gateway admits or refuses requests. Each destination that can
// saturate or stall by itself has its own flow.Gate, so that it delays no request for another.
type admissionController struct {
	runtime sched.Runtime
	watcher clustermap.Watcher
	shedder *flow.Shedder
	// listings reach every owner. uploads and downloads reach the storage servers.
	listings, uploads, downloads *flow.Gate
	refusals                     refusalLog
	// collectingCount is the number of listings in collectPage.
	collectingCount atomic.Int64

	shards atomic.Pointer[[]shardDestinations]
	mutex  sync.Mutex
	owners map[clustermap.IncarnationID]*ownerGates
}

// ownerGates limits the requests to one owner. Reads share the gate of writes, since with a gate of their own
// they would take all of a busy owner's time. They use spare only while most of shared waits for the storage servers.
type ownerGates struct {
	incarnation   clustermap.IncarnationID
	name          string
	shared, spare *flow.Gate
	// storingCost is the part of the cost in flight in shared that waits for the storage servers.
	storingCost atomic.Int64
	// storingLatency is the mean time for which a write waits for them, and storedAt the time of its latest sample. Of two concurrent samples, one may be lost.
	storingLatency, storedAt atomic.Int64
}

// shardDestinations implements the flow.Destination of a shard's reads and of its writes.
type shardDestinations struct {
	admission *admissionController
	shard     clustermap.ShardID
	latest    atomic.Pointer[ownerGates]
}

type (
	readDestination  shardDestinations
	writeDestination shardDestinations
)

func (d *readDestination) FindGate() *flow.Gate {
	gates := (*shardDestinations)(d).findOwner()
	if gates.isLimitedByStorage() {
		return gates.spare
	}
	return gates.shared
}

func (d *writeDestination) FindGate() *flow.Gate { return (*shardDestinations)(d).findOwner().shared }

// isLimitedByStorage applies Little's law: the stage that holds most of a gate's permits takes most of their time.
func (o *ownerGates) isLimitedByStorage() bool {
	storingCost := o.storingCost.Load()
	if storingCost == 0 {
		return false
	}
	_, inFlightCost, _ := o.shared.GetCosts()
	return 2*storingCost > int64(inFlightCost)
}

func (o *ownerGates) finishStoring(cost int64, startedAt, now time.Duration) {
	const sampleWeightDivisor = 16
	o.storingCost.Add(-cost)
	mean := o.storingLatency.Load()
	o.storingLatency.Store(mean + (int64(now-startedAt)-mean)/sampleWeightDivisor)
	o.storedAt.Store(int64(now))
}

// isStorageTheBottleneck is isLimitedByStorage over a round trip. A refusal follows a batch of completions, so its instant is not typical.
func (o *ownerGates) isStorageTheBottleneck(now time.Duration) bool {
	isStoring := o.storingCost.Load() > 0 || now-time.Duration(o.storedAt.Load()) < flow.MaxWait
	return isStoring && 2*time.Duration(o.storingLatency.Load()) > o.shared.GetLatency()
}

func newAdmissionController(runtime sched.Runtime, watcher clustermap.Watcher) *admissionController {
	return &admissionController{
		runtime: runtime, watcher: watcher, shedder: flow.NewShedder(runtime), owners: map[clustermap.IncarnationID]*ownerGates{},
		listings: flow.NewGateWithWindow(runtime, initialListingsWindow), uploads: flow.NewGate(runtime), downloads: flow.NewGate(runtime),
		refusals: refusalLog{totals: map[Role]*atomic.Uint64{RoleGateway: {}, RoleStorage: {}, RoleMetadata: {}}},
	}
}

func (a *admissionController) findShard(bucket clustermap.BucketID, key string) *shardDestinations {
	current := a.watcher.GetMap()
	if a.shards.Load() == nil {
		shards := make([]shardDestinations, len(current.Shards))
		for shard := range shards {
			shards[shard].admission, shards[shard].shard = a, clustermap.ShardID(shard)
		}
		a.shards.CompareAndSwap(nil, &shards)
	}
	return &(*a.shards.Load())[current.GetShardID(bucket, key)]
}

func (d *shardDestinations) findOwner() *ownerGates {
	a := d.admission
	current := a.watcher.GetMap()
	incarnation := current.Shards[d.shard].Owner
	if latest := d.latest.Load(); latest != nil && latest.incarnation == incarnation {
		return latest
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	gates := a.owners[incarnation]
	if gates == nil {
		maps.DeleteFunc(a.owners, func(id clustermap.IncarnationID, _ *ownerGates) bool { return current.FindMember(id) == nil })
		gates = &ownerGates{incarnation: incarnation, shared: flow.NewGate(a.runtime), spare: flow.NewGate(a.runtime)}
		if member := current.FindMember(incarnation); member != nil {
			gates.name = member.Name
		}
		a.owners[incarnation] = gates
	}
	d.latest.Store(gates)
	return gates
}

// admitRequest returns nil once permit is held. It is the first step of every request that reads or writes objects.
// cpuCost is the gateway's own work for the whole request.
func (g *Gateway) admitRequest(permit *flow.Permit, client object.Client, cpuCost int) error {
	var inputDelay time.Duration
	if client != nil {
		inputDelay = client.GetInputDelay()
	}
	queued, isQueued := client.(object.QueuedClient)
	if isQueued {
		permit.BacklogDelay = queued.GetBacklogDelay()
	}
	err := g.admission.shedder.Admit(permit, cpuCost, inputDelay, requestTimeout)
	if isQueued && permit.IsBelowShare() {
		queued.RecordBelowShare()
	}
	return g.convertAdmissionError(err, permit, client)
}

// continueRequest returns nil once permit is held for a further step of an admitted request.
func (g *Gateway) continueRequest(permit *flow.Permit, client object.Client) error {
	return g.convertAdmissionError(permit.Continue(requestTimeout), permit, client)
}

func (g *Gateway) getRequestDeadline() time.Duration {
	return g.endpoint.Runtime.Now() + requestTimeout
}

// convertAdmissionError releases permit unless it returns nil. err is the result of waiting for it.
func (g *Gateway) convertAdmissionError(err error, permit *flow.Permit, client object.Client) error {
	switch {
	case err == nil:
		if err = object.CheckClient(client); err != nil {
			permit.Suspend()
		}
		return err
	case errors.Is(err, flow.ErrShed):
		g.recordRefusal(permit.Tenant, Bottleneck{Role: RoleGateway})
	case errors.Is(err, flow.ErrRefused):
		g.recordRefusal(permit.Tenant, g.findBottleneck(permit.Destination))
	default:
		return fmt.Errorf("%w: %w", object.ErrUnavailable, err)
	}
	return object.ErrOverloaded
}
