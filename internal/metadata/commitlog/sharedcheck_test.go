package commitlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
)

const fenceGetLatency = 1400 * time.Microsecond

// mixedLoad is an open loop of decisions and reads, in steps of 100 µs.
type mixedLoad struct {
	stepsPerWrite, stepsPerRead int
	putLatency                  time.Duration
}

type mixedLoadResult struct {
	fenceGetsPerBatch                                 float64
	meanWriteLatency, meanReadLatency, maxReadLatency time.Duration
}

func (f *fixture) runMixedLoad(load mixedLoad, stepCount int) (result mixedLoadResult) {
	f.ownerStore.Intercept = func(call backendtest.Call, execute func() error) error {
		if call.Method == "put" {
			f.process.Sleep(load.putLatency)
		} else {
			f.process.Sleep(fenceGetLatency)
		}
		return execute()
	}
	initial := f.log.GetStatistics()
	var writeLatency, readLatency, writeCount, readCount time.Duration
	for step := range stepCount {
		startTime := f.process.Now()
		if step%load.stepsPerWrite == 0 {
			_, err := f.log.Append(0, []byte("payload"), func(error) { writeLatency, writeCount = writeLatency+f.process.Now()-startTime, writeCount+1 })
			require.NoError(f.t, err)
		}
		if step%load.stepsPerRead == 0 {
			f.log.Confirm(0, func(error) {
				latency := f.process.Now() - startTime
				readLatency, readCount, result.maxReadLatency = readLatency+latency, readCount+1, max(result.maxReadLatency, latency)
			})
		}
		f.Sleep(100 * time.Microsecond)
	}
	final := f.log.GetStatistics()
	result.fenceGetsPerBatch = float64(final.FenceCheckCount-initial.FenceCheckCount) / float64(max(1, final.CommittedSequence-initial.CommittedSequence))
	result.meanWriteLatency, result.meanReadLatency = writeLatency/max(1, writeCount), readLatency/readCount
	f.t.Logf("%+v: %+v", load, result)
	return result
}

// measureMixedLoad follows a warm-up, in which the log learns the latencies.
func (f *fixture) measureMixedLoad(load mixedLoad) mixedLoadResult {
	f.runMixedLoad(load, 5000)
	return f.runMixedLoad(load, 5000)
}

func TestFewReadsShareTheFenceGetsOfBatches(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		load := mixedLoad{stepsPerWrite: 1, stepsPerRead: 4, putLatency: 2500 * time.Microsecond}
		result := f.measureMixedLoad(load)
		require.Less(t, result.fenceGetsPerBatch, 1.1)
		require.Less(t, result.maxReadLatency, load.putLatency+3*fenceGetLatency)
	})
}

func TestReadsWaitForNoBatch(t *testing.T) {
	for name, load := range map[string]mixedLoad{
		"more reads than writes": {stepsPerWrite: 10, stepsPerRead: 1, putLatency: 2500 * time.Microsecond},
		"few writes":             {stepsPerWrite: 40, stepsPerRead: 7, putLatency: 2500 * time.Microsecond},
		"a slow disk":            {stepsPerWrite: 1, stepsPerRead: 4, putLatency: 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 1, func(f *fixture) {
				require.Less(t, f.measureMixedLoad(load).maxReadLatency, fenceGetLatency*5/2)
			})
		})
	}
}

func TestStalledPutDelaysReadsOnce(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		load := mixedLoad{stepsPerWrite: 1, stepsPerRead: 4, putLatency: 2500 * time.Microsecond}
		f.measureMixedLoad(load)
		load.putLatency = time.Second
		result := f.runMixedLoad(load, 5000)
		require.Less(t, result.maxReadLatency, (maxSharingDelayFactor+3)*fenceGetLatency)
		require.Less(t, result.meanReadLatency, 2*fenceGetLatency)
	})
}
