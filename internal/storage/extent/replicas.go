package extent

import (
	"slices"

	"tenure/internal/cluster/clustermap"
)

// replicaServers is the storage servers of one volume. It is a value, so that a small read needs no allocation for it.
type replicaServers struct {
	servers [clustermap.MaxReplicaCount]*clustermap.StorageServer
	count   int
}

func findServers(current *clustermap.Map, volume *clustermap.Volume) (found replicaServers) {
	for index := range volume.Replicas {
		found.servers[index] = current.FindStorageServer(volume.Replicas[index].Server)
	}
	found.count = len(volume.Replicas)
	return found
}

// getServers returns the server of each replica, which is nil if it has left the cluster.
func (r *replicaServers) getServers() []*clustermap.StorageServer { return r.servers[:r.count] }

// isComplete reports whether the map lists every server.
func (r *replicaServers) isComplete() bool {
	return r.count > 0 && !slices.Contains(r.getServers(), nil)
}

// countZones returns the number of zones that have a replica. It requires isComplete.
func (r *replicaServers) countZones() (zoneCount int) {
	for index, server := range r.getServers() {
		if !slices.ContainsFunc(r.servers[:index], func(other *clustermap.StorageServer) bool { return other.Zone == server.Zone }) {
			zoneCount++
		}
	}
	return zoneCount
}
