package witness

import (
	"context"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// This file finds a witness whose address has changed. The map cannot take that address while the metadata servers wait for the witness to confirm a boot.

// StartAnnouncing sends the address of the storage server self to some members, in each exchangeInterval in which the map lists it at another one.
func StartAnnouncing(ctx context.Context, endpoint rpc.Endpoint, watcher clustermap.Watcher, self rpc.Peer, disk identity.Store) {
	sched.RunPeriodically(ctx, endpoint.Runtime, exchangeInterval, func() {
		current := watcher.GetMap()
		if current == nil {
			return
		}
		if listed := current.FindStorageServer(self.Name); listed != nil && listed.Address != self.Address {
			request := &Announcement{Name: self.Name, Address: self.Address, DiskID: disk.GetDisk().ID}
			for _, member := range clustermap.DrawPeers(current.Members, maxWitnessCount, endpoint.Runtime.Random()) {
				announce.Send(endpoint, member, callTimeout, request, func(*rpc.Empty, error) {})
			}
		}
	})
}

// handleAnnouncement takes only the registered disk, since a second process with that name has recorded nothing.
func (p *Publisher) handleAnnouncement(request *Announcement) (*rpc.Empty, error) {
	if current := p.Watcher.GetMap(); current != nil {
		if listed := current.FindStorageServer(request.Name); listed != nil && listed.DiskID == request.DiskID {
			p.announcedPeers.Store(request.Name, rpc.Peer{Name: request.Name, Address: request.Address})
		}
	}
	return &rpc.Empty{}, nil
}

// listOtherAddresses returns the configured and announced peers that have the name of one of witnesses, and another address.
func (p *Publisher) listOtherAddresses(witnesses []rpc.Peer) (others []rpc.Peer) {
	for _, witness := range witnesses {
		candidates := slices.Clone(p.StorageServers)
		if announced, isFound := p.announcedPeers.Load(witness.Name); isFound {
			peer, _ := announced.(rpc.Peer)
			candidates = append(candidates, peer)
		}
		for _, peer := range candidates {
			if peer.Name == witness.Name && peer != witness && !slices.Contains(others, peer) {
				others = append(others, peer)
			}
		}
	}
	return others
}
