package s3

import (
	"bytes"
	"slices"
	"strings"

	"tenure/internal/object/checksum"
)

// field identifies a request header that the server interprets.
type field uint8

// The fields from fieldCacheControl to fieldExpires are stored with an object.
// An operation must declare each field from fieldIfMatch on that it implements.
const (
	fieldCacheControl field = iota
	fieldContentDisposition
	fieldContentEncoding
	fieldContentLanguage
	fieldContentType
	fieldExpires
	fieldHost
	fieldContentLength
	fieldTransferEncoding
	fieldAuthorization
	fieldSecurityToken
	fieldOrigin
	fieldForwarded
	fieldForwardedFor
	fieldForwardedProtocol
	fieldTransitionMinimumSize
	fieldDate
	fieldAmzDate
	fieldPayloadHash
	fieldContentMD5
	fieldDecodedLength
	fieldTrailer
	fieldIdempotencyKey
	fieldInvocationID
	fieldRange
	fieldChecksumMode
	fieldChecksumAlgorithm
	fieldChecksumType
	fieldChecksumCRC32
	fieldChecksumCRC32C
	fieldChecksumCRC64NVME
	fieldChecksumSHA1
	fieldChecksumSHA256
	fieldMetadataDirective
	fieldStorageClass
	fieldIfMatch
	fieldIfNoneMatch
	fieldIfModifiedSince
	fieldIfUnmodifiedSince
	fieldCopySource
	fieldCopyIfMatch
	fieldCopyIfNoneMatch
	fieldCopyIfModifiedSince
	fieldCopyIfUnmodifiedSince
	fieldCopyRange
	fieldObjectSize
	fieldObjectAttributes
	fieldMaxParts
	fieldPartNumberMarker
	fieldContentRange
	fieldIfRange
	fieldCount
)

// fieldSet is a bit set of fields.
type fieldSet uint64

func (s fieldSet) contains(id field) bool { return s&(1<<id) != 0 }

// fieldTable holds the values of a request's fields. A request has few of them, so an array of all would be most of its state.
type fieldTable struct {
	presentFields fieldSet
	// fieldNumbers holds 1 plus the index in fieldValues of each field that has a value.
	fieldNumbers [fieldCount]uint8
	fieldValues  [][]byte
}

func (t *fieldTable) hasField(id field) bool { return t.presentFields.contains(id) }

// getField returns nil for a field without a value.
func (t *fieldTable) getField(id field) []byte {
	if number := t.fieldNumbers[id]; number > 0 {
		return t.fieldValues[number-1]
	}
	return nil
}

// setField does not change presentFields.
func (t *fieldTable) setField(id field, value []byte) {
	if number := t.fieldNumbers[id]; number > 0 {
		t.fieldValues[number-1] = value
	} else {
		t.fieldValues = append(t.fieldValues, value)
		t.fieldNumbers[id] = uint8(len(t.fieldValues))
	}
}

const (
	guardedFields        fieldSet = 1<<fieldCount - 1<<fieldIfMatch
	writeConditionFields fieldSet = 1<<fieldIfMatch | 1<<fieldIfNoneMatch
	readConditionFields  fieldSet = writeConditionFields | 1<<fieldIfModifiedSince | 1<<fieldIfUnmodifiedSince | 1<<fieldIfRange
	copySourceFields     fieldSet = 1<<fieldCopyRange - 1<<fieldCopySource
	attributeFields      fieldSet = 1<<fieldObjectAttributes | 1<<fieldMaxParts | 1<<fieldPartNumberMarker
	// optionFields are ignored if they are empty, as isIgnorable ignores other x-amz headers.
	optionFields fieldSet = 1<<fieldDecodedLength | 1<<fieldTrailer | (1<<fieldIfMatch - 1<<fieldChecksumMode) | 1<<fieldObjectSize | attributeFields
)

var fieldNames = [fieldCount]string{
	fieldCacheControl:          "cache-control",
	fieldContentDisposition:    "content-disposition",
	fieldContentEncoding:       "content-encoding",
	fieldContentLanguage:       "content-language",
	fieldContentType:           "content-type",
	fieldExpires:               "expires",
	fieldHost:                  "host",
	fieldContentLength:         "content-length",
	fieldTransferEncoding:      "transfer-encoding",
	fieldAuthorization:         "authorization",
	fieldSecurityToken:         "x-amz-security-token",
	fieldOrigin:                "origin",
	fieldForwarded:             "forwarded",
	fieldForwardedFor:          "x-forwarded-for",
	fieldForwardedProtocol:     "x-forwarded-proto",
	fieldTransitionMinimumSize: "x-amz-transition-default-minimum-object-size",
	fieldDate:                  "date",
	fieldAmzDate:               "x-amz-date",
	fieldPayloadHash:           "x-amz-content-sha256",
	fieldContentMD5:            "content-md5",
	fieldDecodedLength:         "x-amz-decoded-content-length",
	fieldTrailer:               "x-amz-trailer",
	fieldIdempotencyKey:        "idempotency-key",
	fieldInvocationID:          "amz-sdk-invocation-id",
	fieldRange:                 "range",
	fieldIfRange:               "if-range",
	fieldChecksumMode:          "x-amz-checksum-mode",
	fieldChecksumAlgorithm:     "x-amz-checksum-algorithm",
	fieldChecksumType:          "x-amz-checksum-type",
	fieldChecksumCRC32:         "x-amz-checksum-crc32",
	fieldChecksumCRC32C:        "x-amz-checksum-crc32c",
	fieldChecksumCRC64NVME:     "x-amz-checksum-crc64nvme",
	fieldChecksumSHA1:          "x-amz-checksum-sha1",
	fieldChecksumSHA256:        "x-amz-checksum-sha256",
	fieldMetadataDirective:     "x-amz-metadata-directive",
	fieldStorageClass:          "x-amz-storage-class",
	fieldIfMatch:               "if-match",
	fieldIfNoneMatch:           "if-none-match",
	fieldIfModifiedSince:       "if-modified-since",
	fieldIfUnmodifiedSince:     "if-unmodified-since",
	fieldCopySource:            "x-amz-copy-source",
	fieldCopyIfMatch:           "x-amz-copy-source-if-match",
	fieldCopyIfNoneMatch:       "x-amz-copy-source-if-none-match",
	fieldCopyIfModifiedSince:   "x-amz-copy-source-if-modified-since",
	fieldCopyIfUnmodifiedSince: "x-amz-copy-source-if-unmodified-since",
	fieldCopyRange:             "x-amz-copy-source-range",
	fieldObjectSize:            "x-amz-mp-object-size",
	fieldObjectAttributes:      "x-amz-object-attributes",
	fieldMaxParts:              "x-amz-max-parts",
	fieldPartNumberMarker:      "x-amz-part-number-marker",
	fieldContentRange:          "content-range",
}

// fieldsByLength lists the fields by the length of their names. Few have the same, so a search costs less than a hash.
var fieldsByLength = func() (table [64][]field) {
	for index, name := range fieldNames {
		table[len(name)] = append(table[len(name)], field(index))
	}
	return table
}()

func findField(name []byte) (id field, isField bool) {
	if len(name) < len(fieldsByLength) {
		for _, id := range fieldsByLength[len(name)] {
			if fieldNames[id] == string(name) {
				return id, true
			}
		}
	}
	return 0, false
}

// checksumKind relates a checksum algorithm to its header.
type checksumKind struct {
	algorithm string
	field     field
	size      int
}

var checksumKinds = [...]checksumKind{
	{checksum.CRC32, fieldChecksumCRC32, 4},
	{checksum.CRC32C, fieldChecksumCRC32C, 4},
	{checksum.CRC64NVME, fieldChecksumCRC64NVME, 8},
	{checksum.SHA1, fieldChecksumSHA1, 20},
	{checksum.SHA256, fieldChecksumSHA256, 32},
}

// findChecksumKind returns nil if algorithm is not supported.
func findChecksumKind(algorithm string) *checksumKind {
	for index := range checksumKinds {
		if checksumKinds[index].algorithm == algorithm {
			return &checksumKinds[index]
		}
	}
	return nil
}

// unimplementedAlgorithms lists the other checksum algorithms of S3.
var unimplementedAlgorithms = []string{"MD5", "SHA512", "XXHASH3", "XXHASH64", "XXHASH128"}

// newAlgorithmError refuses an algorithm that findChecksumKind does not know.
func newAlgorithmError(algorithm string) error {
	if slices.Contains(unimplementedAlgorithms, strings.ToUpper(algorithm)) {
		return newUnimplementedError("The checksum algorithm %s is not implemented. Use CRC32, CRC32C, CRC64NVME, SHA1 or SHA256.", algorithm)
	}
	return newRequestError("S3 has no checksum algorithm %.100q. Use CRC32, CRC32C, CRC64NVME, SHA1 or SHA256.", algorithm)
}

// isAmzHeader reports whether name belongs to the S3 request, and so must be signed. CloudFront adds its own headers after the client has signed.
func isAmzHeader(name []byte) bool {
	return bytes.HasPrefix(name, []byte("x-amz-")) && !bytes.HasPrefix(name, []byte("x-amz-cf-"))
}

// isIgnorable reports whether an x-amz header that is not a field leaves the
// request's meaning unchanged. Any other gets 501, so that a feature which this
// server does not know is never silently dropped.
func isIgnorable(name, value []byte) bool {
	if len(value) == 0 {
		// Clients send empty headers for options that are not set. An empty condition is more likely a mistake.
		return !isConditionName(name)
	}
	switch string(name) {
	case "x-amz-sdk-checksum-algorithm", "x-amz-user-agent", "x-amz-api-version", "x-amz-te",
		"x-amz-request-payer", "x-amz-optional-object-attributes", "x-amz-object-ownership", "x-amz-tagging-directive",
		"x-amz-bypass-governance-retention", "x-amz-object-annotation-directive", "x-amz-request-id", "x-amz-id-2", "x-amz-source-account", "x-amz-source-arn":
		return true
	case "x-amz-expiration", "x-amz-abort-date", "x-amz-abort-rule-id", "x-amz-mp-parts-count", "x-amz-bucket-region", "x-amz-retry-after":
		return true // Only responses define these, and s3cmd sends the headers of a response with its next request.
	case "x-amz-acl":
		return string(value) == "private" || string(value) == "bucket-owner-full-control" || string(value) == "bucket-owner-read"
	case "x-amz-bucket-object-lock-enabled", "x-amz-server-side-encryption-bucket-key-enabled":
		return bytes.EqualFold(value, []byte("false"))
	case "x-amz-object-lock-legal-hold":
		return bytes.EqualFold(value, []byte("OFF"))
	case "x-amz-bucket-namespace":
		return string(value) == "global"
	case "x-amz-expected-bucket-owner", "x-amz-source-expected-bucket-owner":
		return string(value) == ownerID
	}
	return false
}

// cutPrefixFold is bytes.CutPrefix for the tokens of HTTP, which have no case.
func cutPrefixFold(text []byte, prefix string) (remainder []byte, found bool) {
	if len(text) < len(prefix) || !bytes.EqualFold(text[:len(prefix)], []byte(prefix)) {
		return text, false
	}
	return text[len(prefix):], true
}
