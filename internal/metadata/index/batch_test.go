package index

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

// limitedBackend transfers one value at a time, and then waits for latency.
type limitedBackend struct {
	backend.Backend
	runtime                          sched.Runtime
	latency, byteDuration, busyUntil time.Duration
	// longestQueue is the longest time for which a commit would have waited behind the puts.
	longestQueue time.Duration
	putCount     int
}

func (b *limitedBackend) Put(partition backend.Partition, key string, value []byte) error {
	now := b.runtime.Now()
	b.busyUntil = max(b.busyUntil, now) + time.Duration(len(value))*b.byteDuration
	b.longestQueue, b.putCount = max(b.longestQueue, b.busyUntil-now), b.putCount+1
	b.runtime.Sleep(b.busyUntil - now + b.latency)
	return b.Backend.Put(partition, key, value)
}

func TestFlushBatchesShrinkOnlyForLowBandwidth(t *testing.T) {
	const entryCount, valueBytes, fullPutCount = 1000, 1000, 20
	for name, test := range map[string]struct {
		latency, byteDuration   time.Duration
		unflushedBytes          uint64
		isUrgent, expectsShrink bool
	}{
		"low bandwidth":      {latency: time.Millisecond, byteDuration: 2 * time.Microsecond, expectsShrink: true},
		"high latency":       {latency: 400 * time.Millisecond, byteDuration: time.Nanosecond},
		"long log":           {byteDuration: 2 * time.Microsecond, unflushedBytes: 16 << 20},
		"flush of a handoff": {byteDuration: 2 * time.Microsecond, isUrgent: true},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
				runtime, options := s.StartProcess("owner"), GetDefaultOptions()
				store := &limitedBackend{Backend: newHookedBackend(), runtime: runtime, latency: test.latency, byteDuration: test.byteDuration}
				options.GetUnflushedBytes = func() uint64 { return test.unflushedBytes }
				x, err := NewStore(runtime, store, options, slog.New(slog.DiscardHandler)).Open(0, 1, "")
				require.NoError(t, err)
				throttle := func(int) {}
				if test.isUrgent {
					throttle = nil
				}
				for range 3 { // The first two measure the backend.
					store.longestQueue, store.putCount = 0, 0
					for number := range entryCount {
						x.Apply(formatKey(number), []byte(strings.Repeat("v", valueBytes)), KindSet)
					}
					require.True(t, x.Freeze())
					require.NoError(t, x.Flush(1, throttle))
					writeManifest(t, x)
				}
				if test.expectsShrink {
					require.Less(t, store.longestQueue, 2*targetBatchDuration)
				} else {
					require.LessOrEqual(t, store.putCount, fullPutCount)
				}
			}))
		})
	}
}
