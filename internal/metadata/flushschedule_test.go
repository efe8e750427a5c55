package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/metadata/metadatarpc"
)

func TestFlushesAreSpreadOverEachKindOfPeriod(t *testing.T) {
	const stepDuration, stepsPerPeriod, periodCount = 50 * time.Millisecond, 80, 3
	for name, edit := range map[string]func(*Options){
		"FlushInterval": func(options *Options) { options.FlushInterval = stepsPerPeriod * stepDuration },
		"FlushBatches":  func(options *Options) { options.FlushInterval, options.FlushBatches = time.Hour, stepsPerPeriod },
		"FlushBytes":    func(options *Options) { options.FlushInterval, options.FlushBytes = time.Hour, stepsPerPeriod*80 },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, edit, func(f *fixture) {
				store := f.server.owner.Load().indexStore
				var flushCount int64
				lastFlushStep := -stepsPerPeriod
				for step := range periodCount * stepsPerPeriod {
					f.requireStatus(metadatarpc.StatusOK, f.newPut(findKey(step%testShardCount, step), ""))
					if count := store.GetStatistics().FlushCount; count > flushCount {
						require.Equal(t, flushCount+1, count, "step=%d", step)
						require.Greater(t, step-lastFlushStep, stepsPerPeriod/testShardCount/2, "step=%d", step)
						flushCount, lastFlushStep = count, step
					}
				}
				require.InDelta(t, periodCount*testShardCount, flushCount, testShardCount)
			})
		})
	}
}
