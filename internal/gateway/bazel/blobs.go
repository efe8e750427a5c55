package bazel

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"tenure/internal/gateway/api"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
)

// ReaderBytes is what the store holds for the read of a large blob, apart from its bounded read-ahead.
const ReaderBytes = 1 << 20

// Blob is one entry of a batch. An entry whose Err is already set is skipped.
type Blob struct {
	Digest *remote.Digest
	Data   []byte
	// ETag is that of the version that was read or written.
	ETag object.ETag
	Err  error
}

// selectBlobs validates the digests, and returns the blobs that need the store.
func selectBlobs(blobs []Blob) (selected []*Blob) {
	selected = make([]*Blob, 0, len(blobs))
	for index := range blobs {
		blob := &blobs[index]
		if blob.Err == nil {
			blob.Err = ValidateDigest(blob.Digest)
		}
		if blob.Err == nil && (blob.Digest.GetSizeBytes() > 0 || len(blob.Data) > 0) {
			selected = append(selected, blob)
		}
	}
	return selected
}

// ReadBlobs sets the Data or the Err of each of blobs. The data stays charged to the request's memory, and is valid until ReleaseData.
func (c *Cache) ReadBlobs(blobs []Blob) error { return c.readBlobs(blobs, false) }

// readBlobs gives object.ErrNoSuchKey to a blob that decidePresence finds missing, if requiresPresence is set.
func (c *Cache) readBlobs(blobs []Blob, requiresPresence bool) error {
	for chunk := range slices.Chunk(selectBlobs(blobs), api.MaxBatchCount) {
		lookups, err := c.lookUpBlobs(len(chunk), func(index int) *remote.Digest { return chunk[index].Digest })
		if err != nil {
			return err
		}
		var byteCount int64
		found, downloads := make([]*Blob, 0, len(chunk)), make([]api.Download, 0, len(chunk))
		for index, blob := range chunk {
			if lookup := &lookups[index]; lookup.Err != nil {
				blob.Err = lookup.Err
			} else if requiresPresence && c.decidePresence(lookup) == blobMissing {
				blob.Err = object.ErrNoSuchKey
			} else {
				found, downloads = append(found, blob), append(downloads, api.Download{Name: lookup.Name, Version: lookup.Version})
				byteCount += lookup.Version.Size
			}
		}
		if err := c.downloadVersions(downloads, byteCount); err != nil {
			return err
		}
		for index, blob := range found {
			if download := &downloads[index]; download.Err == nil {
				blob.Data, blob.ETag = download.Data, download.Version.ETag
			} else {
				blob.Err = convertSuperseded(download.Err)
			}
		}
	}
	return nil
}

// downloadVersions reads whole versions, which have byteCount bytes together.
func (c *Cache) downloadVersions(downloads []api.Download, byteCount int64) error {
	if len(downloads) == 0 {
		return nil
	}
	readerBytes := min(byteCount, int64(len(downloads))*ReaderBytes)
	if err := c.request.Memory.Grow(int64(buffer.GetCapacity(int(byteCount))) + readerBytes); err != nil {
		return err
	}
	defer c.request.Memory.ReleaseMemory(readerBytes)
	storage := buffer.Allocate(int(byteCount))
	data := storage.Bytes
	c.buffers = append(c.buffers, storage)
	for index := range downloads {
		size := downloads[index].Version.Size
		downloads[index].Data, data = data[:size:size], data[size:]
	}
	c.request.DownloadObjects(downloads)
	return nil
}

// ReleaseData recycles the Data of all earlier calls of ReadBlobs. Without it, that is garbage.
func (c *Cache) ReleaseData() {
	for _, storage := range c.buffers {
		storage.Release()
	}
	c.buffers = nil
}

// convertSuperseded takes the error of a blob's download. A blob never changes, so one that is superseded has been removed.
func convertSuperseded(err error) error {
	if errors.Is(err, object.ErrSuperseded) {
		return object.ErrNoSuchKey
	}
	return err
}

// OpenBlob returns length bytes from offset of a blob that is not empty. If length is 0, it only looks the blob up. The caller charges the reader's memory.
func (c *Cache) OpenBlob(digest *remote.Digest, offset, length int64) (io.ReadCloser, object.ETag, error) {
	lookups, err := c.lookUpBlobs(1, func(int) *remote.Digest { return digest })
	if err != nil {
		return nil, object.ETag{}, err
	} else if lookups[0].Err != nil {
		return nil, object.ETag{}, lookups[0].Err
	}
	version := lookups[0].Version
	if length == 0 {
		return io.NopCloser(strings.NewReader("")), version.ETag, nil
	}
	content, err := c.request.DownloadObject(lookups[0].Name, version, offset, length)
	return content, version.ETag, convertSuperseded(err)
}

// WriteBlobs stores each of blobs whose Data has its Digest, or sets its Err.
func (c *Cache) WriteBlobs(blobs []Blob) error {
	selected := selectBlobs(blobs)
	byteCount := int64(min(len(selected), api.MaxBatchCount)) * api.BatchEntryBytes
	if err := c.request.Memory.Grow(byteCount); err != nil {
		return err
	}
	defer c.request.Memory.ReleaseMemory(byteCount)
	for chunk := range slices.Chunk(selected, api.MaxBatchCount) {
		c.writeChunk(chunk)
	}
	return nil
}

// putStorage is the memory of one writeChunk, which would otherwise be a third of a small blob's garbage.
type putStorage struct {
	bodies []bufferedBody
	puts   []api.Put
}

var putStoragePool = sync.Pool{New: func() any { return new(putStorage) }}

// writeChunk overwrites the elements of chunk.
func (c *Cache) writeChunk(chunk []*Blob) {
	storage := putStoragePool.Get().(*putStorage)
	bodies, puts, verified := slices.Grow(storage.bodies, len(chunk))[:len(chunk)], slices.Grow(storage.puts, len(chunk)), chunk[:0]
	for index, blob := range chunk {
		body := &bodies[index]
		body.setData(blob.Data)
		if blob.Err = body.checkDigest(blob.Digest, int64(len(blob.Data))); blob.Err == nil {
			puts = append(puts, api.Put{PutInput: newPutInput(c.GetBlobName(blob.Digest.GetHash()), body, blob.Digest.GetSizeBytes())})
			verified = append(verified, blob)
		}
	}
	c.request.PutObjects(puts)
	for index, blob := range verified {
		blob.ETag, blob.Err = puts[index].Result.ETag, puts[index].Err
	}
	clear(bodies)
	clear(puts)
	storage.bodies, storage.puts = bodies[:0], puts[:0]
	putStoragePool.Put(storage)
}

// WriteStream stores the bytes of source, if they have digest. It reads at most one byte beyond that size.
func (c *Cache) WriteStream(digest *remote.Digest, source io.Reader) (object.ETag, error) {
	body := newStreamedBody(digest, source)
	result, err := c.request.PutObject(new(newPutInput(c.GetBlobName(digest.GetHash()), body, digest.GetSizeBytes())))
	if body.err != nil && !errors.Is(body.err, io.EOF) {
		err = body.err
	}
	return result.ETag, err
}

func newPutInput(name object.Name, body object.Body, size int64) object.PutInput {
	return object.PutInput{Write: object.Write{Name: name}, Body: body, Size: size, HasOpaqueETag: true}
}
