package extent

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

// Write reads body, which must hold exactly size bytes, to io.EOF. It returns
// once two storage servers have synced each byte (P1). An empty body has no
// pieces. An error of body is returned wrapped. After object.ErrInsufficientStorage, any part of body may be unread.
func (c *Client) Write(body io.Reader, size int64, class clustermap.VolumeClass) ([]object.Piece, error) {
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
	write := c.writePool.Get().(*batchedWrite)
	defer c.writePool.Put(write)
	weight := max(size, record.Size)
	data, err := c.receiveSmallBody(body, int(size), weight, write.scratch[:])
	if err != nil {
		return nil, err
	}
	defer c.batchMemory.Release(weight)
	piece := object.Piece{Length: size, Checksum: envelope.ComputeChecksum(data.Bytes)}
	var cached []byte
	if class == clustermap.ClassVolatile && c.cache.isCacheable(piece) { // The next writer of a replaced key reads it first.
		cached = bytes.Clone(data.Bytes)
	}
	c.batchers[c.runtime.GetLoopIndex()][class].addWrite(write, data.Bytes)
	data.Release()
	if write.done.Wait(sched.Forever); write.err != nil {
		return nil, write.err
	}
	piece.Volume, piece.Extent, piece.Offset = write.address.Volume, write.address.Extent, write.address.Index*record.PayloadSize+int64(write.offset)
	if cached != nil {
		c.cache.addBody(piece, cached)
	}
	return []object.Piece{piece}, nil
}

// receiveSmallBody reads all of body, and then acquires weight from c.batchMemory.
func (c *Client) receiveSmallBody(body io.Reader, size int, weight int64, scratch []byte) (data *buffer.Buffer, err error) {
	if size <= segmentBytes {
		data = buffer.Allocate(size)
		err = readFull(body, data.Bytes)
	} else {
		var staged stagedBytes
		defer c.staging.release(&staged)
		if err = c.staging.fill(&staged, body, size); err == nil {
			data = staged.joinSegments(size)
		}
	}
	if err == nil {
		err = readEnd(body, scratch)
	}
	if err == nil && !c.batchMemory.Acquire(weight, c.options.AdmissionTimeout) {
		err = fmt.Errorf("%w: MaxBatchedBytes=%d", rpc.ErrOverloaded, c.options.MaxBatchedBytes)
	}
	if err != nil {
		data.Release()
		return nil, err
	}
	return data, nil
}

// readFull differs from io.ReadFull in keeping an error that arrives with the last bytes.
func readFull(body io.Reader, data []byte) error {
	for len(data) > 0 {
		count, err := body.Read(data)
		if data = data[count:]; errors.Is(err, io.EOF) && len(data) > 0 {
			return fmt.Errorf("read the body: %w", io.ErrUnexpectedEOF)
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("read the body: %w", err)
		}
	}
	return nil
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
