package mapstore

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/simulation/simulator"
)

// Every process requests refreshes during an election, which needs the same backend servers.
func TestRequestedReadsLeaveASlowBackendMostlyIdle(t *testing.T) {
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		process, store := s.StartProcess("gateway"), &backendtest.Interceptor{Backend: backendtest.NewMemory()}
		writer, err := Elect(process, store, 1, nil)
		require.NoError(t, err)
		draft := clustermap.NewDraft(writer.GetBase())
		draft.Initialize(1)
		require.NoError(t, writer.Commit(&draft.Map))
		watcher := NewWatcher(t.Context(), process, store, GetDefaultOptions(), slog.New(slog.DiscardHandler))
		for _, test := range []struct {
			latency       time.Duration
			expectedCount float64
		}{{0, 100}, {100 * time.Millisecond, 20}} {
			store.Intercept = func(_ backendtest.Call, execute func() error) error {
				process.Sleep(test.latency)
				return execute()
			}
			initialCount := watcher.GetStatistics().ReadCount
			for range 1000 {
				watcher.RequestRefresh()
				s.Sleep(10 * time.Millisecond)
			}
			require.InEpsilon(t, test.expectedCount, watcher.GetStatistics().ReadCount-initialCount, 0.1)
		}
	}))
}
