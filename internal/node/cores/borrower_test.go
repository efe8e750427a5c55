package cores

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewayBorrowsCoresOnlyWhileItNeedsThem(t *testing.T) {
	var state borrower
	applySamples := func(sample usage, count int) bool {
		for range count {
			state.applyUsage(sample)
		}
		return state.isBorrowing
	}
	require.False(t, applySamples(usage{busy: 0.85, cpu: 0.85}, 100), "the gateway keeps up")
	require.False(t, applySamples(usage{busy: 1, cpu: 0.2}, 100), "the process was paused")
	require.True(t, applySamples(usage{busy: 1, cpu: 1}, 1))
	require.True(t, applySamples(usage{busy: 1.4, cpu: 1.4}, 100))
	require.True(t, applySamples(usage{cpu: 0.5}, returnSampleCount-1))
	require.False(t, applySamples(usage{cpu: 0.5}, 1))
}
