package mapstore

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/simulation/simulator"
)

// Both owners answer the follower with stale maps, and fail its relayed reads.
func TestFollowerGetsMapsWhileOnlyTheControllerReachesTheBackend(t *testing.T) {
	const controllerName, missedMapCount, timeout = "controller", 16, 10 * time.Second
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		store, logger, isCutOff := backendtest.NewMemory(), slog.New(slog.DiscardHandler), false
		connectBackend := func(name string) *backendtest.Interceptor {
			return &backendtest.Interceptor{Backend: store, Intercept: func(_ backendtest.Call, execute func() error) error {
				if isCutOff && name != controllerName {
					s.Sleep(2 * time.Second)
					return errors.New("no quorum of backend replicas answered")
				}
				return execute()
			}}
		}
		writer, err := Elect(s.StartProcess("writer"), store, 1, nil)
		require.NoError(t, err)
		fixture := &followingFixture{t: t, writer: writer}
		version := fixture.commitMap(func(draft *clustermap.Draft) {
			draft.Initialize(1)
			for index, name := range []string{controllerName, "owner-0", "owner-1"} {
				draft.AddMember(clustermap.Node{Name: name, Address: name}, clustermap.IncarnationID(index+1))
			}
			draft.Controller = 1
		})
		for _, member := range writer.GetBase().Members {
			process := s.StartProcess(member.Name)
			source := NewWatcher(t.Context(), process, connectBackend(member.Name), GetDefaultOptions(), logger)
			ServeFollowers(t.Context(), process.GetEndpoint(), source, connectBackend(member.Name))
		}
		endpoint := s.StartProcess("gateway").GetEndpoint()
		follower := NewFollowingWatcher(t.Context(), endpoint, simulator.GetDefaultPeer("gateway"), connectBackend("gateway"), GetDefaultOptions(), logger)
		s.Sleep(time.Second)
		require.Equal(t, version, follower.GetMap().Version)

		isCutOff = true
		for range missedMapCount {
			version = fixture.commitMap(func(*clustermap.Draft) {})
		}
		hasNewestMap := func() bool { return follower.GetMap().Version == version }
		require.True(t, s.WaitUntil(timeout, hasNewestMap))
	}))
}
