package extent

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

// Write reads body, which must hold exactly size bytes unless that is object.UnknownSize, to io.EOF. It returns
// once every replica of a volume has synced each byte (P1). An empty body has no
// pieces. An error of body is returned wrapped. After object.ErrInsufficientStorage, any part of body may be unread.
// If a large body is a flow.TransferLimiter, each of its chunks is a step, and flow.ErrRefused means that a storage server has refused the first.
func (c *Client) Write(body io.Reader, size int64, class clustermap.VolumeClass) ([]object.Piece, error) {
	return c.WriteWithDeadline(body, size, class, sched.Forever)
}

// WriteWithDeadline is Write, but returns object.ErrUnavailable for a small body that is not stored by deadline. A large body ignores deadline.
func (c *Client) WriteWithDeadline(body io.Reader, size int64, class clustermap.VolumeClass, deadline time.Duration) ([]object.Piece, error) {
	switch {
	case size < 0 || int(class) >= classCount:
		return nil, fmt.Errorf("write a body: size=%d or class=%d is out of range", size, class)
	case size == 0:
		return nil, readEnd(body, make([]byte, 1))
	case c.appender.isStorageFull():
		return nil, object.ErrInsufficientStorage
	case size > smallBodyBytes:
		return c.streams.writeStream(body, size, class)
	}
	return c.writeSmallBody(body, int(size), class, deadline)
}

// bufferedBody is a body that may already be in memory.
type bufferedBody interface {
	// ReadBuffered returns all bytes, verified as at io.EOF and valid until Write returns. If it returns nil and no error, Read must be used.
	ReadBuffered() ([]byte, error)
}

// isSuperseded reports whether body says that the write which replaces it has arrived. Thousands of those a second would flush the cache.
func isSuperseded(body io.Reader) bool {
	pipelined, isPipelined := body.(interface{ HasSuccessor() bool })
	return isPipelined && pipelined.HasSuccessor()
}

// writeSmallBody holds memory while it reads body, so its caller must not pass a client's connection.
func (c *Client) writeSmallBody(body io.Reader, size int, class clustermap.VolumeClass, deadline time.Duration) (pieces []object.Piece, err error) {
	// The body's own buffer, and its share of the batch's, whose capacity is less than twice its size.
	weight := int64(buffer.GetCapacity(size) + 2*(size+record.Size))
	if !c.memory.batched.Acquire(weight, min(c.options.OperationTimeout, max(deadline-c.runtime.Now(), 0))) {
		return nil, fmt.Errorf("%w: small bodies fill their share of MemoryBytes=%d", rpc.ErrOverloaded, c.options.MemoryBytes)
	}
	defer c.memory.batched.Release(weight)
	write, isAbandoned := c.writePool.Get().(*batchedWrite), false
	defer func() {
		if write.data = nil; !isAbandoned {
			c.writePool.Put(write)
		}
	}()
	if buffered, isBuffered := body.(bufferedBody); isBuffered {
		if write.data, err = buffered.ReadBuffered(); err != nil {
			return nil, fmt.Errorf("read the body: %w", err)
		} else if write.data != nil && len(write.data) != size {
			return nil, fmt.Errorf("read the body: it has %d bytes, and declares size=%d", len(write.data), size)
		}
	}
	if write.data == nil {
		received := buffer.Allocate(size)
		defer received.Release()
		if _, err = readFull(body, received.Bytes); err == nil {
			err = readEnd(body, write.scratch[:])
		}
		if write.data = received.Bytes; err != nil {
			return nil, err
		}
	}
	piece := object.Piece{Length: int64(size), Checksum: envelope.ComputeChecksum(write.data)}
	write.loopIndex = c.runtime.GetLoopIndex()
	if isAbandoned = !c.batchers[class].storeWrite(write, deadline); isAbandoned {
		return nil, fmt.Errorf("%w: no volume stored the body before the request's deadline", object.ErrUnavailable)
	}
	if write.err != nil {
		return nil, write.err
	}
	piece.Volume, piece.Extent, piece.Offset = write.address.Volume, write.address.Extent, write.address.Index*record.PayloadSize+int64(write.offset)
	if class.GetLifetimeClass() == clustermap.ClassVolatile && c.cache.isCacheable(piece) && !isSuperseded(body) { // The next writer of a replaced key reads it first.
		c.cache.addBody(piece, bytes.Clone(write.data))
	}
	return []object.Piece{piece}, nil
}

// errShortBody means that a body has ended before the requested bytes.
var errShortBody = fmt.Errorf("read the body: %w", io.ErrUnexpectedEOF)

// readFull differs from io.ReadFull in keeping an error that arrives with the last bytes. It returns errShortBody only after io.EOF.
func readFull(body io.Reader, data []byte) (filled int, err error) {
	for filled < len(data) {
		count, err := body.Read(data[filled:])
		if filled += count; errors.Is(err, io.EOF) && filled < len(data) {
			return filled, errShortBody
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return filled, fmt.Errorf("read the body: %w", err)
		}
	}
	return filled, nil
}

// readEnd returns nil if body is at io.EOF, which is when a request body has verified its digests.
func readEnd(body io.Reader, scratch []byte) error {
	count, err := io.ReadAtLeast(body, scratch, 1)
	switch {
	case count > 0:
		return errors.New("read the body: it is longer than its declared size")
	case errors.Is(err, io.EOF):
		return nil
	}
	return fmt.Errorf("read the body: %w", err)
}
