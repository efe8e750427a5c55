package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
)

func TestStoredKeyFormat(t *testing.T) {
	entry := backendrpc.Entry{Key: "\x01name\x00key", Stamp: backendrpc.Stamp{Version: 2, Checksum: 0x0102}}
	require.Equal(t, "\x01name\x00key"+"\x00\x00\x00\x00\x00\x00\x00\x02"+"\x00\x00\x00\x00\x00\x00\x01\x02"+"\x00", string(appendStoredKey(nil, entry)))
}

func FuzzDecodeStoredKey(f *testing.F) {
	f.Add(appendStoredKey(nil, backendrpc.Entry{Key: "\x01name\x00key", Stamp: backendrpc.Stamp{Version: 2, Deleted: true}}))
	f.Add([]byte("short"))
	f.Fuzz(func(t *testing.T, stored []byte) {
		if entry, err := decodeStoredKey(string(stored)); err != nil {
			require.ErrorIs(t, err, backendrpc.ErrCorrupt)
		} else {
			require.Equal(t, stored, appendStoredKey(nil, entry))
		}
	})
}
