package gateway

import (
	"sync/atomic"

	"tenure/internal/platform/flow"
)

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
	// totals has a fixed set of keys.
	totals map[Role]*atomic.Uint64
	recent flow.RateTable[RefusalKey]
}

func (g *Gateway) recordRefusal(tenant flow.Tenant, bottleneck Bottleneck) {
	l := &g.admission.refusals
	l.totals[bottleneck.Role].Add(1)
	l.recent.AddEvent(RefusalKey{bottleneck, tenant.AccessKey, tenant.Bucket}, g.endpoint.Runtime.Now())
}

// getRefusals returns the counts since the start, and the recent rates in descending order.
func (g *Gateway) getRefusals() (totals map[Role]uint64, recent []RefusalRate) {
	l, totals := &g.admission.refusals, map[Role]uint64{}
	for role, count := range l.totals {
		totals[role] = count.Load()
	}
	for _, rate := range l.recent.ListRates(g.endpoint.Runtime.Now()) {
		recent = append(recent, RefusalRate{rate.Key, rate.PerSecond})
	}
	return totals, recent
}

func (g *Gateway) findBottleneck(destination flow.Destination) Bottleneck {
	switch typed := destination.(type) {
	case *readDestination:
		return Bottleneck{Role: RoleMetadata, Owner: (*shardDestinations)(typed).findOwner().name}
	case *writeDestination:
		if gates := (*shardDestinations)(typed).findOwner(); !gates.isStorageTheBottleneck(g.endpoint.Runtime.Now()) {
			return Bottleneck{Role: RoleMetadata, Owner: gates.name}
		}
	}
	if destination == g.admission.listings {
		return Bottleneck{Role: RoleMetadata}
	}
	return Bottleneck{Role: RoleStorage}
}
