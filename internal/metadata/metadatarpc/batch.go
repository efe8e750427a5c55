package metadatarpc

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

// batchFieldCount is the length of an encoded Batch's array.
const batchFieldCount = 3

// UnmarshalInto decodes each request into the storage that getRequest returns for its index, and gives it the batch's MapVersion and Owner.
func (b *Batch) UnmarshalInto(encoded []byte, getRequest func(index int) *Request) error {
	var mapVersion, owner uint64
	count, encoded, err := msgp.ReadArrayHeaderBytes(encoded)
	if err == nil && count < batchFieldCount {
		err = msgp.ArrayError{Wanted: batchFieldCount, Got: count}
	}
	if err == nil {
		mapVersion, encoded, err = msgp.ReadUint64Bytes(encoded)
	}
	if err == nil {
		owner, encoded, err = msgp.ReadUint64Bytes(encoded)
	}
	if err == nil {
		count, encoded, err = msgp.ReadArrayHeaderBytes(encoded)
	}
	if err == nil && count > MaxBatchCount {
		err = fmt.Errorf("batch has %d requests, limit is %d", count, MaxBatchCount)
	}
	b.MapVersion, b.Owner, b.Requests = clustermap.Version(mapVersion), clustermap.IncarnationID(owner), b.Requests[:0]
	for index := 0; err == nil && index < int(count); index++ {
		request := getRequest(index)
		encoded, err = request.UnmarshalMsg(encoded)
		request.MapVersion, request.Owner, b.Requests = b.MapVersion, b.Owner, append(b.Requests, request)
	}
	return err
}

// CountRequests returns the length of the Batch in message, or 1 for a call of another method. The simulator charges an owner for each.
func CountRequests(method rpc.MethodID, message []byte) int {
	var batch Batch
	if method != ExecuteBatch.GetID() || batch.UnmarshalInto(message, func(int) *Request { return new(Request) }) != nil {
		return 1
	}
	return len(batch.Requests)
}
