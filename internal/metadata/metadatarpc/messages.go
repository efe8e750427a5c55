// Package metadatarpc defines the protocol of metadata servers.
package metadatarpc

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Batch BatchReply Request Reply Write WriteDetails VersionID Outcome Lookup List PartList Scan Entry Page HotBody PipelinePosition
//msgp:replace clustermap.Version with:uint64
//msgp:replace clustermap.ClusterTime with:int64
//msgp:replace clustermap.ShardID with:uint16
//msgp:replace clustermap.BucketID with:uint32
//msgp:replace clustermap.IncarnationID with:uint64
//msgp:limit arrays:65536

// MaxBatchCount limits Batch.Requests, and so the time for which one message occupies an event loop.
const MaxBatchCount = 1024

// Batch holds requests for any shards of one owner, which executes them in order. Each must satisfy Request.IsBatchable.
// The reply waits for all of them, so lookups are answered sooner in a Batch without writes.
type Batch struct {
	// MapVersion and Owner replace those of each request.
	MapVersion clustermap.Version
	Owner      clustermap.IncarnationID
	Requests   []*Request `msg:",limit=1024"`
}

// BatchReply has an element for each of Batch.Requests. Decoding overwrites the Reply values that Replies already points to.
type BatchReply struct {
	Replies []*Reply `msg:",limit=1024"`
}

// IsBatchable reports whether r is a lookup, or a write whose decision is brief.
func (r *Request) IsBatchable() bool {
	if r.Write == nil {
		return r.Lookup != nil
	}
	return len(r.QueryBuckets) == 0 && r.Write.Operation != OperationPatch && r.Write.Operation != OperationCompleteUpload
}

// Request is one operation at an owner. Exactly one of its pointers is set.
type Request struct {
	// MapVersion is the sender's. An owner that lacks something waits for this version before it refuses.
	MapVersion clustermap.Version
	// Bucket and Key select the shard of Write, Lookup and PartList.
	Bucket clustermap.BucketID
	Key    string
	// Shards selects the shards of List and Scan.
	Shards   []clustermap.ShardID
	Write    *Write
	Lookup   *Lookup
	List     *List
	PartList *PartList
	Scan     *Scan
	// Timeout is how long the sender waits for this attempt of a List or Scan. 0 means no limit.
	Timeout time.Duration
	// Authorization is checked against the owner's map (R30).
	Authorization clustermap.Authorization
	// Owner, unless it is 0, is the only incarnation that may execute the request. No other history has it (R32).
	Owner clustermap.IncarnationID
	// QueryBuckets, if set, replaces Bucket in an OperationFindOutcome. The answer is StatusUndecided only if it is that in each.
	QueryBuckets []clustermap.BucketID
	// Deadline is set by the receiver's transport.
	rpc.Deadline `msg:"-"`
	// Client, if set, lets the sender stop resending. It is not transmitted.
	Client object.Client `msg:"-"`
	// Permit, if set, is held whenever the request is at an owner that serves it. It is not transmitted.
	Permit *flow.Permit `msg:"-"`
	// HandleHold, if set, is called whenever the request must wait for an owner. It is not transmitted.
	HandleHold func() `msg:"-"`
	// HandleSend, if set, is called after each transmission to an owner. It is not transmitted.
	HandleSend func() `msg:"-"`
	// ReplyStorage, if set, is overwritten by the reply, which is then not allocated. It is not transmitted.
	ReplyStorage *Reply `msg:"-"`
}

// MaxQueryBucketCount limits Request.QueryBuckets, and so the time for which one request occupies an event loop.
const MaxQueryBucketCount = 128

// Reply answers a Request.
type Reply struct {
	Outcome
	// MapVersion is the owner's.
	MapVersion clustermap.Version
	// Object is the index value that a Lookup found, for object.Object.UnmarshalStored.
	Object []byte `msg:",limit=67108864"`
	Page   *Page
	// Writer is the access key ID that wrote Object, if Lookup.IncludeWriter is set.
	Writer string
	// HotBody may be set if Lookup.Reader is. It usually belongs to Object.
	HotBody *HotBody
	// IsEvictable is that of Object.
	IsEvictable bool
}

// MaxHotBodyBytes is the size of the largest body that an owner passes on.
const MaxHotBodyBytes = 128 << 10

// HotBody is the bytes of a piece that was recently written for a key that changes often.
type HotBody struct {
	Piece object.Piece
	Bytes []byte `msg:",limit=131072"`
}

// ReaderID is a random number from 1 to MaxReaderID, with which a gateway gets each HotBody once.
type ReaderID uint16

// MaxReaderID is the highest ReaderID.
const MaxReaderID = 1023

// Status is the result of a Request. The values of final statuses are part of the stored format.
type Status uint8

// Operation is the kind of a Write.
type Operation uint8

// The operations.
const (
	OperationPut Operation = iota + 1
	OperationDelete
	OperationCopyInPlace // Replaces the headers and dates of the current version.
	OperationRewrite     // Stores Object, a copy of the current version, if that is still Details.SourceVersion.
	// OperationRecordStatus records Details.Status, which the gateway has determined,
	// unless the request already has an outcome. It accepts clustermap.NoBucket, and an open placeholder.
	OperationRecordStatus
	// OperationFindOutcome returns the request's outcome, or StatusUndecided. It accepts a deleted bucket, and records nothing.
	OperationFindOutcome
	OperationCreateUpload
	OperationPutPart
	OperationCompleteUpload
	OperationAbortUpload
	OperationPatch // Applies Details.Patch to the current version.
)

// Write is a client's mutation of one key.
type Write struct {
	Operation Operation
	// Stamp is no later than the cluster time at which the request reached the gateway (R16).
	Stamp         clustermap.ClusterTime
	AccessKeyID   string
	Administrator bool
	Conditions    object.Conditions
	// Object is the content to store. Its Creator identifies the request for every operation.
	Object object.Object
	// Details is set for the operations that read it.
	Details *WriteDetails
	// HotBody holds the bytes of Object if the key changes often, and Reader is then the sender.
	HotBody []byte `msg:",limit=131072"`
	Reader  ReaderID
	// BegunAt is the gateway's cluster time when it began the write. A new version is dated no earlier.
	BegunAt clustermap.ClusterTime
	// Format3Fingerprint, unless it is 0, is the fingerprint with which formats 1 to 3 recorded the request. It covers fewer parameters.
	Format3Fingerprint uint64
	// Position is set for a put that its client has pipelined.
	Position *PipelinePosition
}

// PipelinePosition orders the puts of one client connection (R34).
type PipelinePosition struct {
	// PipelineID is random, and Index is the count of the pipeline's earlier writes.
	PipelineID, Index uint64
	// IsSpeculative is set unless each of those has had its answer. The write then gets StatusOutOfTurn, unless the owner has decided the previous one.
	IsSpeculative bool
}

// WriteDetails holds the parameters of copies, multipart uploads and patches.
type WriteDetails struct {
	UploadID         string
	PartNumber       int32
	Parts            []object.CompletedPart
	SourceConditions object.ReadConditions
	KeepHeaders      bool
	SourceVersion    VersionID
	Status           Status
	// Format1RequestID is the ID under which format 1, whose scopes had no upload and part number, recorded the request.
	// Formats 1 to 3 recorded an entry of DeleteObjects under the ID of a DeleteObject.
	Format1RequestID object.RequestID
	// Patch is an RFC 6902 JSON Patch of at most object.MaxPatchBytes.
	Patch []byte `msg:",limit=262144"`
	// ComparedVersion and HasEqualBytes answer StatusNeedsComparison.
	ComparedVersion VersionID
	HasEqualBytes   bool
	// HasClientID is set for a completion whose request ID comes from its client.
	HasClientID bool
	// SourceBucket and SourceKey name what a copy has read, and SourceAuthorization permitted that (R30).
	SourceBucket, SourceKey string
	SourceAuthorization     clustermap.Authorization
	// UndatedFingerprint, unless it is 0, is the Format3Fingerprint that a copy had while its If-Modified-Since was in the future.
	UndatedFingerprint uint64
	// CRCs is that of a part's Entry.
	CRCs []byte
	// ComparedParts is the PartsDigest of the parts that a completion's comparison has read.
	ComparedParts [32]byte
	// CheckedParts is that of the parts from which Object.ContentCheck was computed.
	CheckedParts [32]byte
	// ETagSearch is the state of the search for Object.ETag in the deleted buckets of the same name (R28).
	ETagSearch ETagSearch `since:"13"`
}

// ETagSearch says whether a put would repeat an ETag of its key in a deleted bucket. Zero means that the gateway has not searched.
type ETagSearch uint8

// The values of ETagSearch.
const (
	ETagSearchRequested ETagSearch = iota + 1 // Since version 13. An OperationFindOutcome may be answered by StatusETagRepeated.
	ETagSearchAbsent                          // Since version 13.
	ETagSearchRepeated                        // Since version 13.
)

// VersionID distinguishes a version from the other versions of its key. A relocation keeps it.
type VersionID struct {
	Creator object.Request
	ETag    object.ETag
}

// GetVersionID returns the VersionID of version.
func GetVersionID(version *object.Object) VersionID {
	return VersionID{Creator: version.Creator, ETag: version.ETag}
}

// Outcome is the answer to a Write. It is stored with the decision, and repeated for retries (R15).
type Outcome struct {
	Status   Status
	Result   object.WriteResult
	UploadID string
	// Message names the cause of a patch's refusal.
	Message string
}

// Lookup reads the current version of a key.
type Lookup struct {
	IncludeWriter bool
	// Reader is 0 if the sender wants no HotBody.
	Reader ReaderID
}

// List reads the first Limit entries of Request.Shards, with the meaning of object.ListInput.
type List struct {
	Prefix         string
	Delimiter      string
	After          string
	AfterUploadID  string
	IsAfterSkipped bool
	Uploads        bool
	// Limit may be 0, for an empty page that reads no entry.
	Limit int
	// KeyLimit ends the page after that many entries that are not common prefixes.
	KeyLimit int
	// SkipLimit is the number of deleted or expired keys that each shard passes before the page ends with Page.Skipped.
	SkipLimit int
	// Administrative makes the owner wait for Request.MapVersion, and answer whatever the bucket's state.
	Administrative bool
}

// PartList reads an upload and the first Limit of its parts after AfterNumber.
type PartList struct {
	UploadID    string
	AfterNumber int32
	Limit       int
	// IncludePieces keeps the pointers of the parts, which only a comparison reads (R31).
	IncludePieces bool
}

// Scan reads at most Limit entries of one shard after Cursor, which is empty at the start. A truncated page may be empty.
type Scan struct {
	Cursor []byte
	Limit  int
}

// Page is the answer to a List, PartList or Scan.
type Page struct {
	Truncated   bool
	ListEntries []object.ListEntry
	Upload      object.Upload
	Parts       []object.Part
	Entries     []Entry
	Cursor      []byte
	// Skipped, if set, is the deleted or expired key at which a List ended. It follows ListEntries, and Truncated is set.
	Skipped *object.ListEntry
	// OmittedShards lists the shards of a List that the owner does not serve. The page covers the others, which are at least half.
	OmittedShards []clustermap.ShardID
}

// Entry is an object, an upload (UploadID is set) or a part (PartNumber is set too).
type Entry struct {
	Bucket     clustermap.BucketID
	Key        string
	UploadID   string
	PartNumber int32
	// Object has only ModifiedAt, WrittenAt and Attributes for an upload.
	Object object.Object
	// Conditions holds those of an upload's creation, which apply to its completion.
	Conditions object.Conditions
	// CRCs is the encoded checksum.CRCSet of a part whose upload names no checksum algorithm. Formats 1 to 4 have none.
	CRCs []byte
}

// Statistics describes a metadata server. Its counters start at process start.
type Statistics struct {
	Incarnation   clustermap.IncarnationID
	MapVersion    clustermap.Version
	ServingShards int
	FenceCount    uint64
	WriteCount    uint64
	ReadCount     uint64
	// RefusedCount counts the writes that a precondition or a write rule refused.
	RefusedCount  uint64
	OverloadCount uint64
	ReplayedCount uint64
	// PatchCount counts applied patches, and PatchGroupCount the bodies that were stored for them.
	PatchCount      uint64
	PatchGroupCount uint64
	// UnprotectedCount, WitnessRoundCount, BatchCount, LogBytes and FenceCheckCount start with the incarnation.
	UnprotectedCount  uint64
	WitnessRoundCount uint64
	BatchCount        uint64
	LogBytes          uint64
	FenceCheckCount   uint64
	WaitingRequests   int
	// CommitLatency is the recent mean time of a log put plus a fence get.
	CommitLatency  time.Duration
	UnflushedBytes uint64
	IndexEntries   int64
	IndexRuns      int64
	IndexBytes     int64
	// RecentFailure describes the latest failed request or background task of the last few seconds, or is empty.
	RecentFailure string
	// HotKeys is in descending order of rate.
	HotKeys []HotKey
}

// HotKey is a key and its estimated recent rate of requests.
type HotKey struct {
	Bucket            clustermap.BucketID
	Key               string
	RequestsPerSecond float64
}
