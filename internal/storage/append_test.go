package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/record"
)

func TestQueuedAdjacentAppendsShareOneDiskWrite(t *testing.T) {
	const appendCount = 10
	for name, test := range map[string]struct {
		getIndex           func(position int64) int64
		expectedWriteCount uint64
	}{
		"adjacent":              {func(position int64) int64 { return position }, 2},
		"two interleaved runs":  {func(position int64) int64 { return position%2*100 + position/2 }, 3},
		"separated by one hole": {func(position int64) int64 { return 2 * position }, appendCount},
	} {
		t.Run(name, func(t *testing.T) {
			extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
				volume, server := c.AddVolume(0, 1), c.Servers[0]
				c.Sleep(time.Second)
				setSyncHook(server, func() error { server.Process.Sleep(100 * time.Millisecond); return nil })
				require.NoError(t, sched.RunParallel(c.Gateway, appendCount, appendCount, func(position int) error {
					c.Sleep(time.Duration(position) * 8 * time.Millisecond) // All arrive in order, during the first write.
					return sendAppend(c, server, createAppend(c, volume, test.getIndex(int64(position))))
				}))
				require.Equal(t, test.expectedWriteCount, server.GetStatistics().SyncCount)
				for position := range int64(appendCount) {
					require.True(t, server.Device.HasRecord(record.Address{Volume: volume, Extent: 7, Index: test.getIndex(position)}), "position=%d", position)
				}
			})
		})
	}
}
