package cores

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatewayBorrowsOnlyIdleCoresAndOnlyWhileItNeedsThem(t *testing.T) {
	var state borrower
	applySamples := func(sample usage, count int) bool {
		for range count {
			state.applyUsage(sample)
		}
		return state.isBorrowing
	}
	require.False(t, applySamples(usage{busy: 0.85, cpu: 0.85, spareIdle: 1}, 100), "the gateway keeps up")
	require.False(t, applySamples(usage{busy: 1, cpu: 1, spareIdle: 0.3}, 100), "the servers need their cores")
	require.False(t, applySamples(usage{busy: 1, cpu: 0.2, spareIdle: 1}, 100), "the process was paused")
	require.True(t, applySamples(usage{busy: 1, cpu: 1, spareIdle: 0.6}, 1))
	require.True(t, applySamples(usage{busy: 1.4, cpu: 1.4}, 100))
	require.True(t, applySamples(usage{cpu: 0.5}, returnSampleCount-1))
	require.False(t, applySamples(usage{cpu: 0.5}, 1))
}

func TestIdleTimeIsThatOfTheGivenCores(t *testing.T) {
	const text = "cpu  9 9 9 900 90 9\ncpu0 1 1 1 100 10 1\ncpu1 2 2 2 200 20 2\ncpu10 3 3 3 300 30 3\nintr 1 2 3 4 5\n"
	require.Equal(t, 5500*time.Millisecond, sumIdleTime(text, []int{1, 10}))
}
