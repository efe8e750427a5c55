package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/rpc"
)

type laterMessage struct {
	rpc.Empty
	Limit int `since:"11"`
}

func TestFieldOfAnInactiveVersionFailsTheRun(t *testing.T) {
	method := rpc.NewMethod[laterMessage, rpc.Empty]("test.later", rpc.LaneInteractive)
	for _, usesRelays := range []bool{false, true} {
		err := Run(1, GetDefaultOptions(), func(s *Simulator) {
			process := s.StartProcess("client")
			process.SetVersionOptions(clusterversion.Options{Supported: clusterversion.Range{Min: 10, Max: 11}, Active: 10})
			endpoint := process.GetEndpoint()
			if usesRelays {
				endpoint = endpoint.WithRelays(func() []rpc.Peer { return nil })
			}
			_, _ = method.Call(endpoint, GetDefaultPeer("server"), time.Second, &laterMessage{Limit: 1})
		})
		require.ErrorIs(t, err, clusterversion.ErrNotActive, "uses_relays=%v", usesRelays)
	}
}
