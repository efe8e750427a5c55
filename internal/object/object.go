// Package object defines the values that describe objects, from the S3 front end to the index.
package object

import "tenure/internal/cluster/clustermap"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Piece ETag Header Checksum Attributes Request Object Conditions Upload Part PartSummary CompletedPart ListEntry ReadConditions WriteResult
//msgp:replace clustermap.VolumeID with:uint32
//msgp:replace clustermap.ClusterTime with:int64
//msgp:marshal ignore Object
//msgp:limit arrays:1048576

// Piece points to Length consecutive bytes of an object in an extent.
type Piece struct {
	Volume clustermap.VolumeID
	Extent uint64
	Offset int64
	Length int64
	// Checksum binds the pointer to the stored bytes.
	Checksum uint32
}

// ETag is an entity tag: 32 hex digits, followed by "-<Suffix>" unless Suffix is 0.
type ETag struct {
	Digest [16]byte
	Suffix uint16
}

// DefaultContentType is what a read reports for an object without a stored Content-Type.
const DefaultContentType = "binary/octet-stream"

// Header is a stored content header or item of user metadata.
type Header struct {
	Name  string
	Value string
}

// Checksum is an S3 additional checksum.
type Checksum struct {
	// Algorithm is the S3 name, such as "CRC32", or empty if there is no checksum.
	Algorithm string
	// Value is the binary, big-endian checksum.
	Value []byte
	// Composite is set if Value is a checksum of part checksums.
	Composite bool
}

// Attributes is the client-supplied metadata of an object.
type Attributes struct {
	// Headers is sorted by Name.
	Headers  []Header
	Checksum Checksum
}

// RequestID identifies a write and its retries, within one key.
type RequestID [16]byte

// Request identifies a write and summarizes its parameters.
type Request struct {
	ID          RequestID
	Fingerprint uint64
}

// Object is one version of a key.
type Object struct {
	Size int64
	ETag ETag
	// ModifiedAt is in Unix milliseconds, by a wall clock. It is only displayed and compared with clients' dates.
	ModifiedAt int64
	// WrittenAt dates the version for expiry.
	WrittenAt clustermap.ClusterTime
	// Creator is the request that wrote the version.
	Creator    Request
	Attributes Attributes
	Pieces     []Piece
	// Parts is empty unless a multipart upload wrote the version. It is independent of Pieces, which relocation may split.
	Parts []PartSummary
	// WriterNumber is 0 for a version that format 1 stored.
	WriterNumber WriterNumber
	// WriterJob is the name of the job that wrote the version, if WriterNumber stands for a role.
	WriterJob string
	// ContentCheck is set if a gateway has compared the bytes with the key.
	ContentCheck ContentCheck
	// ContentDigest is unknown for a version from before DigestVersion, and for one whose ETag derives from its SHA-256.
	ContentDigest ContentDigest `since:"13"`
	// Writer is the access key ID that WriterNumber stands for, or the role and the job. It is not stored, and is set only by a lookup that asks for it.
	Writer string `msg:"-"`
	// PiecesOffset is the offset of Pieces[0] within the object. It is not stored, and is set only by SelectRange.
	PiecesOffset int64 `msg:"-"`
	// IsEvictable is set by a lookup in a cache whose hit does not protect the version from the next eviction (R53). It is not stored.
	IsEvictable bool `msg:"-"`
}

// FormatWriter returns the value of Writer, given the access key ID or the role that WriterNumber stands for.
func (o *Object) FormatWriter(id string) string {
	if id == "" || o.WriterJob == "" {
		return id
	}
	return id + " " + o.WriterJob
}

// ContentCheck says whether the last segment of a key is the SHA-256 of a body (R41). Its values are stored.
type ContentCheck uint8

// The values of ContentCheck.
const (
	ContentUnchecked ContentCheck = iota
	ContentMatches
	ContentDiffers
)

// ContentDigest is the first half of a body's SHA-256. It distinguishes bodies that were crafted to share an MD5 (R28). Zero means unknown.
type ContentDigest [16]byte

// WriterNumber stands for an access key ID or a role within one shard.
type WriterNumber uint32

// PartSummary describes one part of a completed multipart upload.
type PartSummary struct {
	Size int64
	// Checksum is the part's checksum value if the object's checksum is composite, and otherwise empty.
	Checksum []byte
}

// GetPartChecksum returns the checksum of Parts[index], or a zero Checksum if none is stored.
func (o *Object) GetPartChecksum(index int) Checksum {
	if !o.Attributes.Checksum.Composite {
		return Checksum{}
	}
	return Checksum{Algorithm: o.Attributes.Checksum.Algorithm, Value: o.Parts[index].Checksum, Composite: true}
}

// Conditions holds the unparsed If-Match and If-None-Match values. An empty value means no condition.
type Conditions struct {
	IfMatch     string
	IfNoneMatch string
}

// Upload is an unfinished multipart upload.
type Upload struct {
	// InitiatedAt is in Unix milliseconds.
	InitiatedAt int64
	WrittenAt   clustermap.ClusterTime
	// Attributes.Checksum has the requested algorithm and type, and no value.
	Attributes Attributes
}

// Part is one stored part of an Upload. Object.Attributes holds only its checksum.
type Part struct {
	Number int32
	Object Object
}

// CompletedPart is a client's reference to a Part.
type CompletedPart struct {
	Number int32
	ETag   string
	// Checksum is compared with the part's if its Algorithm is set.
	Checksum Checksum
}

// ListEntry is an object, an upload or a common prefix in a listing.
type ListEntry struct {
	Key        string
	IsPrefix   bool
	UploadID   string
	Size       int64
	ETag       ETag
	ModifiedAt int64
	// ChecksumAlgorithm and IsChecksumComposite are those of Attributes.Checksum.
	ChecksumAlgorithm   string
	IsChecksumComposite bool
}

// ReadConditions holds the conditions of a read. A time is in Unix seconds, and 0 means no condition.
type ReadConditions struct {
	Conditions
	IfModifiedSince, IfUnmodifiedSince int64
}

// WriteResult is the outcome of a successful write.
type WriteResult struct {
	ETag       ETag
	ModifiedAt int64
	Checksum   Checksum
}
