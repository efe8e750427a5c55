// Package eventlooptest starts event loops for tests.
package eventlooptest

import (
	"testing"

	"tenure/internal/platform/eventloop"
)

// Start returns a pool of one loop, which is closed when the test ends.
func Start(t testing.TB) *eventloop.Pool {
	loops, err := eventloop.Start(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(loops.Close)
	return loops
}
