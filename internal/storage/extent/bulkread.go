package extent

import (
	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

const (
	// maxBulkPieceBytes is the size of the largest piece that ReadPieces reads. Piece.Checksum covers all of it.
	maxBulkPieceBytes = smallBodyBytes
	// One call has up to bulkCallBytes, in up to maxBulkPieceCount reads of a disk.
	bulkCallBytes     = 1 << 20
	maxBulkPieceCount = 512
	// bulkCallCount limits the calls that one ReadPieces has in flight.
	bulkCallCount = 4
)

// PieceRead asks for the bytes of Piece in Destination, which has that length. IsRead is set once it holds them, verified.
type PieceRead struct {
	Piece       object.Piece
	Destination []byte
	IsRead      bool
}

// bulkCall is one call of storagerpc.ReadPieces, whose reply has byteCount bytes.
type bulkCall struct {
	server    *peer
	request   storagerpc.PiecesRequest
	reads     []*PieceRead
	byteCount int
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
	current, servers, openCalls := r.watcher.GetMap(), map[clustermap.VolumeID]*peer{}, map[*peer]*bulkCall{}
	for index := range reads {
		piece := reads[index].Piece
		server, isSelected := servers[piece.Volume]
		if !isSelected {
			server = r.selectBulkReplica(current, piece.Volume)
			servers[piece.Volume] = server
		}
		if server == nil || validatePiece(piece) != nil || piece.Length > maxBulkPieceBytes {
			continue
		}
		open := openCalls[server]
		if open == nil || open.byteCount+int(piece.Length) >= bulkCallBytes || len(open.reads) == maxBulkPieceCount {
			open = &bulkCall{server: server}
			calls, openCalls[server] = append(calls, open), open
		}
		address := segment{piece: piece, length: piece.Length}.getRequest().Address
		selected := storagerpc.PieceRange{Address: address, Offset: int32(piece.Offset % record.PayloadSize), Length: int32(piece.Length)}
		open.request.Pieces, open.reads = append(open.request.Pieces, selected), append(open.reads, &reads[index])
		open.byteCount += 1 + int(piece.Length)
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

func (r *replicaReader) executeBulkCall(planned *bulkCall) {
	reply, err := storagerpc.ReadPieces.Call(r.endpoint, planned.server.destination, callTimeout, &planned.request)
	if err != nil {
		planned.server.markFailing(r.runtime.Now())
		return
	}
	defer reply.Data.Release()
	remaining := reply.Data.GetBytes()
	if len(remaining) != planned.byteCount {
		return
	}
	for _, read := range planned.reads {
		copy(read.Destination, remaining[1:])
		read.IsRead = remaining[0] == 1 && envelope.ComputeChecksum(read.Destination) == read.Piece.Checksum
		remaining = remaining[1+len(read.Destination):]
	}
}
