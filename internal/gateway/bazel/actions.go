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
	encoded, err := downloads[0].Data, downloads[0].Err
	result := new(remote.ActionResult)
	if err == nil {
		err = DecodeMessage(&c.request.Memory, encoded, result)
	}
	if err == nil {
		err = c.requireNamedBlobs(result)
	}
	if errors.Is(err, ErrInvalid) || errors.Is(err, object.ErrDataLost) {
		return nil, object.ErrNoSuchKey
	} else if err != nil || !removeInlineBlobs(result) {
		return encoded, err
	}
	return proto.MarshalOptions{}.MarshalAppend(encoded[:0], result)
}

// removeInlineBlobs removes the contents that result also names by a digest, and reports whether it had any. They could exceed a client's limit.
func removeInlineBlobs(result *remote.ActionResult) (hasRemoved bool) {
	removeContents := func(digest *remote.Digest, contents *[]byte) {
		if digest != nil && len(*contents) > 0 {
			*contents, hasRemoved = nil, true
		}
	}
	removeContents(result.GetStdoutDigest(), &result.StdoutRaw)
	removeContents(result.GetStderrDigest(), &result.StderrRaw)
	for _, file := range result.GetOutputFiles() {
		removeContents(file.GetDigest(), &file.Contents)
	}
	return hasRemoved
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

// WriteActionResult replaces the result of an action. It first moves the blobs that result has inline to their own keys.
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
	removeInlineBlobs(result)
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
