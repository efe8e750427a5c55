package extent

import (
	"errors"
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
	// mayBeRefused is set for a first chunk that waits for permits. No other follows it until it is stored.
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

// chunkSource is a large body that is being cut into chunks.
type chunkSource struct {
	body io.Reader
	// size may be object.UnknownSize. offset is the count of bytes that have been read.
	size, offset int64
	// announcedCount is the sum of the results of announceRecords.
	announcedCount int64
	isFinished     bool
}

// announceRecords returns the number of further records for which the body needs addresses. For an unknown size it doubles
// their total when they run out, so a body has few pieces, and leaves at most as many addresses unused as it fills.
func (s *chunkSource) announceRecords() int64 {
	totalCount := s.announcedCount
	switch readCount := record.GetCount(s.offset); {
	case s.size != object.UnknownSize:
		totalCount = record.GetCount(s.size)
	case readCount > totalCount:
		totalCount = max(readCount, 2*totalCount)
	}
	addedCount := totalCount - s.announcedCount
	s.announcedCount = totalCount
	return addedCount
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
	source, reserved := &chunkSource{body: body, size: size}, &reservation{}
	w.appender.mutex.Lock()
	w.reservations = append(w.reservations, reserved)
	w.appender.mutex.Unlock()
	defer func() {
		w.appender.mutex.Lock()
		defer w.appender.mutex.Unlock()
		w.reservations = slices.DeleteFunc(w.reservations, func(other *reservation) bool { return other == reserved })
	}()
	for !source.isFinished || len(inFlight) > 0 {
		if !source.isFinished && len(inFlight) < w.options.StreamDepth && reserved.firstErr.Load() == nil && (len(inFlight) == 0 || !inFlight[0].mayBeRefused) {
			chunk, err := w.startChunk(source, class, reserved)
			if err != nil {
				return nil, err
			} else if chunk != nil {
				inFlight = append(inFlight, chunk)
			}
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

// startChunk returns nil and no error if a body of an unknown size has ended with the previous chunk.
func (w *streamWriter) startChunk(source *chunkSource, class clustermap.VolumeClass, reserved *reservation) (*chunkWrite, error) {
	offset := source.offset
	records, checksum, permit, err := w.receiveChunk(source)
	if err != nil {
		return nil, err
	}
	length, isFirst := int(source.offset-offset), offset == 0
	w.appender.mutex.Lock()
	if reserved.unplacedCount += source.announceRecords(); source.isFinished {
		w.appender.statistics.WriteCount++
	}
	w.appender.mutex.Unlock()
	if length == 0 {
		return nil, nil
	}
	capacity := int64(cap(records.Bytes))
	chunk := &chunkWrite{done: w.runtime.NewSignal()}
	started := &upload{class: class, records: records, reservation: reserved}
	started.gatePermit, started.mayBeRefused = permit, isFirst
	started.done = func(address record.Address, err error) {
		if w.window.Release(capacity); permit != nil {
			permit.QueueTime = started.permitWait
		}
		if permit.FinishStep(err); err != nil {
			reserved.recordFailure(err)
		}
		chunk.piece = object.Piece{Volume: address.Volume, Extent: address.Extent, Offset: address.Index * record.PayloadSize, Length: int64(length), Checksum: checksum}
		chunk.done.Notify()
	}
	usesPermits := w.appender.startUpload(started, length)
	chunk.mayBeRefused = isFirst && permit != nil && usesPermits
	return chunk, nil
}

// receiveChunk reads the next chunk of source, and then acquires a permit, if the body is a flow.TransferLimiter, and the capacity
// of its records from w.window. It returns its records, and the checksum of a piece that starts with them. An empty chunk has neither.
func (w *streamWriter) receiveChunk(source *chunkSource) (records *buffer.Buffer, checksum uint32, permit *flow.Permit, err error) {
	var staged stagedBytes
	defer w.staging.release(&staged)
	err = w.staging.fill(&staged, source.body, int(min(source.size-source.offset, chunkPayloadBytes)))
	length := staged.length
	if source.offset += int64(length); source.size == object.UnknownSize && errors.Is(err, errShortBody) {
		source.isFinished, err = true, nil
	} else if source.offset == source.size && err == nil {
		source.isFinished, err = true, readEnd(source.body, make([]byte, 1))
	}
	if length == 0 {
		return nil, 0, nil, err
	}
	waitStart := w.runtime.Now()
	if limiter, isLimited := source.body.(flow.TransferLimiter); isLimited && err == nil {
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
