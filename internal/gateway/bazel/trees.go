package bazel

import (
	"errors"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"tenure/internal/gateway/api"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
)

// MaxTreeBytes limits the Tree and Directory messages that one request reads. It admits about a million files.
const MaxTreeBytes = 128 << 20

// digestSet is a list of digests without repetitions.
type digestSet struct {
	digests []*remote.Digest
	isAdded map[digestKey]bool
}

type digestKey struct {
	hash string
	size int64
}

// addDigest ignores nil.
func (s *digestSet) addDigest(digest *remote.Digest) {
	if key := (digestKey{digest.GetHash(), digest.GetSizeBytes()}); digest != nil && !s.isAdded[key] {
		if s.isAdded == nil {
			s.isAdded = map[digestKey]bool{}
		}
		s.digests, s.isAdded[key] = append(s.digests, digest), true
	}
}

// treeReader reads the messages of one request's trees, up to MaxTreeBytes.
type treeReader struct {
	*Cache
	byteCount int64
	// requiresPresence ends the read with object.ErrNoSuchKey at a missing message. A later lookup could find it, and miss its files (R53).
	requiresPresence bool
}

// readMessages calls visit with each blob of set that exists, in order, and also with those that visit adds.
func (r *treeReader) readMessages(set *digestSet, visit func(*Blob) error) error {
	for next := 0; next < len(set.digests); {
		var blobs []Blob
		start := r.byteCount
		for ; next < len(set.digests) && len(blobs) < api.MaxBatchCount && r.byteCount-start < MaxMessageBytes; next++ {
			digest := set.digests[next]
			if r.byteCount += min(max(digest.GetSizeBytes(), 0), MaxTreeBytes+1); r.byteCount > MaxTreeBytes {
				return NewInvalidError("the directories of the tree exceed %d bytes", MaxTreeBytes)
			}
			blobs = append(blobs, Blob{Digest: digest})
		}
		if !r.request.Memory.FitsIdleBudget(int64(buffer.GetCapacity(int(r.byteCount-start))) + ReaderBytes) {
			return NewInvalidError("the directories of the tree, with %d bytes, exceed the gateway's memory", r.byteCount)
		}
		if err := r.readBlobs(blobs, r.requiresPresence); err != nil {
			return err
		}
		for index := range blobs {
			err := blobs[index].Err
			if err == nil {
				err = visit(&blobs[index])
			} else if errors.Is(err, object.ErrNoSuchKey) && !r.requiresPresence {
				continue
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// WalkDirectories calls visit with root and each of its descendants that exist, breadth first. An absent root gets object.ErrNoSuchKey.
func (c *Cache) WalkDirectories(root *remote.Digest, visit func(*remote.Directory) error) error {
	if err := ValidateDigest(root); err != nil {
		return err
	}
	var set digestSet
	set.addDigest(root)
	hasRoot := false
	err := (&treeReader{Cache: c}).readMessages(&set, func(blob *Blob) error {
		directory := new(remote.Directory)
		if err := DecodeMessage(&c.request.Memory, blob.Data, directory); err != nil {
			return err
		}
		for _, child := range directory.GetDirectories() {
			set.addDigest(child.GetDigest())
		}
		hasRoot = true
		return visit(directory)
	})
	if err == nil && !hasRoot {
		return object.ErrNoSuchKey
	}
	return err
}
