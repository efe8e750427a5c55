package planner

import (
	"slices"

	"tenure/internal/cluster/clustermap"
)

// serverList is the servers of some replicas of one volume.
type serverList []*serverState

// getReplicas returns the server of each replica of volume. It is inlined, so a list that the caller does not retain needs no allocation.
func (v storageView) getReplicas(volume *clustermap.Volume) serverList {
	replicas := make(serverList, 0, clustermap.MaxReplicaCount)
	for _, replica := range volume.Replicas {
		replicas = append(replicas, v.byName[replica.Server])
	}
	return replicas
}

// findServers returns the servers with names.
func (v storageView) findServers(names []string) (servers serverList) {
	for _, name := range names {
		servers = append(servers, v.byName[name])
	}
	return servers
}

func (l serverList) matchesAny(predicate func(*serverState) bool) bool {
	return slices.ContainsFunc(l, predicate)
}

func (l serverList) matchesAll(predicate func(*serverState) bool) bool {
	return !l.matchesAny(func(server *serverState) bool { return !predicate(server) })
}

// filterServers returns a new list of the servers that satisfy predicate.
func (l serverList) filterServers(predicate func(*serverState) bool) (selected serverList) {
	for _, server := range l {
		if predicate(server) {
			selected = append(selected, server)
		}
	}
	return selected
}

// omitServer returns a new list without omitted.
func (l serverList) omitServer(omitted *serverState) serverList {
	return l.filterServers(func(server *serverState) bool { return server != omitted })
}

func (l serverList) hasHost(host string) bool {
	return l.matchesAny(func(server *serverState) bool { return server.Host == host })
}

func (l serverList) hasZone(zone string) bool {
	return l.matchesAny(func(server *serverState) bool { return server.Zone == zone })
}

// countHosts returns the number of hosts that have a server which satisfies predicate.
func (l serverList) countHosts(predicate func(*serverState) bool) (count int) {
	for index, server := range l {
		count += countIf(predicate(server) && !l[:index].matchesAny(func(other *serverState) bool { return other.Host == server.Host && predicate(other) }))
	}
	return count
}

// sharesHost reports whether two of the servers are on one host.
func (l serverList) sharesHost() bool {
	return l.countHosts(func(*serverState) bool { return true }) < len(l)
}

// sharesZoneWith reports whether a server other than server is in its zone.
func (l serverList) sharesZoneWith(server *serverState) bool {
	return l.matchesAny(func(other *serverState) bool { return other != server && other.Zone == server.Zone })
}

// countZones returns the number of zones that have a server, up to clustermap.MaxReplicaCount.
func (l serverList) countZones() int {
	zones := make([]string, 0, clustermap.MaxReplicaCount)
	for _, server := range l {
		if len(zones) < clustermap.MaxReplicaCount && !slices.Contains(zones, server.Zone) {
			zones = append(zones, server.Zone)
		}
	}
	return len(zones)
}

// sharesZone reports whether two of the servers are in one zone.
func (l serverList) sharesZone() bool { return l.matchesAny(l.sharesZoneWith) }

func (l serverList) hasCompleteReplica(volume clustermap.VolumeID) bool {
	return l.matchesAny(func(server *serverState) bool { return server.isReplicaComplete(volume) })
}

func (l serverList) areReplicasComplete(volume clustermap.VolumeID) bool {
	return l.matchesAll(func(server *serverState) bool { return server.isReplicaComplete(volume) })
}

// haveLostRecords reports whether each server lacks records of volume that no other could supply.
func (l serverList) haveLostRecords(volume clustermap.VolumeID) bool {
	return l.matchesAll(func(server *serverState) bool { return server.hasLostRecords(volume) })
}

// listEntries returns the servers as the map lists them.
func (l serverList) listEntries() (entries []clustermap.StorageServer) {
	for _, server := range l {
		entries = append(entries, server.StorageServer)
	}
	return entries
}

func (l serverList) listNames() (names []string) {
	for _, server := range l {
		names = append(names, server.Name)
	}
	return names
}
