package metadata

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/metadatarpc"
)

// takeOver seals the fixture's server, and assigns its shards to a new one. It applies no report to the map.
func (f *fixture) takeOver() {
	f.startTakeover()
	f.Sleep(time.Second)
}

// startTakeover is takeOver without a wait for the new server.
func (f *fixture) startTakeover() {
	former := f.server
	sealed, err := commitlog.Seal(f.client, f.store, nil, former.GetReport().Incarnation)
	require.NoError(f.t, err)
	draft := clustermap.NewDraft(former.Watcher.GetMap())
	draft.SealMember(former.GetReport().Incarnation, sealed.End, sealed.Checkpoints)
	name := fmt.Sprint("owner-", draft.Version)
	process := f.StartProcess(name)
	watcher := clustermaptest.NewWatcher(process, nil)
	f.server = Start(f.t.Context(), Dependencies{Endpoint: process.GetEndpoint(), Backend: f.store, Watcher: watcher, Data: f, Logger: slog.New(slog.DiscardHandler)}, former.options)
	successor := f.server.GetReport().Incarnation
	draft.AddMember(clustermap.Node{Name: name, Address: name}, successor)
	draft.AssignShards([]clustermap.IncarnationID{successor})
	watcher.SetMap(&draft.Map)
}

func TestCallsWaitForAnOpenOnlyWithinItsExpectedTime(t *testing.T) {
	for openTime, expected := range map[time.Duration]metadatarpc.Status{expectedOpenTime * 4 / 5: statusOK, 2 * expectedOpenTime: metadatarpc.StatusRetry} {
		runFixture(t, func(*Options) {}, func(f *fixture) {
			f.requireStatus(statusOK, f.newPut(findKey(0, 0), "first"))
			f.startTakeover()
			held := f.holdCalls(func(call backendtest.Call) bool { return call.Method == "put" })
			f.Sleep(10 * time.Millisecond)
			counts := f.sendRequests(1, func(int) *metadatarpc.Request { return newLookup(findKey(0, 0)) })
			f.Sleep(openTime)
			held.isReleased = true
			f.Sleep(time.Second)
			require.Equal(t, statusCounts{expected: 1}, counts, "openTime=%v", openTime)
		})
	}
}

// TestSuccessorsServeWithoutAFlush replaces the owner repeatedly while the index takes no put (R10).
func TestSuccessorsServeWithoutAFlush(t *testing.T) {
	runFixture(t, func(options *Options) { options.FlushInterval = time.Hour }, func(f *fixture) {
		f.store.Intercept = func(call backendtest.Call, execute func() error) error {
			if call.Method == "put" && call.Partition.Class == backend.ClassIndex {
				return errors.New("the backend is saturated")
			}
			return execute()
		}
		// Each owner creates one key of shard 0, and deletes the key of its predecessor.
		requireState := func(ownerCount int) {
			for number := range ownerCount - 1 {
				f.requireStatus(metadatarpc.StatusNoSuchKey, newLookup(findKey(0, number)))
			}
			f.requireStatus(statusOK, newLookup(findKey(0, ownerCount-1)))
			f.requireStatus(statusOK, newLookup(findKey(1, 0)))
		}
		f.requireStatus(statusOK, f.newPut(findKey(1, 0), "first"))
		f.requireStatus(statusOK, f.newPut(findKey(0, 0), "first"))
		for number := 1; number <= commitlog.MaxInheritedCount; number++ {
			f.takeOver()
			requireState(number)
			require.Equal(t, []clustermap.ShardID{0, 1}, f.server.GetReport().Unflushed)
			f.requireStatus(statusOK, f.newPut(findKey(0, number), "later"))
			f.requireStatus(statusOK, f.newWrite(findKey(0, number-1), metadatarpc.OperationDelete))
		}

		f.takeOver()
		require.Len(t, f.server.GetReport().Opened, testShardCount-1, "shard 0 has too many logs to inherit")
		f.store.Intercept = nil
		f.Sleep(time.Second)
		require.Empty(t, f.server.GetReport().Unflushed)
		for _, incarnation := range f.server.Watcher.GetMap().SealedLogs {
			require.NoError(t, commitlog.RetireLog(f.store, incarnation))
		}
		f.takeOver()
		requireState(commitlog.MaxInheritedCount + 1)
	})
}

// TestReleasesOnASaturatedBackendTakeTurns releases every shard under writes, while the index takes one put each 200 ms.
func TestReleasesOnASaturatedBackendTakeTurns(t *testing.T) {
	const putDuration, putsPerFlush = 200 * time.Millisecond, 3
	runFixture(t, func(options *Options) { options.FlushInterval = time.Hour }, func(f *fixture) {
		var idleTime, longestPause time.Duration
		f.store.Intercept = func(call backendtest.Call, execute func() error) error {
			if call.Method == "put" && call.Partition.Class == backend.ClassIndex {
				idleTime = max(idleTime, f.Now()) + putDuration
				f.Sleep(idleTime - f.Now())
			}
			return execute()
		}
		var servedAt [testShardCount]time.Duration
		for round := 0; len(f.server.GetReport().Released) < testShardCount; round++ {
			require.Less(t, round, 1000)
			f.sendRequests(testShardCount, func(shard int) *metadatarpc.Request { return f.newPut(findKey(shard, round), "body") })
			f.Sleep(20 * time.Millisecond)
			if round == 0 {
				f.server.Watcher.(*clustermaptest.Watcher).UpdateMap(func(next *clustermap.Map) {
					for id := range next.Shards {
						next.Shards[id].Releasing = true
					}
				})
			}
			for id := range servedAt {
				if state := f.server.owner.Load().shards[id].Load().getState(); state == stateServing {
					servedAt[id] = f.Now()
				} else if state == stateReleasing {
					longestPause = max(longestPause, f.Now()-servedAt[id])
				}
			}
		}
		require.Positive(t, longestPause)
		require.Less(t, longestPause, 2*putsPerFlush*putDuration)
	})
}
