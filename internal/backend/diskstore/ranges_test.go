package diskstore

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
)

// BenchmarkReadBlock reads random blocks of the index's chunks from the page cache. It needs a file system with RWF_NOWAIT.
func BenchmarkReadBlock(b *testing.B) {
	const chunkBytes, blockBytes = 64 << 10, 4200
	store, chunks := openStore(b, b.TempDir(), GetDefaultOptions()), buildMutations(400, func(int) int { return chunkBytes })
	defer func() { require.NoError(b, store.Close()) }()
	require.NoError(b, store.Commit(backend.ClassIndex, chunks))
	var checksums []uint64
	for _, chunk := range chunks {
		_, err := store.Read(backend.ClassIndex, chunk.Key)
		require.NoError(b, err)
		checksums = append(checksums, backendrpc.ComputeChecksum(chunk.Value))
	}
	for name, length := range map[string]int{"chunk": 0, "block": blockBytes} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				index, selected := rand.IntN(len(chunks)), backend.GetOptions{Offset: rand.IntN(chunkBytes/blockBytes) * length, Length: length}
				value := store.ReadCachedRange(backend.ClassIndex, chunks[index].Key, checksums[index], selected)
				if value == nil {
					b.Fatal("the chunk is not in the page cache")
				}
				value.Release()
			}
		})
	}
}
