package index

import (
	"math/rand/v2"
	"testing"

	"github.com/FastFilter/xorfilter"
	"github.com/stretchr/testify/require"
)

func TestPrefetchLocatesTheFingerprintsThatAFilterReads(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{1, 50, 20000} {
		hashes := make([]uint64, count)
		for index := range hashes {
			hashes[index] = random.Uint64()
		}
		filter, err := buildFilter(&xorfilter.BinaryFuseBuilder{}, hashes)
		require.NoError(t, err)
		for _, hash := range hashes {
			for _, position := range locateFingerprints(&filter, hash) {
				filter.Fingerprints[position] ^= 1
				require.False(t, filter.Contains(hash))
				filter.Fingerprints[position] ^= 1
			}
		}
	}
}
