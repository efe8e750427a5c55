package archiver

import (
	"time"

	"tenure/internal/archive"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:replace clustermap.Version with:uint64
//msgp:replace clustermap.ClusterTime with:int64
//msgp:replace clustermap.BucketID with:uint32
//msgp:replace clustermap.ShardID with:uint16
//msgp:limit arrays:1048576

// The calls of a round, in order, and the one of PrepareArchive. Each may be repeated.
var (
	prepareCut   = rpc.NewMethod[prepareRequest, rpc.Empty]("archiver.prepare", rpc.LaneInteractive)
	markCut      = rpc.NewMethod[markRequest, markReply]("archiver.mark", rpc.LaneInteractive)
	releaseCut   = rpc.NewMethod[releaseRequest, rpc.Empty]("archiver.release", rpc.LaneInteractive)
	shipCut      = rpc.NewMethod[shipRequest, shipReply]("archiver.ship", rpc.LaneBackground)
	probeArchive = rpc.NewMethod[probeRequest, probeReply]("archiver.probe", rpc.LaneInteractive)
)

// waitForDeletions is the call of WaitForDeletions. Since version 13.
var waitForDeletions = rpc.NewMethod[rpc.Empty, rpc.Empty]("archiver.wait_for_deletions", rpc.LaneInteractive)

// claimShard is the call of ClaimShard. Since version 13.
var claimShard = rpc.NewMethod[claimRequest, claimReply]("archiver.claim_shard", rpc.LaneInteractive)

var errUnknownCut = rpc.NewError("archiver.unknown_cut", "the server has restarted, or has given up the cut")

// prepareRequest makes an owner read the head that the round continues, and give up any earlier cut.
type prepareRequest struct {
	// CutID is random for each attempt. Round is the version of a map that has the backup, and names Planner as the planner.
	CutID   uint64
	Round   clustermap.Version
	Planner string
	// Base has Round 0 if the archive starts anew.
	Base archive.FileID
}

type markRequest struct {
	CutID       uint64
	HoldTimeout time.Duration
}

type markReply struct {
	Shards     []clustermap.ShardID
	MapVersion clustermap.Version
}

type releaseRequest struct {
	CutID uint64
	// IsAborted makes the owner give up the cut.
	IsAborted bool
}

// shipRequest starts the shipment of a released cut, or waits for it for up to pollDuration. Its first three fields are as in the cut's archive.Point.
type shipRequest struct {
	MapVersion, ScanBefore clustermap.Version
	Buckets                []clustermap.BucketID
	ClusterTime            clustermap.ClusterTime
	CutID                  uint64
	// MissingFiles lists files of the base that the archive has lost. No shipped shard refers to them.
	MissingFiles []archive.FileID
	// PaceDuration is the time over which the owner spreads its work. A later call may lower it.
	PaceDuration time.Duration
	// CapacityBytes is as in archive.FindSparsePacks.
	CapacityBytes int64 `msg:",omitempty" since:"13"`
}

type shipReply struct {
	// IsDone is set once the other fields are final.
	IsDone bool
	// Shards has those whose files are all stored.
	Shards     []shippedShard
	AddedBytes int64
	// HasLostBody is set if the cluster had lost a body that the archive lacked (R2).
	HasLostBody bool
	// LastFiles has the last file of each kind that the owner has stored.
	LastFiles []archive.FileID
	// Failure is the cause of one of the shards that are missing, or empty.
	Failure string
}

type shippedShard struct {
	ID    clustermap.ShardID
	State archive.Shard
	// LacksBodies is set if collection has deleted a body first, whose entry has changed since the cut, or if one was unreadable. The next round corrects it.
	LacksBodies bool
}

// probeStep is one step of PrepareArchive.
type probeStep uint8

const (
	stepCreate probeStep = iota // Create the directory, and store the probe.
	stepVerify                  // Read the probe, and store it again.
	stepClaim                   // Delete the probe, and read or store the header.
	stepAbort                   // Delete the probe.
)

type probeRequest struct {
	Settings clustermap.BackupSettings
	Step     probeStep
	// Nonce names the probe, and is the ID of a new archive.
	Nonce uint64
}

type probeReply struct {
	ArchiveID uint64
	// Policy is that of the newest restore point in an archive that the map does not name. It is empty if that point records none, and nil without a point.
	Policy *archive.Policy `msg:",omitempty" since:"13"`
}

type claimRequest struct {
	Shard clustermap.ShardID
	// Claimant is random for each command.
	Claimant uint64
	Duration time.Duration
}

type claimReply struct {
	IsGranted bool
}
