package reapi

import (
	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/protobuf/encoding/protowire"

	"tenure/internal/gateway/admission"
	"tenure/internal/gateway/bazel"
	"tenure/internal/platform/buffer"
)

// The numbers of the fields that hold uploaded bytes. proto.Unmarshal would copy those, so they are cut out before it runs.
const (
	batchRequestsField = 2
	batchDataField     = 2
	writeDataField     = 10
)

// maxBatchCount limits the blobs of one batch. It admits 3 MiB of blobs of 24 bytes.
const maxBatchCount = 1 << 17

// restBytes holds the digests of 800 blobs.
const restBytes = 64 << 10

// cutFields appends encoded to rest, without its fields that have number and a length. It calls visit with the value of each of those.
func cutFields(rest, encoded []byte, number protowire.Number, visit func(rest, value []byte) []byte) []byte {
	for len(encoded) > 0 {
		actual, kind, length := protowire.ConsumeField(encoded)
		if length < 0 { // The decoder reports it.
			return append(rest, encoded...)
		}
		if actual == number && kind == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(encoded)
			value, _ := protowire.ConsumeBytes(encoded[tagLength:])
			rest = visit(rest, value)
		} else {
			rest = append(rest, encoded[:length]...)
		}
		encoded = encoded[length:]
	}
	return rest
}

// cutData is cutFields for a field that is not repeated.
func cutData(rest, encoded []byte, number protowire.Number) (_, data []byte) {
	rest = cutFields(rest, encoded, number, func(rest, value []byte) []byte {
		data = value
		return rest
	})
	return rest, data
}

// decodeWriteRequest returns a request whose Data is a part of encoded.
func decodeWriteRequest(memory *admission.Reservation, encoded []byte) (*bytestream.WriteRequest, error) {
	request := new(bytestream.WriteRequest)
	rest, data := cutData(make([]byte, 0, 256), encoded, writeDataField)
	initialBytes := memory.GetByteCount()
	err := bazel.DecodeMessage(memory, rest, request)
	memory.ReleaseMemory(memory.GetByteCount() - initialBytes) // A stream has any number of requests, and keeps none.
	request.Data = data
	return request, err
}

// decodeBatchUpdate returns a request in which each Data is a part of encoded.
func decodeBatchUpdate(memory *admission.Reservation, encoded []byte) (*remote.BatchUpdateBlobsRequest, error) {
	var contents [][]byte
	var entry []byte
	scratch := buffer.Allocate(min(len(encoded), restBytes))
	defer scratch.Release()
	rest := cutFields(scratch.Bytes[:0], encoded, batchRequestsField, func(rest, value []byte) []byte {
		if len(contents) > maxBatchCount {
			return rest
		}
		var data []byte
		entry, data = cutData(entry[:0], value, batchDataField)
		contents = append(contents, data)
		return protowire.AppendBytes(protowire.AppendTag(rest, batchRequestsField, protowire.BytesType), entry)
	})
	if len(contents) > maxBatchCount {
		return nil, errLargeBatch
	}
	request := new(remote.BatchUpdateBlobsRequest)
	if err := bazel.DecodeMessage(memory, rest, request); err != nil {
		return nil, err
	}
	for index, entry := range request.GetRequests() {
		entry.Data = contents[index]
	}
	return request, nil
}
