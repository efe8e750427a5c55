package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedCallIsOverdueByTheMedianOfRecentWaits(t *testing.T) {
	const now, sampleCount = time.Hour, 1000
	var meter waitMeter
	recordWaits := func(durations ...time.Duration) {
		for index := range sampleCount {
			meter.recordWait(now-durations[index%len(durations)], now)
		}
	}
	requireLimit := func(expected, checkTime time.Duration) {
		t.Helper()
		require.False(t, meter.isOverdue(checkTime-expected*9/10, checkTime))
		require.True(t, meter.isOverdue(checkTime-expected*11/10, checkTime))
	}
	requireLimit(maxBlockedTime, now)
	recordWaits(40 * time.Millisecond)
	requireLimit(overdueWaitFactor*40*time.Millisecond, now)
	requireLimit(maxBlockedTime, now+maxBlockedTime) // No wait ends any longer.
	recordWaits(10 * time.Second)
	requireLimit(maxQueuedTime, now)
	recordWaits(time.Millisecond, time.Millisecond, 10*time.Second)
	requireLimit(maxBlockedTime, now)
}
