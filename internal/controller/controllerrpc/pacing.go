package controllerrpc

import (
	"time"

	"tenure/internal/cluster/clustermap"
)

// A controller pays for each message, and its own lease and commits wait in the same network queue. So it
// exchanges messages with a large group less often, and their total rate levels off. See journal/large-clusters.md.
const (
	// MaxFanOut is the size of the largest group whose members the controller calls all at once, without an urgent reason.
	MaxFanOut = 48

	// MinGatewayHeartbeatInterval must be well below the controller's lease duration.
	MinGatewayHeartbeatInterval = 500 * time.Millisecond
	maxGatewayHeartbeatInterval = 2 * time.Second
	// The map does not list gateways, so the other servers stand for their number.
	gatewayHeartbeatIntervalPerServer = 6 * time.Millisecond

	minStorageHeartbeatInterval       = 2 * time.Second
	storageHeartbeatIntervalPerServer = 20 * time.Millisecond
)

// GetGatewayHeartbeatInterval returns the time between the heartbeats of a gateway.
func GetGatewayHeartbeatInterval(current *clustermap.Map) time.Duration {
	interval := time.Duration(len(current.Members)+len(current.StorageServers)) * gatewayHeartbeatIntervalPerServer
	return min(max(interval, MinGatewayHeartbeatInterval), maxGatewayHeartbeatInterval)
}

// GetStorageHeartbeatInterval returns the time between the heartbeats of a registered storage server.
func GetStorageHeartbeatInterval(current *clustermap.Map) time.Duration {
	return max(time.Duration(len(current.StorageServers))*storageHeartbeatIntervalPerServer, minStorageHeartbeatInterval)
}
