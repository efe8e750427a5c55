package client

import (
	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/rpc"
)

// This file tells whether the replicas of a partition have run without a restart, in which case they have lost no put (R35).

// probeKey is any key of a partition. All of them are in one group.
const probeKey = "boots"

// locatePartition requires a partition whose name is valid.
func (c *Client) locatePartition(partition backend.Partition) (encodedKey string, group placement.GroupID) {
	encodedKey, err := backendrpc.EncodeKey(partition, probeKey)
	if err != nil {
		panic(err)
	}
	return encodedKey, c.placement.LocateGroup(encodedKey)
}

// GetBootToken names the boots that the Client lets store partition. It never blocks.
func (c *Client) GetBootToken(partition backend.Partition) backendrpc.BootToken {
	_, group := c.locatePartition(partition)
	current := c.directory.routing.Load()
	return backendrpc.BootToken{Epoch: current.GetRoute(group).Epoch, BootIDs: current.histories[group.GetSlot()].listVerifiedBootIDs()}
}

// MatchesBootToken reports whether a quorum of the boots in token still serves partition.
func (c *Client) MatchesBootToken(partition backend.Partition, token backendrpc.BootToken) (bool, error) {
	encodedKey, group := c.locatePartition(partition)
	request := &backendrpc.GetRequest{Key: encodedKey}
	call := quorumCall[backendrpc.GetRequest, backendrpc.GetReply]{
		method: backendrpc.Get, lane: rpc.LaneLiveness, group: group, request: request, route: &request.Route, getOrigin: getReadOrigin, initialCount: quorumSize,
	}
	reply, _, err := call.waitForQuorum(c)
	if err != nil {
		return false, err
	}
	// The two replies agree on both repliers' boots, so each is in reply.BootIDs.
	for position, bootID := range reply.BootIDs {
		if (backendrpc.Boot{ID: bootID}).GetRunID() != token.BootIDs[position] {
			return false, nil
		}
	}
	return request.Route.Epoch == token.Epoch, nil
}

// ListReplicaHosts returns the hosts of the servers that store partition. It never blocks.
func (c *Client) ListReplicaHosts(partition backend.Partition) (hosts []string) {
	_, group := c.locatePartition(partition)
	current := c.directory.routing.Load()
	for _, serverIndex := range current.GetReplicas(group) {
		hosts = append(hosts, current.Servers[serverIndex].Host)
	}
	return hosts
}
