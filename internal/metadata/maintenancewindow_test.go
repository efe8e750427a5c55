package metadata

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/flow"
)

func TestRelocationBurstIsPacedByCommitLatency(t *testing.T) {
	const objectCount, keyBytes = 400, 1000
	runFixture(t, func(options *Options) { options.FlushInterval = time.Hour }, func(f *fixture) {
		formatKey := func(number int) string { return fmt.Sprint(strings.Repeat("k", keyBytes), number) }
		counts := f.sendRequests(objectCount, func(number int) *metadatarpc.Request { return f.newPut(formatKey(number), "[]") })
		require.True(t, f.WaitUntil(time.Second, func() bool { return counts[statusOK] == objectCount }))

		// measureBurst relocates every object at once, while a log put takes 2 ms plus its size at bytesPerSecond.
		measureBurst := func(bytesPerSecond int) (burstDuration, putDuration, longestPut time.Duration) {
			log := f.server.owner.Load().log
			sentBytes := log.GetAppendedBytes()
			f.store.Intercept = func(call backendtest.Call, execute func() error) error {
				if call.Method == "put" && call.Partition.Class == backend.ClassLog {
					delay := 2*time.Millisecond + time.Duration(log.GetAppendedBytes()-sentBytes)*time.Second/time.Duration(bytesPerSecond)
					sentBytes, putDuration, longestPut = log.GetAppendedBytes(), putDuration+delay, max(longestPut, delay)
					f.Sleep(delay)
				}
				return execute()
			}
			runtime, relocatedCount := f.server.Endpoint.Runtime, 0
			var entries []*metadatarpc.Entry
			for number := range objectCount {
				entry, err := f.server.ReadEntry(1, formatKey(number))
				require.NoError(t, err)
				entries = append(entries, entry)
			}
			startTime := runtime.Now()
			for _, entry := range entries {
				runtime.Go(func() {
					require.NoError(t, f.server.Relocate(entry, entry.Object.Pieces[0], entry.Object.Pieces))
					relocatedCount, burstDuration = relocatedCount+1, runtime.Now()-startTime
				})
			}
			require.True(t, f.WaitUntil(time.Minute, func() bool { return relocatedCount == objectCount }))
			return burstDuration, putDuration, longestPut
		}
		burstDuration, _, _ := measureBurst(1 << 30)
		require.Less(t, burstDuration, 50*time.Millisecond, "the limit must double with each fast commit")
		f.Sleep(time.Second)
		burstDuration, putDuration, longestPut := measureBurst(64 << 10)
		require.Less(t, longestPut, flow.TargetLatency)
		require.Less(t, burstDuration, putDuration*11/10, "the burst must use the bandwidth of an idle backend")
	})
}
