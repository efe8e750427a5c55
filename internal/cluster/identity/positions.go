package identity

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

// NodePosition is the map that a node has in its memory, or that its disk records.
type NodePosition struct {
	Name string
	// CreationID is set only for a node with a disk.
	CreationID clustermap.CreationID
	Position   clustermap.Position
}

// Positions groups the polled nodes by their answers.
type Positions struct {
	Joined                  []NodePosition
	EmptyNames, SilentNames []string
}

// PollPositions asks peers at once, and blocks for at most pollTimeout.
func PollPositions(endpoint rpc.Endpoint, peers []rpc.Peer) Positions {
	result := pollNodes(endpoint, peers)
	positions := Positions{EmptyNames: result.empty, SilentNames: result.silent}
	for index, name := range result.joined {
		positions.Joined = append(positions.Joined, NodePosition{Name: name, CreationID: result.creations[index], Position: result.positions[index]})
	}
	return positions
}
