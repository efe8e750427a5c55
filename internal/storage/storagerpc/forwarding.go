package storagerpc

import (
	"time"

	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple ForwardedAppendRequest Successor ForwardedAppendReply ReplicaResult
//msgp:limit arrays:1048576

// ForwardingVersion is the first cluster version with AppendAndForward.
const ForwardingVersion clusterversion.Version = 13

// AppendAndForward is Append at the called server, the forwarder, which also sends the records to the volume's other replicas.
// It replies once each of those calls has ended. An error is that of the forwarder's own append, and says nothing of the others.
var AppendAndForward = rpc.NewMethod[ForwardedAppendRequest, ForwardedAppendReply]("storage.append_and_forward", rpc.LaneInteractive)

// ErrNotForwarded means that the forwarder has no answer of a successor. The fault may be in either server, or in the link between them.
var ErrNotForwarded = rpc.NewError("storage.not_forwarded", "the records were not forwarded")

// ForwardedAppendRequest carries the records of Append as its attachment.
type ForwardedAppendRequest struct {
	rpc.Attachment `msg:"-"`
	rpc.Deadline   `msg:"-"`
	Append         AppendRequest
	Successors     []Successor `since:"13"`
	// SuccessorTimeout limits the forwarder's calls. It is below the caller's timeout, so that a silent successor does not silence the forwarder.
	SuccessorTimeout time.Duration
}

// Successor is the rpc.Peer of another replica.
type Successor struct {
	Name    string
	Address string
}

// ForwardedAppendReply has the result of the forwarder, followed by one for each of ForwardedAppendRequest.Successors.
type ForwardedAppendReply struct {
	Results []ReplicaResult
}

// ReplicaResult is the end of one replica's append.
type ReplicaResult struct {
	// Reply is the replica's own confirmation of its sync (R18). If it is nil, ErrorCode and ErrorMessage are those of an rpc.Error.
	Reply        *AppendReply
	ErrorCode    string
	ErrorMessage string
	// Latency starts when the forwarder receives the request. IncludesHandshake is set if the call has opened a connection.
	Latency           time.Duration
	IncludesHandshake bool
}

// GetError returns nil only if the replica has synced the records.
func (r *ReplicaResult) GetError() error {
	if r.Reply != nil {
		return nil
	}
	return rpc.NewError(r.ErrorCode, r.ErrorMessage)
}
