package object

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/clusterversion"
)

const (
	// CompactVersion is the cluster version from which index values may have the compact form of docs/formats/log.md.
	CompactVersion clusterversion.Version = 12
	// CompactMarker starts a compact value. No MessagePack value starts with it.
	CompactMarker = 0xc1

	algorithmBitCount    = 3
	contentCheckBitCount = 2
	// digestEscape, in the bits of the content check, says that the content check and the content digest follow.
	digestEscape ContentCheck = 1<<contentCheckBitCount - 1
)

// ErrMalformedValue means that a compact value is truncated, or has a number outside its range.
var ErrMalformedValue = errors.New("compact value is malformed")

// compactChecksums has the checksums that a compact value can hold. The indexes are stored.
var compactChecksums = [...]struct {
	algorithm string
	byteCount int
}{{"", 0}, {"CRC32", 4}, {"CRC32C", 4}, {"CRC64NVME", 8}, {"SHA1", 20}, {"SHA256", 32}}

// frequentStrings has the header names and values that take one byte. The indexes and the length are stored.
var frequentStrings = [...]string{
	"content-type", "application/octet-stream", "binary/octet-stream", "application/json", "application/x-www-form-urlencoded",
	"application/gzip", "application/zip", "application/x-tar", "text/plain", "content-encoding", "gzip", "zstd",
	"cache-control", "content-disposition", "content-language", "expires",
}

// IsCompact reports whether an index value has the compact form.
func IsCompact(value []byte) bool { return len(value) > 0 && value[0] == CompactMarker }

// AppendStored appends the index value of o. That is compact if mayBeCompact is set and o is in one piece, and otherwise MessagePack.
func (o *Object) AppendStored(encoded []byte, mayBeCompact bool) []byte {
	result := WriteResult{ETag: o.ETag, ModifiedAt: o.ModifiedAt, Checksum: o.Attributes.Checksum}
	if !mayBeCompact || len(o.Pieces) != 1 || o.Pieces[0].Length != o.Size || len(o.Parts) > 0 ||
		o.ContentCheck >= 1<<contentCheckBitCount || !result.HasCompactForm() {
		encoded, _ = o.MarshalMsg(encoded) // No field can fail to encode.
		return encoded
	}
	piece := &o.Pieces[0]
	encoded = append(encoded, CompactMarker)
	for _, number := range [...]uint64{uint64(o.WrittenAt), uint64(o.Size), uint64(piece.Volume), uint64(piece.Offset)} {
		encoded = binary.AppendUvarint(encoded, number)
	}
	encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(encoded, piece.Extent), piece.Checksum)
	encoded = binary.LittleEndian.AppendUint64(append(result.AppendCompact(encoded), o.Creator.ID[:]...), o.Creator.Fingerprint)
	if writer := uint64(o.WriterNumber) << contentCheckBitCount; o.ContentDigest.IsKnown() || o.ContentCheck == digestEscape {
		encoded = append(append(binary.AppendUvarint(encoded, writer|uint64(digestEscape)), byte(o.ContentCheck)), o.ContentDigest[:]...)
	} else {
		encoded = binary.AppendUvarint(encoded, writer|uint64(o.ContentCheck))
	}
	if o.WriterJob != "" || len(o.Attributes.Headers) > 0 {
		encoded = appendCompactString(encoded, o.WriterJob)
	}
	for _, header := range o.Attributes.Headers {
		encoded = appendCompactString(appendCompactString(encoded, header.Name), header.Value)
	}
	return encoded
}

// UnmarshalStored decodes an index value of either form. The stored fields of o must be empty. It reuses the memory of Pieces, and keeps no reference to value.
func (o *Object) UnmarshalStored(value []byte) error {
	if !IsCompact(value) {
		_, err := o.UnmarshalMsg(value)
		return err
	}
	reader := compactReader{remaining: value[1:]}
	writtenAt, piece := reader.readLocation()
	o.WrittenAt, o.Size, o.Pieces = writtenAt, piece.Length, append(o.Pieces[:0], piece)
	result := reader.readResult()
	o.ETag, o.ModifiedAt, o.Attributes.Checksum = result.ETag, result.ModifiedAt, result.Checksum
	reader.copyBytes(o.Creator.ID[:])
	o.Creator.Fingerprint = reader.readUint64()
	writer := reader.readNumber(1<<(32+contentCheckBitCount) - 1)
	o.WriterNumber, o.ContentCheck = WriterNumber(writer>>contentCheckBitCount), ContentCheck(writer%(1<<contentCheckBitCount))
	if o.ContentCheck == digestEscape {
		o.ContentCheck = ContentCheck(reader.readNumber(uint64(digestEscape)))
		reader.copyBytes(o.ContentDigest[:])
	}
	if len(reader.remaining) > 0 {
		o.WriterJob = reader.readString()
	}
	for len(reader.remaining) > 0 {
		o.Attributes.Headers = append(o.Attributes.Headers, Header{Name: reader.readString(), Value: reader.readString()})
	}
	return reader.err
}

// ReadCompactLocation returns the write time and the only piece of an object whose value IsCompact, without allocating.
func ReadCompactLocation(value []byte) (clustermap.ClusterTime, Piece, error) {
	reader := compactReader{remaining: value[1:]}
	writtenAt, piece := reader.readLocation()
	return writtenAt, piece, reader.err
}

// findCompactIndex returns the index of c in compactChecksums, or -1.
func (c *Checksum) findCompactIndex() int {
	for index, kind := range compactChecksums {
		if kind.algorithm == c.Algorithm && kind.byteCount == len(c.Value) && !c.Composite {
			return index
		}
	}
	return -1
}

// HasCompactForm reports whether AppendCompact can encode r.
func (r *WriteResult) HasCompactForm() bool { return r.Checksum.findCompactIndex() >= 0 }

// AppendCompact requires HasCompactForm.
func (r *WriteResult) AppendCompact(encoded []byte) []byte {
	encoded = binary.AppendUvarint(encoded, uint64(r.ETag.Suffix)<<algorithmBitCount|uint64(r.Checksum.findCompactIndex()))
	return append(binary.AppendUvarint(append(encoded, r.ETag.Digest[:]...), uint64(r.ModifiedAt)), r.Checksum.Value...)
}

// ReadCompactResult decodes all of encoded as the result of WriteResult.AppendCompact.
func ReadCompactResult(encoded []byte) (WriteResult, error) {
	reader := compactReader{remaining: encoded}
	result := reader.readResult()
	if len(reader.remaining) > 0 {
		reader.recordError("the end of a result")
	}
	return result, reader.err
}

func appendCompactString(encoded []byte, text string) []byte {
	if index := slices.Index(frequentStrings[:], text); index >= 0 {
		return append(encoded, byte(index))
	}
	return append(binary.AppendUvarint(encoded, uint64(len(frequentStrings)+len(text))), text...)
}

// compactReader keeps its first error. After that, nothing remains, and every read returns zero.
type compactReader struct {
	remaining []byte
	err       error
}

func (r *compactReader) recordError(expected string) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: expected %s with %d bytes left", ErrMalformedValue, expected, len(r.remaining))
	}
	r.remaining = nil
}

func (r *compactReader) readNumber(limit uint64) uint64 {
	number, byteCount := binary.Uvarint(r.remaining)
	if byteCount <= 0 || number > limit {
		r.recordError(fmt.Sprint("a number up to ", limit))
		return 0
	}
	r.remaining = r.remaining[byteCount:]
	return number
}

func (r *compactReader) readInt64() int64 { return int64(r.readNumber(math.MaxUint64)) }

// readBytes returns a part of the value, or nil after an error.
func (r *compactReader) readBytes(byteCount int) (content []byte) {
	if byteCount > len(r.remaining) {
		r.recordError(fmt.Sprint(byteCount, " bytes"))
		return nil
	}
	content, r.remaining = r.remaining[:byteCount], r.remaining[byteCount:]
	return content
}

func (r *compactReader) copyBytes(target []byte) { copy(target, r.readBytes(len(target))) }

func (r *compactReader) readUint64() uint64 {
	var content [8]byte
	r.copyBytes(content[:])
	return binary.LittleEndian.Uint64(content[:])
}

func (r *compactReader) readString() string {
	number := int(r.readNumber(math.MaxInt32))
	if number < len(frequentStrings) {
		return frequentStrings[number]
	}
	return string(r.readBytes(number - len(frequentStrings)))
}

func (r *compactReader) readLocation() (writtenAt clustermap.ClusterTime, piece Piece) {
	var checksum [4]byte
	writtenAt, piece.Length = clustermap.ClusterTime(r.readInt64()), r.readInt64()
	piece.Volume, piece.Offset, piece.Extent = clustermap.VolumeID(r.readNumber(math.MaxUint32)), r.readInt64(), r.readUint64()
	r.copyBytes(checksum[:])
	piece.Checksum = binary.LittleEndian.Uint32(checksum[:])
	return writtenAt, piece
}

func (r *compactReader) readResult() (result WriteResult) {
	number := r.readNumber(1<<(16+algorithmBitCount) - 1)
	index := int(number % (1 << algorithmBitCount))
	if index >= len(compactChecksums) {
		r.recordError(fmt.Sprint("a checksum algorithm below ", len(compactChecksums)))
		return result
	}
	r.copyBytes(result.ETag.Digest[:])
	result.ETag.Suffix, result.ModifiedAt = uint16(number>>algorithmBitCount), r.readInt64()
	if kind := compactChecksums[index]; kind.byteCount > 0 {
		result.Checksum = Checksum{Algorithm: kind.algorithm, Value: slices.Clone(r.readBytes(kind.byteCount))}
	}
	return result
}
