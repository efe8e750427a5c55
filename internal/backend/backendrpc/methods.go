// Package backendrpc defines the keys and calls that backend clients and replicas exchange.
package backendrpc

import "tenure/internal/platform/rpc"

// Limits of one request or reply.
const (
	// MaxDeleteKeys is low, because a delete delays the puts that share its commit.
	MaxDeleteKeys = 256
	// MaxPageEntries limits the entries that one list or diff examines, tombstones included.
	MaxPageEntries = 1024
)

// Calls from clients. Put, Delete, Get and List succeed only on a replica that has caught up.
var (
	Put       = rpc.NewMethod[PutRequest, WriteReply]("backend.put", rpc.LaneInteractive)
	Delete    = rpc.NewMethod[DeleteRequest, WriteReply]("backend.delete", rpc.LaneBackground)
	Get       = rpc.NewMethod[GetRequest, GetReply]("backend.get", rpc.LaneInteractive)
	List      = rpc.NewMethod[ListRequest, ListReply]("backend.list", rpc.LaneInteractive)
	GetStatus = rpc.NewMethod[rpc.Empty, Status]("backend.get_status", rpc.LaneInteractive)
)

// Calls between replicas. A replica answers them while it catches up.
var (
	GetBootID  = rpc.NewMethod[PeerRequest, BootIDReply]("backend.get_boot_id", rpc.LaneInteractive)
	Announce   = rpc.NewMethod[AnnounceRequest, rpc.Empty]("backend.announce", rpc.LaneInteractive)
	GetDigests = rpc.NewMethod[DigestsRequest, DigestsReply]("backend.get_digests", rpc.LaneBackground)
	Diff       = rpc.NewMethod[DiffRequest, DiffReply]("backend.diff", rpc.LaneBackground)
	Fetch      = rpc.NewMethod[FetchRequest, FetchReply]("backend.fetch", rpc.LaneBackground)
	// Repair stores tombstones for keys that the peer still holds.
	Repair = rpc.NewMethod[RepairRequest, rpc.Empty]("backend.repair", rpc.LaneBackground)
)

// Errors that a replica reports.
var (
	ErrInvalidRequest   = rpc.NewError("backend.invalid_request", "invalid backend request")
	ErrTopologyMismatch = rpc.NewError("backend.topology_mismatch", "backend topologies differ")
	ErrCatchingUp       = rpc.NewError("backend.catching_up", "replica has not caught up with both peers")
	ErrStopped          = rpc.NewError("backend.stopped", "replica is stopped")
	ErrDiskFull         = rpc.NewError("backend.disk_full", "backend disk is full")
	ErrCorrupt          = rpc.NewError("backend.corrupt", "backend value is corrupt")
)
