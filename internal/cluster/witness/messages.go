// Package witness keeps the observations of backend clients beyond the life of a process (R32).
//
// Each metadata server exchanges its observations with a few storage servers, the witnesses, which keep them on their disks.
// This package also collects those records when a node starts or meets a new backend boot. Package rollback judges them.
package witness

import (
	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace clustermap.CreationID with:uint64
//msgp:replace clustermap.IncarnationID with:uint64
//msgp:replace clustermap.BootID with:uint64
//msgp:replace clustermap.DiskID with:uint64
//msgp:replace clustermap.Version with:uint64
//msgp:limit arrays:65536

var (
	// getRecord goes to a storage server or a running metadata server.
	getRecord = rpc.NewMethod[rpc.Empty, Record]("witness.get_record", rpc.LaneInteractive)
	exchange  = rpc.NewMethod[ExchangeRequest, ExchangeReply]("witness.exchange", rpc.LaneInteractive)
	// announce goes from a storage server to a metadata server.
	announce = rpc.NewMethod[Announcement, rpc.Empty]("witness.announce", rpc.LaneInteractive)
	// acknowledgeLoss goes from an operator to a storage server.
	acknowledgeLoss = rpc.NewMethod[rpc.Empty, rpc.Empty]("witness.acknowledge_loss", rpc.LaneInteractive)
	// getConfirmedRecord returns the own observations of a metadata server, or none until most witnesses have recorded for it.
	getConfirmedRecord = rpc.NewMethod[rpc.Empty, Record]("witness.get_confirmed_record", rpc.LaneInteractive)
)

// Record is what one node knows of the backend of one creation.
type Record struct {
	CreationID clustermap.CreationID
	// Position is that of a storage server's map when it saved the record.
	Position     clustermap.Position
	Observations []backendrpc.Observation
	// DiskPosition is set in a storage server's reply. It is the position by which a controller refuses the disk, and may be of another term than Position.
	DiskPosition clustermap.Position
	// MemberPosition is set in a metadata server's reply, and is that of its map.
	MemberPosition clustermap.Position
	Loss           LossState
}

// LossState is what a witness keeps for its report of lost writes. At most one field is set.
type LossState struct {
	// Uncompared holds the observations of earlier processes and of earlier backend boots that no comparison has found in the backend yet.
	Uncompared []backendrpc.Observation
	// Reason describes a loss that no operator has acknowledged.
	Reason string
}

// Announcement carries an address of a storage server that the map lacks.
type Announcement struct {
	Name, Address string
	DiskID        clustermap.DiskID
}

// ExchangeRequest carries the observations of a metadata server.
type ExchangeRequest struct {
	Incarnation clustermap.IncarnationID
	// MapVersion is that of the sender's map, which the witness may have yet to read.
	MapVersion clustermap.Version
	// IsForCommit asks for a reply without observations.
	IsForCommit  bool
	Observations []backendrpc.Observation
}

// ExchangeReply carries what members have sent to the witness since it started.
type ExchangeReply struct {
	BootID       clustermap.BootID
	Observations []backendrpc.Observation
	// IsRecorded means that the witness has taken the request's observations, and that they are on its disk.
	IsRecorded bool
}
