// Package clustermap defines the cluster map and its transitions. It performs no I/O.
package clustermap

import (
	"time"

	"tenure/internal/platform/clusterversion"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Request Outcome Shard Source Term LogSeal FormerDisk
//msgp:ignore Volume VolumeList
//msgp:replace clusterversion.Version with:uint16
//msgp:limit arrays:1048576 maps:65536

// Version numbers published maps. Versions increase, and may have gaps.
type Version uint64

// ClusterTime counts milliseconds that controllers have observed since the
// cluster was created. It never advances faster than real time.
type ClusterTime int64

// IncarnationID identifies one run of a metadata server. It is random and never 0.
type IncarnationID uint64

// Deficit ranks metadata servers by what they cannot reach. 0 is the best. See NewDeficit.
type Deficit uint8

// CreationID identifies one creation of a cluster (R24). It is random, or 0 if the cluster was created with data directory format 1.
type CreationID uint64

// TermID identifies the maps that were committed under one ballot (R32). It is random, or 0 in a map of data directory format 3 or earlier.
type TermID uint64

// Term is a part of a map's history: the versions above BaseVersion, up to the next term's BaseVersion.
type Term struct {
	ID          TermID
	BaseVersion Version
}

// Position identifies one map among all histories of a creation by Version and TermID (R32), and has the IDs that were unused in it.
type Position struct {
	Version      Version
	TermID       TermID
	NextVolumeID VolumeID
	NextBucketID BucketID
}

// DiskID identifies a storage server's disk (R23). It is random, or 0 if the disk was first used with data directory format 1.
type DiskID uint32

// BootID identifies one run of a storage server (R23). It is random, or 0 in a map of data directory format 1.
type BootID uint64

// ShardID is an index into Map.Shards.
type ShardID uint16

// VolumeID identifies a volume. It is never 0, and never reused.
type VolumeID uint32

// BucketID identifies one lifetime of a bucket name. It is never 0, and never reused.
type BucketID uint32

// NoBucket is the BucketID of a request that concerns a bucket name, whether or not the bucket exists.
const NoBucket BucketID = 0

// Map is the cluster's configuration at one Version. A published Map is immutable.
type Map struct {
	CreationID  CreationID
	Version     Version
	ClusterTime ClusterTime
	// ClusterVersion selects the formats of all messages and stored data, and only increases (R45). It is 0 in a map of format 7 or earlier.
	ClusterVersion clusterversion.Version `msg:",omitempty"`
	// Controller is the member that committed this map, or 0 if it resigned.
	Controller IncarnationID
	// ControllerDeficit is what Controller has found itself unable to reach. A candidate with a lower one replaces it.
	ControllerDeficit Deficit `msg:",omitempty"`
	// Planner is the member that manages storage, or 0 if Controller does. See GetPlanner.
	Planner        IncarnationID `msg:",omitempty"`
	Members        []Member      // Sorted by Incarnation.
	Shards         []Shard
	StorageServers []StorageServer // Sorted by Name.
	Volumes        VolumeList
	NextVolumeID   VolumeID
	// RequestAgeLimit is the controller's setting, which all owners apply, so that none accepts a retry whose
	// outcome another has expired (R16). It is 0 in a map of format 1. Owners also refuse stamps below MinStamp.
	RequestAgeLimit time.Duration
	MinStamp        ClusterTime
	// DayLength is the unit of lifecycle rules, or 0 for 24 hours. It is constant, since shortening it would expire existing objects.
	DayLength time.Duration
	// StorageFull is set while fewer than two hosts have space for the writes of clients.
	StorageFull  bool
	Buckets      []Bucket // Sorted by ID.
	NextBucketID BucketID
	AccessKeys   []AccessKey // Sorted by ID.
	Roles        []Role      // Sorted by Name.
	// RevokedAt is the version of the last map that may have withdrawn a secret, a grant or a public prefix (R30).
	RevokedAt Version `msg:",omitempty"`
	// SealedLogs lists, in ascending order, the sealed incarnations whose logs are not deleted yet.
	SealedLogs []IncarnationID
	// DrainedNames lists, in ascending order, the servers that an operator has drained.
	DrainedNames []string
	Outcomes     []Outcome // Sorted by Request.ID.
	// Handoffs is the recent history of ownership, for operators. It is sorted by Number, and no decision depends on it.
	Handoffs []Handoff `msg:",omitempty"`
	// Terms lists the latest terms from which this map derives, and ends with its own (R32).
	Terms []Term `msg:",omitempty"`
	// RefusedTerms lists, in ascending order, terms of other histories whose storage disks a controller has refused.
	RefusedTerms []TermID
	// LossAcceptedAt is the version of the last map with which an operator gave up another history.
	LossAcceptedAt Version `msg:",omitempty"`
	// LossAcceptedBelow is NextVolumeID of that map. The other history may have collected any volume below it.
	LossAcceptedBelow VolumeID `msg:",omitempty"`
	// LogSeals dates SealedLogs, apart from those that were sealed in a map of format 3 or earlier. It is sorted by Incarnation.
	LogSeals []LogSeal
	// FormerDisks lists the latest storage disks that StorageServers no longer names. It is sorted by ID.
	FormerDisks []FormerDisk `msg:",omitempty"`
	// Backup is nil until an online backup has been started.
	Backup *Backup `msg:",omitempty"`
}

// FormerDisk is a map version that the disk with ID has recorded. A copy with a lower one was rolled back (R32).
type FormerDisk struct {
	ID      DiskID
	Version Version
}

// LogSeal is the version of the map that sealed the log of Incarnation.
type LogSeal struct {
	Incarnation IncarnationID
	Version     Version
}

// HandoffKind is the cause of a Handoff.
type HandoffKind uint8

// The handoff kinds.
const (
	HandoffTakeover  HandoffKind = iota // The former owner failed, and was sealed.
	HandoffRestart                      // The former owners were stopped without a successor, and were sealed.
	HandoffDrain                        // The former owner released the shards because it was drained or stopped.
	HandoffRebalance                    // The former owners released the shards for any other reason.
)

// Handoff is one move of shards between metadata servers, which may take several maps.
type Handoff struct {
	Number uint64
	Kind   HandoffKind
	// MapVersion and Time, in Unix milliseconds, are those of the last map that took a shard from its former owner.
	MapVersion Version
	Time       int64
	// From and To are sorted names. From has one element for HandoffTakeover and HandoffDrain.
	From       []string
	To         []string `msg:",omitempty"`
	ShardCount int
	// Unassigned lists the shards that have no new owner yet.
	Unassigned []ShardID `msg:",omitempty"`
}

// Node is the configured identity of a process.
type Node struct {
	Name    string
	Address string
	Host    string
	Zone    string
}

// Member is a metadata server incarnation that has joined and is not sealed.
type Member struct {
	Node
	Incarnation IncarnationID
	// Dedicated is set for the controller, its standbys and the planner of a large cluster. Such a member takes shards only if no other can.
	Dedicated bool `msg:",omitempty"`
	// Draining is set if Stopping is set, or Name is in Map.DrainedNames.
	Draining bool
	// Stopping is set once the process has asked to hand over its shards and exit.
	Stopping bool
	// Isolated is set while most gateways, or a gateway and the controller, cannot reach the member.
	Isolated bool
	// Slow is set while the member answers gateways persistently later than its peers do.
	Slow bool `msg:",omitempty"`
	// SlowCount counts the recent times that Slow was set, and SlowChangedAt is the time of its last change.
	SlowCount     uint8       `msg:",omitempty"`
	SlowChangedAt ClusterTime `msg:",omitempty"`
	// PrecedesLoss is set if the member had joined when a loss was accepted. It ends, and passes the flag to the sources of its shards (R32).
	PrecedesLoss bool `msg:",omitempty"`
}

// Shard is the assignment of one shard.
type Shard struct {
	// Owner is 0 while no member can take the shard.
	Owner IncarnationID
	// Epoch is the version of the map that assigned the shard to Owner.
	Epoch  Version
	Source Source
	// Releasing asks Owner to release the shard. It stays set until Epoch changes.
	Releasing bool
	// ExtraWeight is the load of a hot shard beyond that of a typical shard, in typical shards.
	ExtraWeight uint16
}

// SourceKind selects where an owner finds a shard's state.
type SourceKind uint8

// The source kinds.
const (
	SourceEmpty    SourceKind = iota // No owner has ever opened the shard.
	SourceLog                        // The sealed log of Incarnation, through End.
	SourceManifest                   // Manifest, from a release.
	SourceOpened                     // The owner's own log. Incarnation and End stay set for as long as that inherits from sealed logs.
	SourceArchive                    // None yet: the shard is being restored from an archive.
)

// Source locates the state that a shard's owner starts from.
type Source struct {
	Kind        SourceKind
	Incarnation IncarnationID
	End         uint64
	Manifest    string
	// PrecedesLoss means that an operator has given up whatever the backend lacks of this source (R32).
	PrecedesLoss bool
}

// StorageServer is a storage server that has joined.
type StorageServer struct {
	Node
	// DiskID and BootID identify the only process that may act under Name.
	DiskID DiskID
	BootID BootID
	// DiskVersion is a map version that the disk had recorded when BootID registered. A disk with a lower one was rolled back.
	DiskVersion Version
	// ReplacedDiskID is the disk that DiskID has replaced, and ReplacedDiskVersion its last DiskVersion.
	ReplacedDiskID      DiskID  `msg:",omitempty"`
	ReplacedDiskVersion Version `msg:",omitempty"`
	// FirstVolumeID is the lowest ID that was allocated after BootID registered.
	FirstVolumeID VolumeID
	Draining      bool
	// Lost is set once an operator has declared the server's disk permanently lost.
	Lost bool
	// Failed is set from a failure of the server until it works again. Downtime is the sum of its recent failures
	// at FailedChangedAt, when Failed last changed or that sum reached the repair delay. With these, a new controller continues the repair delay.
	Failed          bool          `msg:",omitempty"`
	FailedChangedAt ClusterTime   `msg:",omitempty"`
	Downtime        time.Duration `msg:",omitempty"`
}

// VolumeState is a stage in a volume's life. It only increases.
type VolumeState uint8

// The volume states.
const (
	VolumeOpen      VolumeState = iota // Accepts appends.
	VolumeSealed                       // Accepts no appends; owners still accept new pointers into it.
	VolumeCondemned                    // Owners accept no new pointers into it.
)

// VolumeClass separates data by expected lifetime, so that garbage dies together, and by copy count.
type VolumeClass uint8

// The volume classes of two copies. WithCopyCount returns the others.
const (
	ClassStable   VolumeClass = iota // Created once.
	ClassVolatile                    // Written by replace-if-match.
	ClassExpiring                    // The first of the classes of groups, in ascending order of lifetime.
	ClassCount    = LifetimeClassCount * (MaxReplicaCount - MinReplicaCount + 1)
)

// Volume is a set of extents that is stored on each of its replicas.
// Successive maps share the elements of Replicas and FormerServers, so a change of either list must replace it by a new one.
type Volume struct {
	ID    VolumeID
	State VolumeState
	Class VolumeClass
	// Lost is set once a server was declared lost that may have held the only copy of some records (R2). The volume is then condemned.
	Lost bool
	// Demoting is set from StartDemotion until Class has two copies, or PromoteVolume has been called (R39).
	Demoting bool
	// Replicas has MinReplicaCount to MaxReplicaCount elements, on different servers. An append needs the acknowledgement of each (R18).
	Replicas []Replica
	// FormerServers names the replaced servers that may hold records which all replicas lack (R27).
	FormerServers []string
	CapacityBytes int64
	// ChangedAt is the version of the map that last changed any field.
	ChangedAt Version
	// StateSince is when State last changed, or 0 if that was in a map of format 2 or earlier.
	StateSince ClusterTime
}

// Bucket is one bucket and its settings.
type Bucket struct {
	ID   BucketID
	Name string
	// CreatedAt is in Unix milliseconds.
	CreatedAt int64
	// Condemned is set while a deletion checks that the bucket is empty. Owners
	// answer no client request for the bucket meanwhile.
	Condemned bool
	// Deletion is the request that set Condemned.
	Deletion       Request
	WriteRules     []WriteRule
	LifecycleRules []LifecycleRule
	// PublicPrefixes lists the prefixes whose objects can be read without credentials.
	PublicPrefixes []string `msg:",omitempty"`
	// Predecessors caches Map.ListDeletedBuckets(Name).
	Predecessors []BucketID `msg:",omitempty"`
	// ETagHistoryStart is the time since which owners record displaced ETags (R28). It is 0 in a format-1 map.
	ETagHistoryStart ClusterTime `msg:",omitempty"`
	Limits           BucketLimits
	Retention        Retention
	// CopiesChangedAt is the version of the map that last changed Limits.GetCopyCount(), or 0.
	CopiesChangedAt Version `msg:",omitempty"`
}

// Request identifies a change of configuration and its retries, and summarizes its parameters.
type Request struct {
	ID          string
	Fingerprint uint64
}

// Outcome is the recorded result of a Request (P4).
type Outcome struct {
	Request   Request
	DecidedAt ClusterTime
	// ErrorCode is the rpc.Error code of a refusal, or empty for a success.
	ErrorCode string
	// DeletedBucketID and DeletedBucketName are set for a successful DeleteBucket.
	DeletedBucketID   BucketID
	DeletedBucketName string
}

// WriteRuleKind selects what a WriteRule forbids.
type WriteRuleKind uint8

// The write rule kinds.
const (
	RuleCreateOnly         WriteRuleKind = iota + 1 // No overwrite; only an administrator, expiry or eviction deletes.
	RuleConditionalOnly                             // Every write and delete carries a condition.
	RulePatchOrConditional                          // RuleConditionalOnly, but a patch needs no condition.
	RuleContentAddressed                            // RuleCreateOnly, and the last segment of a key is the SHA-256 of its bytes (R41).
	RuleBazelCache                                  // RuleContentAddressed for each blob key, and an action key is a hit only with all of its blobs (R53).
)

// WriteRule restricts writes to the keys that start with Prefix.
type WriteRule struct {
	Prefix string
	Kind   WriteRuleKind
}

// LifecycleRule expires the objects and uploads whose keys start with Prefix. A count of 0 days means never.
type LifecycleRule struct {
	ID              string
	Enabled         bool
	Prefix          string
	ExpirationDays  int32
	AbortUploadDays int32
	// HasVariableTransitionSize records a setting of S3 that has no effect here, and that clients read back.
	HasVariableTransitionSize bool `msg:",omitempty"`
	// These record how the rule was written, for the same clients: with Prefix in place of Filter,
	// with a Filter that has no element, and with ExpiredObjectDeleteMarker set to false.
	HasLegacyPrefix        bool `msg:",omitempty"`
	HasEmptyFilter         bool `msg:",omitempty"`
	HasDeleteMarkerSetting bool `msg:",omitempty"`
}

// AccessKey is an S3 credential.
type AccessKey struct {
	ID string
	// Salt and Ciphertext are those of the current Secret.
	Salt          []byte
	Ciphertext    []byte `msg:",omitempty"`
	Administrator bool
	Grants        []Grant
	// ExpiresAt is in Unix milliseconds, or 0 if the key never expires.
	ExpiresAt int64 `msg:",omitempty"`
	// Previous is the secret that the latest rotation replaced. It is valid until PreviousExpiresAt, in Unix milliseconds.
	Previous          *Secret `msg:",omitempty"`
	PreviousExpiresAt int64   `msg:",omitempty"`
}

// Secret determines the secret of an access key together with the cluster secret, so the map alone reveals none.
type Secret struct {
	// Salt is random, and identifies the secret.
	Salt []byte
	// Ciphertext is an imported secret in encrypted form. It is empty for a secret that is derived from Salt.
	Ciphertext []byte `msg:",omitempty"`
}

// Grant permits access to the keys that start with Prefix in Bucket. The bucket "*" matches every bucket.
type Grant struct {
	Bucket   string
	Prefix   string
	Writable bool
}

// Checkpoint states that Manifest holds the state of Shard at Epoch, apart from later logged decisions.
type Checkpoint struct {
	Shard    ShardID
	Epoch    Version
	Manifest string
}

// OwnerReport is what an incarnation tells the controller. Every Checkpoint in it is committed.
type OwnerReport struct {
	Incarnation IncarnationID
	MapVersion  Version
	// Opened lists the shards that are being served.
	Opened []Checkpoint
	// Unflushed lists those of Opened whose checkpoints inherit decisions from sealed logs (R10).
	Unflushed []ShardID
	// Released lists final checkpoints, until a map moves their shards.
	Released []Checkpoint
}

// Delta is the difference between the map at Version and its base, which is at Version-1-SkippedVersionCount.
// A list holds the added and changed items, and its Removed list the keys of the removed ones.
type Delta struct {
	CreationID            CreationID `msg:",omitempty"`
	Version               Version
	SkippedVersionCount   Version `msg:",omitempty"`
	TermID                TermID  `msg:",omitempty"`
	BaseTermID            TermID  `msg:",omitempty"`
	LossAcceptedAt        Version `msg:",omitempty"`
	ClusterTime           ClusterTime
	ClusterVersion        clusterversion.Version `msg:",omitempty"`
	Controller            IncarnationID
	ControllerDeficit     Deficit       `msg:",omitempty"`
	Planner               IncarnationID `msg:",omitempty"`
	NextVolumeID          VolumeID
	NextBucketID          BucketID
	ShardCount            uint16
	RequestAgeLimit       time.Duration   `msg:",omitempty"`
	MinStamp              ClusterTime     `msg:",omitempty"`
	RevokedAt             Version         `msg:",omitempty"`
	DayLength             time.Duration   `msg:",omitempty"`
	StorageFull           bool            `msg:",omitempty"`
	Shards                []ShardChange   `msg:",omitempty"`
	Members               []Member        `msg:",omitempty"`
	RemovedMembers        []IncarnationID `msg:",omitempty"`
	StorageServers        []StorageServer `msg:",omitempty"`
	RemovedStorageServers []string        `msg:",omitempty"`
	Volumes               []Volume        `msg:",omitempty"`
	RemovedVolumes        []VolumeID      `msg:",omitempty"`
	Buckets               []Bucket        `msg:",omitempty"`
	RemovedBuckets        []BucketID      `msg:",omitempty"`
	AccessKeys            []AccessKey     `msg:",omitempty"`
	RemovedAccessKeys     []string        `msg:",omitempty"`
	Roles                 []Role          `msg:",omitempty"`
	RemovedRoles          []string        `msg:",omitempty"`
	SealedLogs            []IncarnationID `msg:",omitempty"`
	RemovedSealedLogs     []IncarnationID `msg:",omitempty"`
	DrainedNames          []string        `msg:",omitempty"`
	RemovedDrainedNames   []string        `msg:",omitempty"`
	Outcomes              []Outcome       `msg:",omitempty"`
	RemovedOutcomes       []string        `msg:",omitempty"`
	Handoffs              []Handoff       `msg:",omitempty"`
	RemovedHandoffs       []uint64        `msg:",omitempty"`
	LossAcceptedBelow     VolumeID        `msg:",omitempty"`
	LogSeals              []LogSeal       `msg:",omitempty"`
	RemovedLogSeals       []IncarnationID `msg:",omitempty"`
	FormerDisks           []FormerDisk    `msg:",omitempty"`
	RemovedFormerDisks    []DiskID        `msg:",omitempty"`
	RefusedTerms          []TermID        `msg:",omitempty"`
	Backup                *Backup         `msg:",omitempty"`
	RemovedRefusedTerms   []TermID        `msg:",omitempty"`
}

// ShardChange is the new assignment of one shard.
type ShardChange struct {
	ID    ShardID
	Shard Shard
}

// Deltas is a sequence of deltas, each of which applies to the result of the previous one.
type Deltas []Delta
