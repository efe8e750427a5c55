package clustermap

import "tenure/internal/platform/rpc"

// ListRelays returns the arguments of rpc.Endpoint.WithRelays, which offer the metadata servers and then the storage servers
// of watcher's map. Storage servers come second, since they are often late together, and would then connect to each other.
// A peer has one list of relays for all callers in a process, so there must be no other.
func ListRelays(watcher interface{ GetMap() *Map }) (listMembers, listStorageServers func() []rpc.Peer) {
	listMembers = func() (relays []rpc.Peer) {
		if current := watcher.GetMap(); current != nil {
			for index := range current.Members {
				relays = append(relays, current.Members[index].GetPeer())
			}
		}
		return relays
	}
	listStorageServers = func() (relays []rpc.Peer) {
		if current := watcher.GetMap(); current != nil {
			for index := range current.StorageServers {
				relays = append(relays, current.StorageServers[index].GetPeer())
			}
		}
		return relays
	}
	return listMembers, listStorageServers
}
