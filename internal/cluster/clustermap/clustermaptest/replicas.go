package clustermaptest

import "tenure/internal/cluster/clustermap"

// NewReplicas returns a replica on disk 0 of each of the servers with names.
func NewReplicas(names ...string) []clustermap.Replica {
	replicas := make([]clustermap.Replica, len(names))
	for index, name := range names {
		replicas[index].Server = name
	}
	return replicas
}
