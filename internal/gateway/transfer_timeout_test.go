package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

// Each attempt advances for as long as its call lasts, and would need 200 s.
func TestAttemptsOfAChunkShareMaxTransitTime(t *testing.T) {
	runStorageFixture(t, 1, func(f *storageFixture) {
		for _, server := range f.storage.Servers {
			f.DegradeLinks(simulator.Degradation{Destination: server.Name, ByteCost: 200 * time.Microsecond})
		}
		counts := f.uploadConcurrently(1, 1000<<10)
		require.Equal(t, 1, counts.failedCount)
		require.Greater(t, counts.longest, rpc.MaxTransitTime)
		require.Less(t, counts.longest, rpc.MaxTransitTime+maxHoldTime)
	})
}
