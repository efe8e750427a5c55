package storagerpc

import (
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/record"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple RecordRange
//msgp:limit arrays:1048576

// ReadRanges returns the concatenation of several ranges, with at most MaxRecordCount records in all. The caller must verify them:
// the server has zeros for a range that it cannot read, and starts no repair.
var ReadRanges = rpc.NewMethod[RangesRequest, ReadReply]("storage.read_ranges", rpc.LaneBackground)

// RangesRequest selects the records of a ReadRanges call.
type RangesRequest struct {
	rpc.Deadline `msg:"-"`
	Ranges       []RecordRange
}

// RecordRange is RecordCount records, starting at Address.
type RecordRange struct {
	Address     record.Address
	RecordCount int64
}
