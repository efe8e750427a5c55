package gateway

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"tenure/internal/platform/flow"
)

// refusalPeriod is half of the longest time that Statistics.RecentRefusals covers.
const refusalPeriod = 5 * time.Second

// Role is a kind of server that can limit the cluster's capacity, as a gateway sees it.
type Role string

// The roles. RoleMetadata includes the backend, which a gateway cannot tell from the owners that wait for it.
const (
	RoleGateway  Role = "gateway"
	RoleStorage  Role = "storage"
	RoleMetadata Role = "metadata"
)

// Bottleneck is where admitted requests waited when another was refused.
type Bottleneck struct {
	Role Role
	// Owner names the metadata server, if there is one.
	Owner string
}

// RefusalKey says whose request was refused, and why.
type RefusalKey struct {
	Bottleneck
	AccessKey, Bucket string
}

// RefusalRate is the recent rate of one kind of refusal.
type RefusalRate struct {
	RefusalKey
	PerSecond float64
}

type refusalLog struct {
	mutex  sync.Mutex
	totals map[Role]uint64
	// current counts from startedAt, and previous during the period before it.
	current, previous map[RefusalKey]uint64
	startedAt         time.Duration
}

func (l *refusalLog) rotate(now time.Duration) {
	switch elapsed := now - l.startedAt; {
	case l.current == nil || elapsed >= 2*refusalPeriod:
		l.previous, l.current, l.startedAt = nil, map[RefusalKey]uint64{}, now
	case elapsed >= refusalPeriod:
		l.previous, l.current, l.startedAt = l.current, map[RefusalKey]uint64{}, l.startedAt+refusalPeriod
	}
}

func (g *Gateway) recordRefusal(tenant flow.Tenant, bottleneck Bottleneck) {
	l := &g.entrance.refusals
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rotate(g.endpoint.Runtime.Now())
	l.totals[bottleneck.Role]++
	l.current[RefusalKey{bottleneck, tenant.AccessKey, tenant.Bucket}]++
}

// getRefusals returns the counts since the start, and the recent rates in descending order.
func (g *Gateway) getRefusals() (totals map[Role]uint64, recent []RefusalRate) {
	l, now := &g.entrance.refusals, g.endpoint.Runtime.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rotate(now)
	counts, duration := maps.Clone(l.current), max(now-l.startedAt, time.Second)
	if len(l.previous) > 0 {
		duration = now - l.startedAt + refusalPeriod
	}
	for key, count := range l.previous {
		counts[key] += count
	}
	for key, count := range counts {
		recent = append(recent, RefusalRate{key, float64(count) / duration.Seconds()})
	}
	slices.SortFunc(recent, func(a, b RefusalRate) int { return cmp.Compare(b.PerSecond, a.PerSecond) })
	return maps.Clone(l.totals), recent
}

// findBottleneck applies Little's law: the stage that holds most of a gate's permits takes most of their time.
func (g *Gateway) findBottleneck(destination flow.Destination) Bottleneck {
	var gates *ownerGates
	switch typed := destination.(type) {
	case *readDestination:
		gates = (*shardDestinations)(typed).findOwner()
	case *writeDestination:
		gates = (*shardDestinations)(typed).findOwner()
		if _, inFlightCost, _ := gates.writes.GetCosts(); 2*gates.storingCost.Load() > int64(inFlightCost) {
			return Bottleneck{Role: RoleStorage}
		}
	default:
		if destination == g.entrance.listings {
			return Bottleneck{Role: RoleMetadata}
		}
		return Bottleneck{Role: RoleStorage}
	}
	return Bottleneck{Role: RoleMetadata, Owner: gates.name}
}
