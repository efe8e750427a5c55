package http1

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http/httputil"
)

// maxChunkedReadBytes keeps one read well within StallTimeout at MinBytesPerSecond. The decoder may return only once it has filled its destination.
const maxChunkedReadBytes = 32 << 10

// Body reads one request's body, and nothing that follows it.
type Body struct {
	input *Input
	// chunks is set for a chunked body, and remainingBytes for any other.
	chunks         io.Reader
	remainingBytes int64
	checkTrailer   func(line []byte) error
	// err is permanent, so that nothing is read after a framing error or the end.
	err error
}

// Reset starts a body, as Connection.OpenBody describes.
func (b *Body) Reset(input *Input, contentLength int64, checkTrailer func(line []byte) error) {
	*b = Body{input: input, remainingBytes: contentLength, checkTrailer: checkTrailer}
	if contentLength < 0 {
		b.chunks = httputil.NewChunkedReader(input.AcquireReader())
	}
}

// HasBufferedBytes reports whether the next Read is certain not to wait.
func (b *Body) HasBufferedBytes() bool {
	return b.chunks == nil && b.input.reader != nil && b.input.reader.Buffered() > 0
}

// HoldsReadBuffer is Connection.HoldsReadBuffer.
func (b *Body) HoldsReadBuffer() bool { return b.input.reader != nil }

// isFinished is true if the request has no body, or all of it has been read.
func (b *Body) isFinished() bool { return b.input == nil || errors.Is(b.err, io.EOF) }

func (b *Body) Read(data []byte) (count int, err error) {
	switch {
	case b.err != nil:
	case b.chunks != nil:
		if count, b.err = b.chunks.Read(data[:min(len(data), maxChunkedReadBytes)]); errors.Is(b.err, io.EOF) {
			b.err = skipTrailers(b.input.AcquireReader(), b.checkTrailer)
		}
	default:
		count, b.err = b.input.Read(data[:min(int64(len(data)), b.remainingBytes)])
		if b.remainingBytes -= int64(count); b.remainingBytes == 0 {
			b.err = io.EOF
		} else if errors.Is(b.err, io.EOF) {
			b.err = io.ErrUnexpectedEOF
		}
	}
	return count, b.err
}

// skipTrailers returns io.EOF once it has consumed the empty line that ends a chunked body.
func skipTrailers(reader *bufio.Reader, checkTrailer func(line []byte) error) error {
	for range MaxHeaderCount {
		switch line, err := reader.ReadSlice('\n'); {
		case errors.Is(err, io.EOF):
			return io.ErrUnexpectedEOF
		case err != nil:
			return err
		case !bytes.HasSuffix(line, []byte("\r\n")):
			return ErrMalformed
		case len(line) == len("\r\n"):
			return io.EOF
		default:
			if err := checkTrailer(line); err != nil {
				return err
			}
		}
	}
	return ErrMalformed
}
