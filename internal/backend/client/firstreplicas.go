package client

import "tenure/internal/platform/rpc"

// ListFirstReplicas returns the servers of the first slot. Every process gets the same ones, and they are in use.
func (d *Directory) ListFirstReplicas() (peers []rpc.Peer) {
	current := d.routing.Load()
	for _, serverIndex := range current.GetReplicas(0) {
		peers = append(peers, current.servers[serverIndex].destination.Load().peer)
	}
	return peers
}
