package object

import (
	"io"
	"math"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object/pipeline"
)

// Limits of S3 that both the front end and the owners enforce.
const (
	MinPartBytes   = 5 << 20
	MaxPutBytes    = 5 << 30
	MaxObjectBytes = 5 << 40
	MaxPartNumber  = 10000
	// MaxBucketNameBytes has applied to every release.
	MaxBucketNameBytes = 63
)

// UnknownSize is the size of a body that declares none, until it has been read. It is above every threshold for a large body.
const UnknownSize = math.MaxInt64

// Caller describes who sent a write.
type Caller struct {
	// AccessKeyID names the role of a job. JobID then separates its request IDs from those of the role's other jobs (P4).
	AccessKeyID, JobID string
	Administrator      bool
	Authorization      clustermap.Authorization
	// IdempotencyKey is the client's request ID, or empty if it sent none.
	IdempotencyKey string
	// ArrivedAt is no later than the cluster time at which the request reached its gateway. 0 means that the request begins with the call.
	ArrivedAt clustermap.ClusterTime
	// ExpiresAt is the end of the sender's credentials in Unix milliseconds, or 0. A body that ends later is denied with ErrCredentialsExpired.
	ExpiresAt int64
	// Denial is set if the sender lacks a permission that the write needs. The write is then not
	// applied, and its body not stored: it gets the outcome of an earlier attempt, or else this error.
	Denial error
}

// GetStamp returns the time from which the request's age counts (R16). current is the latest known map.
func (c Caller) GetStamp(current *clustermap.Map) clustermap.ClusterTime {
	if c.ArrivedAt == 0 {
		return current.ClusterTime
	}
	return min(c.ArrivedAt, current.ClusterTime)
}

// Name identifies a key.
type Name struct {
	Bucket string
	Key    string
}

// Body is a request body that verifies itself: Read returns io.EOF only after
// the declared length and every declared digest have matched.
type Body interface {
	io.Reader
	// GetDigests is valid after Read has returned io.EOF.
	GetDigests() (md5 [16]byte, checksum Checksum)
	// GetFingerprint is valid then too. It covers the declared checksum, and the bytes without their MD5, which two bodies can share.
	GetFingerprint() uint64
}

// CopySource selects the bytes that a copy reads.
type CopySource struct {
	Name
	// Conditions are evaluated by ReadConditions.AllowsCopy.
	Conditions ReadConditions
	// Offset and Length select a range for a part. A Length of 0 selects the whole object.
	Offset, Length int64
	Authorization  clustermap.Authorization
	// SentIfModifiedSince is the date that the client sent. Conditions omits one that is in the future.
	SentIfModifiedSince int64
	// SentConditions is as in Write. Format1Key is set if the source has a plus sign, which format 1 did not take for a space.
	SentConditions Conditions
	Format1Key     string
	// ReportProgress, if set, is called by the copy's own task before each read of the source. An error ends the copy.
	ReportProgress func() error
}

// NamesETag reports whether If-Match names the version that a write replaces.
func (c Conditions) NamesETag() bool { return c.IfMatch != "" && c.IfMatch != "*" }

// IsMatched evaluates If-Match, or else If-Unmodified-Since.
func (c ReadConditions) IsMatched(version *Object) bool {
	if c.IfMatch != "" {
		return version.ETag.Matches(c.IfMatch)
	}
	return c.IfUnmodifiedSince == 0 || version.ModifiedAt/1000 <= c.IfUnmodifiedSince
}

// IsModified evaluates If-None-Match, or else If-Modified-Since.
func (c ReadConditions) IsModified(version *Object) bool {
	if c.IfNoneMatch != "" {
		return !version.ETag.Matches(c.IfNoneMatch)
	}
	return c.IfModifiedSince == 0 || version.ModifiedAt/1000 > c.IfModifiedSince
}

// AllowsCopy reports whether version satisfies the conditions of a copy source.
func (c ReadConditions) AllowsCopy(version *Object) bool {
	return c.IsMatched(version) && c.IsModified(version)
}

// Write holds the parameters that all writes share.
type Write struct {
	Caller
	Name
	Conditions Conditions
	// SentConditions is set if Conditions is normalized from another spelling, which format 1 fingerprinted.
	SentConditions Conditions
	Client         Client
	// IsAdmitted marks one of the writes of a request that the flow control has admitted. It waits for capacity, and is not refused.
	IsAdmitted bool
}

// BatchEntry places a deletion within its DeleteObjects request.
type BatchEntry struct {
	// Fingerprint summarizes all entries of the request.
	Fingerprint uint64
	// VariantIndex numbers the different conditions with which the request names the key.
	VariantIndex int
}

// PutInput writes an object from a request body.
type PutInput struct {
	Write
	Headers []Header
	Body    Body
	// Size is the declared length of Body, or UnknownSize.
	Size int64
	// Turn, if set, orders the put behind the earlier ones of its connection. The caller finishes it.
	Turn *pipeline.Turn
	// HasOpaqueETag is set if the digest of Body is no MD5. The ETag then has a suffix, so that clients do not take it for one.
	HasOpaqueETag bool
}

// CopyInput writes an object from the current version of Source.
type CopyInput struct {
	Write
	Source  CopySource
	Headers []Header
	// KeepSourceHeaders selects the source's headers instead of Headers.
	KeepSourceHeaders bool
	// ChecksumAlgorithm, if set, is computed instead of the source's algorithm.
	ChecksumAlgorithm string
}

// PartName identifies one part of a multipart upload.
type PartName struct {
	UploadID   string
	PartNumber int32
}

// PartInput writes a part from a request body.
type PartInput struct {
	Write
	PartName
	Body Body
	// Size is the declared length of Body, or UnknownSize.
	Size int64
	// RequireChecksum, if set, is given the upload's algorithm before Body is read. Its error refuses the part.
	RequireChecksum func(algorithm string) error
}

// PartCopyInput writes a part from the current version of Source.
type PartCopyInput struct {
	Write
	PartName
	Source CopySource
}

// CompleteInput finishes a multipart upload.
type CompleteInput struct {
	Write
	UploadID string
	// Parts is not empty, and is in ascending order of Number.
	Parts []CompletedPart
	// ExpectedChecksum and ExpectedSize are verified unless they are zero.
	ExpectedChecksum Checksum
	ExpectedSize     int64
	// StartProgress, if set, is called at most once, before the parts are compared with the current version. That takes as long as a copy.
	StartProgress func()
}

// LookupInput reads the current version of a key.
type LookupInput struct {
	Name
	// AccessKeyID selects the share of the capacity. It is empty for an anonymous request.
	AccessKeyID string
	// IncludeWriter also sets the version's Writer.
	IncludeWriter bool
	// IsAdmitted is as in Write.
	IsAdmitted    bool
	Authorization clustermap.Authorization
	Client        Client
}

// ListInput selects one page of objects or uploads.
type ListInput struct {
	// AccessKeyID selects the share of the capacity.
	AccessKeyID string
	Bucket      string
	Prefix      string
	Delimiter   string
	// After excludes keys and common prefixes up to and including it.
	After string
	// AfterUploadID, if set, includes the uploads of key After with greater IDs.
	AfterUploadID string
	// IsAfterSkipped is set if After is a ListPage.Skipped key. Its common prefix is then not excluded.
	IsAfterSkipped bool
	// Uploads selects multipart uploads instead of objects.
	Uploads bool
	Limit   int
	// AllowsShortPage lets a search through deleted or expired keys time out, and end the page with ListPage.Skipped. It is not for Uploads.
	AllowsShortPage bool
	Authorization   clustermap.Authorization
	Client          Client
}

// ListPage is one page of a listing, in ascending order of key, then upload ID.
type ListPage struct {
	Entries     []ListEntry
	IsTruncated bool
	// Skipped, if set, is the absent key after which the next page starts. Otherwise a truncated page continues after its last entry.
	Skipped string
}

// ContinueAfter makes the input select the page after page, which is truncated.
func (i *ListInput) ContinueAfter(page ListPage) {
	if i.After, i.AfterUploadID, i.IsAfterSkipped = page.Skipped, "", page.Skipped != ""; !i.IsAfterSkipped {
		last := page.Entries[len(page.Entries)-1]
		i.After, i.AfterUploadID = last.Key, last.UploadID
	}
}

// Client is the connection that waits for an operation.
type Client interface {
	// IsGone reports whether nobody is expected to read the answer. Any goroutine may call it.
	IsGone() bool
	// GetInputDelay returns the time for which the request's input has waited for its event loop. Any goroutine may call it.
	GetInputDelay() time.Duration
}

// QueuedClient is a Client whose input shares a queue with that of others.
type QueuedClient interface {
	// GetBacklogDelay estimates how long the newest input behind the request's will wait. Any goroutine may call it.
	GetBacklogDelay() time.Duration
	// RecordBelowShare states that the gateway is busy, and that the request's sender offers less than an equal share, so that its next input goes first. Any goroutine may call it.
	RecordBelowShare()
}

// CheckClient returns ErrClientGone if client, which may be nil, is gone.
func CheckClient(client Client) error {
	if client != nil && client.IsGone() {
		return ErrClientGone
	}
	return nil
}
