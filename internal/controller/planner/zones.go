package planner

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
)

// maxStandbyAge limits how long a standby volume with records stays open, since the status is unhealthy meanwhile.
const maxStandbyAge = time.Minute

// zonePolicy selects, in one round, the open volumes to seal because their replicas share a zone although another has space.
//
// If the other zones have only one usable host, every volume across zones depends on it. One volume of each class then stays open
// within a zone as a standby, which gateways use only while they reach no other.
type zonePolicy struct {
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

func newZonePolicy(policy repairPolicy, clusterTime clustermap.ClusterTime) *zonePolicy {
	return &zonePolicy{repairPolicy: policy, clusterTime: clusterTime, zonesWithSpace: policy.view.listZonesWithSpace(), hasStandby: map[standbyKey]bool{}}
}

// isSealDue must be called once for each open volume that has no other reason to be sealed.
func (p *zonePolicy) isSealDue(volume *clustermap.Volume) bool {
	replicas := p.view.getReplicas(volume)
	if !canSpanZones(replicas, p.zonesWithSpace) {
		return false
	}
	outside := slices.DeleteFunc(slices.Clone(p.view.usable), func(server *serverState) bool { return replicas.hasZone(server.Zone) })
	key := standbyKey{volume.Class, outside[0].Host}
	if spansTwoHosts(outside) || p.hasStandby[key] || replicas.matchesAll(p.isRepairDue) {
		return true
	}
	p.hasStandby[key] = true
	// The minimum age limits the number of standbys that a gateway which reaches no other volume uses up.
	return replicas[0].reportsRecords(volume.ID) && p.clusterTime >= volume.StateSince.Add(min(p.repairDelay, maxStandbyAge))
}
