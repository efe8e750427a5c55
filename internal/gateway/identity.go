package gateway

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/tinylib/msgp/msgp"
	"github.com/zeebo/xxh3"

	"tenure/internal/object"
)

// requestScope is what separates requests that carry one client ID, besides their access key, bucket and key.
// The CRT transfer client sends one ID with every part of an upload.
type requestScope struct {
	operation object.OperationName
	// part.UploadID is empty unless the operation names an upload, and part.PartNumber is 0 unless it names a part.
	part object.PartName
	// variantIndex is that of an object.BatchEntry.
	variantIndex int
}

// deriveRequestID binds the client's ID to scope. Without one, it generates an ID for the gateway's own retries.
func (g *Gateway) deriveRequestID(write *object.Write, scope requestScope) (id object.RequestID) {
	if write.IdempotencyKey == "" {
		binary.LittleEndian.PutUint64(id[:8], g.endpoint.Runtime.Random())
		binary.LittleEndian.PutUint64(id[8:], g.endpoint.Runtime.Random())
		return id
	}
	encoded := appendStrings(make([]byte, 0, 256), write.AccessKeyID, write.Bucket, write.Key, string(scope.operation), write.IdempotencyKey)
	if write.JobID != "" {
		encoded = appendStrings(encoded, write.JobID)
	}
	if scope.part.UploadID != "" {
		encoded = appendPartName(encoded, scope.part)
	}
	if scope.variantIndex != 0 {
		encoded = binary.AppendUvarint(encoded, uint64(scope.variantIndex))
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

// setFingerprint gives write a fingerprint of all of its parameters (R15). format3 is the one that formats 1 to 3
// stored, which an outcome from before an upgrade has. The current one is a hash of it and of extension, which encodes the parameters that it omits.
func (write *pendingWrite) setFingerprint(format3 uint64, extension []byte) {
	write.Format3Fingerprint = format3
	write.Object.Creator.Fingerprint = xxh3.Hash(append(binary.LittleEndian.AppendUint64(make([]byte, 0, 64), format3), extension...))
}

// setPutFingerprint requires that describeBody has run.
func (write *pendingWrite) setPutFingerprint(input *object.PutInput) {
	extension := appendStrings(binary.AppendUvarint(make([]byte, 0, 32), input.Body.GetFingerprint()), write.Object.Attributes.Checksum.Algorithm)
	write.setFingerprint(computeBodyFingerprint(&input.Write, input.Headers, write.Object.ETag, object.PartName{}), extension)
	if sent := write.findFormat1Input(&input.Write); sent != nil {
		write.format1.dated = computeBodyFingerprint(sent, input.Headers, write.Object.ETag, object.PartName{})
	}
}

// fingerprintPair holds a request's fingerprint, and for a copy with If-Modified-Since also the one without that date.
type fingerprintPair struct{ dated, undated uint64 }

// setCopyFingerprint does not depend on whether the source's date is still in the future. part is zero for a copy to an object.
func (write *pendingWrite) setCopyFingerprint(input object.CopyInput, part object.PartName) {
	current := computeCopyFingerprints(input, part)
	write.Details.UndatedFingerprint = current.undated
	write.setFingerprint(current.dated, nil)
	write.setFormat1Copy(input, part, current)
}

func computeCopyFingerprints(input object.CopyInput, part object.PartName) (pair fingerprintPair) {
	conditions := &input.Source.Conditions
	if sentDate := cmp.Or(input.Source.SentIfModifiedSince, conditions.IfModifiedSince); sentDate != 0 {
		conditions.IfModifiedSince = 0
		pair.undated = computeCopyFingerprint(&input, part)
		conditions.IfModifiedSince = sentDate
	}
	pair.dated = computeCopyFingerprint(&input, part)
	return pair
}

// computeFingerprint summarizes the parameters that formats 1 to 3 covered, and must not change.
// content stands for the operation's own parameters, and holds no pointer, date or signature.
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

// encodeExpectations returns the sizes and checksums that a completion declares.
func encodeExpectations(input *object.CompleteInput) []byte {
	encoded := appendChecksum(binary.AppendVarint(nil, input.ExpectedSize), input.ExpectedChecksum)
	for _, part := range input.Parts {
		encoded = appendChecksum(encoded, part.Checksum)
	}
	return encoded
}

func appendChecksum(encoded []byte, checksum object.Checksum) []byte {
	return msgp.AppendBool(appendStrings(encoded, checksum.Algorithm, string(checksum.Value)), checksum.Composite)
}
