package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func countCachedBytes(items *cache) (byteCount int) {
	for index := range items.stripes {
		stripe := &items.stripes[index]
		byteCount += len(stripe.locations) * cacheItemOverheadBytes
		for _, page := range stripe.pages {
			byteCount += cap(page.data)
		}
	}
	return byteCount
}

func TestCacheYieldsItsMemoryToSummaries(t *testing.T) {
	const capacityBytes, itemBytes = 8 << 20, 200
	items, itemCount := newCache(capacityBytes), uint64(0)
	for _, step := range []struct{ summaryBytes, expectedBytes int }{
		{0, capacityBytes}, {capacityBytes / 2, capacityBytes / 2}, {10 * capacityBytes, capacityBytes / 4}, {capacityBytes / 4, capacityBytes / 4 * 3},
	} {
		items.yieldMemory(int64(step.summaryBytes))
		require.LessOrEqual(t, countCachedBytes(items), step.expectedBytes*21/20)
		for range 2 * capacityBytes / itemBytes {
			itemCount++
			items.putItem(cacheKey{id: 1, item: itemCount}, make([]byte, itemBytes))
		}
		require.InEpsilon(t, step.expectedBytes, countCachedBytes(items), 0.1)
		require.Len(t, items.getItem(cacheKey{id: 1, item: itemCount}), itemBytes)
	}
}
