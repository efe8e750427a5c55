package storage

import (
	"fmt"
	"sync/atomic"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// pieceTaskCount is the number of disk reads that one ReadPieces call has in flight.
const pieceTaskCount = 16

func (r *recordReader) handleReadPieces(request *storagerpc.PiecesRequest, respond func(*storagerpc.ReadReply, error)) {
	offsets, err := r.admitPieces(request.Pieces)
	if err != nil {
		respond(nil, err)
		return
	}
	size := offsets[len(request.Pieces)]
	reply, taskCount := buffer.Allocate(size), min(pieceTaskCount, len(request.Pieces))
	var startedCount, endedTaskCount atomic.Int64
	for range taskCount {
		r.runtime.GoOnLoop(func() {
			r.pieceConcurrency.Acquire(1, sched.Forever)
			for next := startedCount.Add(1) - 1; next < int64(len(request.Pieces)); next = startedCount.Add(1) - 1 {
				destination := reply.Bytes[offsets[next]:offsets[next+1]]
				if destination[0] = 1; request.HasExpired(r.runtime.Now()) || !r.readPiece(&request.Pieces[next], destination[1:]) {
					clear(destination)
				}
			}
			if r.pieceConcurrency.Release(1); endedTaskCount.Add(1) < int64(taskCount) {
				return
			}
			respond(&storagerpc.ReadReply{Attachment: rpc.Attachment{Data: reply}}, nil)
			reply.Release()
			r.table.mutex.Lock()
			defer r.table.mutex.Unlock()
			r.queuedReadBytes -= int64(size)
		})
	}
}

// admitPieces returns the offset of each piece in the reply, and then the reply's size. It leaves half of the queue to the reads of clients.
func (r *recordReader) admitPieces(pieces []storagerpc.PieceRange) ([]int, error) {
	offsets := make([]int, len(pieces)+1)
	for index, piece := range pieces {
		if piece.Offset < 0 || piece.Length <= 0 || !isValidRequest(piece.Address, piece.GetRecordCount()) {
			return nil, fmt.Errorf("%w: read of the piece %+v", storagerpc.ErrBadRequest, piece)
		}
		offsets[index+1] = offsets[index] + 1 + int(piece.Length)
	}
	size := int64(offsets[len(pieces)])
	if size == 0 || size > storagerpc.MaxPiecesBytes {
		return nil, fmt.Errorf("%w: the pieces need %d bytes, expected 1 to %d", storagerpc.ErrBadRequest, size, storagerpc.MaxPiecesBytes)
	}
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	if r.queuedReadBytes+size > r.options.MaxQueuedBytes/2 {
		return nil, fmt.Errorf("%w: the reads exceed half of MaxQueuedBytes=%d", rpc.ErrOverloaded, r.options.MaxQueuedBytes)
	}
	r.queuedReadBytes += size
	r.table.statistics.ReadCount++
	r.table.statistics.ReadBytes += uint64(size)
	return offsets, nil
}

func (r *recordReader) readPiece(piece *storagerpc.PieceRange, destination []byte) (isValid bool) {
	r.table.mutex.Lock()
	v := r.table.findVolume(piece.Address.Volume)
	if v != nil {
		v.userCount++
	}
	r.table.mutex.Unlock()
	if v == nil {
		return false
	}
	records, invalid, err := r.readRecords(v, piece.Address.GetRange(piece.GetRecordCount()))
	if isValid = err == nil && len(invalid) == 0; isValid {
		record.GetPayload(destination, records.Bytes, int(piece.Offset))
	}
	records.Release()
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	r.table.releaseVolume(v)
	return isValid
}
