package planner

import (
	"time"

	"tenure/internal/cluster/clustermap"
)

// maxStandbyAge limits how long a standby volume with records stays open, since the status is unhealthy meanwhile.
// maxFallbackAge is the limit for one that lacks a replica.
const maxStandbyAge, maxFallbackAge = time.Minute, 10 * time.Second

// standbyPolicy selects, in one round, the open volumes to seal because they lack a replica although another host has space,
// or because their replicas share a zone although another has space.
//
// If only one usable host could improve a volume, every better one depends on that host. One volume of each class then stays open
// without it as a standby, which gateways use only while they reach no other.
type standbyPolicy struct {
	repairPolicy
	clusterTime    clustermap.ClusterTime
	zonesWithSpace []string
	hasStandby     map[standbyKey]bool
}

// standbyKey identifies the volume of class that stands in for those on host.
type standbyKey struct {
	class clustermap.VolumeClass
	host  string
}

func newStandbyPolicy(policy repairPolicy, clusterTime clustermap.ClusterTime) *standbyPolicy {
	return &standbyPolicy{repairPolicy: policy, clusterTime: clusterTime, zonesWithSpace: policy.view.listZonesWithSpace(), hasStandby: map[standbyKey]bool{}}
}

// isSealDue must be called once for each open volume that has no other reason to be sealed.
func (p *standbyPolicy) isSealDue(volume *clustermap.Volume) bool {
	replicas := p.view.getReplicas(volume)
	outside, maxAge := serverList(nil), maxStandbyAge
	if volume.LacksReplica() {
		outside, maxAge = serverList(p.view.usable).filterServers(func(server *serverState) bool { return !replicas.hasHost(server.Host) }), maxFallbackAge
	} else if canSpanZones(replicas, p.zonesWithSpace) {
		outside = serverList(p.view.usable).filterServers(func(server *serverState) bool { return !replicas.hasZone(server.Zone) })
	}
	if len(outside) == 0 {
		return false
	}
	key := standbyKey{volume.Class, outside[0].Host}
	if spansTwoHosts(outside) || p.hasStandby[key] || replicas.matchesAll(p.isRepairDue) {
		return true
	}
	p.hasStandby[key] = true
	// The minimum age limits the number of standbys that a gateway which reaches no other volume uses up.
	return replicas[0].reportsRecords(volume.ID) && p.clusterTime >= volume.StateSince.Add(min(p.repairDelay, maxAge))
}
