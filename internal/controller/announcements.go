package controller

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

// announceMap prompts the members to read published. The members pass it on to the gateways and storage servers.
// A read costs a busy owner a round (R35). So if affectedOwners is not nil, the others, unless they have a role, wait for a later map or their poll.
func (t *term) announceMap(published *clustermap.Map, affectedOwners map[clustermap.IncarnationID]bool) {
	announcement := &controllerrpc.Announcement{MapVersion: published.Version}
	for _, member := range published.Members {
		hasRole := member.Incarnation == t.self || member.Incarnation == published.GetPlanner()
		if affectedOwners != nil && !affectedOwners[member.Incarnation] && !hasRole {
			continue
		}
		controllerrpc.Announce.Send(t.dependencies.Endpoint, member.GetPeer(), t.options.getCallTimeout(), announcement, func(*rpc.Empty, error) {})
	}
}
