package metadata

import (
	"encoding/binary"
	"fmt"

	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

// compactOutcomeHeaderBytes covers the marker, the fingerprint and the status.
const compactOutcomeHeaderBytes = 10

// appendStored appends the index value of s. That is compact if mayBeCompact is set and s has no text, and otherwise MessagePack.
func (s *storedOutcome) appendStored(encoded []byte, mayBeCompact bool) []byte {
	result := &s.Outcome.Result
	if !mayBeCompact || s.Outcome.UploadID != "" || s.Outcome.Message != "" || !result.HasCompactForm() {
		encoded, _ = s.MarshalMsg(encoded) // No field can fail to encode.
		return encoded
	}
	encoded = append(binary.LittleEndian.AppendUint64(append(encoded, object.CompactMarker), s.Fingerprint), byte(s.Outcome.Status))
	if result.ETag == (object.ETag{}) && result.ModifiedAt == 0 && result.Checksum.Algorithm == "" {
		return encoded
	}
	return result.AppendCompact(encoded)
}

// unmarshalStored decodes an index value of either form into a zero s.
func (s *storedOutcome) unmarshalStored(value []byte) (err error) {
	if !object.IsCompact(value) {
		_, err = s.UnmarshalMsg(value)
		return err
	}
	if len(value) < compactOutcomeHeaderBytes {
		return fmt.Errorf("%w: an outcome has %d bytes, expected at least %d", object.ErrMalformedValue, len(value), compactOutcomeHeaderBytes)
	}
	s.Fingerprint, s.Outcome.Status = binary.LittleEndian.Uint64(value[1:]), metadatarpc.Status(value[compactOutcomeHeaderBytes-1])
	if result := value[compactOutcomeHeaderBytes:]; len(result) > 0 {
		s.Outcome.Result, err = object.ReadCompactResult(result)
	}
	return err
}
