package s3

import (
	"io"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// Store executes authenticated, validated operations. Its errors wrap the
// sentinels of package object, or an error that the request's Body returned.
// Any other error is retryable. Methods may keep the strings and slices that they
// are given, but not the input structs or a Body.
type Store interface {
	accessStore
	bucketStore
	readStore
	writeStore
	patchStore
	deleteStore
	listStore
	uploadStore
	// SubscribeClusterTime calls listener with the latest known cluster time, now and after each change.
	SubscribeClusterTime(listener func(clustermap.ClusterTime))
}

type publicPrefixStore interface {
	// FindPublicPrefix returns the version of a map that lets anyone read name, or 0 if name is not public or its bucket does not exist.
	FindPublicPrefix(name object.Name) (clustermap.Version, error)
}

type revocationChecker interface {
	// IsRevoked uses a map that is at least as new as every earlier result of GetBucket and ListBuckets.
	IsRevoked(authorization clustermap.Authorization, required clustermap.Permission, name object.Name) bool
}

type accessStore interface {
	publicPrefixStore
	revocationChecker
	outcomeChecker
	// FindAccessKey returns a key and the version of its map, or nil if no key has the given ID.
	FindAccessKey(id string) (*clustermap.AccessKey, clustermap.Version, error)
	// ReloadAccessKey is FindAccessKey with every change that was acknowledged before the call.
	ReloadAccessKey(id string) (*clustermap.AccessKey, clustermap.Version, error)
}

type bucketGetter interface {
	GetBucket(name string) (*clustermap.Bucket, error)
}

type bucketStore interface {
	revocationChecker
	bucketGetter
	CreateBucket(caller object.Caller, name string) error
	DeleteBucket(caller object.Caller, name string) error
	ListBuckets() ([]clustermap.Bucket, error)
	// SetLifecycleRules replaces the bucket's rules. An empty list removes them.
	SetLifecycleRules(caller object.Caller, bucket string, rules []clustermap.LifecycleRule) error
}

type writeStore interface {
	lifetimeFinder
	PutObject(input *object.PutInput) (object.WriteResult, error)
	CopyObject(input *object.CopyInput) (object.WriteResult, error)
}

type deleteStore interface {
	bucketGetter
	DeleteObject(input *object.Write) error
	DeleteBatchEntry(input *object.Write, entry object.BatchEntry) error
}

type readStore interface {
	lifetimeFinder
	publicPrefixStore
	LookUpObject(input object.LookupInput) (*object.Object, error)
	// DownloadObject returns length bytes of version from offset. It reads the first
	// bytes before it returns. If version was replaced and its space reclaimed, it
	// returns an error that wraps object.ErrSuperseded: call LookUpObject again.
	DownloadObject(input object.LookupInput, version *object.Object, offset, length int64) (io.ReadCloser, error)
}

type listStore interface {
	bucketGetter
	ListEntries(input *object.ListInput) (object.ListPage, error)
}

type uploadStore interface {
	lifetimeFinder
	CreateUpload(input *object.Write, attributes object.Attributes) (uploadID string, err error)
	UploadPart(input *object.PartInput) (object.WriteResult, error)
	UploadPartCopy(input *object.PartCopyInput) (object.WriteResult, error)
	CompleteUpload(input *object.CompleteInput) (object.WriteResult, error)
	AbortUpload(input *object.Write, uploadID string) error
	ListParts(input object.LookupInput, uploadID string, afterNumber int32, limit int) (upload *object.Upload, parts []object.Part, truncated bool, err error)
}
