package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopWaitsOnlyForClientsThatKeepPolling(t *testing.T) {
	const interval = 2 * time.Second
	for name, test := range map[string]struct {
		readyCount, failedCount int
		expectedWait            time.Duration
	}{
		"no client":                   {0, 0, 0},
		"script that awaited a start": {1, 0, 0},
		"load balancer":               {5, 100, (notificationPollCount-1)*interval + notificationDelay},
		"load balancer that ends":     {5, 0, interval + notificationDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			var pollers readinessPollers
			poll := func(count int, isReady bool) {
				for ; count > 0 && t.Context().Err() == nil; count-- {
					pollers.recordPoll("192.0.2.1", isReady)
					time.Sleep(interval)
				}
			}
			poll(test.readyCount, true)
			startTime := time.Now()
			go func() {
				pollers.waitUntilNotified()
				require.InDelta(t, test.expectedWait, time.Since(startTime), float64(notificationDelay/10), name)
			}()
			poll(test.failedCount, false)
			time.Sleep(maxNotificationTime + time.Second)
		})
	}
}
