package metadata

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
)

func FuzzVisitRecord(f *testing.F) {
	f.Add(appendMutation(appendMutation(nil, index.KindSet, []byte("key"), []byte("value")), index.KindDelete, []byte("other"), nil))
	f.Fuzz(func(t *testing.T, record []byte) {
		decodedBytes := 0
		_ = visitRecord(record, func(key, value []byte, _ index.Kind) error {
			decodedBytes += len(key) + len(value)
			return nil
		})
		require.LessOrEqual(t, decodedBytes, len(record))
	})
}

func FuzzDecodeEntry(f *testing.F) {
	value, err := (&object.Object{Size: 1, Pieces: []object.Piece{{Volume: 1, Length: 1}}}).MarshalMsg(nil)
	require.NoError(f, err)
	f.Add("key", value)
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		if entry, err := decodeEntry(appendObjectKey(nil, 9, key), value); err == nil {
			require.Equal(t, appendObjectKey(nil, 9, key), getEntryKey(&entry))
		}
	})
}

func TestStoredOutcomesHaveStableBytes(t *testing.T) {
	result := object.WriteResult{ETag: object.ETag{Digest: [16]byte{3}}, ModifiedAt: 4, Checksum: object.Checksum{Algorithm: "CRC32", Value: []byte{5, 6, 7, 8}}}
	const emptyResult = "9392c41000000000000000000000000000000000" + "0000" + "93a0c400c2"
	for expected, outcome := range map[string]metadatarpc.Outcome{
		"c1" + "0100000000000000" + "02": {Status: 2},
		"c1" + "0100000000000000" + "01" + "0103000000000000000000000000000000" + "0405060708": {Status: 1, Result: result},
		"92019401" + emptyResult + "a161a0":                                                    {Status: 1, UploadID: "a"},
		"92019402" + emptyResult + "a0a161":                                                    {Status: 2, Message: "a"},
	} {
		original := storedOutcome{Fingerprint: 1, Outcome: outcome}
		require.Equal(t, expected, hex.EncodeToString(original.appendStored(nil, true)))
		for _, mayBeCompact := range []bool{false, true} {
			var decoded storedOutcome
			encoded := original.appendStored(nil, mayBeCompact)
			require.True(t, mayBeCompact || !object.IsCompact(encoded))
			require.NoError(t, decoded.unmarshalStored(encoded))
			require.Equal(t, original.appendStored(nil, false), decoded.appendStored(nil, false))
		}
	}
}

func FuzzStoredOutcome(f *testing.F) {
	f.Add((&storedOutcome{Outcome: metadatarpc.Outcome{Status: metadatarpc.StatusOK, Result: object.WriteResult{ModifiedAt: 1}}}).appendStored(nil, true))
	f.Fuzz(func(t *testing.T, value []byte) {
		var recorded, decoded storedOutcome
		if recorded.unmarshalStored(value) == nil {
			require.NoError(t, decoded.unmarshalStored(recorded.appendStored(nil, true)))
			require.Equal(t, recorded.appendStored(nil, false), decoded.appendStored(nil, false))
		}
	})
}

func FuzzDecodeRequest(f *testing.F) {
	encoded, err := (&metadatarpc.Request{Key: "key", Write: &metadatarpc.Write{Operation: metadatarpc.OperationPut, Details: &metadatarpc.WriteDetails{}}}).MarshalMsg(nil)
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var request metadatarpc.Request
		if remaining, err := request.UnmarshalMsg(encoded); err == nil {
			require.Less(t, len(remaining), len(encoded))
		}
	})
}
