package controller

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

// announceMap prompts every member to read published. The members pass it on to the gateways and storage servers.
func (t *term) announceMap(published *clustermap.Map) {
	announcement := &controllerrpc.Announcement{MapVersion: published.Version}
	for _, member := range published.Members {
		controllerrpc.Announce.Send(t.dependencies.Endpoint, member.GetPeer(), t.options.getCallTimeout(), announcement, func(*rpc.Empty, error) {})
	}
}
