package sched_test

import (
	"math/rand/v2"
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
		"busy receivers":    {6, idleLatency, 3 * time.Millisecond, 5 * time.Millisecond},
		"few clients":       {3, idleLatency, 3 * time.Millisecond, 3 * time.Millisecond},
		"few, hardly busy":  {3, idleLatency, 1200 * time.Microsecond, 0},
		"slightly busy":     {6, idleLatency, 1200 * time.Microsecond, time.Millisecond},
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

// measureOpenLoop returns the mean wait of a request for its batch, and the mean request count of a batch. Requests arrive independently, and one batch
// is in flight at a time. Its latency varies uniformly from lowestLatency to highestLatency, whatever the load.
func measureOpenLoop(ratePerSecond float64, lowestLatency, highestLatency time.Duration) (meanWait time.Duration, meanRequestCount float64) {
	const batchCount = 4000
	random := rand.New(rand.NewPCG(1, 2))
	var pacer sched.BatchPacer
	var now, arrivalTime, totalWait time.Duration
	var waiting []time.Duration
	collectRequests := func() {
		for ; arrivalTime <= now; arrivalTime += time.Duration(random.ExpFloat64() / ratePerSecond * float64(time.Second)) {
			waiting = append(waiting, arrivalTime)
		}
	}
	totalCount := 0
	for range batchCount {
		if len(waiting) == 0 {
			now = arrivalTime
		}
		now += pacer.GetDelay(now)
		collectRequests()
		for _, arrivedAt := range waiting {
			totalWait += now - arrivedAt
		}
		requestCount, latency := len(waiting), lowestLatency+time.Duration(random.Int64N(int64(highestLatency-lowestLatency)))
		pacer.RecordStart(now, requestCount)
		now, waiting, totalCount = now+latency, waiting[:0], totalCount+requestCount
		collectRequests()
		pacer.RecordEnd(latency, requestCount+len(waiting))
	}
	return totalWait / time.Duration(totalCount), float64(totalCount) / batchCount
}

func TestBatchPacerAddsLittleWaitAtALowRate(t *testing.T) {
	const lowestLatency, highestLatency = 300 * time.Microsecond, 1700 * time.Microsecond
	for _, ratePerSecond := range []float64{250, 1000, 1500} {
		meanWait, _ := measureOpenLoop(ratePerSecond, lowestLatency, highestLatency)
		require.Less(t, meanWait, 800*time.Microsecond, "%v requests/s", ratePerSecond)
	}
}

func TestBatchPacerFillsBatchesAtAHighRate(t *testing.T) {
	const lowestLatency, highestLatency = 300 * time.Microsecond, 3700 * time.Microsecond
	for ratePerSecond, minRequestCount := range map[float64]float64{1600: 10, 12000: 30} {
		_, meanRequestCount := measureOpenLoop(ratePerSecond, lowestLatency, highestLatency)
		require.Greater(t, meanRequestCount, minRequestCount, "%v requests/s", ratePerSecond)
	}
}
