package bazel

import (
	"errors"
	"slices"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/protobuf/proto"

	"tenure/internal/gateway/api"
	"tenure/internal/object"
)

// maxReadAttempts bounds the restarts of a read whose action result is replaced and reclaimed meanwhile.
const maxReadAttempts = 8

// ReadActionResult returns the encoded result of an action, or object.ErrNoSuchKey unless every blob that it names exists (R53).
func (c *Cache) ReadActionResult(hash string) (encoded []byte, tag object.ETag, err error) {
	for range maxReadAttempts {
		lookups := []api.Lookup{{Name: c.GetActionName(hash)}}
		if c.request.LookUpObjects(lookups); lookups[0].Err != nil {
			return nil, tag, lookups[0].Err
		}
		tag = lookups[0].Version.ETag
		if encoded, err = c.readCompleteResult(lookups[0].Name, lookups[0].Version); !errors.Is(err, object.ErrSuperseded) {
			break
		}
	}
	return encoded, tag, err
}

// readCompleteResult is ReadActionResult for a known version. An entry that is lost, invalid or above a limit is a miss, so that the next build replaces it.
func (c *Cache) readCompleteResult(name object.Name, version *object.Object) ([]byte, error) {
	if version.Size > MaxMessageBytes || c.request.GetService().MayBeLost(version) {
		return nil, object.ErrNoSuchKey
	}
	downloads := []api.Download{{Name: name, Version: version}}
	if err := c.downloadVersions(downloads, version.Size); err != nil {
		return nil, err
	}
	var named, missing []*remote.Digest
	err := downloads[0].Err
	if err == nil {
		named, err = c.listNamedBlobs(downloads[0].Data)
	}
	if err == nil {
		missing, err = c.FindMissingBlobs(named)
	}
	if len(missing) > 0 || errors.Is(err, ErrInvalid) || errors.Is(err, object.ErrDataLost) {
		return nil, object.ErrNoSuchKey
	}
	return downloads[0].Data, err
}

// listNamedBlobs returns the digests in an encoded ActionResult, and those in its trees. A missing tree gets object.ErrNoSuchKey.
func (c *Cache) listNamedBlobs(encoded []byte) ([]*remote.Digest, error) {
	result := new(remote.ActionResult)
	if err := DecodeMessage(&c.request.Memory, encoded, result); err != nil {
		return nil, err
	}
	files, trees, directories, err := collectDigests(result)
	if err != nil {
		return nil, err
	}
	addFiles := func(directory *remote.Directory) error {
		for _, file := range directory.GetFiles() {
			if file.GetDigest() == nil {
				return NewInvalidError("the file %.200q has no digest", file.GetName())
			}
			files.addDigest(file.GetDigest())
		}
		return nil
	}
	reader := treeReader{Cache: c, requiresPresence: true}
	err = reader.readMessages(&trees, func(blob *Blob) error {
		tree := new(remote.Tree)
		err := DecodeMessage(&c.request.Memory, blob.Data, tree)
		for _, directory := range append(tree.GetChildren(), tree.GetRoot()) {
			if err == nil {
				err = addFiles(directory)
			}
		}
		return err
	})
	if err == nil {
		err = reader.walkDirectories(&directories, addFiles)
	}
	return slices.Concat(files.digests, trees.digests, directories.digests), err
}

// collectDigests returns the digests that result names itself, by the kind of their blobs, or ErrInvalid.
func collectDigests(result *remote.ActionResult) (files, trees, directories digestSet, err error) {
	files.addDigest(result.GetStdoutDigest())
	files.addDigest(result.GetStderrDigest())
	for _, file := range result.GetOutputFiles() {
		if files.addDigest(file.GetDigest()); file.GetDigest() == nil {
			err = NewInvalidError("the output file %.200q has no digest", file.GetPath())
		}
	}
	for _, directory := range result.GetOutputDirectories() {
		trees.addDigest(directory.GetTreeDigest())
		if directories.addDigest(directory.GetRootDirectoryDigest()); directory.GetTreeDigest() == nil && directory.GetRootDirectoryDigest() == nil {
			err = NewInvalidError("the output directory %.200q has no digest", directory.GetPath())
		}
	}
	for _, digest := range slices.Concat(files.digests, trees.digests, directories.digests) {
		if err == nil {
			err = ValidateDigest(digest)
		}
	}
	return files, trees, directories, err
}

// WriteActionResult replaces the result of an action. It first stores the blobs that result has inline.
func (c *Cache) WriteActionResult(hash string, result *remote.ActionResult) (encoded []byte, tag object.ETag, err error) {
	size := proto.Size(result)
	if size > MaxMessageBytes {
		return nil, tag, NewInvalidError("the ActionResult has %d bytes; the limit is %d", size, MaxMessageBytes)
	}
	if _, _, _, err := collectDigests(result); err != nil {
		return nil, tag, err
	}
	if err := c.writeInlineBlobs(result); err != nil {
		return nil, tag, err
	}
	if err := c.request.Memory.Grow(int64(size)); err != nil {
		return nil, tag, err
	}
	if encoded, err = proto.Marshal(result); err != nil {
		return nil, tag, NewInvalidError("encode the ActionResult: %v", err)
	}
	body := new(bufferedBody)
	body.setData(encoded)
	puts := []api.Put{{PutInput: newPutInput(c.GetActionName(hash), body, int64(len(encoded)))}}
	c.request.PutObjects(puts)
	return encoded, puts[0].Result.ETag, puts[0].Err
}

func (c *Cache) writeInlineBlobs(result *remote.ActionResult) error {
	blobs := []Blob{{Digest: result.GetStdoutDigest(), Data: result.GetStdoutRaw()}, {Digest: result.GetStderrDigest(), Data: result.GetStderrRaw()}}
	for _, file := range result.GetOutputFiles() {
		if len(file.GetContents()) > 0 {
			blobs = append(blobs, Blob{Digest: file.GetDigest(), Data: file.GetContents()})
		}
	}
	blobs = slices.DeleteFunc(blobs, func(blob Blob) bool { return blob.Digest == nil || len(blob.Data) == 0 })
	err := c.WriteBlobs(blobs)
	for index := 0; err == nil && index < len(blobs); index++ {
		err = blobs[index].Err
	}
	return err
}
