package identity

import (
	"errors"
	"fmt"

	"tenure/internal/platform/rpc"
)

// ErrNoCreation means that no backend server that answers has joined a creation.
var ErrNoCreation = errors.New("no backend server has joined a cluster")

// ReadRestorePoint returns the Disk.RestorePoint of the creation that most of backendServers have joined, or ErrNoCreation.
func ReadRestorePoint(endpoint rpc.Endpoint, backendServers []rpc.Peer) (string, error) {
	backends := pollNodes(endpoint, backendServers)
	creation, memberCount := backends.findLargestCreation()
	if memberCount == 0 {
		return "", fmt.Errorf("%w (no answer: %s)", ErrNoCreation, FormatNames(backends.silent))
	}
	return backends.restorePoints[creation], nil
}
