package s3

import (
	"errors"
	"io"
	"os"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/http1"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
)

const (
	// smallBodyBytes is the largest declared size of a body that is received whole before the store is called.
	smallBodyBytes = admission.SmallBodyBytes
	// maxSmallEncodedBytes limits such a body with its framing. It admits unsigned chunks of one byte.
	maxSmallEncodedBytes = 8 * smallBodyBytes
	// The buffer of a received body starts at this size at most, and grows by this factor when
	// it is full. So a slow client holds little memory for the bytes that it has yet to send.
	initialReceiveBytes = 32 << 10
	receiveGrowthFactor = 4
	// firstBufferBytes is what the store, or readDocument, fills from a body before it charges any memory.
	firstBufferBytes = 32 << 10
)

// receivedBody is the start of a request's body, which has been neither decoded nor hashed.
type receivedBody struct {
	// data is nil once all of its bytes are consumed. Its capacity is charged to the request's memory.
	data   *buffer.Buffer
	offset int
}

// receiveBody receives the whole body if it is small, and sets the size of one that declares none, if necessary to object.UnknownSize.
// So a slow client holds nothing in the store, and a request that the store refuses costs no hashing.
// It returns tooLarge if the size exceeds maxBytes.
func (r *request) receiveBody(body *payload, maxBytes int64, tooLarge error) error {
	switch {
	case !r.hasFraming():
		return errMissingLength
	case body.size > maxBytes:
		return tooLarge
	case body.size > smallBodyBytes:
		if err := r.api.Memory.Grow(firstBufferBytes); err != nil {
			return err
		}
	}
	if err := r.sendContinue(); err != nil {
		return err
	}
	switch {
	case body.size >= minPipelinedBytes:
		body.startPipeline()
		return nil
	case body.size > smallBodyBytes:
		return nil
	case body.size >= 0:
		return r.receiveSmallBody(body.size)
	}
	if err := r.receiveBytes(int(min(maxBytes, smallBodyBytes)) + 1); err != nil {
		return err
	}
	if body.size = int64(len(r.received.data.GetBytes())); body.size > maxBytes {
		return tooLarge
	} else if body.size > smallBodyBytes {
		body.size = object.UnknownSize
		body.startPipeline()
	}
	return nil
}

// receiveSmallBody receives all of a body that has size bytes after decoding, however long its aws-chunked framing is.
func (r *request) receiveSmallBody(size int64) error {
	expectedBytes := r.contentLength
	if expectedBytes < 0 {
		expectedBytes = size + size/8 + chunkBufferBytes
	}
	err := r.receiveBytes(int(min(expectedBytes, maxSmallEncodedBytes)))
	if err == nil && r.contentLength < 0 {
		err = r.receiveBytes(maxSmallEncodedBytes)
	}
	if err == nil && r.body != nil && len(r.received.data.GetBytes()) == maxSmallEncodedBytes {
		return newRequestError("A body with an x-amz-decoded-content-length of %d must have less than %d bytes with its framing.", size, maxSmallEncodedBytes)
	}
	return err
}

// receiveBytes reads into r.received until it has byteCount bytes, or the body ends.
func (r *request) receiveBytes(byteCount int) error {
	for filled := len(r.received.data.GetBytes()); r.body != nil && filled < byteCount; {
		if filled == cap(r.received.data.GetBytes()) {
			if err := r.growReceived(min(byteCount, max(initialReceiveBytes, filled*receiveGrowthFactor))); err != nil {
				return err
			}
		}
		data := r.received.data
		count, err := r.readConnection(data.Bytes[filled:min(byteCount, cap(data.Bytes))])
		filled += count
		if data.Bytes = data.Bytes[:filled]; err != nil && !errors.Is(err, io.EOF) {
			r.payload.err = err
			return err
		}
	}
	return nil
}

func (r *request) growReceived(size int) error {
	if err := r.api.Memory.Grow(int64(buffer.GetCapacity(size))); err != nil {
		return err
	}
	grown := buffer.Allocate(size)
	grown.Bytes = append(grown.Bytes[:0], r.received.data.GetBytes()...)
	r.releaseReceived()
	r.received.data = grown
	return nil
}

func (r *request) releaseReceived() {
	r.api.Memory.ReleaseMemory(int64(cap(r.received.data.GetBytes())))
	r.received.data.Release()
	r.received = receivedBody{}
}

// readConnection reads the next bytes of the body under the http1.TransferTimer's deadlines. It clears r.body at the end.
func (r *request) readConnection(data []byte) (int, error) {
	if r.body == nil {
		return 0, io.EOF
	}
	framed, isFramed := r.body.(*http1.Body)
	mayWait := !isFramed || !framed.HasBufferedBytes()
	if mayWait && r.timer.BeginRead() != nil {
		return 0, errIncompleteBody
	}
	count, err := r.body.Read(data)
	if mayWait {
		r.timer.EndTransfer(count)
	}
	if r.holdsReadBuffer && !framed.HoldsReadBuffer() {
		r.holdsReadBuffer = false
		r.api.Memory.ReleaseMemory(http1.ReadBufferBytes)
	}
	switch r.isBodyBroken = err != nil && !errors.Is(err, io.EOF); {
	case err == nil:
		return count, nil
	case errors.Is(err, io.EOF):
		r.body = nil
		return count, io.EOF
	case errors.Is(err, os.ErrDeadlineExceeded):
		return count, errRequestTimeout
	case errors.Is(err, errHTTPTrailer):
		return count, err
	}
	return count, errIncompleteBody
}

// wireReader reads a request's undecoded body: first the bytes that were received, and then the connection.
type wireReader request

func (w *wireReader) Read(data []byte) (int, error) {
	r := (*request)(w)
	remaining := r.received.data.GetBytes()[r.received.offset:]
	if len(remaining) == 0 {
		return r.readConnection(data)
	}
	count := copy(data, remaining)
	if r.received.offset += count; count == len(remaining) {
		r.releaseReceived()
	}
	return count, nil
}
