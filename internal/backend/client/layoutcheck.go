package client

import (
	"slices"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/sched"
)

// A call under a stale layout does not fail if its replica set runs on disks from before the move. This check asks the other servers (R32).

// pollLayouts asks each server of the layout and of the configuration, and adopts the newest confirmed layout.
func (d *Directory) pollLayouts() {
	known, peers := d.routing.Load(), d.ListPeers()
	for _, server := range d.topology.Servers {
		if !slices.Contains(peers, server.GetPeer()) {
			peers = append(peers, server.GetPeer())
		}
	}
	replies := make([]*backendrpc.LayoutReply, len(peers))
	_ = sched.RunParallel(d.endpoint.Runtime, len(peers), len(peers), func(index int) error {
		request := &backendrpc.LayoutRequest{Fingerprint: known.Fingerprint, Version: known.Version}
		if reply, err := backendrpc.GetLayout.Call(d.endpoint, peers[index], d.options.Timeout/lineageTimeoutDivisor, request); err == nil {
			replies[index] = reply
		}
		return nil
	})
	for _, reply := range replies {
		if reply != nil && reply.Layout != nil && reply.IsConfirmed {
			d.AdoptConfirmedLayout(reply.Layout)
		}
	}
}

// RefreshStaleLayout asks every server for its layout if an adopted observation is of a later one than the known. It blocks for a bounded time.
func (c *Client) RefreshStaleLayout() {
	version := c.directory.routing.Load().Version
	if slices.ContainsFunc(c.ListObservations(), func(observation backendrpc.Observation) bool { return observation.Epoch > version }) {
		c.directory.pollLayouts()
	}
}
