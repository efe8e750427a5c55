package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/simulation/backendmodel"
)

// An election is three puts in sequence, so with slow syncs it outlasts the stagger between candidates.
func TestHandoverWithSlowPutsEndsWithinP5(t *testing.T) {
	t.Parallel()
	const (
		putLatency = 400 * time.Millisecond
		roundCount = 20
	)
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.backend.SetCallObserver(func(call backendmodel.Call) {
			if call.Operation == backendmodel.OperationPut {
				call.Process.Sleep(c.DrawDuration(putLatency/2, putLatency))
			}
		})
		require.Less(t, c.measureOutage(func() {
			for range roundCount {
				name := c.findMember(true)
				require.NoError(t, c.metadata[name].Stop(30*time.Second))
				c.metadata[name].Crash()
				c.startMetadata(name)
				c.waitUntilBalanced(time.Minute, 3)
			}
		}), 10*time.Second)
	})
}
