package gateway

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tinylib/msgp/msgp"
	"github.com/zeebo/xxh3"

	"tenure/internal/object"
)

// operationName is the part of a request ID's scope that names the S3 operation.
type operationName string

const (
	namePut            operationName = "put"
	nameCopy           operationName = "copy"
	namePutPart        operationName = "put-part"
	nameCopyPart       operationName = "copy-part"
	nameDelete         operationName = "delete"
	nameCreateUpload   operationName = "create-upload"
	nameCompleteUpload operationName = "complete-upload"
	nameAbortUpload    operationName = "abort-upload"
	nameCreateBucket   operationName = "create-bucket"
)

// deriveRequestID scopes the client's ID to its access key, bucket, key and
// operation. Without one, it generates an ID for the gateway's own retries.
func (g *Gateway) deriveRequestID(write *object.Write, operation operationName) (id object.RequestID) {
	if write.IdempotencyKey == "" {
		binary.LittleEndian.PutUint64(id[:8], g.endpoint.Runtime.Random())
		binary.LittleEndian.PutUint64(id[8:], g.endpoint.Runtime.Random())
		return id
	}
	scope := appendStrings(make([]byte, 0, 256), write.AccessKeyID, write.Bucket, write.Key, string(operation), write.IdempotencyKey)
	digest := sha256.Sum256(scope)
	return object.RequestID(digest[:len(id)])
}

func appendStrings(encoded []byte, values ...string) []byte {
	for _, value := range values {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(value))), value...)
	}
	return encoded
}

// computeFingerprint summarizes a request's parameters (R15). content stands
// for the operation's own parameters, and holds no pointer, date or signature.
func computeFingerprint(write *object.Write, headers []object.Header, content []byte) uint64 {
	encoded := appendStrings(make([]byte, 0, 384), write.Bucket, write.Key, write.Conditions.IfMatch, write.Conditions.IfNoneMatch)
	encoded = binary.AppendUvarint(encoded, uint64(len(headers)))
	for _, header := range headers {
		encoded = appendStrings(encoded, header.Name, header.Value)
	}
	return xxh3.Hash(append(encoded, content...))
}

// appendPutTarget appends the parameters that select an upload's part.
func appendPutTarget(content []byte, input *object.PutInput) []byte {
	return binary.AppendVarint(appendStrings(content, input.UploadID), int64(input.PartNumber))
}

// encodeCopyContent describes a copy by its source, so that a retry matches even if the source has changed.
func encodeCopyContent(input *object.PutInput) []byte {
	source := input.Source
	content := appendStrings(appendPutTarget(nil, input), source.Bucket, source.Key, source.Conditions.IfMatch, source.Conditions.IfNoneMatch, input.ChecksumAlgorithm)
	for _, number := range []int64{source.Conditions.IfModifiedSince, source.Conditions.IfUnmodifiedSince, source.Offset, source.Length} {
		content = binary.AppendVarint(content, number)
	}
	return msgp.AppendBool(content, input.KeepSourceHeaders)
}

func encodeCompletionContent(input *object.CompleteInput) []byte {
	content := appendStrings(nil, input.UploadID)
	for _, part := range input.Parts {
		content = binary.AppendVarint(appendStrings(content, part.ETag), int64(part.Number))
	}
	return content
}
