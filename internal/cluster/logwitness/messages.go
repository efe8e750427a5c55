package logwitness

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Witness List AppendRequest
//msgp:replace clustermap.IncarnationID with:uint64
//msgp:replace clustermap.DiskID with:uint64
//msgp:replace clustermap.Version with:uint64
//msgp:limit arrays:65536

var (
	appendCopy = rpc.NewMethod[AppendRequest, rpc.Empty]("logwitness.append", rpc.LaneInteractive)
	readCopies = rpc.NewMethod[LogRequest, ReadReply]("logwitness.read", rpc.LaneData)
	// getObserved goes from a witness to the owner of a log that has stopped sending copies to it.
	getObserved = rpc.NewMethod[LogRequest, ObservedReply]("logwitness.get_observed", rpc.LaneInteractive)
)

// Witness names a storage server, and the disk on which it keeps the copies.
type Witness struct {
	Name   string
	DiskID clustermap.DiskID
}

// List is the log witnesses of some batches. A batch is copied once RequiredCount of them have synced it.
type List struct {
	Witnesses     []Witness
	RequiredCount int
}

// AppendRequest has an encoded batch as its attachment.
type AppendRequest struct {
	rpc.Attachment `msg:"-"`
	Incarnation    clustermap.IncarnationID
	// MapVersion is that of a map which lists Incarnation as a member.
	MapVersion clustermap.Version
	Sequence   uint64
	// Observed is the last batch that the cluster witnesses have recorded. The copies through it are released.
	Observed uint64
	// DiskID is that of the receiver in the List.
	DiskID clustermap.DiskID
}

// LogRequest names the log of a call.
type LogRequest struct{ Incarnation clustermap.IncarnationID }

// ReadReply has the unreleased entries of a log as its attachment, in the encoding of the journal.
type ReadReply struct {
	rpc.Attachment `msg:"-"`
	// DiskID is read only by releases up to cluster version 12.
	DiskID clustermap.DiskID
}

// ObservedReply has the Observed of the log's next AppendRequest, or 0 if the receiver does not write that log.
type ObservedReply struct{ Observed uint64 }
