package gateway_test

import (
	"testing"

	"github.com/petermattis/goid"
	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
)

// loopTracker knows which simulated tasks would be goroutines in a real process. All others would run on its event loop.
type loopTracker struct {
	sched.Runtime
	goroutineIDs map[int64]bool
}

func (l *loopTracker) Go(task func()) {
	l.Runtime.Go(func() {
		l.goroutineIDs[goid.Get()] = true
		defer delete(l.goroutineIDs, goid.Get())
		task()
	})
}

// One call loads and parses the document, applies the patches, encodes the result and stores it. Its last step shows where it runs.
func TestPatchesAreAppliedOffTheEventLoop(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "[]", "", ifAbsent))
		owner, _ := f.findOwner("key")
		isInGoroutine := false
		f.data.afterWrite = func() { isInGoroutine = owner.runtime.goroutineIDs[goid.Get()] }
		f.requireResult(f.appendElement("key", 0))
		require.True(t, isInGoroutine)
	})
}
