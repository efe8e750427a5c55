package metadata

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple storedOutcome storedCompletion

// storedOutcome is the index value that answers the retries of a request (R15).
type storedOutcome struct {
	Fingerprint uint64
	Outcome     metadatarpc.Outcome
}

// storedCompletion is the index value that answers the repetitions of a successful Complete under other request IDs.
type storedCompletion struct {
	Fingerprint uint64
	Outcome     metadatarpc.Outcome
	// UploadConditions is absent before format 4.
	UploadConditions object.Conditions
	// KeptFingerprint is that of the creator of the version that an identical completion kept (R31). It is 0 otherwise, and before format 7.
	KeptFingerprint uint64
}

// getCreatorOutcome returns the outcome of the request that wrote version. The
// current version needs no outcome entry, since it holds all of this (R16).
func getCreatorOutcome(version *object.Object) storedOutcome {
	return storedOutcome{Fingerprint: version.Creator.Fingerprint, Outcome: metadatarpc.Outcome{
		Status: metadatarpc.StatusOK,
		Result: object.WriteResult{ETag: version.ETag, ModifiedAt: version.ModifiedAt, Checksum: version.Attributes.Checksum},
	}}
}

// appendMutation adds one index change to a log record, which is a sequence of
// (kind, key, value). Applying a record again in log order is harmless.
func appendMutation(record []byte, kind index.Kind, key, value []byte) []byte {
	return msgp.AppendBytes(msgp.AppendBytes(msgp.AppendUint8(record, uint8(kind)), key), value)
}

// visitRecord passes each change in record to visit, until that returns an error.
func visitRecord(record []byte, visit func(key, value []byte, kind index.Kind) error) error {
	for len(record) > 0 {
		var key, value []byte
		kind, remaining, err := msgp.ReadUint8Bytes(record)
		if err == nil {
			key, remaining, err = msgp.ReadBytesZC(remaining)
		}
		if err == nil {
			value, remaining, err = msgp.ReadBytesZC(remaining)
		}
		if err != nil {
			return fmt.Errorf("decode log record: %w", err)
		}
		if err := visit(key, value, index.Kind(kind)); err != nil {
			return err
		}
		record = remaining
	}
	return nil
}

// decodeEntry returns the object, part or upload that an index entry holds.
func decodeEntry(indexKey, value []byte) (entry metadatarpc.Entry, err error) {
	if indexKey[0] != rangeObject {
		_, err = entry.UnmarshalMsg(value)
	} else if entry.Bucket, entry.Key, err = parseObjectKey(indexKey); err == nil {
		err = entry.Object.UnmarshalStored(value)
	}
	return entry, wrapDecodeError(indexKey, err)
}

// wrapDecodeError returns nil if err is nil.
func wrapDecodeError(indexKey []byte, err error) error {
	if err != nil {
		return fmt.Errorf("decode index entry %q: %w", indexKey, err)
	}
	return nil
}
