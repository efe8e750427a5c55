package clustermap

import "tenure/internal/platform/rpc"

// ListRelays returns the argument of rpc.Endpoint.WithRelays, which offers the metadata and storage servers of watcher's map.
// A peer has one list of relays for all callers in a process, so there must be no other.
func ListRelays(watcher interface{ GetMap() *Map }) func() []rpc.Peer {
	return func() (relays []rpc.Peer) {
		if current := watcher.GetMap(); current != nil {
			for index := range current.Members {
				relays = append(relays, current.Members[index].GetPeer())
			}
			for index := range current.StorageServers {
				relays = append(relays, current.StorageServers[index].GetPeer())
			}
		}
		return relays
	}
}
