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

// spansZones reports whether the loss of any one zone leaves a replica.
func (r *replicaServers) spansZones() bool {
	return r.isComplete() && slices.ContainsFunc(r.getServers(), func(server *clustermap.StorageServer) bool { return server.Zone != r.servers[0].Zone })
}
