package extent

import (
	"fmt"
	"io"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

// chunkWrite is one append of a large body.
type chunkWrite struct {
	piece object.Piece
	err   error
	done  sched.Signal
}

// GetStreamingVolumes returns, sorted and without duplicates, the volumes that may hold bytes of a large Write that has not returned.
func (c *Client) GetStreamingVolumes() []clustermap.VolumeID {
	var volumes []clustermap.VolumeID
	c.mutex.Lock()
	for _, reserved := range c.reservations {
		volumes = append(volumes, reserved.volumes...)
	}
	c.mutex.Unlock()
	slices.Sort(volumes)
	return slices.Compact(volumes)
}

// writeStream stores a large body as pipelined chunks, and merges adjacent chunks into pieces.
func (c *Client) writeStream(body io.Reader, size int64, class clustermap.VolumeClass) ([]object.Piece, error) {
	var pieces []object.Piece
	var inFlight []*chunkWrite
	reserved := &reservation{unplacedCount: record.GetCount(size)}
	c.mutex.Lock()
	c.reservations = append(c.reservations, reserved)
	c.mutex.Unlock()
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.reservations = slices.DeleteFunc(c.reservations, func(other *reservation) bool { return other == reserved })
	}()
	for remaining := size; remaining > 0 || len(inFlight) > 0; {
		if remaining > 0 && len(inFlight) < c.options.StreamDepth {
			length := min(remaining, chunkPayloadBytes)
			remaining -= length
			chunk, err := c.startChunk(body, int(length), remaining == 0, class, reserved)
			if err != nil {
				return nil, err
			}
			inFlight = append(inFlight, chunk)
			continue
		}
		chunk := inFlight[0]
		inFlight = inFlight[1:]
		if chunk.done.Wait(sched.Forever); chunk.err != nil {
			return nil, chunk.err
		}
		pieces = appendPiece(pieces, chunk.piece)
	}
	return pieces, nil
}

func (c *Client) startChunk(body io.Reader, length int, isLast bool, class clustermap.VolumeClass, reserved *reservation) (*chunkWrite, error) {
	records, checksum, err := c.receiveChunk(body, length, isLast)
	if err != nil {
		return nil, err
	}
	if !c.streamWindow.Acquire(int64(length), c.options.OperationTimeout) {
		records.Release()
		c.streamMemory.Release(int64(length))
		return nil, fmt.Errorf("%w: StreamWindowBytes=%d", rpc.ErrOverloaded, c.options.StreamWindowBytes)
	}
	bodyCount := 0
	if isLast {
		bodyCount = 1
	}
	chunk := &chunkWrite{done: c.runtime.NewSignal()}
	c.startUpload(&upload{class: class, records: records, reservation: reserved, done: func(address record.Address, err error) {
		c.streamWindow.Release(int64(length))
		c.streamMemory.Release(int64(length))
		chunk.piece = object.Piece{Volume: address.Volume, Extent: address.Extent, Offset: address.Index * record.PayloadSize, Length: int64(length), Checksum: checksum}
		chunk.err = err
		chunk.done.Notify()
	}}, bodyCount, length)
	return chunk, nil
}

// receiveChunk reads length bytes of body, and then acquires as many from c.streamMemory.
// It returns their records, and the checksum of a piece that starts with them.
func (c *Client) receiveChunk(body io.Reader, length int, isLast bool) (records *buffer.Buffer, checksum uint32, err error) {
	var staged stagedBytes
	defer c.staging.release(&staged)
	if err = c.staging.fill(&staged, body, length); err == nil && isLast {
		err = readEnd(body, make([]byte, 1))
	}
	if err != nil {
		return nil, 0, err
	}
	if !c.streamMemory.Acquire(int64(length), c.options.AdmissionTimeout) {
		return nil, 0, fmt.Errorf("%w: MaxStreamedBytes=%d", rpc.ErrOverloaded, c.options.MaxStreamedBytes)
	}
	records = allocateRecords(length)
	for index, segment := range staged.segments {
		record.PutPayload(records.Bytes, index*segmentBytes, segment.Bytes)
	}
	prefix := staged.joinSegments(min(length, smallBodyBytes))
	defer prefix.Release()
	return records, envelope.ComputeChecksum(prefix.Bytes), nil
}

// appendPiece extends the last piece if next follows it. That piece ends with a
// full chunk, so its checksum does not cover next.
func appendPiece(pieces []object.Piece, next object.Piece) []object.Piece {
	if len(pieces) > 0 {
		if last := &pieces[len(pieces)-1]; last.Volume == next.Volume && last.Extent == next.Extent && last.Offset+last.Length == next.Offset {
			last.Length += next.Length
			return pieces
		}
	}
	return append(pieces, next)
}
