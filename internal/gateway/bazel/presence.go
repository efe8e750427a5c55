package bazel

import (
	"errors"
	"slices"
	"time"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"tenure/internal/gateway/api"
	"tenure/internal/object"
)

const (
	// assumedLifetime is how long Bazel and Buck2 rely on a blob after the cache has said that it exists.
	assumedLifetime = 3 * time.Hour
	// A hit on an evictable blob starts its refresh within about refreshPollInterval. The blob counts as missing if that takes refreshTimeout.
	refreshPollInterval = 50 * time.Millisecond
	refreshTimeout      = time.Second
)

// presence is what a client may assume of a blob.
type presence uint8

const (
	blobPresent presence = iota
	blobMissing
	// blobAwaitsRefresh is missing until the refresh that its lookup has started.
	blobAwaitsRefresh
)

// decidePresence takes a lookup that has found a blob or its absence. It decides every answer that promises a blob (R53), and never waits.
func (c *Cache) decidePresence(found *api.Lookup) presence {
	service := c.request.GetService()
	if found.Err != nil || service.MayBeLost(found.Version) {
		return blobMissing
	}
	lifetime := service.FindLifetime(found.Name, false).Milliseconds
	switch {
	case lifetime > 0 && c.isWithinMargin(found.Version, lifetime):
		return blobMissing
	case !found.Version.IsEvictable:
		return blobPresent
	case lifetime == 0:
		return blobAwaitsRefresh
	case c.isWithinMargin(found.Version, service.FindCacheMinAge(found.Name.Bucket).Milliseconds()): // A refresh would extend its lifetime.
		return blobMissing
	}
	return blobPresent
}

// isWithinMargin reports whether version has less than assumedLifetime of lifetimeMilliseconds left, and less than half. An upload restarts its age.
func (c *Cache) isWithinMargin(version *object.Object, lifetimeMilliseconds int64) bool {
	age := int64(c.request.GetService().GetClusterTime() - version.WrittenAt)
	return age > lifetimeMilliseconds-min(lifetimeMilliseconds/2, assumedLifetime.Milliseconds())
}

// FindMissingBlobs returns those of digests that a client cannot rely on, in their order. The lookups prolong the others.
func (c *Cache) FindMissingBlobs(digests []*remote.Digest) ([]*remote.Digest, error) {
	isMissing, pending := make([]bool, len(digests)), make([]int, 0, len(digests))
	for index, digest := range digests {
		if err := ValidateDigest(digest); err != nil {
			return nil, err
		} else if digest.GetSizeBytes() > 0 {
			pending = append(pending, index)
		}
	}
	runtime := c.request.GetService().GetRuntime()
	for deadline := time.Duration(0); len(pending) > 0; {
		var err error
		if pending, err = c.checkPresence(digests, pending, isMissing); err != nil {
			return nil, err
		}
		if deadline == 0 {
			deadline = runtime.Now() + refreshTimeout
		} else if runtime.Now() >= deadline {
			break
		}
		if len(pending) > 0 {
			runtime.Sleep(refreshPollInterval)
		}
	}
	var missing []*remote.Digest
	for index, digest := range digests {
		if isMissing[index] {
			missing = append(missing, digest)
		}
	}
	return missing, nil
}

// checkPresence sets isMissing at each of indexes. It returns those whose blobs are missing only until they have been refreshed.
func (c *Cache) checkPresence(digests []*remote.Digest, indexes []int, isMissing []bool) (evictable []int, err error) {
	for chunk := range slices.Chunk(indexes, api.MaxBatchCount) {
		lookups, err := c.lookUpBlobs(len(chunk), func(offset int) *remote.Digest { return digests[chunk[offset]] })
		if err != nil {
			return nil, err
		}
		for offset, index := range chunk {
			lookup := &lookups[offset]
			if lookup.Err != nil && !errors.Is(lookup.Err, object.ErrNoSuchKey) {
				return nil, lookup.Err
			}
			decided := c.decidePresence(lookup)
			if isMissing[index] = decided != blobPresent; decided == blobAwaitsRefresh {
				evictable = append(evictable, index)
			}
		}
	}
	return evictable, nil
}

// lookUpBlobs gives a blob of another size than its digest's object.ErrNoSuchKey.
func (c *Cache) lookUpBlobs(count int, getDigest func(index int) *remote.Digest) ([]api.Lookup, error) {
	byteCount := int64(count) * api.BatchEntryBytes
	if err := c.request.Memory.Grow(byteCount); err != nil {
		return nil, err
	}
	defer c.request.Memory.ReleaseMemory(byteCount)
	lookups := make([]api.Lookup, count)
	for index := range lookups {
		lookups[index].Name = c.GetBlobName(getDigest(index).GetHash())
	}
	c.request.LookUpObjects(lookups)
	for index := range lookups {
		if lookup := &lookups[index]; lookup.Err == nil && lookup.Version.Size != getDigest(index).GetSizeBytes() {
			lookup.Version, lookup.Err = nil, object.ErrNoSuchKey
		}
	}
	return lookups, nil
}
