package extent

import (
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
)

// Write reads body, which must hold exactly size bytes unless that is object.UnknownSize, to io.EOF. It returns
// once every replica of a volume has synced each byte (P1). An empty body has no
// pieces. An error of body is returned wrapped. After object.ErrInsufficientStorage, any part of body may be unread.
// If a large body is a flow.TransferLimiter, each of its chunks is a step, and flow.ErrRefused means that a storage server has refused the first.
func (c *Client) Write(body io.Reader, size int64, class clustermap.VolumeClass) ([]object.Piece, error) {
	if size > smallBodyBytes {
		if err := c.checkWrite(size, class); err != nil {
			return nil, err
		}
		return c.streams.writeStream(body, size, class)
	}
	piece, err := sched.WaitForResult(c.runtime, func(receiver sched.Receiver[object.Piece]) { c.StartWrite(body, size, class, sched.Forever, receiver) })
	if piece.Length == 0 {
		return nil, err
	}
	return []object.Piece{piece}, nil
}

func (c *Client) checkWrite(size int64, class clustermap.VolumeClass) error {
	switch {
	case size < 0 || int(class) >= classCount:
		return fmt.Errorf("write a body: size=%d or class=%d is out of range", size, class)
	case size > 0 && c.appender.isStorageFull():
		return object.ErrInsufficientStorage
	}
	return nil
}

// StartWrite is Write for a body of at most 256 KiB, and returns once that has joined a batch. receiver gets the zero Piece for an empty body, and
// object.ErrUnavailable for one that is not stored by deadline. The call holds memory while it reads body, which must not be a client's connection.
func (c *Client) StartWrite(body io.Reader, size int64, class clustermap.VolumeClass, deadline time.Duration, receiver sched.Receiver[object.Piece]) {
	write, err := batchedWrite{body: body, deadline: deadline, receiver: receiver}, c.checkWrite(size, class)
	switch {
	case err != nil:
	case size > smallBodyBytes:
		err = fmt.Errorf("write a body in a batch: size=%d exceeds %d", size, smallBodyBytes)
	case size == 0:
		err = readEnd(body, make([]byte, 1))
	default:
		if err = c.loadBody(&write, int(size)); err == nil {
			c.batchers[class].addWrite(&write)
			return
		}
	}
	receiver.HandleResult(object.Piece{}, err)
}

// bufferedBody is a body that may already be in memory.
type bufferedBody interface {
	// ReadBuffered returns all bytes, which are valid until the write has its result. If it returns nil and no error, Read must be used.
	ReadBuffered() ([]byte, error)
	// VerifyBuffered returns the error that Read would have in place of io.EOF. It follows the append, and nobody gets a pointer to bytes that fail it.
	VerifyBuffered() error
}

// loadBody reserves the memory of write, and sets its data and its checksum.
func (c *Client) loadBody(write *batchedWrite, size int) error {
	weight, memory := getBatchedWeight(size), c.memory.batched
	if !memory.Acquire(weight, 0) && !memory.Acquire(weight, min(c.options.OperationTimeout, write.deadline-c.runtime.Now())) {
		return fmt.Errorf("%w: small bodies fill their share of MemoryBytes=%d", rpc.ErrOverloaded, c.options.MemoryBytes)
	}
	if err := write.readBody(size); err != nil {
		write.received.Release()
		memory.Release(weight)
		return err
	}
	write.checksum = envelope.ComputeChecksum(write.data)
	return nil
}

func (w *batchedWrite) readBody(size int) (err error) {
	if buffered, isBuffered := w.body.(bufferedBody); isBuffered {
		switch w.data, err = buffered.ReadBuffered(); {
		case err != nil:
			return fmt.Errorf("read the body: %w", err)
		case len(w.data) == size:
			return nil
		case w.data != nil:
			return fmt.Errorf("read the body: it has %d bytes, and declares size=%d", len(w.data), size)
		}
	}
	w.received = buffer.Allocate(size)
	w.data = w.received.Bytes
	if _, err = readFull(w.body, w.data); err != nil {
		return err
	}
	return readEnd(w.body, make([]byte, 1))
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
