package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/envelope"
	"tenure/internal/storage/record"
)

func FuzzDecodeManifest(f *testing.F) {
	seed, err := (&manifest{Volume: 3, AssignedAt: 9, Ranges: []record.Range{{Extent: 2, Start: 4, End: 8}, {Extent: 1, End: 1}}}).MarshalMsg(nil)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeManifest(envelope.Wrap(manifestVersion, payload))
		if err != nil {
			return
		}
		encoded, err := encodeManifest(decoded)
		require.NoError(t, err)
		again, err := decodeManifest(encoded)
		require.NoError(t, err)
		require.Equal(t, decoded, again)
	})
}
