package extent

import (
	"cmp"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

const (
	// MaxBulkPieceBytes is the size of the largest piece that ReadPieces reads.
	MaxBulkPieceBytes = smallBodyBytes
	// bulkCallCount limits the calls that one ReadPieces has in flight.
	bulkCallCount = 4
)

// PieceRead asks for the bytes of Piece in Destination, which has that length. IsRead is set once it holds them, verified.
type PieceRead struct {
	Piece       object.Piece
	Destination []byte
	IsRead      bool
}

// bulkCall is one ReadRanges call.
type bulkCall struct {
	server      *peer
	request     storagerpc.RangesRequest
	recordCount int64
	reads       []bulkRead
}

type bulkRead struct {
	*PieceRead
	// firstRecord is the position of the piece's first record in the reply.
	firstRecord int64
}

// ReadPieces reads many small pieces in the background, with one call for each MiB from a server. It makes one attempt,
// so the caller uses Open for each piece that remains unread.
func (c *Client) ReadPieces(reads []PieceRead) {
	calls := c.reader.planBulkCalls(reads)
	_ = sched.RunParallel(c.runtime, len(calls), bulkCallCount, func(index int) error {
		c.reader.executeBulkCall(calls[index])
		return nil
	})
}

func (r *replicaReader) planBulkCalls(reads []PieceRead) (calls []*bulkCall) {
	var sorted []*PieceRead
	for index := range reads {
		if piece := reads[index].Piece; validatePiece(piece) == nil && piece.Length <= MaxBulkPieceBytes {
			sorted = append(sorted, &reads[index])
		}
	}
	slices.SortFunc(sorted, func(left, right *PieceRead) int {
		return cmp.Or(cmp.Compare(left.Piece.Volume, right.Piece.Volume), cmp.Compare(left.Piece.Extent, right.Piece.Extent),
			cmp.Compare(left.Piece.Offset, right.Piece.Offset))
	})
	var server *peer
	current, openCalls := r.watcher.GetMap(), map[*peer]*bulkCall{}
	for index, read := range sorted {
		if index == 0 || read.Piece.Volume != sorted[index-1].Piece.Volume {
			server = r.selectBulkReplica(current, read.Piece.Volume)
		}
		if server == nil {
			continue
		}
		if openCalls[server] == nil || openCalls[server].recordCount >= chunkRecordCount {
			openCalls[server] = &bulkCall{server: server}
			calls = append(calls, openCalls[server])
		}
		openCalls[server].addRead(read)
	}
	return calls
}

// selectBulkReplica returns any of the healthiest replicas of a volume, or nil.
func (r *replicaReader) selectBulkReplica(current *clustermap.Map, id clustermap.VolumeID) (selected *peer) {
	volume := current.FindVolume(id)
	if volume == nil {
		return nil
	}
	replicas, now, firstIndex := findServers(current, volume), r.runtime.Now(), int(uint32(r.runtime.Random()))
	for offset := range replicas.count {
		if replica := replicas.servers[(firstIndex+offset)%replicas.count]; replica != nil {
			if candidate := r.peers.getPeer(replica); selected == nil || candidate.getRank(now) < selected.getRank(now) {
				selected = candidate
			}
		}
	}
	return selected
}

// addRead extends the last range if the piece starts in it or at its end. Pieces arrive in ascending order.
func (b *bulkCall) addRead(read *PieceRead) {
	needed, ranges := segment{piece: read.Piece, length: read.Piece.Length}.getRequest(), b.request.Ranges
	var skippedCount int64
	if len(ranges) > 0 {
		skippedCount = needed.Address.Index - ranges[len(ranges)-1].Address.Index
	}
	if len(ranges) == 0 || ranges[len(ranges)-1].Address.Add(skippedCount) != needed.Address || skippedCount > ranges[len(ranges)-1].RecordCount {
		ranges, skippedCount = append(ranges, storagerpc.RecordRange{Address: needed.Address}), 0
	}
	last := &ranges[len(ranges)-1]
	b.reads = append(b.reads, bulkRead{read, b.recordCount - last.RecordCount + skippedCount})
	addedCount := max(0, skippedCount+needed.RecordCount-last.RecordCount)
	last.RecordCount += addedCount
	b.request.Ranges, b.recordCount = ranges, b.recordCount+addedCount
}

func (r *replicaReader) executeBulkCall(planned *bulkCall) {
	reply, err := storagerpc.ReadRanges.Call(r.endpoint, planned.server.destination, callTimeout, &planned.request)
	if err != nil {
		planned.server.markFailing(r.runtime.Now())
		return
	}
	defer reply.Data.Release()
	if int64(len(reply.Data.GetBytes())) != planned.recordCount*record.Size {
		return
	}
	for _, read := range planned.reads {
		whole := segment{piece: read.Piece, length: read.Piece.Length}
		needed := whole.getRequest()
		records := reply.Data.Bytes[read.firstRecord*record.Size:][:needed.RecordCount*record.Size]
		read.IsRead = record.AreValid(records, needed.Address, needed.RecordCount) && whole.extractPayload(read.Destination, records) == nil
	}
}
