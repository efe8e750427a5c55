package admin

import (
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
)

// The states of a node.
const (
	StateReady       = "ready"
	StateNotReady    = "not ready"
	StateUnreachable = "unreachable"
	StateDraining    = "draining"
	StateDrained     = "drained"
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
	Healthy  bool     `json:"healthy"`
	Problems []string `json:"problems"`
	// Controller is empty if no controller answered. Shards, Volumes, Copies and Handoffs are then empty too.
	Controller        string             `json:"controller"`
	MapVersion        clustermap.Version `json:"map_version"`
	LeaseMilliseconds int64              `json:"lease_ms"`
	BucketCount       int                `json:"bucket_count"`
	Nodes             []NodeStatus       `json:"nodes"`
	Shards            []ShardStatus      `json:"shards"`
	Volumes           VolumeCounts       `json:"volumes"`
	Copies            []CopyProgress     `json:"copies"`
	// Handoffs starts with the most recent.
	Handoffs []Handoff `json:"handoffs"`
	Traffic  []Traffic `json:"traffic"`
	HotKeys  []HotKey  `json:"hot_keys"`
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
	// SafeToStop is set if every key stays readable and writable when this node alone stops. StopRisk says why not.
	SafeToStop bool   `json:"safe_to_stop"`
	StopRisk   string `json:"stop_risk,omitempty"`
	// At most one of the following is set.
	Metadata *MetadataStatus    `json:"metadata,omitempty"`
	Storage  *StorageStatus     `json:"storage,omitempty"`
	Backend  *backendrpc.Status `json:"backend,omitempty"`
}

// MetadataStatus is the state of a member.
type MetadataStatus struct {
	Incarnation          string `json:"incarnation"`
	ShardCount           int    `json:"shard_count"`
	MovingShardCount     int    `json:"moving_shard_count"`
	LeaseAgeMilliseconds int64  `json:"lease_age_ms"`
}

// StorageStatus is the state of a storage server that the map lists.
type StorageStatus struct {
	UsedBytes             int64 `json:"used_bytes"`
	FreeBytes             int64 `json:"free_bytes"`
	CapacityBytes         int64 `json:"capacity_bytes"`
	VolumeCount           int   `json:"volume_count"`
	OpenVolumeCount       int   `json:"open_volume_count"`
	IncompleteVolumeCount int   `json:"incomplete_volume_count"`
}

// ShardStatus is the assignment of one shard.
type ShardStatus struct {
	ID    clustermap.ShardID `json:"id"`
	Owner string             `json:"owner"`
	Epoch clustermap.Version `json:"epoch"`
	State string             `json:"state"`
}

// VolumeCounts counts volumes by state. Its fields are those of the controller's VolumeSummary.
type VolumeCounts struct {
	OpenCount        int `json:"open"`
	SealedCount      int `json:"sealed"`
	CondemnedCount   int `json:"condemned"`
	DegradedCount    int `json:"one_copy"`
	UnavailableCount int `json:"no_copy"`
	PendingCopyCount int `json:"pending_copies"`
}

// CopyProgress is the move of one copy of a volume from Previous to Target.
type CopyProgress struct {
	Volume      clustermap.VolumeID `json:"volume"`
	Previous    string              `json:"previous"`
	Target      string              `json:"target"`
	CopiedBytes int64               `json:"copied_bytes"`
	TotalBytes  int64               `json:"total_bytes"`
}

// Handoff is a move of shards between two metadata servers.
type Handoff struct {
	Time       time.Time          `json:"time"`
	MapVersion clustermap.Version `json:"map_version"`
	From       string             `json:"from"`
	To         string             `json:"to"`
	ShardCount int                `json:"shard_count"`
	// Kind is "takeover", "release" or "assignment".
	Kind string `json:"kind"`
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
	for index := range s.Nodes {
		if s.Nodes[index].Name == name {
			return &s.Nodes[index]
		}
	}
	return nil
}
