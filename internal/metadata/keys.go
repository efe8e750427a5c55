package metadata

import (
	"encoding/binary"
	"errors"
	"strings"

	"github.com/zeebo/xxh3"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// The first byte of an index key selects its range. Objects, parts and uploads
// are adjacent, so that one scan covers them.
const (
	rangeCompletion    = 'c' // Upload ID. Value: storedCompletion.
	rangeDisplacedETag = 'e' // Hash of bucket ID, key and ETag. Value: an object.ContentDigest, or unknownDigestValue.
	rangeUsage         = 'l' // Epoch, sequence. Value: a map version or 0, and a usage.Table.
	rangeObject        = 'o' // Bucket ID, key. Value: object.Object.
	rangePart          = 'p' // Upload ID, part number. Value: metadatarpc.Entry.
	rangeUpload        = 'q' // Bucket ID, escaped key, terminator, upload ID. Value: metadatarpc.Entry.
	rangeOutcome       = 'r' // Request ID. Value: storedOutcome.
	rangeWriter        = 'w' // object.WriterNumber. Value: access key ID.

	bucketPrefixBytes = 5
	// keyTerminator sorts before every escaped byte, so uploads sort by key first.
	keyTerminator = "\x00\x00"
	escapedNUL    = "\x00\x01"
)

var errMalformedKey = errors.New("index key is malformed")

func appendBucketPrefix(indexKey []byte, keyRange byte, bucket clustermap.BucketID) []byte {
	return binary.BigEndian.AppendUint32(append(indexKey, keyRange), uint32(bucket))
}

func appendObjectKey(indexKey []byte, bucket clustermap.BucketID, key string) []byte {
	return append(appendBucketPrefix(indexKey, rangeObject, bucket), key...)
}

func isObjectKey(indexKey []byte) bool {
	return len(indexKey) >= bucketPrefixBytes && indexKey[0] == rangeObject
}

// splitObjectKey requires isObjectKey. key aliases indexKey.
func splitObjectKey(indexKey []byte) (bucket clustermap.BucketID, key []byte) {
	return clustermap.BucketID(binary.BigEndian.Uint32(indexKey[1:])), indexKey[bucketPrefixBytes:]
}

func getUsagePrefix(epoch clustermap.Version) []byte {
	return binary.BigEndian.AppendUint64([]byte{rangeUsage}, uint64(epoch))
}

func parseObjectKey(indexKey []byte) (clustermap.BucketID, string, error) {
	if !isObjectKey(indexKey) {
		return 0, "", errMalformedKey
	}
	bucket, key := splitObjectKey(indexKey)
	return bucket, string(key), nil
}

// appendUploadPrefix appends the common prefix of the uploads of all keys that start with keyPrefix.
func appendUploadPrefix(indexKey []byte, bucket clustermap.BucketID, keyPrefix string) []byte {
	return append(appendBucketPrefix(indexKey, rangeUpload, bucket), strings.ReplaceAll(keyPrefix, "\x00", escapedNUL)...)
}

func getUploadKey(bucket clustermap.BucketID, key, uploadID string) []byte {
	return append(append(appendUploadPrefix(nil, bucket, key), keyTerminator...), uploadID...)
}

// parseListedKey returns the key and the upload ID in the index key of an object or an upload.
func parseListedKey(indexKey []byte) *object.ListEntry {
	name := string(indexKey[bucketPrefixBytes:])
	if isObjectKey(indexKey) {
		return &object.ListEntry{Key: name}
	}
	escapedKey, uploadID, _ := strings.Cut(name, keyTerminator)
	return &object.ListEntry{Key: strings.ReplaceAll(escapedKey, escapedNUL, "\x00"), UploadID: uploadID}
}

func getPartPrefix(uploadID string) []byte { return append([]byte{rangePart}, uploadID...) }

func getPartKey(uploadID string, number int32) []byte {
	return binary.BigEndian.AppendUint32(getPartPrefix(uploadID), uint32(number))
}

func getCompletionKey(uploadID string) []byte { return append([]byte{rangeCompletion}, uploadID...) }

func appendOutcomeKey(indexKey []byte, id object.RequestID) []byte {
	return append(append(indexKey, rangeOutcome), id[:]...)
}

func getWriterKey(number object.WriterNumber) []byte {
	return binary.BigEndian.AppendUint32([]byte{rangeWriter}, uint32(number))
}

// appendDisplacedETagKey uses a 64-bit hash, since a collision only makes one ETag opaque.
func appendDisplacedETagKey(indexKey []byte, bucket clustermap.BucketID, key string, tag object.ETag) []byte {
	hash := xxh3.HashSeed(tag.Digest[:], clustermap.HashKey(bucket, key)+uint64(tag.Suffix))
	return binary.BigEndian.AppendUint64(append(indexKey, rangeDisplacedETag), hash)
}
