package valuelog

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"tenure/internal/backend"
)

func TestRangeIsVerifiedOnEveryRead(t *testing.T) {
	key, value, random := []byte("key"), make([]byte, 3*pageBytes+100), rand.New(rand.NewPCG(1, 1))
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	disk, checksum := newSimulatedDisk(), xxh3.Hash(value)
	log := openLog(t, disk, getManualOptions())
	putValue(t, log, string(key), string(value))
	_, err := log.Read(key) // It opens the segment.
	require.NoError(t, err)
	data := disk.files[getSegmentName(1)].data
	stored, firstPage := data[bytes.Index(data, value):], backend.GetOptions{Offset: 10, Length: 100}

	stored[2*pageBytes] ^= 1
	require.Nil(t, log.ReadCachedRange(key, checksum, firstPage), "the first read verifies the whole value")
	stored[2*pageBytes] ^= 1
	for range 200 {
		selected := backend.GetOptions{Offset: random.IntN(len(value)), Length: random.IntN(3) * random.IntN(len(value))}
		require.Equal(t, selected.ClipValue(value), log.ReadCachedRange(key, checksum, selected).GetBytes())
	}
	stored[2*pageBytes] ^= 1
	require.Equal(t, firstPage.ClipValue(value), log.ReadCachedRange(key, checksum, firstPage).GetBytes())
	require.Nil(t, log.ReadCachedRange(key, checksum, backend.GetOptions{Offset: 2*pageBytes - 1, Length: 2}))

	require.Nil(t, log.ReadCachedRange(key, checksum+1, firstPage))
	require.Nil(t, log.ReadCachedRange([]byte("absent"), checksum, firstPage))
	require.Nil(t, log.ReadCachedRange(key, checksum, backend.GetOptions{Offset: len(value)}))
	require.NoError(t, log.Close())
}
