package reapi

import (
	"bufio"
	"errors"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tenure/internal/gateway/bazel"
)

const (
	// A stream's frames may have a window of minWindowBytes (RFC 8878, 3.1.1.1.2), or else that of its first. maxWindowBytes is that of zstd --long.
	minWindowBytes = 8 << 20
	maxWindowBytes = 128 << 20
	// decoderBytes is a decoder's memory beside its window.
	decoderBytes = 2 << 20
)

// The coders of whole buffers are shared, and have one state for each processor. These options are valid, so neither constructor fails.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(maxWindowBytes))
		return decoder
	})
)

// getCompressedLimit returns the most compressed bytes that an upload of size may have. Empty frames could otherwise keep a decoder busy for ever.
func getCompressedLimit(size int64) int64 { return 2*size + 64<<10 }

// decompressBuffer decodes at most size bytes, which the caller has charged.
func decompressBuffer(compressed []byte, size int64) ([]byte, error) {
	data, err := getDecoder().DecodeAll(compressed, make([]byte, 0, size))
	if err != nil {
		return nil, bazel.NewInvalidError("the data is not zstd of the digest's %d bytes: %v", size, err)
	}
	return data, nil
}

// decompressingReader reports an error of the compressed data as bazel.ErrInvalid.
type decompressingReader struct {
	*zstd.Decoder
	source *uploadReader
}

// openDecompressor reserves the memory of the decoder and of source, whose blob has size bytes. The caller must close it, and limit what it reads.
func openDecompressor(source *uploadReader, size int64) (*decompressingReader, error) {
	input := bufio.NewReader(source)
	start, _ := input.Peek(zstd.HeaderMaxSize)
	var header zstd.Header
	_ = header.Decode(start) // The decoder reports a wrong header, and an error of source.
	windowBytes := max(header.WindowSize, minWindowBytes)
	if header.SingleSegment {
		windowBytes = max(header.FrameContentSize, minWindowBytes)
	}
	if windowBytes > maxWindowBytes {
		return nil, bazel.NewInvalidError("the zstd frame needs a window of %d bytes; the limit is %d", windowBytes, maxWindowBytes)
	}
	if err := source.reserveMemory(size, int64(windowBytes)+decoderBytes, 0); err != nil {
		return nil, err
	}
	decoder, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxWindow(windowBytes))
	return &decompressingReader{decoder, source}, err
}

func (r *decompressingReader) Read(data []byte) (int, error) {
	count, err := r.Decoder.Read(data)
	switch sourceErr := r.source.err; {
	case err == nil:
	case sourceErr != nil && !errors.Is(sourceErr, io.EOF):
		err = sourceErr
	case !errors.Is(err, io.EOF):
		err = bazel.NewInvalidError("the data is not valid zstd: %v", err)
	}
	return count, err
}
