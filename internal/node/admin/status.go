package admin

import (
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
)

// The states of a node.
const (
	StateReady        = "ready"
	StateNotReady     = "not ready"
	StateUnreachable  = "unreachable"
	StateOtherVersion = "other version"
	StateDiskFailed   = "disk failed"
	StateDraining     = "draining"
	StateDrained      = "drained"
)

// The states of a shard.
const (
	ShardServing    = "serving"
	ShardOpening    = "opening"
	ShardReleasing  = "releasing"
	ShardUnassigned = "unassigned"
)

// Status is the state of a cluster. Its JSON encoding is the output of `tenure status --json`.
type Status struct {
	ClusterID string `json:"cluster_id"`
	Backend   string `json:"backend"`
	// Healthy is set if Problems is empty.
	Healthy bool `json:"healthy"`
	// Problems is ordered by category, and within one the more fundamental problem comes first.
	Problems []Problem `json:"problems"`
	// Warnings lists what no recovery undoes, such as past events and limits that are near, so waiting for health must not depend on them.
	Warnings []string `json:"warnings"`
	Upgrade  Upgrade  `json:"upgrade"`
	// Backup is nil if none was ever started.
	Backup *BackupStatus `json:"backup,omitempty"`
	// Controller is empty if no controller answered. Limits, Shards, Volumes, Copies and Buckets are then unknown, and empty.
	Controller        string             `json:"controller"`
	MapVersion        clustermap.Version `json:"map_version"`
	LeaseMilliseconds int64              `json:"lease_ms"`
	BucketCount       int                `json:"bucket_count"`
	Limits            []Limit            `json:"limits"`
	Roles             []RoleCounts       `json:"roles"`
	Nodes             []NodeStatus       `json:"nodes"`
	Hosts             []HostStatus       `json:"hosts"`
	Shards            []ShardStatus      `json:"shards"`
	Volumes           VolumeCounts       `json:"volumes"`
	Copies            []CopyProgress     `json:"copies"`
	// Takeovers and Handoffs start with the most recent.
	Takeovers []Takeover `json:"takeovers"`
	Handoffs  []Handoff  `json:"handoffs"`
	Traffic   []Traffic  `json:"traffic"`
	Overloads []Overload `json:"overloads"`
	Refusals  []Refusal  `json:"refusals"`
	HotKeys   []HotKey   `json:"hot_keys"`
	// Buckets is sorted by name.
	Buckets []BucketStatus `json:"buckets"`
	// DrainedNames lists the drained metadata and storage servers, including those that were removed.
	DrainedNames []string `json:"-"`

	// nodeIndexes is set while the Status is built, which looks up every node several times.
	nodeIndexes map[string]int
	// listedVolumes is empty if the cluster map could not be read.
	listedVolumes clustermap.VolumeList
	stopAdvisor   *stopAdvisor
	// unrestoredShardCount is 0 unless a restore from an archive is incomplete.
	unrestoredShardCount int
}

// NodeStatus is the state of one node that the configuration or the map lists.
type NodeStatus struct {
	Name    string      `json:"name"`
	Role    config.Role `json:"role"`
	Host    string      `json:"host"`
	Zone    string      `json:"zone,omitempty"`
	Address string      `json:"address"`
	State   string      `json:"state"`
	// Detail explains a State other than StateReady.
	Detail        string `json:"detail,omitempty"`
	Version       string `json:"version,omitempty"`
	UptimeSeconds int64  `json:"uptime_seconds"`
	// ClusterVersions is zero if the node does not answer, and has no Active in StateOtherVersion.
	ClusterVersions NodeVersions `json:"cluster_versions,omitzero"`
	// UnreachablePeers names the running nodes that did not answer this node's ping.
	UnreachablePeers []string `json:"unreachable_peers,omitempty"`
	StopAdvice
	// At most one of the following is set.
	Metadata *MetadataStatus    `json:"metadata,omitempty"`
	Storage  *StorageStatus     `json:"storage,omitempty"`
	Backend  *backendrpc.Status `json:"backend,omitempty"`

	// isReady is set if State was StateReady before a drain replaced it.
	isReady bool
}

// StopAdvice states whether every key stays readable and writable when a node, or every node of a host, stops.
type StopAdvice struct {
	SafeToStop bool `json:"safe_to_stop"`
	// StopRisk is the reason if SafeToStop is clear.
	StopRisk string `json:"stop_risk,omitempty"`
}

// HostStatus describes the nodes that have the same host label.
type HostStatus struct {
	Name  string   `json:"name"`
	Nodes []string `json:"nodes"`
	StopAdvice
}

// RoleCounts sums the nodes of one role.
type RoleCounts struct {
	Role      config.Role `json:"role"`
	NodeCount int         `json:"nodes"`
	// StateCounts is indexed by node state.
	StateCounts map[string]int `json:"states"`
	// SlowCount counts the ready nodes that get no shards because they are slow.
	SlowCount int `json:"slow"`
	// UsedBytes and FreeBytes cover the nodes that answer.
	UsedBytes int64 `json:"used_bytes"`
	FreeBytes int64 `json:"free_bytes"`
}

// MetadataStatus is the state of a member.
type MetadataStatus struct {
	Incarnation          string `json:"incarnation"`
	ShardCount           int    `json:"shard_count"`
	MovingShardCount     int    `json:"moving_shard_count"`
	LeaseAgeMilliseconds int64  `json:"lease_age_ms"`
	// Isolated is set while the controller gives the member no shards, because gateways cannot reach it.
	Isolated bool `json:"isolated"`
	// Slow is set while the controller gives the member no shards, because it answers gateways later than its peers do.
	Slow bool `json:"slow"`
	// LatePingRatio is the share of the gateways' recent pings that the member answered late.
	LatePingRatio float64 `json:"late_ping_ratio"`
	// UnprotectedAnswers counts the answers of the incarnation that too few witnesses had recorded (R35).
	UnprotectedAnswers uint64 `json:"unprotected_answers"`
	// sealError is set while the controller fails to seal the log of one of the server's incarnations.
	sealError string
}

// StorageStatus is the state of a storage server that the map lists.
type StorageStatus struct {
	UsedBytes             int64  `json:"used_bytes"`
	FreeBytes             int64  `json:"free_bytes"`
	CapacityBytes         int64  `json:"capacity_bytes"`
	VolumeCount           int    `json:"volume_count"`
	OpenVolumeCount       int    `json:"open_volume_count"`
	IncompleteVolumeCount int    `json:"incomplete_volume_count"`
	DiskError             string `json:"disk_error,omitempty"`
	// HandoverCount counts the volumes that have moved away or are lost, and of which the server may still hold the only copy of some records.
	HandoverCount int `json:"handover_count"`
	// isReported is set if the counts include the volumes that only the server knows of, or if it cannot read its disk.
	isReported bool
	// UnreadVolumeCount counts the volumes without a complete copy whose missing records may be on this server, or on a disk that it has replaced.
	UnreadVolumeCount int `json:"unread_volume_count"`
	// Lost is set once an operator has declared the server's disk lost.
	Lost bool `json:"lost,omitempty"`
	// RepairStartsInSeconds is the rest of repair_delay for a server that has failed.
	RepairStartsInSeconds int64 `json:"repair_starts_in_seconds,omitempty"`
	// ScrubAgeSeconds is the longest time for which one of its copies has not been verified.
	ScrubAgeSeconds int64 `json:"scrub_age_seconds"`
}

// ShardStatus is the assignment of one shard.
type ShardStatus struct {
	ID    clustermap.ShardID `json:"id"`
	Owner string             `json:"owner"`
	Epoch clustermap.Version `json:"epoch"`
	State string             `json:"state"`
	// Weight is the number of typical shards that the shard counts for in placement.
	Weight int `json:"weight"`
}

// VolumeCounts counts volumes by state. Its fields are those of the controller's VolumeSummary.
type VolumeCounts struct {
	OpenCount           int `json:"open"`
	SealedCount         int `json:"sealed"`
	CondemnedCount      int `json:"condemned"`
	SingleCopyCount     int `json:"one_copy"`
	DegradedCount       int `json:"degraded"`
	UnavailableCount    int `json:"no_copy"`
	MissingReplicaCount int `json:"missing_third_copy"`
	SharedHostCount     int `json:"shared_host"`
	SharedZoneCount     int `json:"shared_zone"`
	DamagedCount        int `json:"damaged"`
	UnmergedCount       int `json:"unmerged"`
	LostCount           int `json:"lost"`
	PendingCopyCount    int `json:"pending_copies"`
	DelayedCopyCount    int `json:"delayed_copies"`
	RebalanceCopyCount  int `json:"rebalance_copies"`
}

// CopyProgress is the replacement of the copy of a volume on Previous by one on Target, which reads from Source. Without Previous, it adds a copy.
type CopyProgress struct {
	Volume      clustermap.VolumeID `json:"volume"`
	Previous    string              `json:"previous"`
	Source      string              `json:"source"`
	Target      string              `json:"target"`
	Reason      string              `json:"reason"`
	CopiedBytes int64               `json:"copied_bytes"`
	TotalBytes  int64               `json:"total_bytes"`
}

// Handoff is a move of shards between metadata servers. Time and MapVersion are those of its latest step.
type Handoff struct {
	Time       time.Time          `json:"time"`
	MapVersion clustermap.Version `json:"map_version"`
	From       []string           `json:"from"`
	To         []string           `json:"to"`
	ShardCount int                `json:"shard_count"`
	// Kind is "takeover", "restart", "drain" or "rebalance".
	Kind string `json:"kind"`
}

// The values of Handoff.Kind.
const (
	HandoffTakeover  = "takeover"
	HandoffRestart   = "restart"
	HandoffDrain     = "drain"
	HandoffRebalance = "rebalance"
)

// Takeover is the move of all shards of a metadata server that has failed.
type Takeover struct {
	Time       time.Time          `json:"time"`
	MapVersion clustermap.Version `json:"map_version"`
	From       string             `json:"from"`
	// To is empty until a server has taken a shard.
	To         []string `json:"to"`
	ShardCount int      `json:"shard_count"`
}

// HotKey is a frequently requested key.
type HotKey struct {
	Bucket            string  `json:"bucket"`
	Key               string  `json:"key"`
	Owner             string  `json:"owner"`
	RequestsPerSecond float64 `json:"requests_per_second"`
}

// FindNode returns the node with the given name, or nil.
func (s *Status) FindNode(name string) *NodeStatus {
	if index, found := s.nodeIndexes[name]; found {
		return &s.Nodes[index]
	}
	for index := range s.Nodes {
		if s.Nodes[index].Name == name {
			return &s.Nodes[index]
		}
	}
	return nil
}

// FindHost returns the host with the given label, or nil.
func (s *Status) FindHost(name string) *HostStatus {
	for index := range s.Hosts {
		if s.Hosts[index].Name == name {
			return &s.Hosts[index]
		}
	}
	return nil
}

// IsRunning reports whether the node answered.
func (n *NodeStatus) IsRunning() bool { return n.Version != "" }

// listNodeNames returns the names of the nodes that satisfy predicate.
func (s *Status) listNodeNames(predicate func(*NodeStatus) bool) (names []string) {
	for index := range s.Nodes {
		if predicate(&s.Nodes[index]) {
			names = append(names, s.Nodes[index].Name)
		}
	}
	return names
}
