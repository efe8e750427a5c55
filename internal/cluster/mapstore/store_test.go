package mapstore

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
	"tenure/internal/simulation/backendmodel"
	"tenure/internal/simulation/simulator"
)

// commitBucket commits a map that adds a bucket, so the list of buckets is the map's ancestry.
func commitBucket(writer *Writer, name string) (*clustermap.Map, error) {
	draft := clustermap.NewDraft(writer.GetBase())
	draft.Initialize(1)
	draft.CreateBucket(name, 0)
	return &draft.Map, writer.Commit(&draft.Map)
}

func listAncestry(current *clustermap.Map) (names []string) {
	for _, bucket := range current.Buckets {
		names = append(names, bucket.Name)
	}
	return names
}

// runCandidate campaigns and commits until end, and passes each published map to record.
func runCandidate(s *simulator.Simulator, store backend.Backend, id clustermap.IncarnationID, end time.Duration, record func(*clustermap.Map)) {
	for s.Now() < end {
		known, _ := LoadMap(inlineRuntime{}, store, nil)
		writer, err := Elect(inlineRuntime{}, store, id, known)
		for err == nil && s.Now() < end {
			var next *clustermap.Map
			if next, err = commitBucket(writer, fmt.Sprintf("%x", s.GetRandom().Uint64())); err == nil {
				record(next)
				_ = writer.Compact(next)
				s.Sleep(s.DrawSkewedDuration(20 * time.Millisecond))
			}
		}
		s.Sleep(s.DrawSkewedDuration(2 * time.Second))
	}
}

func TestPublishedMapsFormOneChainUnderDuelingCandidates(t *testing.T) {
	const end = 40 * time.Second
	var highestVersion clustermap.Version
	for seed := range uint64(15) {
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			faultyBackend := backendmodel.NewFaultInjectingBackend(s)
			faultyBackend.SetFaults(backendmodel.Faults{
				FailureProbability: 0.03, DelayProbability: 0.05, MaxDelay: 200 * time.Millisecond, FlickerProbability: 0.5, ReturnProbability: 0.2,
			})
			var longest []string
			var published clustermap.Version
			checkChain := func(current *clustermap.Map) {
				ancestry := listAncestry(current)
				sharedCount := min(len(ancestry), len(longest))
				require.Len(t, ancestry, int(current.Version))
				require.True(t, slices.Equal(longest[:sharedCount], ancestry[:sharedCount]), "seed=%d: maps have forked", seed)
				longest = append(longest, ancestry[sharedCount:]...)
			}
			for id := range clustermap.IncarnationID(3) {
				process := s.StartProcess(id.String())
				process.Go(func() {
					runCandidate(s, faultyBackend.Connect(process), id+1, end, func(next *clustermap.Map) {
						checkChain(next)
						published = max(published, next.Version)
					})
				})
			}
			reader := s.StartProcess("reader")
			watcher := NewWatcher(t.Context(), reader, faultyBackend.Connect(reader), GetDefaultOptions(), slog.New(slog.DiscardHandler))
			for s.Now() < end {
				minimum := published
				if current, err := watcher.Refresh(); err == nil {
					require.GreaterOrEqual(t, current.Version, minimum, "seed=%d", seed)
					checkChain(current)
				}
				s.Sleep(s.DrawSkewedDuration(4 * time.Second))
			}
			faultyBackend.SetFaults(backendmodel.Faults{})
			require.GreaterOrEqual(t, watcher.WaitForVersion(published, time.Minute).Version, published)
			highestVersion = max(highestVersion, published)
		}))
	}
	require.Greater(t, highestVersion, clustermap.Version(retainedVersionCount+snapshotInterval), "no seed reached a deletion of maps")
}

func TestDeposedWriterPublishesNothing(t *testing.T) {
	store := backendtest.NewMemory()
	first, err := Elect(inlineRuntime{}, store, 1, nil)
	require.NoError(t, err)
	_, err = Elect(inlineRuntime{}, store, 2, nil)
	require.NoError(t, err)
	_, err = commitBucket(first, "uncommitted")
	require.ErrorIs(t, err, ErrDeposed)
	_, err = LoadMap(inlineRuntime{}, store, nil)
	require.ErrorIs(t, err, ErrNoMap)

	third, err := Elect(inlineRuntime{}, store, 3, nil)
	require.NoError(t, err)
	_, err = commitBucket(third, "committed")
	require.NoError(t, err)
	loaded, err := LoadMap(inlineRuntime{}, store, nil)
	require.NoError(t, err)
	require.Equal(t, []string{"uncommitted", "committed"}, listAncestry(loaded), "version 1 is a gap")
}

func TestCompactionBoundsKeysAndStrandsNoReader(t *testing.T) {
	store := backendtest.NewMemory()
	writer, err := Elect(inlineRuntime{}, store, 1, nil)
	require.NoError(t, err)
	history := []*clustermap.Map{nil}
	for index := range 8 * snapshotInterval {
		next, err := commitBucket(writer, fmt.Sprint(index))
		require.NoError(t, err)
		require.NoError(t, writer.Compact(next))
		require.Less(t, store.GetKeyCount(), 5*snapshotInterval)
		history = append(history, next)
	}
	for _, known := range history {
		loaded, err := LoadMap(inlineRuntime{}, store, known)
		require.NoError(t, err)
		require.True(t, slices.Equal(listAncestry(writer.GetBase()), listAncestry(loaded)))
	}
}

func TestDamagedRecordIsAnError(t *testing.T) {
	store := backendtest.NewMemory()
	writer, err := Elect(inlineRuntime{}, store, 1, nil)
	require.NoError(t, err)
	for _, name := range []string{"first", "second"} {
		_, err = commitBucket(writer, name)
		require.NoError(t, err)
	}
	key := formatVersionKey(mapPrefix, 1)
	require.NoError(t, store.Put(getPartition(), key, []byte("not an envelope")))
	_, err = LoadMap(inlineRuntime{}, store, nil)
	require.ErrorIs(t, err, envelope.ErrCorrupt)
	require.NoError(t, store.Delete(getPartition(), key))
	_, err = LoadMap(inlineRuntime{}, store, nil)
	require.ErrorIs(t, err, backend.ErrMissing)
}

func TestWatcherSharesAndLimitsReads(t *testing.T) {
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		process := s.StartProcess("reader")
		store := backendmodel.NewFaultInjectingBackend(s).Connect(process)
		watcher := NewWatcher(t.Context(), process, store, GetDefaultOptions(), slog.New(slog.DiscardHandler))
		_, err := watcher.Refresh()
		require.ErrorIs(t, err, ErrNoMap)
		writer, err := Elect(inlineRuntime{}, store, 1, nil)
		require.NoError(t, err)
		_, err = commitBucket(writer, "bucket")
		require.NoError(t, err)

		before, refreshedCount := watcher.GetStatistics().ReadCount, 0
		for range 100 {
			process.Go(func() {
				if current, err := watcher.Refresh(); err == nil && current.Version == 1 {
					refreshedCount++
				}
			})
		}
		s.Sleep(50 * time.Millisecond)
		require.Equal(t, 100, refreshedCount)
		require.LessOrEqual(t, watcher.GetStatistics().ReadCount-before, uint64(2))

		before = watcher.GetStatistics().ReadCount
		require.EqualValues(t, 1, watcher.WaitForVersion(2, time.Second).Version)
		require.LessOrEqual(t, watcher.GetStatistics().ReadCount-before, uint64(time.Second/GetDefaultOptions().MinimumInterval)+1)
	}))
}

func FuzzLoadMap(f *testing.F) {
	draft := clustermap.NewDraft(new(clustermap.Map))
	draft.Initialize(2)
	draft.AddMember(clustermap.Node{Name: "member"}, 1)
	draft.CreateBucket("bucket", 0)
	sample := &draft.Map
	delta := clustermap.ComputeDelta(new(clustermap.Map), sample)
	record, err := clustermap.Deltas{delta}.MarshalMsg(nil)
	require.NoError(f, err)
	snapshot, err := sample.MarshalMsg(nil)
	require.NoError(f, err)
	f.Add(record)
	f.Add(snapshot)
	f.Add([]byte("\xdd" + strings.Repeat("\xff", 4)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		value, store := envelope.Wrap(formatVersion, payload), backendtest.NewMemory()
		_ = decodeValue(value, new(clustermap.Map))
		require.NoError(t, store.Put(getPartition(), formatVersionKey(mapPrefix, 1), value))
		if loaded, err := LoadMap(inlineRuntime{}, store, nil); err == nil {
			require.EqualValues(t, 1, loaded.Version)
			require.NotEmpty(t, loaded.Shards)
		}
	})
}
