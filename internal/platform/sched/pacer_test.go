package sched_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
)

const idleLatency = 500 * time.Microsecond

// runBatches runs count batches in series from *now, and returns the delay of the last.
func runBatches(pacer *sched.BatchPacer, now *time.Duration, count, requestCount int, latency time.Duration) (delay time.Duration) {
	for range count {
		delay = pacer.GetDelay(*now)
		pacer.RecordStart(*now+delay, requestCount)
		pacer.RecordEnd(latency, requestCount)
		*now += delay + latency
	}
	return delay
}

func TestBatchPacerDelaysOnlyBatchesOfSeveralClientsToBusyReceivers(t *testing.T) {
	for name, test := range map[string]struct {
		requestCount                     int
		lowestLatency, latency, expected time.Duration
	}{
		"busy receivers":    {3, idleLatency, 3 * time.Millisecond, 5 * time.Millisecond},
		"slightly busy":     {3, idleLatency, 1200 * time.Microsecond, time.Millisecond},
		"idle receivers":    {3, idleLatency, 2 * idleLatency, 0},
		"long round trip":   {3, 3 * time.Millisecond, 5 * time.Millisecond, 0},
		"lone client":       {1, idleLatency, 3 * time.Millisecond, 0},
		"larger batches":    {16, idleLatency, 3 * time.Millisecond, 2 * time.Millisecond},
		"efficient batches": {32, idleLatency, 3 * time.Millisecond, 0},
		"stalled receivers": {3, idleLatency, time.Second, 0},
	} {
		var pacer sched.BatchPacer
		var now time.Duration
		runBatches(&pacer, &now, 1, test.requestCount, test.lowestLatency)
		require.Equal(t, test.expected, runBatches(&pacer, &now, 100, test.requestCount, test.latency), name)
	}
}

func TestBatchPacerForgetsAStallAndFollowsALastingLatency(t *testing.T) {
	var pacer sched.BatchPacer
	var now time.Duration
	runBatches(&pacer, &now, 100, 3, idleLatency)
	runBatches(&pacer, &now, 1, 3, time.Minute)
	require.Zero(t, runBatches(&pacer, &now, 10, 3, idleLatency))
	require.Positive(t, runBatches(&pacer, &now, 100, 3, 3*time.Millisecond))
	require.Zero(t, runBatches(&pacer, &now, 5000, 3, 3*time.Millisecond))
}
