package admin

import (
	"errors"
	"fmt"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/identity"
	"tenure/internal/node/config"
	"tenure/internal/platform/rpc"
)

// ListWaitingBackendServers returns the names of the backend servers that run, and have not caught up.
func (s *Status) ListWaitingBackendServers() []string {
	return s.listNodeNames(func(node *NodeStatus) bool {
		return node.Role == config.RoleBackend && node.IsRunning() && (node.Backend == nil || !node.Backend.IsCaughtUp())
	})
}

// ApproveBackendMerge lets node join and catch up from empty or old disks, once (R24). A server that
// has yet to join its replica sets needs another call. It fails if no merge can end the server's wait.
func (c *Client) ApproveBackendMerge(node *NodeStatus) error {
	peer, status := rpc.Peer{Name: node.Name, Address: node.Address}, node.Backend
	var err error
	switch {
	case status == nil:
		err = identity.ApproveMerge(c.Endpoint, peer)
	case status.LacksImports, status.IsEmptyRecoverySource, len(status.DivergedPeers) > 0, len(status.ConflictingPeers) > 0, status.HasStaleLayout():
		return fmt.Errorf("%s still waits: %s", node.Name, node.Detail)
	default:
		_, err = backendrpc.MergeDisks.Call(c.Endpoint, peer, probeTimeout, &rpc.Empty{})
	}
	if err != nil && !errors.Is(err, rpc.ErrUnknownMethod) { // A process that is starting has no handler yet.
		return fmt.Errorf("%s: %w", node.Name, err)
	}
	return nil
}
