package extent

import (
	"io"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/flow"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

// chunkWrite is one append of a large body.
type chunkWrite struct {
	piece object.Piece
	done  sched.Signal
	// mayBeRefused is set for a first chunk that waits for slots. No other follows it until it is stored.
	mayBeRefused bool
}

// waitForChunk returns nil once chunk is stored, or an error as soon as any chunk of the body has failed.
func (r *reservation) waitForChunk(chunk *chunkWrite) error {
	if r.awaitedChunk.Store(chunk); r.firstErr.Load() == nil {
		chunk.done.Wait(sched.Forever)
	}
	if err := r.firstErr.Load(); err != nil {
		return *err
	}
	return nil
}

// recordFailure ends waitForChunk with err. It must precede the notification of the failed chunk's own signal.
func (r *reservation) recordFailure(err error) {
	r.firstErr.CompareAndSwap(nil, &err)
	if awaited := r.awaitedChunk.Load(); awaited != nil {
		awaited.done.Notify()
	}
}

// streamWriter writes the bodies that are too large for a batch.
type streamWriter struct {
	runtime  sched.Runtime
	options  *Options
	appender *appender
	staging  stagingArea
	window   *sched.Semaphore
	// reservations has an element for each write that has not returned. appender.mutex guards it.
	reservations []*reservation
}

// GetStreamingVolumes returns, sorted and without duplicates, the volumes that may hold bytes of a large Write that has not returned.
func (c *Client) GetStreamingVolumes() []clustermap.VolumeID { return c.streams.listVolumes() }

func (w *streamWriter) listVolumes() []clustermap.VolumeID {
	var volumes []clustermap.VolumeID
	w.appender.mutex.Lock()
	for _, reserved := range w.reservations {
		volumes = append(volumes, reserved.volumes...)
	}
	w.appender.mutex.Unlock()
	slices.Sort(volumes)
	return slices.Compact(volumes)
}

// writeStream stores a large body as pipelined chunks, and merges adjacent chunks into pieces.
func (w *streamWriter) writeStream(body io.Reader, size int64, class clustermap.VolumeClass) ([]object.Piece, error) {
	var pieces []object.Piece
	var inFlight []*chunkWrite
	reserved := &reservation{unplacedCount: record.GetCount(size)}
	w.appender.mutex.Lock()
	w.reservations = append(w.reservations, reserved)
	w.appender.mutex.Unlock()
	defer func() {
		w.appender.mutex.Lock()
		defer w.appender.mutex.Unlock()
		w.reservations = slices.DeleteFunc(w.reservations, func(other *reservation) bool { return other == reserved })
	}()
	for remaining := size; remaining > 0 || len(inFlight) > 0; {
		if remaining > 0 && len(inFlight) < w.options.StreamDepth && reserved.firstErr.Load() == nil && (len(inFlight) == 0 || !inFlight[0].mayBeRefused) {
			length, isFirst := min(remaining, chunkPayloadBytes), remaining == size
			remaining -= length
			chunk, err := w.startChunk(body, int(length), isFirst, remaining == 0, class, reserved)
			if err != nil {
				return nil, err
			}
			inFlight = append(inFlight, chunk)
			continue
		}
		chunk := inFlight[0]
		inFlight = inFlight[1:]
		if err := reserved.waitForChunk(chunk); err != nil {
			return nil, err
		}
		pieces = appendPiece(pieces, chunk.piece)
	}
	return pieces, nil
}

func (w *streamWriter) startChunk(body io.Reader, length int, isFirst, isLast bool, class clustermap.VolumeClass, reserved *reservation) (*chunkWrite, error) {
	records, checksum, permit, err := w.receiveChunk(body, length, isLast)
	if err != nil {
		return nil, err
	}
	capacity := int64(cap(records.Bytes))
	bodyCount := 0
	if isLast {
		bodyCount = 1
	}
	chunk := &chunkWrite{done: w.runtime.NewSignal()}
	started := &upload{class: class, records: records, bodyCount: bodyCount, reservation: reserved, permit: permit, isFirst: isFirst}
	started.done = func(address record.Address, err error) {
		if w.window.Release(capacity); permit != nil {
			permit.QueueTime = started.slotWait
		}
		if permit.FinishStep(err); err != nil {
			reserved.recordFailure(err)
		}
		chunk.piece = object.Piece{Volume: address.Volume, Extent: address.Extent, Offset: address.Index * record.PayloadSize, Length: int64(length), Checksum: checksum}
		chunk.done.Notify()
	}
	w.appender.startUpload(started, length)
	chunk.mayBeRefused = isFirst && permit != nil && started.hasRequestedSlot.Load()
	return chunk, nil
}

// receiveChunk reads length bytes of body, and then acquires a permit, if body is a flow.TransferLimiter, and
// the capacity of their records from w.window. It returns their records, and the checksum of a piece that starts with them.
func (w *streamWriter) receiveChunk(body io.Reader, length int, isLast bool) (records *buffer.Buffer, checksum uint32, permit *flow.Permit, err error) {
	var staged stagedBytes
	defer w.staging.release(&staged)
	if err = w.staging.fill(&staged, body, length); err == nil && isLast {
		err = readEnd(body, make([]byte, 1))
	}
	waitStart := w.runtime.Now()
	if limiter, isLimited := body.(flow.TransferLimiter); isLimited && err == nil {
		permit, err = limiter.StartStep(length)
	}
	if err != nil {
		return nil, 0, nil, err
	}
	// Each chunk in the window ends within OperationTimeout of its last progress, and those that wait fail with it, so the wait needs no limit.
	capacity := int64(buffer.GetCapacity(int(record.GetCount(int64(length))) * record.Size))
	w.window.Acquire(capacity, sched.Forever)
	if err := w.appender.checkOutage(waitStart); err != nil {
		w.window.Release(capacity)
		permit.Suspend()
		return nil, 0, nil, err
	}
	records = allocateRecords(length)
	for index, segment := range staged.segments {
		record.PutPayload(records.Bytes, index*segmentBytes, segment.Bytes)
		if index < smallBodyBytes/segmentBytes {
			checksum = envelope.ExtendChecksum(checksum, segment.Bytes)
		}
	}
	return records, checksum, permit, nil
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
