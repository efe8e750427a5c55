package bazel

import (
	"crypto/md5"
	"errors"
	"strings"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/api"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	actionInfix     = clustermap.BazelActionDirectory + "/"
	emptyBlobSuffix = clustermap.BazelBlobDirectory + "/" + EmptyHash
)

// MayChangeLookup is a quick test that every key passes for which ApplyRule does something.
func MayChangeLookup(key string) bool {
	return len(key) > hashLength && (strings.HasSuffix(key[:len(key)-hashLength], actionInfix) || strings.HasSuffix(key, emptyBlobSuffix))
}

// ApplyRule takes the result of a lookup of name, and returns what a bazel-cache rule makes of it. A task of an event loop may call it.
// If an action result was replaced meanwhile, the error wraps object.ErrSuperseded.
func ApplyRule(request *api.Request, name object.Name, version *object.Object, lookupErr error) (*object.Object, error) {
	service, directory := request.GetService(), clustermap.GetParentSegment(name.Key)
	switch {
	case !MayChangeLookup(name.Key) || !object.IsContentAddress(name.Key) || !service.IsBazelCache(name):
	case directory == clustermap.BazelBlobDirectory && errors.Is(lookupErr, object.ErrNoSuchKey):
		return &object.Object{ETag: object.ETag{Digest: md5.Sum(nil)}}, nil
	case directory == clustermap.BazelActionDirectory && lookupErr == nil:
		cache := Cache{request: request, Name: object.Name{Bucket: name.Bucket, Key: name.Key[:len(name.Key)-hashLength-len(actionInfix)]}}
		initialBytes := request.Memory.GetByteCount()
		lookupErr = sched.RunInGoroutine(service.GetRuntime(), func() error {
			_, err := cache.readCompleteResult(name, version)
			return err
		})
		request.Memory.ReleaseMemory(request.Memory.GetByteCount() - initialBytes)
	}
	return version, lookupErr
}
