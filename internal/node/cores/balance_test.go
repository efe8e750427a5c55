package cores

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (b *balance) applySamples(sample usage, count int) *balance {
	for range count {
		b.applyUsage(sample)
	}
	return b
}

func TestGatewaySharesOnlyIdleCoresAndOnlyWhileItNeedsThem(t *testing.T) {
	state := balance{defaultCount: 1, maxCount: 1, ownCount: 1}
	require.False(t, state.applySamples(usage{busy: 0.85, cpu: 0.85, serverCount: 2}, 100).isSharing, "the gateway keeps up")
	require.False(t, state.applySamples(usage{busy: 1, cpu: 1, serverLoad: 1.4, serverCount: 2}, 100).isSharing, "the servers need their cores")
	require.False(t, state.applySamples(usage{busy: 1, cpu: 0.2, serverCount: 2}, 100).isSharing, "the process was paused")
	require.True(t, state.applySamples(usage{busy: 1, cpu: 1, serverLoad: 0.8, serverCount: 2}, 1).isSharing)
	require.True(t, state.applySamples(usage{busy: 1.4, cpu: 1.4, serverLoad: 2, serverCount: 2}, 100).isSharing)
	require.True(t, state.applySamples(usage{cpu: 0.5, serverLoad: 2, serverCount: 2}, releaseSampleCount-1).isSharing)
	require.False(t, state.applySamples(usage{cpu: 0.5, serverLoad: 2, serverCount: 2}, 1).isSharing)
	require.Equal(t, 1, state.applySamples(usage{serverLoad: 2, serverCount: 2}, 100).ownCount)
}

func TestCoresMoveToTheSaturatedSide(t *testing.T) {
	const coreCount = 10
	state := balance{defaultCount: 4, maxCount: 6, ownCount: 4}
	for _, step := range []struct {
		description                string
		cpu, serverLoad            float64
		sampleCount, expectedCount int
	}{
		{"the machine is idle", 0, 0, 100, 4},
		{"the servers cannot spare a core", 4, 3.1, 100, 4},
		{"only the gateway is saturated", 4, 2, 1, 5},
		{"the new core suffices", 4, 2, 100, 5},
		{"the gateway is saturated again", 6, 2, 1, 6},
		{"the gateway would be saturated with one core less", 4.7, 4, 100, 6},
		{"only the servers are saturated, for a moment", 4.2, 4, releaseSampleCount - 1, 6},
		{"only the servers are saturated", 4.2, 4, 100, 5},
		{"the load has fallen", 1, 3, 100, 4},
		{"the servers have work of their own", 0.1, 9, 100, 1},
		{"the gateway takes its default back even from saturated servers", 4, 6, 3, 4},
		{"the servers are saturated again", 1, 8, 100, 2},
		{"the machine is idle again", 0, 0, 2, 4},
	} {
		for range step.sampleCount {
			state.applyUsage(usage{cpu: step.cpu, serverLoad: step.serverLoad, serverCount: float64(coreCount - state.ownCount)})
		}
		require.Equal(t, step.expectedCount, state.ownCount, step.description)
		require.False(t, state.isSharing, step.description)
	}
}

func TestIdleTimesAreThoseOfEachCore(t *testing.T) {
	const text = "cpu  9 9 9 900 90 9\ncpu0 1 1 1 100 10 1\ncpu1 2 2 2 200 20 2\ncpu10 3 3 3 300 30 3\nintr 1 2 3 4 5\n"
	require.Equal(t, map[int]time.Duration{0: 1100 * time.Millisecond, 1: 2200 * time.Millisecond, 10: 3300 * time.Millisecond}, parseIdleTimes(text))
}
