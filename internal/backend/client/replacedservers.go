package client

import (
	"slices"

	"tenure/internal/backend/backendrpc"
)

// Servers that have replaced all earlier ones confirm their layout alone. After a restore of the earlier ones, that layout is abandoned (R32).

// RestoreState describes the configured servers that joined before every server that has a slot in the known layout.
type RestoreState int

// The values of RestoreState.
const (
	RestoreNone      RestoreState = iota
	RestorePossible               // A quorum of them is silent, or lacks their replacements.
	RestoreConfirmed              // A quorum of them confirms a layout from before their replacements joined.
)

// ReadRestoreState blocks for a bounded time. It calls no server unless all the first ones have been replaced, and the configuration still lists some.
func (d *Directory) ReadRestoreState() RestoreState {
	current, possibleCount, confirmedCount := d.routing.Load(), 0, 0
	oldestIndex := slices.MinFunc(current.Slots[:], func(left, right backendrpc.Slot) int { return left.Replicas[0] - right.Replicas[0] }).Replicas[0]
	for _, server := range d.topology.Servers {
		if index := current.FindServer(server.Name); index < 0 || index >= oldestIndex || current.Servers[oldestIndex].JoinID == 0 {
			continue
		}
		reply, err := backendrpc.GetLayout.Call(d.endpoint, server.GetPeer(), d.options.Timeout/lineageTimeoutDivisor, &backendrpc.LayoutRequest{})
		hasLayout := err == nil && reply.Layout != nil
		if hasLayout && len(reply.Layout.Servers) > oldestIndex {
			continue
		}
		if possibleCount++; hasLayout && reply.IsConfirmed {
			confirmedCount++
		}
	}
	switch {
	case confirmedCount >= quorumSize:
		return RestoreConfirmed
	case possibleCount >= quorumSize:
		return RestorePossible
	default:
		return RestoreNone
	}
}
