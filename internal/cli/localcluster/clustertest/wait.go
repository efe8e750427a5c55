package clustertest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const pollInterval = 20 * time.Millisecond

// PollState calls check until it returns true, and fails the test after timeout. The second result of check explains that failure.
func PollState(t testing.TB, timeout time.Duration, description string, check func() (isDone bool, state any)) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(pollInterval) {
		isDone, state := check()
		if isDone {
			return
		}
		require.Less(t, time.Since(start), timeout, "timeout while waiting until %s; last state: %v", description, state)
	}
}

// WaitUntil polls predicate for up to ReadyTimeout.
func WaitUntil(t testing.TB, description string, predicate func() bool) {
	t.Helper()
	PollState(t, ReadyTimeout, description, func() (bool, any) { return predicate(), false })
}

// WaitUntil polls predicate for up to ReadyTimeout.
func (c *Cluster) WaitUntil(description string, predicate func() bool) {
	c.t.Helper()
	WaitUntil(c.t, description, predicate)
}

// WaitForState polls check for up to ReadyTimeout. The second result of check explains a timeout.
func (c *Cluster) WaitForState(description string, check func() (isDone bool, state any)) {
	c.t.Helper()
	PollState(c.t, ReadyTimeout, description, check)
}
