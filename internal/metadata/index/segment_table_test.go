package index

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// generateShortKey returns one of 341 keys, so that bounds coincide, and are prefixes or direct successors of one another.
func generateShortKey(random *rand.Rand) []byte {
	key := make([]byte, random.IntN(5))
	for index := range key {
		key[index] = "\x00\x01a\xff"[random.IntN(4)]
	}
	return key
}

func TestSegmentTableAgreesWithTheSearchInEachRun(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		x := openIndex(t, newHookedBackend(), 1, "")
		for range random.IntN(8) {
			for range 1 + random.IntN(80) {
				x.Apply(generateShortKey(random), []byte("value"), KindSet)
			}
			require.True(t, x.Freeze())
			require.NoError(t, x.Flush(1, nil))
		}
		current := x.getState()
		for range 500 {
			key := generateShortKey(random)
			var expected, actual []runSegment
			for _, source := range current.runs {
				if part := source.findSegment(key); part != nil {
					expected = append(expected, runSegment{source, part})
				}
			}
			for _, probeIndex := range current.segments.findRow(key) {
				if probeIndex != noProbe {
					actual = append(actual, current.segments.probes[probeIndex].runSegment)
				}
			}
			require.Equal(t, expected, actual, "seed=%d key=%q", seed, key)
		}
	}
}

func TestPreloadCopiesEachFilterIntoTheSegmentTable(t *testing.T) {
	values := newHookedBackend()
	x := openIndex(t, values, 1, "")
	flushRange(t, x, 0, 100, "old", KindSet, 1)
	flushRange(t, x, 50, 60, "new", KindSet, 1)
	successor := openIndex(t, values, 2, commitManifest(t, x))
	require.NoError(t, successor.Preload())
	probes := successor.getState().segments.probes[noProbe+1:]
	require.Greater(t, len(probes), 2)
	for _, loaded := range probes {
		require.Equal(t, loaded.segment.summary.Load().filter, loaded.filter)
	}
}
