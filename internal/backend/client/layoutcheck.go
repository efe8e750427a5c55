package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

// A call under a stale layout does not fail if its replica set runs on disks from before the move. These checks ask the other servers (R32).

// ErrStaleLayout means that a node has a newer layout, which the Client cannot adopt.
var ErrStaleLayout = errors.New("no loss is accepted under a stale backend layout")

// pollLayouts asks otherNodes, and each server of the layout and of the configuration, and adopts the newest confirmed layout.
// It returns the layout of each node that has answered, by name. That is the previously known one if the node has no newer.
func (d *Directory) pollLayouts(otherNodes []rpc.Peer) map[string]*backendrpc.Layout {
	known, peers := d.routing.Load(), append(d.ListPeers(), otherNodes...)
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
	layouts := map[string]*backendrpc.Layout{}
	for index, reply := range replies {
		switch name := peers[index].Name; {
		case reply != nil && reply.Layout != nil:
			if layouts[name] = reply.Layout; reply.IsConfirmed {
				d.AdoptConfirmedLayout(reply.Layout)
			}
		case reply != nil && layouts[name] == nil:
			layouts[name] = known.Layout
		}
	}
	return layouts
}

// RefreshStaleLayout asks every server for its layout if an adopted observation is of a later one than the known. It blocks for a bounded time.
func (c *Client) RefreshStaleLayout() {
	version := c.directory.routing.Load().Version
	if slices.ContainsFunc(c.ListObservations(), func(observation backendrpc.Observation) bool { return observation.Epoch > version }) {
		c.directory.pollLayouts(nil)
	}
}

// CheckLayoutForLoss precedes Client.AcceptLoss, and adopts the newest confirmed layout. It fails unless a quorum of each replica set answers without a newer one.
// It also fails while a server, or one of otherNodes that has called ServeHints, has a layout under which it could continue without noticing the loss.
func (d *Directory) CheckLayoutForLoss(otherNodes []rpc.Peer) error {
	layouts := d.pollLayouts(otherNodes)
	current := d.routing.Load()
	hasNewerLayout := func(name string) bool { return layouts[name] != nil && layouts[name].IsNewerThan(current.Layout) }
	var names []string
	for name, layout := range layouts {
		isClient := layout.FindServer(name) < 0
		if hasNewerLayout(name) && (!current.hasSetRetainedIn(layout) || isClient && hasQuorumInAnySet(layout, hasNewerLayout)) {
			names = append(names, name)
		}
	}
	if slices.Sort(names); len(names) > 0 {
		return fmt.Errorf("%w: slots have left the servers of layout %d, according to %s. Start the backend servers on their current disks, and stop the drained ones. "+
			"To give up the newer layout instead, stop the backend servers that have it, and restart the other nodes", ErrStaleLayout, current.Version, strings.Join(names, ", "))
	}
	for _, history := range current.activeHistories {
		names = nil
		for _, serverIndex := range history.set {
			if name := current.Servers[serverIndex].Name; layouts[name] == nil || hasNewerLayout(name) {
				names = append(names, name)
			}
		}
		if len(names) >= quorumSize {
			return fmt.Errorf("%w with layout %d: %s are unreachable, or have yet to confirm a newer one", ErrNoQuorum, current.Version, strings.Join(names, ", "))
		}
	}
	return nil
}

// hasSetRetainedIn reports whether one of the active replica sets serves a slot of newer, and has no member that is drained there.
func (r *routing) hasSetRetainedIn(newer *backendrpc.Layout) bool {
	return slices.ContainsFunc(r.activeHistories, func(history *setHistory) bool {
		return newer.GetFirstEpoch(history.set) != 0 && !slices.ContainsFunc(history.set[:], func(serverIndex int) bool { return newer.Servers[serverIndex].IsDrained })
	})
}

// hasQuorumInAnySet reports whether isCounted holds for the names of a quorum of the servers of some slot.
func hasQuorumInAnySet(layout *backendrpc.Layout, isCounted func(name string) bool) bool {
	return slices.ContainsFunc(layout.Slots[:], func(slot backendrpc.Slot) bool {
		return len(slices.DeleteFunc(slot.Replicas[:], func(serverIndex int) bool { return !isCounted(layout.Servers[serverIndex].Name) })) >= quorumSize
	})
}
