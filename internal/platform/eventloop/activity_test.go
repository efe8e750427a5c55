package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoopIsBusyByItsMeanRateOfTurns(t *testing.T) {
	var meter activityMeter
	var now time.Duration
	runBursts := func(burstCount, turnCount int, interval time.Duration) (busyCount int) {
		for range burstCount {
			for range turnCount {
				meter.recordTurn()
			}
			if now += interval; meter.updateState(now) {
				busyCount++
			}
		}
		return busyCount
	}
	require.Zero(t, runBursts(1000, 4, 50*time.Millisecond), "the pings of an idle gateway")
	require.Positive(t, runBursts(10, 10, 30*time.Millisecond))
	require.Equal(t, 1000, runBursts(1000, 10, 30*time.Millisecond), "bursts of a loaded node")
	require.Equal(t, 1, runBursts(1, 10, maxCredit/2), "a pause")
	require.Zero(t, runBursts(1, 0, maxCredit))
}
