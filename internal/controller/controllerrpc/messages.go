// Package controllerrpc declares the calls to and from the controller.
package controllerrpc

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace clustermap.Version with:uint64
//msgp:replace clusterversion.Version with:uint16
//msgp:replace clustermap.IncarnationID with:uint64
//msgp:replace clustermap.ClusterTime with:int64
//msgp:replace clustermap.Deficit with:uint8
//msgp:replace clustermap.ShardID with:uint16
//msgp:replace clustermap.VolumeClass with:uint8
//msgp:replace clustermap.VolumeID with:uint32
//msgp:replace clustermap.WriteRuleKind with:uint8
//msgp:limit arrays:65536

// The methods.
var (
	// Execute is answered by the controller, or by the planner: see Request.IsForPlanner. Other metadata servers refuse it.
	Execute = rpc.NewMethod[Request, Reply]("controller.execute", rpc.LaneLiveness)
	// Probe is answered by every metadata server.
	Probe = rpc.NewMethod[rpc.Empty, ProbeReply]("controller.probe", rpc.LaneLiveness)
	// Ping is sent by gateways, and answered by every Arbiter on its event loop. Its lane keeps requests from delaying it.
	Ping = rpc.NewMethod[rpc.Empty, rpc.Empty]("controller.ping", rpc.LaneLiveness)
	// GetShardLoads is answered by every metadata server.
	GetShardLoads = rpc.NewMethod[rpc.Empty, ShardLoads]("controller.get_shard_loads", rpc.LaneInteractive)
	// PrepareTakeover asks a metadata server to read the log of a suspected member. Losing it only costs time.
	PrepareTakeover = rpc.NewMethod[Suspicion, rpc.Empty]("controller.prepare_takeover", rpc.LaneLiveness)
	// Announce tells a metadata server that a map is published. Losing it only costs time.
	Announce = rpc.NewMethod[Announcement, rpc.Empty]("controller.announce", rpc.LaneLiveness)
	// GetNode is answered by every metadata server and gateway, with its own configuration.
	GetNode = rpc.NewMethod[rpc.Empty, clustermap.Node]("controller.get_node", rpc.LaneLiveness)
	// ProbeNode has an Arbiter call a metadata server directly.
	ProbeNode = rpc.NewMethod[NodeProbe, NodeProbeReply]("controller.probe_node", rpc.LaneLiveness)
)

// Request holds exactly one operation, and Recipient.
type Request struct {
	Member   *MemberReport        `msg:",omitempty"`
	Gateway  *GatewayHeartbeat    `msg:",omitempty"`
	Storage  *StorageRegistration `msg:",omitempty"`
	Change   *Change              `msg:",omitempty"`
	Status   bool                 `msg:",omitempty"`
	Plan     *Plan                `msg:",omitempty"`
	Gateways *GatewaySummary      `msg:",omitempty"`
	Backup   *BackupUpdate        `msg:",omitempty"`
	// OwnershipStatus asks for a Status without gateways and storage.
	OwnershipStatus bool `msg:",omitempty"`
	// Recipient, unless it is 0, is the only incarnation that may execute the request. No other history has it (R32).
	Recipient clustermap.IncarnationID `msg:",omitempty"`
	// Placeholder names an absent bucket whose refusals a gateway must record.
	Placeholder string `msg:",omitempty"`
}

// IsForPlanner reports whether the planner executes r. The controller executes all others.
func (r *Request) IsForPlanner() bool { return r.Gateway != nil || r.Storage != nil || r.Status }

// Reply answers a Request.
type Reply struct {
	// MapVersion is the version of a published map that reflects the request.
	MapVersion clustermap.Version
	// Refusal is the error code of a Change's outcome, or empty for a success.
	Refusal string  `msg:",omitempty"`
	Status  *Status `msg:",omitempty"`
	// PingTargets answers a GatewayHeartbeat with the members whose latency the gateway measures.
	PingTargets []clustermap.IncarnationID `msg:",omitempty"`
	// IsPlanStale is set if the controller has not applied a Plan.
	IsPlanStale bool `msg:",omitempty"`
	// MayTakeNewDiskID grants a StorageRegistration with IsRolledBack.
	MayTakeNewDiskID bool `msg:",omitempty"`
}

// MemberReport joins an incarnation, and reports its opened and released shards.
type MemberReport struct {
	Node     clustermap.Node
	Report   clustermap.OwnerReport
	Stopping bool
}

// GatewayHeartbeat states that a gateway is running, and which members it cannot reach.
type GatewayHeartbeat struct {
	Node        clustermap.Node
	MapVersion  clustermap.Version
	Unreachable []clustermap.IncarnationID
	// Pings covers the time since the previous heartbeat.
	Pings         []PingCounts   `msg:",omitempty"`
	VolumeRequest *VolumeRequest `msg:",omitempty"`
}

// VolumeRequest asks for an open volume of Class on some of Servers, the only ones to which a gateway has found fast links.
type VolumeRequest struct {
	Class   clustermap.VolumeClass
	Servers []string
}

// PingCounts counts the pings that one member answered for one gateway.
type PingCounts struct {
	Member clustermap.IncarnationID
	// LateCount is the part of AnsweredCount that arrived well after another member's answer to a simultaneous ping.
	AnsweredCount, LateCount uint32
}

// ShardLoads lists the shards that a metadata server holds.
type ShardLoads struct {
	Shards []ShardLoad
}

// ShardLoad counts the reads and writes of a shard since its epoch began.
type ShardLoad struct {
	Shard        clustermap.ShardID
	Epoch        clustermap.Version
	RequestCount uint64
}

// Suspicion names a member whose lease is about to expire, and the members that would receive its shards.
type Suspicion struct {
	Member     clustermap.IncarnationID
	Successors []clustermap.IncarnationID
	// Shards lists those that the recipient would get.
	Shards []clustermap.ShardID
}

// ChangeKind selects what a Change does. Request IDs and fingerprints in stored outcomes depend on its values.
type ChangeKind uint8

// The change kinds. A new one goes at the end, and gets a row in the controller's changeHandlers.
const (
	CreateBucket ChangeKind = iota + 1
	DeleteBucket
	SetLifecycleRules
	SetWriteRule
	CreateAccessKey
	DeleteAccessKey
	DrainServer
	CancelDrain
	DeclareLost
	DeleteWriteRule
	UpdateAccessKey
	RotateAccessKey
	SetPublicPrefix
	DeletePublicPrefix
	SetBucketLimits
	CreateRole
	UpdateRole
	DeleteRole
	FinalizeUpgrade
	StartBackup
	StopBackup
	RequestRestorePoint
)

// Change is a change of configuration. It applies at most once for each Request.ID (P4).
// It holds only what the caller sets: the controller merges that with the latest map, so
// concurrent changes never overwrite each other.
//
// The fingerprint is a hash of the encoding, so a new field must be omitted when it is empty.
type Change struct {
	Request clustermap.Request
	// StampedAt is the cluster time at which the request arrived (R16).
	StampedAt clustermap.ClusterTime
	Kind      ChangeKind
	// Name is the bucket, access key, role or server to change.
	Name           string
	LifecycleRules []clustermap.LifecycleRule `msg:",omitempty"`
	// Prefix selects a write rule or a public prefix of the bucket.
	Prefix    string                   `msg:",omitempty"`
	RuleKind  clustermap.WriteRuleKind `msg:",omitempty"`
	AccessKey *AccessKeyChange         `msg:",omitempty"`
	Limits    *LimitsChange            `msg:",omitempty"`
	Role      *RoleChange              `msg:",omitempty"`
	// ClusterVersion is the version that a FinalizeUpgrade activates.
	ClusterVersion clusterversion.Version `msg:",omitempty"`
	// Backup accompanies a StartBackup.
	Backup *clustermap.BackupSettings `msg:",omitempty"`
	// CheckedDrains makes a DrainServer fail with ErrDrainsChanged if the map has a drained name that it lacks.
	CheckedDrains *DrainCheck `msg:",omitempty"`
	// IsMetadataServer is set if the caller's configuration has a metadata server named Name. The map lists one only while it runs.
	IsMetadataServer bool `msg:",omitempty"`
	// Actor names the caller in the log. It and Authorization are not part of the fingerprint.
	Actor string `msg:",omitempty"`
	// Authorization is set for an S3 request, which only an administrator may send (R30).
	Authorization *clustermap.Authorization `msg:",omitempty"`
}

// DrainCheck lists the servers that were drained when the sender checked that the others can take over.
type DrainCheck struct {
	DrainedNames []string
}

// AccessKeyChange holds the parts of an access key to set. A nil part keeps its value.
type AccessKeyChange struct {
	Permissions *Permissions
	// ExpiresAt is in Unix milliseconds, or points to 0 for no expiry.
	ExpiresAt *int64
	Secret    *clustermap.Secret
	// Overlap is how long a rotation keeps the replaced secret valid.
	Overlap time.Duration
}

// LimitsChange holds the fields of clustermap.BucketLimits to set. A nil field keeps its value, and 0 removes the limit.
type LimitsChange struct {
	CacheBytes  *int64
	CacheMinAge *time.Duration
	ExpireAfter *time.Duration
	QuotaBytes  *int64
	CopyCount   *int `msg:",omitempty"`
}

// Permissions is what an access key may do.
type Permissions struct {
	Administrator bool
	Grants        []clustermap.Grant
}

// ProbeReply identifies the incarnation that runs at an address.
type ProbeReply struct {
	Incarnation    clustermap.IncarnationID
	Leading        bool
	ReachesBackend bool
	// Utilization is the share of the last seconds for which the server's event loop was busy.
	Utilization float64
	// UnreachableController is the controller of the server's map, if the server's latest probe of it has failed.
	UnreachableController clustermap.IncarnationID
	// IsServing is set if the server has recently had requests for its shards.
	IsServing bool
	// Deficit is the server's own, or 0 unless it has seen a sign of a partition.
	Deficit clustermap.Deficit
}

// NodeProbe asks an Arbiter whether Node answers it within Timeout.
type NodeProbe struct {
	Node    clustermap.Node
	Timeout time.Duration
	// ProbesHost makes any answer of Node's kernel count.
	ProbesHost bool
}

// NodeProbeReply answers a NodeProbe.
type NodeProbeReply struct {
	IsAnswered bool
	// GatewayAge is the time since a gateway last called the Arbiter.
	GatewayAge time.Duration
}

// Announcement names a published map.
type Announcement struct {
	MapVersion clustermap.Version
}

// Status is the controller's and the planner's view of the cluster.
type Status struct {
	MapVersion  clustermap.Version
	ClusterTime clustermap.ClusterTime
	// Controller and Planner are names of metadata servers.
	Controller, Planner string
	LeaseDuration       time.Duration
	Members             []MemberStatus
	// Shards is indexed by shard ID.
	Shards         []clustermap.Shard
	Gateways       []GatewayStatus
	StorageServers []StorageStatus
	Volumes        VolumeSummary
	Copies         []CopyStatus
	// Refusals lists the processes that were recently refused a name.
	Refusals     []Refusal
	DrainedNames []string
	BucketCount  int
	Limits       []LimitUsage
}

// LimitUsage is how much of one limit the cluster uses.
type LimitUsage struct {
	Name    string
	Used    int64
	Maximum int64
}

// MemberStatus is the state of one metadata server.
type MemberStatus struct {
	Member     clustermap.Member
	ShardCount int
	// MovingShardCount counts the shards that the member is opening or releasing.
	MovingShardCount int
	// LeaseAge is how long the member's log has been observed not to grow.
	LeaseAge  time.Duration
	Reachable bool
	// LatePingRatio is the share of the gateways' recent pings that the member answered late.
	LatePingRatio float64
	// Utilization is the share of the last seconds for which its event loop was busy.
	Utilization float64
	// StopRisk states why the server should not be stopped now, or is empty if that is safe.
	StopRisk string
	// SealError is the error of the last attempt to seal the member's log, or is empty if none has failed.
	SealError string `msg:",omitempty" since:"13"`
}

// GatewayStatus is the state of one gateway.
type GatewayStatus struct {
	Heartbeat    GatewayHeartbeat
	HeartbeatAge time.Duration
}

// StorageStatus is the state of one storage server.
type StorageStatus struct {
	Server clustermap.StorageServer
	// Reachable is set if the server answers, and has loaded the map.
	Reachable     bool
	DownFor       time.Duration
	CapacityBytes int64
	FreeBytes     int64
	UsedBytes     int64
	// VolumeCount falls to 0 during a drain. It includes HandoverCount, the replicas that may hold records which a listed one lacks.
	VolumeCount     int
	OpenVolumeCount int
	HandoverCount   int
	// IncompleteVolumeCount counts the replicas that are catching up or damaged.
	IncompleteVolumeCount int
	// UnreadVolumeCount counts the volumes without a complete replica whose missing records may be on the server, or on a disk that it has replaced.
	UnreadVolumeCount int
	// DiskError is the failure of the server's disk probe, or is empty. While it is set, no replica on the server counts as a copy.
	DiskError string
	// Relayed is set while the controller reaches the server only through a relay.
	Relayed bool
	// RepairStartsIn is the rest of repair_delay for a server that is down or has a DiskError, and otherwise 0.
	RepairStartsIn time.Duration
	// ScrubAge is the longest time for which a replica on the server has not been verified. ScrubPeriod is its intended limit.
	ScrubAge    time.Duration
	ScrubPeriod time.Duration
	// StopRisk states why the server should not be stopped now, or is empty if that is safe.
	StopRisk string
	// HostStopRisk is StopRisk for all storage servers on the server's host together.
	HostStopRisk string
}

// VolumeSummary counts volumes by state.
type VolumeSummary struct {
	OpenCount      int
	SealedCount    int
	CondemnedCount int
	// DegradedCount counts the volumes of whose replicas only some are complete and reachable,
	// SingleCopyCount those with one such, and UnavailableCount those with none.
	SingleCopyCount  int
	DegradedCount    int
	UnavailableCount int
	// MissingReplicaCount counts the sealed volumes, and the open ones with records, that list two replicas and should have three.
	MissingReplicaCount int
	// SharedHostCount counts the volumes with two servers on one host. DegradedCount includes them.
	SharedHostCount int
	// SharedZoneCount counts the sealed volumes, and the open ones with records, with two servers in one zone, although another zone has none.
	SharedZoneCount int
	// DamagedCount counts the volumes with records that are invalid in all replicas, and that are not marked as lost.
	DamagedCount int
	// UnmergedCount counts the volumes that have a former server, which may hold records that all replicas lack.
	UnmergedCount int
	// LostCount counts the volumes that are marked as lost, and that collection has not emptied.
	LostCount int
	// PendingCopyCount counts the volumes with a replica that is due to be moved by repair or drain.
	PendingCopyCount int
	// DelayedCopyCount counts the volumes whose repair waits for repair_delay.
	DelayedCopyCount int
	// RebalanceCopyCount counts the running copies that only even out free space. PendingCopyCount excludes them.
	RebalanceCopyCount int
}

// CopyStatus is the progress of moving one replica from the server Previous to the server Target. Without Previous, it adds a replica.
type CopyStatus struct {
	Volume   clustermap.VolumeID
	Previous string
	// Source is the server whose replica is being read.
	Source string
	Target string
	// Reason is "server down", "disk failed", "replica incomplete", "shared host", "drain", "missing replica", "shared zone" or "rebalance".
	Reason      string
	CopiedBytes int64
	TotalBytes  int64
}
