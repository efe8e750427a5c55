package identity

import "tenure/internal/platform/rpc"

// CountUsedDisks returns the number of servers that answer from a disk which has joined a creation.
func CountUsedDisks(endpoint rpc.Endpoint, servers []rpc.Peer) int {
	return len(pollNodes(endpoint, servers).joined)
}
