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
	Put        = rpc.NewMethod[PutRequest, WriteReply]("backend.put", rpc.LaneInteractive)
	Delete     = rpc.NewMethod[DeleteRequest, WriteReply]("backend.delete", rpc.LaneBackground)
	Get        = rpc.NewMethod[GetRequest, GetReply]("backend.get", rpc.LaneInteractive)
	List       = rpc.NewMethod[ListRequest, ListReply]("backend.list", rpc.LaneInteractive)
	CheckSpace = rpc.NewMethod[SpaceRequest, WriteReply]("backend.check_space", rpc.LaneInteractive)
	GetLayout  = rpc.NewMethod[LayoutRequest, LayoutReply]("backend.get_layout", rpc.LaneInteractive)
	GetLineage = rpc.NewMethod[LineageRequest, LineageReply]("backend.get_lineage", rpc.LaneInteractive)
	GetStatus  = rpc.NewMethod[rpc.Empty, Status]("backend.get_status", rpc.LaneInteractive)
)

// Calls from an operator.
var (
	Exclude = rpc.NewMethod[ExcludeRequest, rpc.Empty]("backend.exclude", rpc.LaneInteractive)
	Drain   = rpc.NewMethod[DrainRequest, Layout]("backend.drain", rpc.LaneInteractive)
	// MergeDisks approves one catch-up from empty or old disks, in each replica set that waits.
	MergeDisks = rpc.NewMethod[rpc.Empty, rpc.Empty]("backend.merge_disks", rpc.LaneInteractive)
	// WaiveWitnesses lasts until the receiving process ends.
	WaiveWitnesses = rpc.NewMethod[WaiveRequest, rpc.Empty]("backend.waive_witnesses", rpc.LaneInteractive)
	// CheckExclusion returns the refusal that Exclude would, and changes nothing.
	CheckExclusion = rpc.NewMethod[ExcludeRequest, rpc.Empty]("backend.check_exclusion", rpc.LaneInteractive)
)

// Calls between replicas. A replica answers them while it catches up.
var (
	ExchangeHeartbeats = rpc.NewMethod[Heartbeat, Heartbeat]("backend.exchange_heartbeats", rpc.LaneLiveness)
	// CheckBoot succeeds only on the boot that its request names.
	CheckBoot   = rpc.NewMethod[PeerRoute, rpc.Empty]("backend.check_boot", rpc.LaneInteractive)
	OfferLayout = rpc.NewMethod[Layout, rpc.Empty]("backend.offer_layout", rpc.LaneInteractive)
	ProbeGroup  = rpc.NewMethod[ProbeRequest, ProbeReply]("backend.probe_group", rpc.LaneInteractive)
	GetDigests  = rpc.NewMethod[DigestsRequest, DigestsReply]("backend.get_digests", rpc.LaneBackground)
	Diff        = rpc.NewMethod[DiffRequest, DiffReply]("backend.diff", rpc.LaneBackground)
	Fetch       = rpc.NewMethod[FetchRequest, FetchReply]("backend.fetch", rpc.LaneBackground)
	// Repair stores tombstones for keys that the peer still holds.
	Repair = rpc.NewMethod[RepairRequest, rpc.Empty]("backend.repair", rpc.LaneBackground)
)

// Errors that a replica reports.
var (
	ErrInvalidRequest   = rpc.NewError("backend.invalid_request", "invalid backend request")
	ErrTopologyMismatch = rpc.NewError("backend.topology_mismatch", "backend layouts differ")
	ErrNoLayout         = rpc.NewError("backend.no_layout", "server has no backend layout yet")
	ErrNotFounder       = rpc.NewError("backend.not_founder", "server has no backend layout, and has not confirmed that the backend is new")
	ErrBootMismatch     = rpc.NewError("backend.boot_mismatch", "replica has another boot ID")
	ErrDiverged         = rpc.NewError("backend.diverged", "the two backend disks have continued in different histories")
	ErrRefused          = rpc.NewError("backend.refused", "backend server refuses the change")
	ErrCatchingUp       = rpc.NewError("backend.catching_up", "replica has not caught up with its peers")
	ErrStopped          = rpc.NewError("backend.stopped", "replica is stopped")
	ErrDiskFull         = rpc.NewError("backend.disk_full", "backend disk is full")
	ErrCorrupt          = rpc.NewError("backend.corrupt", "backend value is corrupt")
)
