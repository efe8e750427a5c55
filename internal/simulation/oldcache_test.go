package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// At this age a slot is 4 s wide, so the owners' hands follow the planner's gradually.
func TestCacheWithWideSlotsKeepsWhatIsReadAndItsSize(t *testing.T) {
	const turnover = 5 * time.Minute
	runCacheTest(t, turnover, func(f *cacheFixture) {
		f.Sleep(turnover / 20)
		f.readPeriodically(f.createHotSet(20), turnover/3)
		highestSize, rewriteRatio := f.measureCache(turnover * 3 / 2)
		require.Zero(t, f.missCount)
		require.Less(t, highestSize, 1.1)
		require.Positive(t, rewriteRatio)
		require.False(t, f.isCached("cold/1"))
	})
}
