package reapi

import (
	"cmp"
	"fmt"
	"io"

	"google.golang.org/genproto/googleapis/bytestream"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/bazel"
	"tenure/internal/platform/buffer"
)

// chunkBytes is the content of one response, and of one zstd frame. With its framing it fits a buffer of 512 KiB.
const chunkBytes = 508 << 10

func (c *call) readStream() error {
	request := new(bytestream.ReadRequest)
	if err := c.receiveRequest(request); err != nil {
		return err
	}
	name, err := c.openResource(request.GetResourceName(), false)
	if err != nil {
		return err
	}
	// The offset counts uncompressed bytes, also in a compressed stream.
	size, offset, limit := name.digest.GetSizeBytes(), request.GetReadOffset(), request.GetReadLimit()
	switch {
	case offset < 0 || offset > size:
		return fmt.Errorf("%w: read_offset=%d size=%d", errOutOfRange, offset, size)
	case limit < 0 || limit > 0 && name.isCompressed:
		return bazel.NewInvalidError("read_limit=%d is invalid: it cannot be negative, and must be 0 for a compressed blob", limit)
	}
	length := min(size-offset, cmp.Or(limit, size))
	if size <= admission.SmallBodyBytes && (length > 0 || size == 0) {
		return c.sendSmallBlob(name, offset, length)
	}
	return c.sendLargeBlob(name, offset, length)
}

func (c *call) sendSmallBlob(name resourceName, offset, length int64) error {
	blobs := []bazel.Blob{{Digest: name.digest}}
	if err := c.cache.ReadBlobs(blobs); err != nil || blobs[0].Err != nil {
		return cmp.Or(err, blobs[0].Err)
	}
	c.resource.tag = blobs[0].ETag
	return c.sendChunk(blobs[0].Data[offset:offset+length], name.isCompressed)
}

func (c *call) sendLargeBlob(name resourceName, offset, length int64) error {
	// The chunk and its compressed copy.
	if err := c.api.Memory.Grow(bazel.ReaderBytes + 2*chunkBytes); err != nil {
		return err
	}
	content, tag, err := c.cache.OpenBlob(name.digest, offset, length)
	if err != nil {
		return err
	}
	defer content.Close()
	if length == 0 {
		return c.sendChunk(nil, name.isCompressed)
	}
	chunk := buffer.Allocate(chunkBytes)
	defer chunk.Release()
	for c.resource.tag = tag; length > 0; length -= chunkBytes {
		data := chunk.Bytes[:min(length, chunkBytes)]
		if _, err := io.ReadFull(content, data); err != nil {
			return err
		}
		if err := c.sendChunk(data, name.isCompressed); err != nil {
			return err
		}
	}
	return nil
}

// sendChunk sends data as a zstd frame of its own, if isCompressed is set. So a stream keeps no encoder.
func (c *call) sendChunk(data []byte, isCompressed bool) error {
	c.resource.byteCount += int64(len(data))
	c.server.counters.SentBytes.Add(uint64(len(data)))
	if isCompressed {
		compressed := buffer.Allocate(getEncoder().MaxEncodedSize(len(data)))
		defer compressed.Release()
		data = getEncoder().EncodeAll(data, compressed.Bytes[:0])
	} else if len(data) == 0 {
		return nil
	}
	return c.sendMessage(&bytestream.ReadResponse{Data: data})
}
