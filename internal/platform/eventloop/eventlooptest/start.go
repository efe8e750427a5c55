// Package eventlooptest starts event loops for tests.
package eventlooptest

import (
	"sync/atomic"
	"testing"

	"tenure/internal/platform/eventloop"
)

// Start returns a pool of one loop, which is closed when the test ends. The test fails if a task stalls the loop.
func Start(t testing.TB) *eventloop.Pool { return StartLoops(t, 1) }

// StartLoops is Start with loopCount loops.
func StartLoops(t testing.TB, loopCount int) *eventloop.Pool {
	loops, err := eventloop.Start(loopCount)
	if err != nil {
		t.Fatal(err)
	}
	var stall atomic.Value
	if _, isBenchmark := t.(*testing.B); !isBenchmark {
		loops.StartWatchdog(func(cause, stack string) { stall.Store(cause + "\n" + stack) })
	}
	t.Cleanup(func() {
		if loops.Close(); stall.Load() != nil {
			t.Errorf("%s: %s", eventloop.StallMessage, stall.Load())
		}
	})
	return loops
}
