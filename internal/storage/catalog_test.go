package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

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

func TestCatalogsOfEarlierVersionsListNoDamage(t *testing.T) {
	ranges := []record.Range{{Extent: 2, Start: 4, End: 8}}
	payload, err := ranges[0].MarshalMsg(msgp.AppendArrayHeader(msgp.AppendString(msgp.AppendMapHeader(nil, 1), "Ranges"), 1))
	require.NoError(t, err)
	for version := byte(oldestCatalogVersion); version < catalogVersion; version++ {
		decoded, err := decodeCatalog(envelope.Wrap(version, payload))
		require.NoError(t, err)
		require.Equal(t, &catalog{Ranges: ranges}, decoded)
	}
}
