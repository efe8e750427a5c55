package bazel

import (
	"crypto/md5"
	"errors"
	"strings"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/api"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	actionInfix = clustermap.BazelActionDirectory + "/"
	blobInfix   = clustermap.BazelBlobDirectory + "/"
)

// MayChangeLookup is a quick test that every key passes for which ApplyRule does something.
func MayChangeLookup(key string, isHead bool) bool {
	if len(key) <= hashLength {
		return false
	}
	directory, hash := key[:len(key)-hashLength], key[len(key)-hashLength:]
	return strings.HasSuffix(directory, actionInfix) || strings.HasSuffix(directory, blobInfix) && (isHead || hash == EmptyHash)
}

// ApplyRule takes the lookup of a GET or a HEAD, and returns what a bazel-cache rule makes of it. A task of an event loop may call it.
// A HEAD promises a blob, and a GET only returns it. If an action result was replaced meanwhile, the error wraps object.ErrSuperseded.
func ApplyRule(request *api.Request, found api.Lookup, isHead bool) (*object.Object, error) {
	service, name := request.GetService(), found.Name
	if !MayChangeLookup(name.Key, isHead) || !object.IsContentAddress(name.Key) || !service.IsBazelCache(name) {
		return found.Version, found.Err
	}
	directory, hash := clustermap.GetParentSegment(name.Key), name.Key[len(name.Key)-hashLength:]
	cache := Cache{request: request, Name: object.Name{Bucket: name.Bucket, Key: name.Key[:len(name.Key)-hashLength-len(directory)-1]}}
	switch {
	case directory == clustermap.BazelBlobDirectory && hash == EmptyHash:
		if errors.Is(found.Err, object.ErrNoSuchKey) {
			return &object.Object{ETag: object.ETag{Digest: md5.Sum(nil)}}, nil
		}
	case found.Err != nil:
	case directory == clustermap.BazelBlobDirectory:
		return found.Version, cache.requirePresence(&found, hash)
	case directory == clustermap.BazelActionDirectory:
		return found.Version, cache.runOffLoop(func() error {
			_, err := cache.readCompleteResult(name, found.Version)
			return err
		})
	}
	return found.Version, found.Err
}

// requirePresence returns object.ErrNoSuchKey if FindMissingBlobs would report the blob that was found.
func (c *Cache) requirePresence(found *api.Lookup, hash string) error {
	if decided := c.decidePresence(found); decided == blobPresent {
		return nil
	} else if decided == blobMissing || found.Version.Size == 0 {
		return object.ErrNoSuchKey
	}
	return c.runOffLoop(func() error { return c.requireBlobs([]*remote.Digest{{Hash: hash, SizeBytes: found.Version.Size}}) })
}

// runOffLoop calls check in a goroutine, and then releases the memory that it has reserved.
func (c *Cache) runOffLoop(check func() error) error {
	memory := &c.request.Memory
	initialBytes := memory.GetByteCount()
	defer func() { memory.ReleaseMemory(memory.GetByteCount() - initialBytes) }()
	return sched.RunInGoroutine(c.request.GetService().GetRuntime(), check)
}
