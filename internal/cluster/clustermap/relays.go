package clustermap

import "tenure/internal/platform/rpc"

// ListMemberRelays returns the argument of rpc.Endpoint.WithRelays that offers the metadata servers of watcher's map.
func ListMemberRelays(watcher interface{ GetMap() *Map }) func() []rpc.Peer {
	return func() (relays []rpc.Peer) {
		if current := watcher.GetMap(); current != nil {
			for index := range current.Members {
				relays = append(relays, current.Members[index].GetPeer())
			}
		}
		return relays
	}
}

// ListRelays is ListMemberRelays with the storage servers added.
func ListRelays(watcher interface{ GetMap() *Map }) func() []rpc.Peer {
	return func() []rpc.Peer {
		relays := ListMemberRelays(watcher)()
		if current := watcher.GetMap(); current != nil {
			for index := range current.StorageServers {
				relays = append(relays, current.StorageServers[index].GetPeer())
			}
		}
		return relays
	}
}
