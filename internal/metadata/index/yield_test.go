package index

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
)

// manualClock advances only when a test or a Sleep moves it.
type manualClock struct {
	sched.Runtime
	now, sleepTime atomic.Int64
}

func (c *manualClock) Now() time.Duration { return time.Duration(c.now.Load()) }

func (c *manualClock) Sleep(duration time.Duration) {
	c.now.Add(int64(duration))
	c.sleepTime.Add(int64(duration))
}

func TestMergePausesOnlyWhileItsPutsAreSlow(t *testing.T) {
	measureSleepTime := func(putDuration time.Duration) time.Duration {
		clock, store, options := &manualClock{Runtime: sched.NewSystem()}, newHookedBackend(), getTinyOptions()
		store.hook = func(string) error {
			clock.now.Add(int64(putDuration))
			return nil
		}
		x, err := NewStore(clock, store, options, slog.New(slog.DiscardHandler)).Open(0, 1, "")
		require.NoError(t, err)
		for range 3 {
			flushRange(t, x, 0, 20, "value", KindSet, 1)
		}
		require.Zero(t, clock.sleepTime.Load(), "an unthrottled flush never pauses")
		mergeUntilIdle(t, x, 0)
		return time.Duration(clock.sleepTime.Load())
	}
	require.Less(t, measureSleepTime(time.Millisecond), time.Millisecond)
	require.Greater(t, measureSleepTime(100*time.Millisecond), 100*time.Millisecond)
}
