package admin

import (
	"fmt"

	"tenure/internal/node/config"
)

// checkDrainSpace returns an error if drained is a working storage server, and its volumes and those of the other drains
// exceed the free space of the remaining servers. The volumes of a failed server are copied whether or not it is drained.
func (s *Status) checkDrainSpace(drained *NodeStatus) error {
	if drained.Storage == nil || drained.hasFailed() || drained.Storage.Lost {
		return nil
	}
	var neededBytes, freeBytes int64
	for index := range s.Nodes {
		switch node := &s.Nodes[index]; {
		case node.Role != config.RoleStorage || node.hasFailed() || node.State == StateDrained:
		case node.mayHoldUnreportedVolumes():
			return nil // Its space is unknown.
		case node.Name == drained.Name || node.State == StateDraining:
			neededBytes += node.Storage.UsedBytes
		default:
			freeBytes += node.Storage.FreeBytes
		}
	}
	if neededBytes > freeBytes {
		return fmt.Errorf("draining %s needs %s on the other storage servers, and they have %s free; add a server or delete objects first",
			drained.Name, FormatBytes(neededBytes), FormatBytes(freeBytes))
	}
	return nil
}
