package admin

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/node/config"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

func TestStatusWaitsForAnElectionOnlyWhileAMetadataServerMayRun(t *testing.T) {
	for name, test := range map[string]struct {
		prepare     func(*simulator.Process)
		isCandidate bool
	}{
		"stopped":  {(*simulator.Process).Crash, false},
		"starting": {func(*simulator.Process) {}, false},
		"silent":   {(*simulator.Process).Pause, true},
		"running": {func(process *simulator.Process) {
			metadatarpc.GetStatistics.Handle(process.GetEndpoint(), func(*rpc.Empty) (*metadatarpc.Statistics, error) { return &metadatarpc.Statistics{}, nil })
		}, true},
	} {
		require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			process, c := s.StartProcess("command"), &Client{Settings: &config.Config{}}
			c.Endpoint, c.Logger = process.GetEndpoint(), slog.New(slog.DiscardHandler)
			c.Watcher = mapstore.NewWatcher(t.Context(), process, backendtest.NewMemory(), mapstore.GetDefaultOptions(), c.Logger)
			for _, name := range []string{"metadata-1", "metadata-2"} {
				c.Settings.Nodes = append(c.Settings.Nodes, config.Node{Name: name, Address: simulator.GetDefaultPeer(name).Address, Role: config.RoleMetadata})
			}
			s.StartProcess("metadata-1").Crash()
			test.prepare(s.StartProcess("metadata-2"))
			_, err := c.readControllerStatus()
			require.Error(t, err)
			require.Equal(t, test.isCandidate, s.Now() > controllerTimeout-time.Second, "%s: %v", name, s.Now())
		}))
	}
}
