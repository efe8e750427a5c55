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
			if isMissing[index] = lookup.Err != nil || c.isExpiring(lookup); !isMissing[index] && lookup.Version.IsEvictable {
				isMissing[index], evictable = true, append(evictable, index)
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

// isExpiring reports whether a blob has less than assumedLifetime left, and less than half of its own. No hit extends a lifetime, but an upload restarts it.
func (c *Cache) isExpiring(found *api.Lookup) bool {
	service := c.request.GetService()
	lifetime := service.FindLifetime(found.Name, false).Milliseconds
	return lifetime > 0 && int64(service.GetClusterTime()-found.Version.WrittenAt) > lifetime-min(lifetime/2, assumedLifetime.Milliseconds())
}
