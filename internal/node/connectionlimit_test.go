package node

import (
	"fmt"
	"testing"

	"tenure/internal/platform/knownissue"
	"tenure/internal/platform/rpc"
)

// It counts one connection on each lane from each other node, which is what callers with a single event loop can open.
func TestLowestAcceptedFileLimitHoldsTheConnectionsOfAllNodes(t *testing.T) {
	const nodeCount = 19
	neededCount := int(rpc.LaneCount) * (nodeCount - 1)
	var violation error
	if leftCount := minDiskServerFileLimit - computeFileShare(minDiskServerFileLimit, nodeCount); leftCount < neededCount {
		violation = fmt.Errorf("a server starts with a limit of %d open files, which leaves %d for the %d connections of nodeCount=%d",
			minDiskServerFileLimit, leftCount, neededCount, nodeCount)
	}
	knownissue.Check(t, 1550, violation)
}
