package index

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// Separators of keys in two groups share no prefix, so a segment's table holds each in full.
func TestRunsOfLongKeysAndLargeValuesReopen(t *testing.T) {
	for seed := range uint64(4) {
		random, store := rand.New(rand.NewPCG(seed, 0)), newHookedBackend()
		prefixLength, valueLength := []int{300, 900, 1000, 2040}[seed], 1900+random.IntN(6000)
		written, err := newTestStore(store, GetDefaultOptions()).Open(0, 1, "")
		require.NoError(t, err)
		const keyCount = 9000
		formatLongKey := func(number int) []byte {
			return fmt.Appendf(bytes.Repeat([]byte{'a' + byte(number%2)}, prefixLength), "%08d", number)
		}
		value := bytes.Repeat([]byte{'v'}, valueLength)
		// The first group is small, so that one segment spans both.
		for number := range keyCount {
			if number%2 == 1 || number < 100 {
				written.Apply(formatLongKey(number), value, KindSet)
			}
		}
		require.True(t, written.Freeze())
		require.NoError(t, written.Flush(0, nil))

		reopened, err := newTestStore(store, GetDefaultOptions()).Open(0, 2, commitManifest(t, written))
		require.NoError(t, err)
		require.NoError(t, reopened.Preload(), "prefixLength=%d valueLength=%d", prefixLength, valueLength)
		for range 200 {
			stored, found, err := reopened.Get(formatLongKey(2*random.IntN(keyCount/2) + 1))
			require.NoError(t, err)
			require.True(t, found)
			require.Equal(t, value, stored)
		}
	}
}

func TestManifestOfLargeRunWithLongKeysDecodes(t *testing.T) {
	// A shard of 12 million entries of 4 KiB has about 3,000 segments.
	separators := make([][]byte, 3000)
	for index := range separators {
		separators[index] = fmt.Appendf(nil, "%08d%s", index, bytes.Repeat([]byte{'k'}, 1016))
	}
	record := runRecord{Segments: newSeparatorTable(separators), LastKey: separators[len(separators)-1], SummaryNumbers: make([]uint32, len(separators))}
	value, err := encodeManifest(&state{runs: []*run{{runRecord: record}}})
	require.NoError(t, err)
	decoded, err := decodeManifest(value)
	require.NoError(t, err)
	require.Equal(t, record.Segments, decoded.Runs[0].Segments)
}
