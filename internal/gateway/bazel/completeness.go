package bazel

import (
	"slices"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"tenure/internal/gateway/api"
	"tenure/internal/object"
)

// The numbers of the fields that lead from a Tree to its digests. A decoded tree would take six times the memory of its encoding.
const (
	treeRootField, treeChildrenField         = 1, 2
	directoryFilesField, subdirectoriesField = 1, 2
	nodeDigestField                          = 2
)

const (
	// maxUncheckedCount is the number of files of a tree whose digests are held at a time.
	maxUncheckedCount = 16 * api.MaxBatchCount
	// digestBytes estimates the memory of a digest in a digestSet.
	digestBytes = 256
)

// completenessCheck looks up the blobs that one action result names.
type completenessCheck struct {
	*Cache
	// files has the digests that have not been looked up, and directories each Directory message that is a blob of its own.
	files, directories digestSet
	// chargedCount is the number of digests that the request's memory covers.
	chargedCount int
}

// requireNamedBlobs returns object.ErrNoSuchKey unless each blob that result names is present, in its trees too (R53).
func (c *Cache) requireNamedBlobs(result *remote.ActionResult) error {
	files, trees, directories, err := collectDigests(result)
	if err != nil {
		return err
	}
	check := completenessCheck{Cache: c, files: files, directories: directories, chargedCount: len(files.digests) + len(directories.digests)}
	reader := treeReader{Cache: c, requiresPresence: true}
	err = reader.readMessages(&trees, func(tree *Blob) error {
		return visitFields(tree.Data, func(number protowire.Number, directory []byte) error {
			if number != treeRootField && number != treeChildrenField {
				return nil
			}
			return check.addNodes(directory, false)
		})
	})
	if err == nil {
		err = reader.readMessages(&check.directories, func(directory *Blob) error { return check.addNodes(directory.Data, true) })
	}
	if err != nil {
		return err
	}
	return c.requireBlobs(slices.Concat(check.files.digests, trees.digests, check.directories.digests))
}

// addNodes adds the files of an encoded Directory, and its subdirectories if those are blobs.
func (k *completenessCheck) addNodes(directory []byte, hasStoredSubdirectories bool) error {
	return visitFields(directory, func(number protowire.Number, node []byte) error {
		set := &k.files
		if number == subdirectoriesField && hasStoredSubdirectories {
			set = &k.directories
		} else if number != directoryFilesField {
			return nil
		}
		digest, err := decodeNodeDigest(node)
		if err != nil {
			return err
		}
		if set.addDigest(digest); len(k.files.digests)+len(k.directories.digests) > k.chargedCount {
			const stepCount = 64
			if k.chargedCount += stepCount; !k.request.Memory.FitsIdleBudget(stepCount * digestBytes) {
				return NewInvalidError("the digests of the tree exceed the gateway's memory")
			} else if err := k.request.Memory.Grow(stepCount * digestBytes); err != nil {
				return err
			}
		}
		if len(k.files.digests) >= maxUncheckedCount {
			k.files, err = digestSet{}, k.requireBlobs(k.files.digests)
		}
		return err
	})
}

// decodeNodeDigest returns the valid digest of an encoded FileNode or DirectoryNode, or ErrInvalid.
func decodeNodeDigest(node []byte) (*remote.Digest, error) {
	digest := new(remote.Digest)
	err := visitFields(node, func(number protowire.Number, value []byte) error {
		if number == nodeDigestField && (len(value) > digestBytes || proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}.Unmarshal(value, digest) != nil) {
			return NewInvalidError("a node of the tree has a malformed digest")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return digest, ValidateDigest(digest)
}

// requireBlobs returns object.ErrNoSuchKey if FindMissingBlobs reports one of digests.
func (c *Cache) requireBlobs(digests []*remote.Digest) error {
	missing, err := c.FindMissingBlobs(digests)
	if len(missing) > 0 {
		return object.ErrNoSuchKey
	}
	return err
}
