package api

import (
	"io"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

// Store executes authorized, validated operations, and trusts its caller. Its errors wrap the sentinels of package object, or an error that the
// request's Body returned. Any other error is retryable. Methods may keep the strings and slices that they are given, but not the input structs or a Body
// once they have passed on their result.
type Store interface {
	accessStore
	bucketStore
	objectStore
	uploadStore
	// SubscribeClusterTime calls listener with the latest known cluster time, now and after each change.
	SubscribeClusterTime(listener func(clustermap.ClusterTime))
	// GetClusterTime returns that time, or 0 before the first map.
	GetClusterTime() clustermap.ClusterTime
}

type accessStore interface {
	// FindAccessKey returns a key and the version of its map, or nil if no key has the given ID. It does not keep id.
	FindAccessKey(id []byte) (*clustermap.AccessKey, clustermap.Version, error)
	// ReloadAccessKey is FindAccessKey with every change that was acknowledged before the call.
	ReloadAccessKey(id string) (*clustermap.AccessKey, clustermap.Version, error)
	// FindRole and ReloadRole are their counterparts for a role. Successive maps return the same pointer while no role changes.
	FindRole(name string) (*clustermap.Role, clustermap.Version, error)
	ReloadRole(name string) (*clustermap.Role, clustermap.Version, error)
	// FindPublicPrefix returns the version of a map that lets anyone read name, or 0 if name is not public or its bucket does not exist.
	FindPublicPrefix(name object.Name) (clustermap.Version, error)
	// IsRevoked uses a map that is at least as new as every earlier result of GetBucket and ListBuckets.
	IsRevoked(authorization clustermap.Authorization, required clustermap.Permission, name object.Name) bool
	// IsExpired reports whether credentials that end at expiresAt under the map of authorization have ended under the gateway's map. It never waits.
	IsExpired(accessKeyID string, authorization clustermap.Authorization, expiresAt int64) bool
	// CheckOutcome returns write.Denial unless the request's ID has an outcome for the operation, which writes one key.
	CheckOutcome(write *object.Write, operation object.OperationName, part object.PartName) error
}

type bucketStore interface {
	GetBucket(name string) (*clustermap.Bucket, error)
	// FindKnownBucket uses the map that the gateway has, and never waits. It returns nil if that lacks the bucket.
	FindKnownBucket(name string) *clustermap.Bucket
	// ListBuckets returns a slice that its caller may change.
	ListBuckets() ([]clustermap.Bucket, error)
	CreateBucket(caller object.Caller, name string) error
	DeleteBucket(caller object.Caller, name string) error
	SetLifecycleRules(caller object.Caller, bucket string, rules []clustermap.LifecycleRule) error
	// FindLifetime never waits.
	FindLifetime(name object.Name, isUpload bool) object.Lifetime
}

type objectStore interface {
	LookUpObject(input object.LookupInput) (*object.Object, error)
	StartLookup(input object.LookupInput, receiver sched.Receiver[*object.Object])
	DownloadObject(input object.LookupInput, version *object.Object, offset, length int64) (io.ReadCloser, error)
	// MayBeLost reports whether the known map or a failed read shows bytes of version as lost. It never waits.
	MayBeLost(version *object.Object) bool
	ListEntries(input *object.ListInput) (object.ListPage, error)
	PutObject(input *object.PutInput) (object.WriteResult, error)
	StartPut(input *object.PutInput, receiver sched.Receiver[object.WriteResult])
	CopyObject(input *object.CopyInput) (object.WriteResult, error)
	PatchObject(input *object.PatchInput) (object.WriteResult, error)
	DeleteObject(input *object.Write) error
	DeleteBatchEntry(input *object.Write, entry object.BatchEntry) error
}

type uploadStore interface {
	CreateUpload(input *object.Write, attributes object.Attributes) (uploadID string, err error)
	UploadPart(input *object.PartInput) (object.WriteResult, error)
	UploadPartCopy(input *object.PartCopyInput) (object.WriteResult, error)
	CompleteUpload(input *object.CompleteInput) (object.WriteResult, error)
	AbortUpload(input *object.Write, uploadID string) error
	ListParts(input object.LookupInput, uploadID string, afterNumber int32, limit int) (upload *object.Upload, parts []object.Part, truncated bool, err error)
}
