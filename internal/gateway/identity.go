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
	namePatch          operationName = "patch"
	nameDelete         operationName = "delete"
	nameCreateUpload   operationName = "create-upload"
	nameCompleteUpload operationName = "complete-upload"
	nameAbortUpload    operationName = "abort-upload"
	nameCreateBucket   operationName = "create-bucket"
)

// requestScope is what separates requests that carry one client ID, besides their access key, bucket and key.
// The CRT transfer client sends one ID with every part of an upload.
type requestScope struct {
	operation operationName
	// part.UploadID is empty unless the operation names an upload, and part.PartNumber is 0 unless it names a part.
	part object.PartName
}

// deriveRequestID binds the client's ID to scope. Without one, it generates an ID for the gateway's own retries.
func (g *Gateway) deriveRequestID(write *object.Write, scope requestScope) (id object.RequestID) {
	if write.IdempotencyKey == "" {
		binary.LittleEndian.PutUint64(id[:8], g.endpoint.Runtime.Random())
		binary.LittleEndian.PutUint64(id[8:], g.endpoint.Runtime.Random())
		return id
	}
	encoded := appendStrings(make([]byte, 0, 256), write.AccessKeyID, write.Bucket, write.Key, string(scope.operation), write.IdempotencyKey)
	if scope.part.UploadID != "" {
		encoded = appendPartName(encoded, scope.part)
	}
	digest := sha256.Sum256(encoded)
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

// computeBodyFingerprint summarizes a put of an object, for which part is zero, or of a part.
func computeBodyFingerprint(write *object.Write, headers []object.Header, body object.ETag, part object.PartName) uint64 {
	return computeFingerprint(write, headers, appendPartName(append(make([]byte, 0, 64), body.Digest[:]...), part))
}

func appendPartName(content []byte, part object.PartName) []byte {
	return binary.AppendVarint(appendStrings(content, part.UploadID), int64(part.PartNumber))
}

// computeCopyFingerprint describes a copy by its source, so that a retry matches
// even if the source has changed. part is zero for a copy to an object.
func computeCopyFingerprint(input *object.CopyInput, part object.PartName) uint64 {
	source := &input.Source
	content := appendStrings(appendPartName(nil, part), source.Bucket, source.Key, source.Conditions.IfMatch, source.Conditions.IfNoneMatch, input.ChecksumAlgorithm)
	for _, number := range []int64{source.Conditions.IfModifiedSince, source.Conditions.IfUnmodifiedSince, source.Offset, source.Length} {
		content = binary.AppendVarint(content, number)
	}
	return computeFingerprint(&input.Write, input.Headers, msgp.AppendBool(content, input.KeepSourceHeaders))
}

func encodeCompletionContent(input *object.CompleteInput) []byte {
	content := appendStrings(nil, input.UploadID)
	for _, part := range input.Parts {
		content = binary.AppendVarint(appendStrings(content, part.ETag), int64(part.Number))
	}
	return content
}
