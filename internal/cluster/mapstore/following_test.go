package mapstore

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/simulation/simulator"
)

// followingFixture has a controller that is no process, two owners and a follower.
type followingFixture struct {
	*simulator.Simulator
	t        *testing.T
	writer   *Writer
	owners   []*simulator.Process
	sources  []*Watcher
	follower *Watcher
	// callCounts counts the backend calls of each process, which fail while isCutOff is set.
	callCounts map[string]int
	isCutOff   bool
	// replyDelay follows each call of the follower.
	replyDelay time.Duration
}

func runFollowingTest(t *testing.T, test func(*followingFixture)) {
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		f, store, logger := &followingFixture{Simulator: s, t: t, callCounts: map[string]int{}}, backendtest.NewMemory(), slog.New(slog.DiscardHandler)
		connect := func(name string) *backendtest.Interceptor {
			return &backendtest.Interceptor{Backend: store, Intercept: func(_ backendtest.Call, execute func() error) error {
				if f.callCounts[name]++; f.isCutOff {
					return errors.New("the backend is unreachable")
				}
				if name == "gateway" {
					defer s.Sleep(f.replyDelay)
				}
				return execute()
			}}
		}
		var err error
		f.writer, err = Elect(s.StartProcess("controller"), store, 1, nil)
		require.NoError(t, err)
		f.commitMap(func(draft *clustermap.Draft) {
			draft.Initialize(1)
			for index := range 2 {
				name := fmt.Sprint("owner-", index)
				draft.AddMember(clustermap.Node{Name: name, Address: name}, clustermap.IncarnationID(index+2))
			}
		})
		for _, member := range f.writer.GetBase().Members {
			process := s.StartProcess(member.Name)
			f.owners, f.sources = append(f.owners, process), append(f.sources, NewWatcher(t.Context(), process, connect(member.Name), GetDefaultOptions(), logger))
			ServeFollowers(t.Context(), process.GetEndpoint(), f.sources[len(f.sources)-1], connect(member.Name))
		}
		endpoint := s.StartProcess("gateway").GetEndpoint()
		f.follower = NewFollowingWatcher(t.Context(), endpoint, simulator.GetDefaultPeer("gateway"), connect("gateway"), GetDefaultOptions(), logger)
		s.Sleep(time.Second)
		clear(f.callCounts)
		test(f)
	}))
}

func (f *followingFixture) commitMap(change func(*clustermap.Draft)) clustermap.Version {
	draft := clustermap.NewDraft(f.writer.GetBase())
	change(draft)
	require.NoError(f.t, f.writer.Commit(new(draft.Map)))
	return draft.Version
}

// announceMap commits a map, and has the owners read it.
func (f *followingFixture) announceMap() clustermap.Version {
	version := f.commitMap(func(*clustermap.Draft) {})
	for _, source := range f.sources {
		source.WaitForVersion(version, 0)
	}
	return version
}

func TestFollowerGetsEachMapAtOnceWithoutReadingTheBackend(t *testing.T) {
	runFollowingTest(t, func(f *followingFixture) {
		for range 30 {
			version := f.announceMap()
			f.Sleep(30 * time.Millisecond)
			require.Equal(t, version, f.follower.GetMap().Version)
			f.Sleep(f.DrawDuration(200*time.Millisecond, 3*time.Second))
			require.True(t, f.follower.IsRecent())
		}
		require.Zero(t, f.callCounts["gateway"])
	})
}

func TestRefreshOfAFollowerReturnsAMapThatItsSourceLacks(t *testing.T) {
	runFollowingTest(t, func(f *followingFixture) {
		version := f.commitMap(func(*clustermap.Draft) {})
		refreshed, err := f.follower.Refresh()
		require.NoError(t, err)
		require.Equal(t, version, refreshed.Version)
	})
}

func TestFollowerIsNoMoreRecentThanItsSource(t *testing.T) {
	runFollowingTest(t, func(f *followingFixture) {
		f.isCutOff = true
		f.Sleep(2 * GetDefaultOptions().PollInterval)
		require.False(t, f.follower.IsRecent())
	})
}

func TestFollowerOutlastsItsSources(t *testing.T) {
	runFollowingTest(t, func(f *followingFixture) {
		for _, owner := range f.owners {
			owner.LosePower()
			f.Sleep(1500 * time.Millisecond)
			version := f.announceMap()
			require.True(t, f.WaitUntil(time.Second, func() bool { return f.follower.GetMap().Version == version }))
			require.True(t, f.follower.IsRecent())
		}
	})
}

func TestFollowerThatIsFarBehindReadsTheBackend(t *testing.T) {
	runFollowingTest(t, func(f *followingFixture) {
		for range 2 * maxHistoryLength {
			f.commitMap(func(*clustermap.Draft) {})
		}
		version := f.announceMap()
		require.True(t, f.WaitUntil(time.Second, func() bool { return f.follower.GetMap().Version == version }))
		require.Positive(t, f.callCounts["gateway"])
	})
}

func TestReadThatAPushOvertakesLowersNoVersion(t *testing.T) {
	runFollowingTest(t, func(f *followingFixture) {
		f.replyDelay = 100 * time.Millisecond
		var version clustermap.Version
		f.Go(func() {
			f.Sleep(f.replyDelay / 2)
			f.replyDelay = 0
			version = f.announceMap()
		})
		refreshed, err := f.follower.Refresh()
		require.NoError(t, err)
		require.Equal(t, version, refreshed.Version)
	})
}
