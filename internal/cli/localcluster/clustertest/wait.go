package clustertest

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cli/localcluster"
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

// ObserveProcesses gives processes duration for an action that they must not take, which leaves no state to wait for.
// The duration begins once each of them listens or has stopped, so a slow start does not shorten it.
func (c *Cluster) ObserveProcesses(duration time.Duration, processes ...*localcluster.Process) {
	c.t.Helper()
	for _, process := range processes {
		c.WaitForState(process.Name+" listens or is stopped", func() (bool, any) {
			connection, err := net.Dial("tcp", process.MonitoringAddress)
			if err == nil {
				err = connection.Close()
			}
			return err == nil || !process.IsRunning(), err
		})
	}
	time.Sleep(duration)
}
