package reapi

import (
	"cmp"
	"errors"
	"io"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/bytestream"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/bazel"
	"tenure/internal/object"
)

// uploadReader reads the data of a stream of WriteRequests, as the client sends it.
type uploadReader struct {
	call *call
	// resourceName is that of the first request.
	resourceName string
	// data is the unread part of the latest request, and isFinished its finish_write.
	data       []byte
	isFinished bool
	// receivedBytes counts the data of all requests, which must not exceed limitBytes.
	receivedBytes, limitBytes int64
	// isLongInput is set from the call's beginLongInput until its endLongInput.
	isLongInput bool
	// err is the sticky result of Read.
	err error
}

// receiveData takes the next request. An offset counts the bytes that were sent, also if they are compressed.
func (r *uploadReader) receiveData() error {
	encoded, err := r.call.receiveBytes()
	if errors.Is(err, io.EOF) {
		return bazel.NewInvalidError("the upload has ended without finish_write")
	} else if err != nil {
		return err
	}
	request, err := decodeWriteRequest(&r.call.api.Memory, encoded)
	if err != nil {
		return err
	}
	name := request.GetResourceName()
	if r.resourceName = cmp.Or(r.resourceName, name); name != "" && name != r.resourceName {
		return bazel.NewInvalidError("the resource name has changed during the upload")
	} else if request.GetWriteOffset() != r.receivedBytes {
		return bazel.NewInvalidError("write_offset is %d, expected %d; an upload cannot be resumed", request.GetWriteOffset(), r.receivedBytes)
	}
	r.data, r.isFinished, r.receivedBytes = request.GetData(), request.GetFinishWrite(), r.receivedBytes+int64(len(request.GetData()))
	if r.isFinished {
		r.endInput()
	}
	return nil
}

// reserveMemory reserves byteCount, and laterBytes for use after the last request. Until then, a long upload's frames use those, or more.
// expectedBytes estimates the data of all requests.
func (r *uploadReader) reserveMemory(expectedBytes, byteCount, laterBytes int64) (err error) {
	unreadBytes := min(expectedBytes-r.receivedBytes, streamWindowBytes)
	if r.isFinished {
		return r.call.api.Memory.Grow(byteCount + laterBytes)
	} else if unreadBytes <= maxShortInputBytes {
		return r.call.api.Memory.GrowAfterWait(byteCount + laterBytes)
	}
	err = r.call.beginLongInput(byteCount+max(0, laterBytes-max(0, unreadBytes-r.call.windowBytes)), unreadBytes)
	r.isLongInput = err == nil
	return err
}

// endInput may be repeated.
func (r *uploadReader) endInput() {
	if r.isLongInput {
		r.isLongInput = false
		r.call.endLongInput()
	}
}

func (r *uploadReader) checkLength() error {
	if r.receivedBytes > r.limitBytes {
		return bazel.NewInvalidError("the upload exceeds the %d bytes that its digest allows", r.limitBytes)
	}
	return nil
}

// fillData returns nil once r.data is not empty.
func (r *uploadReader) fillData() error {
	for r.err == nil {
		switch r.err = r.checkLength(); {
		case r.err != nil:
		case len(r.data) > 0:
			return nil
		case r.isFinished:
			r.err = io.EOF
		default:
			r.err = r.receiveData()
		}
	}
	return r.err
}

func (r *uploadReader) Read(destination []byte) (int, error) {
	if err := r.fillData(); err != nil {
		return 0, err
	}
	count := copy(destination, r.data)
	r.data = r.data[count:]
	return count, nil
}

// readAll returns the rest of the upload, which is valid until the call ends. It copies nothing if that is one request.
// It also reserves extraBytes, in the same step, so that no upload waits for memory while it holds its data.
func (r *uploadReader) readAll(expectedBytes, extraBytes int64) (data []byte, err error) {
	memory := &r.call.api.Memory
	if r.isFinished {
		return r.data, cmp.Or(r.checkLength(), memory.Grow(extraBytes))
	}
	capacity := min(expectedBytes+expectedBytes/128+512, r.limitBytes) // zstd adds less to data that it cannot compress.
	if err := r.reserveMemory(expectedBytes, capacity, extraBytes); err != nil {
		return nil, err
	}
	data = make([]byte, 0, capacity)
	for err = r.fillData(); err == nil; err = r.fillData() {
		if len(data)+len(r.data) > cap(data) {
			if err := memory.Grow(r.limitBytes); err != nil {
				return nil, err
			}
			data = append(make([]byte, 0, r.limitBytes), data...)
		}
		data, r.data = append(data, r.data...), nil
	}
	r.call.releaseReceived()
	if errors.Is(err, io.EOF) {
		return data, nil
	}
	return nil, err
}

func (c *call) writeStream() error {
	source := &uploadReader{call: c}
	defer source.endInput()
	if err := source.receiveData(); err != nil {
		return err
	}
	name, err := c.openResource(source.resourceName, true)
	if err != nil {
		return err
	}
	size := name.digest.GetSizeBytes()
	if err := c.api.Authorize(clustermap.PermitWrite, c.resource.name); err != nil {
		return err
	} else if size > object.MaxPutBytes {
		return bazel.NewInvalidError("the blob has %d bytes; the limit is %d", size, int64(object.MaxPutBytes))
	}
	// A duplicate is stored too, since no lookup shows that the stored copies are intact.
	if source.limitBytes = size; name.isCompressed {
		source.limitBytes = getCompressedLimit(size)
	}
	storeBlob := c.storeSmallBlob
	if size > admission.SmallBodyBytes {
		storeBlob = c.storeLargeBlob
	}
	if c.resource.tag, err = storeBlob(name, source); err != nil {
		return err
	}
	c.resource.byteCount = size
	c.server.counters.ReceivedBytes.Add(uint64(size))
	return c.sendMessage(&bytestream.WriteResponse{CommittedSize: source.receivedBytes})
}

// storeSmallBlob receives the whole blob first, since it then joins a batch on an event loop.
func (c *call) storeSmallBlob(name resourceName, source *uploadReader) (object.ETag, error) {
	size := name.digest.GetSizeBytes()
	var decompressedBytes int64
	if name.isCompressed {
		decompressedBytes = size
	}
	data, err := source.readAll(size, decompressedBytes)
	if err == nil && name.isCompressed {
		data, err = decompressBuffer(data, size)
	}
	blobs := []bazel.Blob{{Digest: name.digest, Data: data}}
	if err == nil {
		err = c.cache.WriteBlobs(blobs)
	}
	return blobs[0].ETag, cmp.Or(err, blobs[0].Err)
}

func (c *call) storeLargeBlob(name resourceName, source *uploadReader) (object.ETag, error) {
	size := name.digest.GetSizeBytes()
	if !name.isCompressed {
		if err := source.reserveMemory(size, 0, 0); err != nil {
			return object.ETag{}, err
		}
		return c.cache.WriteStream(name.digest, source)
	}
	decoder, err := openDecompressor(source, size)
	if err != nil {
		return object.ETag{}, err
	}
	defer decoder.Close()
	return c.cache.WriteStream(name.digest, decoder)
}

// queryWriteStatus reports no progress for an unfinished upload, so that its client starts again.
func (c *call) queryWriteStatus() error {
	request := new(bytestream.QueryWriteStatusRequest)
	if err := c.receiveRequest(request); err != nil {
		return err
	}
	name, err := c.openResource(request.GetResourceName(), true)
	if err != nil {
		return err
	}
	missing, err := c.cache.FindMissingBlobs([]*remote.Digest{name.digest})
	if err != nil {
		return err
	}
	response := new(bytestream.QueryWriteStatusResponse)
	if len(missing) == 0 {
		response.CommittedSize, response.Complete = name.digest.GetSizeBytes(), true
	}
	return c.sendMessage(response)
}
