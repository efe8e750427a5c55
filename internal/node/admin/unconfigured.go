package admin

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/roster"
	"tenure/internal/node/config"
	"tenure/internal/platform/rpc"
)

// addUnconfiguredNodes adds the nodes that have no table, or one in a newer configuration file, or were removed from it without a drain.
// Where several processes claim a name, the controller's choice precedes the roster's entries, of which the latest is first.
func (s *snapshot) addUnconfiguredNodes(entries []roster.Entry) {
	isListed, hasLeft := map[string]bool{}, map[rpc.Peer]bool{}
	for _, node := range s.nodes {
		isListed[node.Name] = true
	}
	for _, entry := range entries {
		hasLeft[entry.Node.GetPeer()] = entry.HasLeft
	}
	addNode := func(role config.Role, node clustermap.Node) {
		if !isListed[node.Name] {
			isListed[node.Name] = true
			s.nodes = append(s.nodes, nodeSnapshot{Node: config.Node{Name: node.Name, Role: role, Host: node.Host, Zone: node.Zone, Address: node.Address}})
		}
	}
	if s.controller != nil {
		for _, gateway := range s.controller.Gateways {
			if !hasLeft[gateway.Heartbeat.Node.GetPeer()] { // The planner keeps the last heartbeat for seconds.
				addNode(config.RoleGateway, gateway.Heartbeat.Node)
			}
		}
		for _, member := range s.controller.Members {
			addNode(config.RoleMetadata, member.Member.Node)
		}
		for _, server := range s.controller.StorageServers {
			addNode(config.RoleStorage, server.Server.Node)
		}
	}
	for _, entry := range entries {
		switch {
		case entry.HasLeft:
		case entry.IsGateway:
			addNode(config.RoleGateway, entry.Node)
		default:
			addNode(config.RoleMetadata, entry.Node)
		}
	}
}
