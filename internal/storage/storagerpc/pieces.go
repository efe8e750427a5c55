package storagerpc

import (
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/record"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple PieceRange
//msgp:limit arrays:1048576

// MaxPiecesBytes limits the attachment of a reply of ReadPieces.
const MaxPiecesBytes = MaxRecordCount * record.Size

// ReadPieces returns the payload of many small ranges. For each, the attachment has one byte and then Length bytes.
// That byte is 1 if all of the range's records are valid, and otherwise 0. The server starts no repair.
var ReadPieces = rpc.NewMethod[PiecesRequest, ReadReply]("storage.read_pieces", rpc.LaneBackground)

// PiecesRequest selects the bytes of a ReadPieces call.
type PiecesRequest struct {
	rpc.Deadline `msg:"-"`
	Pieces       []PieceRange
}

// PieceRange is Length bytes of payload, from Offset within the record at Address.
type PieceRange struct {
	Address        record.Address
	Offset, Length int32
}

// GetRecordCount returns the number of records that p touches.
func (p *PieceRange) GetRecordCount() int64 {
	return record.GetCount(int64(p.Offset) + int64(p.Length))
}
