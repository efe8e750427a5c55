package clustermap

import "tenure/internal/platform/rpc"

// ListRelays returns the argument of rpc.Endpoint.WithRelays that offers the metadata and storage servers of watcher's map.
func ListRelays(watcher interface{ GetMap() *Map }) func() []rpc.Peer {
	return func() (relays []rpc.Peer) {
		current := watcher.GetMap()
		if current == nil {
			return nil
		}
		for index := range current.Members {
			relays = append(relays, current.Members[index].GetPeer())
		}
		for index := range current.StorageServers {
			relays = append(relays, current.StorageServers[index].GetPeer())
		}
		return relays
	}
}
