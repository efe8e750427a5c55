package backendrpc

import "tenure/internal/platform/rpc"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Stamp Entry Record Route PutRequest DeleteRequest WriteReply GetRequest GetReply ListRequest ListReply
//msgp:limit arrays:1024

// ReplicaCount is the number of replicas of every key.
const ReplicaCount = 3

// BucketCount is the number of digests per group. A key's hash selects its bucket.
const BucketCount = 32

// BootIDs holds one replica's view of the boot IDs of a group's replicas, in
// placement order. An unknown ID is 0.
type BootIDs [ReplicaCount]uint64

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

// Route names the intended receiver of a request. Any other server refuses it,
// so that a wrong address or topology never counts toward a quorum.
type Route struct {
	Fingerprint uint64
	ServerIndex int
}

// PutRequest carries its value as the attachment.
type PutRequest struct {
	Route          Route
	Entry          Entry
	rpc.Attachment `msg:"-"`
}

// DeleteRequest stores tombstones for Keys, which belong to one group.
type DeleteRequest struct {
	Route   Route
	Version uint64
	Keys    []string
}

// WriteReply states that the replica durably holds the written state or a greater one.
type WriteReply struct {
	BootIDs BootIDs
	// ConflictVersion is the highest version of a different state that the
	// replica held with at least the written version, or 0.
	ConflictVersion uint64
}

// GetRequest asks for one key. Offset and Length are those of backend.GetOptions.
type GetRequest struct {
	Route  Route
	Key    string
	Offset uint32
	Length uint32
}

// GetReply carries the requested range of the value, if any, as the attachment. Stamp.Checksum covers that range.
type GetReply struct {
	BootIDs        BootIDs
	Stamp          Stamp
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
}

// PeerRequest has no parameters.
type PeerRequest struct{ Route Route }

// BootIDReply carries the replier's own boot ID.
type BootIDReply struct{ BootID uint64 }

// AnnounceRequest succeeds once the receiver's record of the sender equals BootID (R3).
type AnnounceRequest struct {
	Route       Route
	SenderIndex int
	BootID      uint64
}

// DigestsRequest asks for one digest per group.
type DigestsRequest struct {
	Route  Route
	Groups []uint16
}

// DigestsReply parallels DigestsRequest.Groups.
type DigestsReply struct{ Digests []uint64 }

// DiffRequest asks for a page of the entries that have a value, from Start on,
// in the buckets whose digest differs from Buckets.
type DiffRequest struct {
	Route   Route
	Group   uint16
	Buckets [BucketCount]uint64
	Start   string
}

// DiffReply has an empty NextStart on the last page.
type DiffReply struct {
	Entries   []Entry
	NextStart string
}

// FetchRequest asks for the current records of Keys.
type FetchRequest struct {
	Route Route
	Keys  []string
}

// FetchReply covers the first KeyCount keys, and omits those that have no value.
type FetchReply struct {
	Records  []Record
	KeyCount int
}

// RepairRequest carries tombstones of one group.
type RepairRequest struct {
	Route      Route
	Tombstones []Entry
}

// Status describes one backend server.
type Status struct {
	Name   string `json:"name"`
	BootID uint64 `json:"boot_id"`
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
	// FailingPeers names the peers with which the last synchronization failed.
	FailingPeers []string `json:"failing_peers"`
}

// IsCaughtUp reports whether every replica on the server counts toward quorums.
func (s *Status) IsCaughtUp() bool { return s.CaughtUpGroupCount == s.GroupCount }
