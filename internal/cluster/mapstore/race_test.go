package mapstore

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

// inlineRuntime runs the tasks of sched.RunParallel in sequence, so that a test decides the order of the reads.
type inlineRuntime struct{ sched.Runtime }

func (inlineRuntime) Go(task func()) { task() }

func (inlineRuntime) NewSignal() sched.Signal { return sched.NewSystem().NewSignal() }

// interceptedStore calls beforeGet, which makes the key absent by returning false.
type interceptedStore struct {
	backend.Backend
	beforeGet func(key string) (isVisible bool)
}

func (s interceptedStore) Get(partition backend.Partition, key string, options backend.GetOptions) ([]byte, bool, error) {
	if !s.beforeGet(key) {
		return nil, false, nil
	}
	return s.Backend.Get(partition, key, options)
}

// commitBuckets commits count maps with compaction, and returns the last.
func commitBuckets(t *testing.T, writer *Writer, count int) *clustermap.Map {
	for range count {
		next, err := commitBucket(writer, fmt.Sprint(writer.GetBase().Version))
		require.NoError(t, err)
		require.NoError(t, writer.Compact(next))
	}
	return writer.GetBase()
}

func electWriter(t *testing.T) (backend.Backend, *Writer) {
	store := backendtest.NewMemory()
	writer, err := Elect(inlineRuntime{}, store, 1, nil)
	require.NoError(t, err)
	return store, writer
}

// A put that has reached one replica is visible to a list of that replica, and absent for a get of the other two.
func TestReaderSkipsKeysWhosePutIsInProgress(t *testing.T) {
	store, writer := electWriter(t)
	known := commitBuckets(t, writer, 2*snapshotInterval-2)
	newest := commitBuckets(t, writer, 2).Version
	hideVersion := func(prefix string) backend.Backend {
		return interceptedStore{store, func(key string) bool {
			return !strings.HasPrefix(key, prefix) || !strings.HasSuffix(key, backend.EncodeDescending(uint64(newest)))
		}}
	}
	for prefix, expected := range map[string]clustermap.Version{mapPrefix: newest - 1, snapshotPrefix: newest} {
		for _, start := range []*clustermap.Map{nil, known} {
			loaded, err := LoadMap(inlineRuntime{}, hideVersion(prefix), start)
			require.NoError(t, err, prefix)
			require.Equal(t, expected, loaded.Version, prefix)
			require.Len(t, loaded.Buckets, int(expected))
		}
	}
}

// The reader pauses before one of its gets, while the writer collects everything that it has listed.
func TestReaderThatCompactionOvertakesReturnsNoOlderMap(t *testing.T) {
	for pausedGetIndex := range 4 {
		for _, hasKnownMap := range []bool{false, true} {
			store, writer := electWriter(t)
			known := commitBuckets(t, writer, snapshotInterval+1)
			if !hasKnownMap {
				known = nil
			}
			minimum, getCount := commitBuckets(t, writer, 3).Version, 0
			loaded, err := LoadMap(inlineRuntime{}, interceptedStore{store, func(string) bool {
				if getCount++; getCount == pausedGetIndex+1 {
					commitBuckets(t, writer, 2*retainedVersionCount)
				}
				return true
			}}, known)
			require.NoError(t, err)
			require.GreaterOrEqual(t, loaded.Version, minimum)
		}
	}
}

func TestNewReaderNeedsFewRoundTrips(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	store, writer := electWriter(t)
	expected := commitBuckets(t, writer, 2*snapshotInterval-1)
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		loaded, err := LoadMap(s.StartProcess("reader"), interceptedStore{store, func(string) bool {
			s.Sleep(roundTrip)
			return true
		}}, nil)
		require.NoError(t, err)
		require.Equal(t, listAncestry(expected), listAncestry(loaded))
		require.Less(t, s.Now(), 7*roundTrip)
	}))
}

func TestReaderAcceptsEachSupportedFormatVersion(t *testing.T) {
	payload, err := (&clustermap.Map{Version: 7}).MarshalMsg(nil)
	require.NoError(t, err)
	for version := byte(oldestFormatVersion); version <= formatVersion; version++ {
		require.NoError(t, decodeValue(envelope.Wrap(version, payload), new(clustermap.Map)))
	}
	require.ErrorIs(t, decodeValue(envelope.Wrap(formatVersion+1, payload), new(clustermap.Map)), envelope.ErrUnsupportedVersion)
}
