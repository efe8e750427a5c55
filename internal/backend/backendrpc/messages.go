package backendrpc

import (
	"time"

	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Stamp Entry Record Route PutRequest DeleteRequest WriteReply GetRequest GetReply ListRequest ListReply Slot Progress BootProgress
//msgp:limit arrays:1024

// ReplicaCount is the number of replicas of every key.
const ReplicaCount = 3

// SlotCount is the number of slots. A slot is the unit of placement, and has one group per class.
const SlotCount = 256

// BucketCount is the number of digests per group. A key's hash selects its bucket.
const BucketCount = 32

// BootIDs holds one replica's view of the boot IDs of a group's replicas, in
// the order of its ReplicaSet. An unknown ID is 0.
type BootIDs [ReplicaCount]uint64

// CanFormQuorum reports whether two replies agree on the boot IDs at both repliers' positions (R3).
func CanFormQuorum(left BootIDs, leftPosition int, right BootIDs, rightPosition int) bool {
	return left[leftPosition] == right[leftPosition] && left[rightPosition] == right[rightPosition]
}

// CommitCounts holds the number of durable commits of a disk, by class. A snapshot of the disk has lower counts.
type CommitCounts [ClassCount]uint64

// Progress is the part of a reply that, with its BootIDs, identifies the replica's history (R32).
type Progress struct {
	// LossCount is that of the replica's Lineage.
	LossCount    uint64
	CommitCounts CommitCounts
	// IsCatchingUp means that some groups of the replica set have yet to merge what the boot's Lineage claims.
	IsCatchingUp bool `since:"13"`
}

// BootProgress names what one boot of a replica held when its disk had CommitCounts.
type BootProgress struct {
	BootID       uint64
	CommitCounts CommitCounts
}

// Lineage lists the boots of a replica set whose writes one disk holds (R32).
type Lineage struct {
	// Boots holds, by position, the last MaxLineageBoots in ascending order of their IDs. One with zero counts is only known to be of this history.
	Boots [ReplicaCount][]BootProgress
	// LossCount is the number of losses that an operator had accepted under formats 4 to 6. An Observation with a lower one is void.
	LossCount uint64
	// RetainedBootIDs are the boots that were not excluded when LossCount last rose. Their disks belong to the history that continued.
	RetainedBootIDs BootIDs
	// CoveredBootIDs are the last boots that fell silent in this history, and whose exclusion a survivor has covered.
	CoveredBootIDs BootIDs
	// EndedBootID is the last boot on this disk whose final CommitCounts are in Boots.
	EndedBootID uint64
	// WrittenBootIDs are the last boots that have served a client's write on this disk, or on one that it has begun to merge. Boots lists them.
	WrittenBootIDs BootIDs
	// InheritedLosses are the loss counts of the other sets from which slots have moved to this one, directly or not.
	InheritedLosses []AcceptLossRequest
}

// Observation summarizes the quorums that two boots of a replica set have formed (R32).
type Observation struct {
	Set ReplicaSet
	// OmittedPosition is that of the third replica, whose CommitCounts are zero.
	OmittedPosition int
	BootIDs         BootIDs
	CommitCounts    [ReplicaCount]CommitCounts
	LossCount       uint64
	// Epoch is the highest of the slots that were used. Once Set has only slots of later epochs, it holds none of the writes.
	Epoch uint64
	// FirstEpoch is the lowest of the slots that Set had then, so an Observation with a lower Epoch is earlier. It is 0 in format 4.
	FirstEpoch uint64
	// IsProvisional means that every quorum had a reply with Progress.IsCatchingUp. So these boots may lack the writes of earlier ones.
	IsProvisional bool `msg:",omitempty" since:"13"`
}

// LineageRequest asks the boot that Route names, or any boot if its BootID is 0.
type LineageRequest struct {
	Route PeerRoute
	// IsForMerge omits what a replica holds only for the groups that it has caught up on.
	IsForMerge bool
	// MergingBootIDs has the caller's boot at its position if the merge is a catch-up, and is otherwise zero.
	MergingBootIDs BootIDs
}

// LineageReply has a Lineage that includes the replier's own boot.
type LineageReply struct {
	BootID  uint64
	Lineage Lineage
	// WaivedWitnesses holds the Names of every WaiveRequest that the replier's process has received.
	WaivedWitnesses []string
	// WaiverAges holds, for each index of WaivedWitnesses, the time since the last request with that name.
	WaiverAges []time.Duration `msg:",omitempty" since:"13"`
}

// WaiveRequest declares that the disk of the receiving process is current, so that its boots need no answer from the witnesses with Names (R32).
type WaiveRequest struct {
	Names []string
}

// AcceptLossRequest is the Lineage.LossCount of Set.
type AcceptLossRequest struct {
	Set       ReplicaSet
	LossCount uint64
}

// Stamp identifies one state of a key. Its zero value means that the key is absent.
type Stamp struct {
	Version  uint64
	Checksum uint64 // Of the value; 0 for a tombstone.
	Deleted  bool
}

// HasValue reports whether the key is neither absent nor deleted.
func (s Stamp) HasValue() bool { return s.Version != 0 && !s.Deleted }

// Entry is an encoded key and its state.
type Entry struct {
	Key   string
	Stamp Stamp
}

// Record is an Entry with its value.
type Record struct {
	Entry Entry
	// Value overrides the file's limit on arrays, which msgp also applies to bytes, with backend.MaxValueBytes.
	Value []byte `msg:",limit=16777216"`
}

// Route names the placement of a request's slot. A server with any other refuses the request (R26).
type Route struct {
	Fingerprint uint64
	Epoch       uint64
}

// PutRequest carries its value as the attachment.
type PutRequest struct {
	Route Route
	Entry Entry
	// VerifiedBootIDs names the boots that may store the write, which would damage another history (R32). All may if it is zero.
	VerifiedBootIDs BootIDs
	rpc.Attachment  `msg:"-"`
	rpc.Deadline    `msg:"-"`
}

// DeleteRequest stores tombstones for Keys, which belong to one group.
type DeleteRequest struct {
	Route   Route
	Version uint64
	Keys    []string
	// VerifiedBootIDs is that of a PutRequest.
	VerifiedBootIDs BootIDs
}

// WriteReply states that the replica durably holds the written state or a greater one, unless IsSkipped.
type WriteReply struct {
	BootIDs BootIDs
	// ConflictVersion is the highest version of a different state that the
	// replica held with at least the written version, or 0.
	ConflictVersion uint64
	// SpaceLevel is the backend.SpaceLevel of the replica set.
	SpaceLevel uint8
	Progress   Progress
	// IsSkipped means that the replica has stored nothing, because its boot is not in VerifiedBootIDs.
	IsSkipped bool
}

// GetRequest asks for one key. Offset and Length are those of backend.GetOptions.
type GetRequest struct {
	Route        Route
	Key          string
	Offset       uint32
	Length       uint32
	rpc.Deadline `msg:"-"`
}

// GetReply carries the requested range of the value, if any, as the attachment. Stamp.Checksum covers that range.
type GetReply struct {
	BootIDs        BootIDs
	Stamp          Stamp
	Progress       Progress
	rpc.Attachment `msg:"-"`
}

// ListRequest asks for the entries in [Start, End), up to the Limit-th that has a value.
type ListRequest struct {
	Route Route
	Start string
	End   string
	Limit int
}

// ListReply includes tombstones. If Truncated, it says nothing about keys after the last entry.
type ListReply struct {
	BootIDs   BootIDs
	Entries   []Entry
	Truncated bool
	Progress  Progress
}

// SpaceRequest asks for the WriteReply.SpaceLevel of Group.
type SpaceRequest struct{ Group uint16 }

// PeerRoute names one boot of one member of a replica set. Any other boot refuses the request.
type PeerRoute struct {
	Set    ReplicaSet
	BootID uint64
}

// DigestsRequest asks for one digest per group.
type DigestsRequest struct {
	Route  PeerRoute
	Groups []uint16
}

// DigestsReply parallels DigestsRequest.Groups.
type DigestsReply struct{ Digests []uint64 }

// DiffRequest asks for a page of the entries that have a value, from Start on,
// in the buckets whose digest differs from Buckets.
type DiffRequest struct {
	Route   PeerRoute
	Group   uint16
	Buckets [BucketCount]uint64
	Start   string
	// PageDigests holds the caller's digests of successive pages of MaxPageEntries values from Start on. The reply
	// skips the leading pages whose digests are equal, and has no entries if all are.
	PageDigests []uint64 `msg:",omitempty" since:"12"`
}

// DiffReply has an empty NextStart on the last page.
type DiffReply struct {
	Entries   []Entry
	NextStart string
}

// FetchRequest asks for the current records of Keys.
type FetchRequest struct {
	Route PeerRoute
	Keys  []string
}

// FetchReply covers the first KeyCount keys, and omits those that have no value.
type FetchReply struct {
	Records  []Record
	KeyCount int
}

// RepairRequest carries tombstones of one group.
type RepairRequest struct {
	Route      PeerRoute
	Tombstones []Entry
}

// ReplicaSet holds, in ascending order, the indexes in Layout.Servers of three servers that replicate some slots.
type ReplicaSet [ReplicaCount]int

// Boot is the latest known run of one member of a replica set. IDs only increase. An even ID names a
// run, and the next odd one excludes that run (R25).
type Boot struct {
	ID      uint64
	Address string
}

// Membership is what a server stores about one of its replica sets.
type Membership struct {
	Boots [ReplicaCount]Boot
	// IsCovered means that the position is excluded, and that this disk holds every write that it acknowledged.
	IsCovered [ReplicaCount]bool
	// OwnBootID is the last ID that a process chose on this disk.
	OwnBootID uint64
	// HasCaughtUp means that this disk has completed a catch-up, or is older than the set's first write. Otherwise it may replace a lost one.
	HasCaughtUp bool
	// IsOld means that the name has run on another disk, or on a later state of this one, and that no catch-up has ended since.
	IsOld bool
	// ImportedEpoch means that this disk holds the import of each slot that has switched to the set up to that epoch (R32). It is 0 up to format 5.
	ImportedEpoch uint64
	// RecoverySources marks the disks that a recovery has named, until this one has merged them. None of them may be replaced or excluded before that.
	RecoverySources [ReplicaCount]bool
	// PermitsOmission means that this disk has been caught up under cluster version 13. Only then may its catch-up omit a source's corrupt values,
	// since every earlier catch-up may have superseded the observations of the writes that it lacks (R32).
	PermitsOmission bool `msg:",omitempty" since:"13"`
}

// ScrubPosition is what a server stores about its scrub: the first key that the current pass has not verified.
type ScrubPosition struct {
	Group uint16
	Start string
}

// Heartbeat is both the request and the reply between two members of a replica set.
type Heartbeat struct {
	Fingerprint uint64
	Set         ReplicaSet
	Position    int
	// JoinIDs are those of the members of Set in the sender's layout. Only a request needs them.
	JoinIDs [ReplicaCount]uint64
	// BootID is 0 until the sender has chosen one.
	BootID uint64
	// Membership is on the sender's disk.
	Membership Membership
	// LayoutVersion is read after Membership (R26).
	LayoutVersion uint64
	IsCaughtUp    bool
	SpaceLevel    uint8
	IsDiskStalled bool
	// IsSilent marks the positions that the sender is ready to exclude.
	IsSilent [ReplicaCount]bool
	// Progress holds the sender's own, and the highest that it has heard of each peer. Until it has chosen a boot, its own is that of its disk's last one.
	Progress [ReplicaCount]BootProgress
	// WrittenBootIDs are those of the sender's Lineage.
	WrittenBootIDs BootIDs
	// Lineage is nil if the receiver is known to have recorded the same boots, and the sender knows its WrittenBootIDs.
	Lineage *Lineage
}

// ExcludeRequest states that the server with Name is down, and that its peers' disks are intact.
type ExcludeRequest struct{ Name string }

// Phase is the step that the move of a slot has reached.
type Phase uint8

// The phases, in order.
const (
	PhaseStable    Phase = iota
	PhaseCopying         // Replicas serves, and Others copies from it.
	PhaseSwitching       // Others has stopped serving, and each member of Replicas serves once it has imported from it.
)

// Slot is the placement of one slot.
type Slot struct {
	Replicas ReplicaSet
	// Epoch is the version of the Layout that assigned Replicas.
	Epoch uint64
	Phase Phase
	// Others is unused in PhaseStable.
	Others ReplicaSet
	// PhaseVersion is the version of the Layout that started Phase.
	PhaseVersion uint64
	// SourceEpoch is the Epoch at which Others served the slot. It is 0 outside PhaseSwitching, and up to format 5.
	SourceEpoch uint64
}

// Availability tells the plan of the moves which servers do not answer.
type Availability uint8

// The values of Availability, in the order of the length of an outage.
const (
	AvailabilityUp     Availability = iota
	AvailabilitySilent              // No slot moves to a replica set with the server.
	AvailabilityDown                // Its slots also move away, as in a drain.
)

// LayoutServer describes one server of a Layout.
type LayoutServer struct {
	Name      string
	Address   string
	Host      string
	Zone      string
	IsDrained bool
	// Availability is recorded by the other servers, and reset by this one.
	Availability Availability `msg:",omitempty"`
	// JoinID is drawn when the server is added, and tells it from the one that has its index in another history (R32). It is 0 in the first layout.
	JoinID uint64
}

// Layout assigns every slot to a replica set. Each Version has one content (R26).
type Layout struct {
	// Fingerprint is a hash of the first version.
	Fingerprint uint64
	Version     uint64
	Model       string
	// Servers only grows, so an index keeps its meaning.
	Servers []LayoutServer
	Slots   [SlotCount]Slot
	// Targets holds, by slot, the plan that the moves follow. It is empty from a change of Servers until the next move.
	Targets []ReplicaSet `msg:",omitempty"`
}

// LayoutRequest describes the Layout that the caller has.
type LayoutRequest struct {
	Fingerprint uint64
	Version     uint64
	// CallerName is set by a backend server.
	CallerName string
}

// LayoutReply has a nil Layout if the caller's is as recent.
type LayoutReply struct {
	Layout *Layout
	// IsConfirmed means that the replier's layout is not from a disk of an abandoned history (R32).
	IsConfirmed bool
	// HasCaller means that the replier's layout has a server with the request's CallerName.
	HasCaller bool
}

// DrainRequest starts or cancels the drain of the server with Name.
type DrainRequest struct {
	Name      string
	IsDrained bool
}

// ProbeRequest succeeds on a member of Set that has caught up on Group, and whose layout has PhaseVersion for its slot.
type ProbeRequest struct {
	Set          ReplicaSet
	Group        uint16
	PhaseVersion uint64
}

// ProbeReply states with IsCopied that the replier has completed the phase's copy or import.
type ProbeReply struct {
	BootIDs  BootIDs
	IsCopied bool
	// SpaceLevel is the backend.SpaceLevel of the replier's own disk.
	SpaceLevel uint8
	// Losses is Lineage.ListLosses of the probed set.
	Losses []AcceptLossRequest
}

// Status describes one backend server.
type Status struct {
	Name string `json:"name"`
	// Layout is nil, and LayoutVersion is 0, until a layout names the server.
	Layout        *Layout `json:"-"`
	LayoutVersion uint64  `json:"layout_version"`
	// IsLayoutUnconfirmed means that the layout gives the server no keys and may be outdated, or that it may be of an abandoned history.
	IsLayoutUnconfirmed bool `json:"-"`
	// RefusedLayoutVersion is that of a newer layout which would delete slots of this disk, and which none of its peers has (R32), or 0.
	RefusedLayoutVersion uint64 `json:"-"`
	// HasSlotsInRefusedLayout means that the server is still needed in that layout. Only its own process reads it.
	HasSlotsInRefusedLayout bool `json:"-" msg:"-"`
	// RefusedLayoutSource names the server that has reported that layout. Only its own process reads it.
	RefusedLayoutSource string `json:"-" msg:"-"`
	// SwitchRefusal says why no slot that has switched away from the server can be imported from it (R32), or is empty. Only its own process reads it.
	SwitchRefusal string `json:"-" msg:"-"`
	// HasUnrecordedLabels means that Layout has another host or zone for the server than the running process.
	HasUnrecordedLabels bool `json:"-"`
	// IsRefilling means that the disk was empty or old, and has yet to catch up in some replica set that holds keys.
	IsRefilling bool `json:"-"`
	// BlockingServers names the servers, this one included, whose empty or old disks keep a replica set from catching up (R24).
	BlockingServers []string `json:"blocking_servers"`
	// LacksImports means that the disks of BlockingServers precede the move of slots to them, so that no merge yields those keys (R32).
	LacksImports bool `json:"-"`
	// IsEmptyRecoverySource means that the peers await the disk that a recovery has named for this server, which runs on an empty one.
	IsEmptyRecoverySource bool `json:"-"`
	// DivergedPeers names the peers whose disks have continued in another history than this one (R32).
	DivergedPeers []string `json:"-"`
	// ConflictingPeers names two peers that have diverged from each other, and of which this disk could follow either.
	ConflictingPeers []string `json:"-"`
	// SlotCount slots have a replica here, or are moving to or from here.
	SlotCount int `json:"slot_count"`
	// GroupCount groups have a replica here, and CaughtUpGroupCount of those count toward quorums.
	GroupCount         int `json:"group_count"`
	CaughtUpGroupCount int `json:"caught_up_group_count"`
	// FetchedKeyCount and FetchedBytes total what was copied from peers since the start.
	FetchedKeyCount int64 `json:"fetched_key_count"`
	FetchedBytes    int64 `json:"fetched_bytes"`
	KeyCount        int64 `json:"key_count"`
	TombstoneCount  int64 `json:"tombstone_count"`
	// CorruptKeyCount values failed a read and are not yet repaired.
	CorruptKeyCount    int64 `json:"corrupt_key_count"`
	DiskUsedBytes      int64 `json:"disk_used_bytes"`
	DiskAvailableBytes int64 `json:"disk_available_bytes"`
	// SpareBytes can be stored before the reserve begins. SlotBytes estimates the size of each slot's index values.
	SpareBytes int64            `json:"-"`
	SlotBytes  [SlotCount]int64 `json:"-"`
	// IsSpaceLow concerns this server. RefusesGrowth means that one of its replica sets lacks two members with space,
	// and RefusesDeletes that it has reached backend.SpaceExhausted.
	IsSpaceLow     bool `json:"space_low"`
	RefusesGrowth  bool `json:"refuses_growth"`
	RefusesDeletes bool `json:"refuses_deletes"`
	// IsSpaceExhausted means that this server has reached backend.SpaceExhausted.
	IsSpaceExhausted bool `json:"-"`
	// DiskError describes a recent read error, or a write that does not complete.
	DiskError string `json:"disk_error,omitempty"`
	// FailingPeers names the peers that the last heartbeat did not reach.
	FailingPeers []string `json:"failing_peers"`
	// AwaitedPeers names those of them without which the server cannot catch up.
	AwaitedPeers []string `json:"awaited_peers"`
	// ExcludedPeers names the peers whose exclusion this disk covers, so that a restart of the third server does not need them.
	ExcludedPeers []string `json:"excluded_peers"`
}
