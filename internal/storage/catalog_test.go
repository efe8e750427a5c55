package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/envelope"
	"tenure/internal/storage/record"
)

func FuzzDecodeCatalog(f *testing.F) {
	seed, err := (&catalog{Volume: 3, AssignedAt: 9, Ranges: []record.Range{{Extent: 2, Start: 4, End: 8}, {Extent: 1, End: 1}}}).MarshalMsg(nil)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeCatalog(envelope.Wrap(catalogVersion, payload))
		if err != nil {
			return
		}
		encoded, err := encodeCatalog(decoded)
		require.NoError(t, err)
		again, err := decodeCatalog(encoded)
		require.NoError(t, err)
		require.Equal(t, decoded, again)
	})
}
