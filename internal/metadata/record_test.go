package metadata

import (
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
