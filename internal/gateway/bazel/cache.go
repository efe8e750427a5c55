// Package bazel implements the cache of Bazel's Remote Execution API above package api, for HTTP and gRPC alike.
//
// A cache is a bucket and a prefix under a bazel-cache rule. It keeps each blob at PREFIX/cas/SHA256, and each action
// result at PREFIX/ac/SHA256. A client that is told that a blob exists relies on it for the rest of its build, so only
// a blob that outlasts the next eviction counts (R53). The package decodes and hashes at length: never call it on an event loop.
package bazel

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/api"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
)

const (
	// DefaultBucket is the cache of the empty instance name.
	DefaultBucket = "bazel"
	// MaxMessageBytes limits an action result, a directory and the blobs of one batch.
	MaxMessageBytes = 16 << 20
	// EmptyHash is that of the empty blob, which always exists.
	EmptyHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

	hashLength = 2 * sha256.Size
	// maxInstanceBytes keeps each key below the limit of S3.
	maxInstanceBytes = 900
)

// ErrInvalid means that a request violates the protocol, or exceeds a limit.
var ErrInvalid = errors.New("invalid request")

// IsReservedSegment reports whether segment ends the instance name within a resource name of ByteStream.
func IsReservedSegment(segment string) bool {
	return segment == "blobs" || segment == "compressed-blobs" || segment == "uploads"
}

// NewInvalidError returns an ErrInvalid with a message for the client.
func NewInvalidError(format string, arguments ...any) error {
	return &object.DetailedError{Cause: ErrInvalid, Message: fmt.Sprintf(format, arguments...)}
}

// Cache is one request's access to one cache.
type Cache struct {
	request *api.Request
	// Name has the prefix as its Key, which is empty or ends with a slash.
	Name object.Name
	// buffers holds the data of ReadBlobs.
	buffers []*buffer.Buffer
}

// ParseInstanceName takes BUCKET or BUCKET/PREFIX, which is the path of the same cache over HTTP.
func ParseInstanceName(request *api.Request, instanceName string) (Cache, error) {
	path := strings.Trim(instanceName, "/")
	if path == "" {
		path = DefaultBucket
	}
	bucket, prefix, _ := strings.Cut(path+"/", "/")
	if len(path) > maxInstanceBytes || len(bucket) > object.MaxBucketNameBytes || strings.Contains(path, "//") || !utf8.ValidString(path) {
		return Cache{}, NewInvalidError("the instance name must be BUCKET or BUCKET/PREFIX, without an empty segment, in at most %d bytes", maxInstanceBytes)
	}
	for segment := range strings.SplitSeq(path, "/") {
		if IsReservedSegment(segment) {
			return Cache{}, NewInvalidError("the instance name has the segment %q, which the protocol reserves", segment)
		}
	}
	return Cache{request: request, Name: object.Name{Bucket: bucket, Key: prefix}}, nil
}

// CheckRule returns nil if the sender may read the cache's blobs, and a rule verifies them whichever front end writes them.
func (c *Cache) CheckRule() error { return c.request.CheckBazelCache(c.GetBlobName("")) }

// GetBlobName returns the name of the blob with hash.
func (c *Cache) GetBlobName(hash string) object.Name {
	return object.Name{Bucket: c.Name.Bucket, Key: c.Name.Key + clustermap.BazelBlobDirectory + "/" + hash}
}

// GetActionName returns the name of the result of the action with hash.
func (c *Cache) GetActionName(hash string) object.Name {
	return object.Name{Bucket: c.Name.Bucket, Key: c.Name.Key + clustermap.BazelActionDirectory + "/" + hash}
}

// ValidateDigest returns ErrInvalid unless digest can be the SHA-256 and the size of a blob.
func ValidateDigest(digest *remote.Digest) error {
	switch hash, size := digest.GetHash(), digest.GetSizeBytes(); {
	case len(hash) != hashLength || !object.IsContentAddress(hash):
		return NewInvalidError("the hash %.100q is not a SHA-256 in lower-case hexadecimal", hash)
	case size < 0 || (size == 0) != (hash == EmptyHash):
		return NewInvalidError("the blob %s cannot have size_bytes=%d", hash, size)
	}
	return nil
}
