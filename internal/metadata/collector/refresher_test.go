package collector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

func listMarkKeys(t *testing.T, files *shardFiles) []string {
	require.NoError(t, files.deleteObsoleteFiles())
	keys, err := backend.ListAll(files.store, files.partition, "", "")
	require.NoError(t, err)
	return keys
}

func TestNextOwnerTakesEachStoredMarkOnceItIsDue(t *testing.T) {
	const lastTime = 1000
	random, store := rand.New(rand.NewPCG(1, 2)), backendtest.NewMemory()
	var expected markList
	for spill := range 20 {
		marks := make(markList, random.IntN(3000))
		for index := range marks {
			marks[index] = hitMark{clustermap.ClusterTime(random.IntN(lastTime)), fmt.Sprint(spill, "/", index)}
		}
		expected = append(expected, marks...)
		_, err := newShardFiles(store, 0, 0).storeMarks(sched.NewSystem(), testBucket, marks, 0)
		require.NoError(t, err)
	}
	slices.SortFunc(expected, compareMarks)
	files := newShardFiles(store, 0, 0)
	require.NoError(t, files.listIfDue(0, true))
	var all markList
	for end := clustermap.ClusterTime(0); end < lastTime; {
		end += clustermap.ClusterTime(random.IntN(300))
		for takenBefore := clustermap.ClusterTime(-1); takenBefore < end; {
			taken, before, err := files.takeMarks(testBucket, 0, end)
			require.NoError(t, err)
			all, takenBefore = append(all, taken...), before
		}
		slices.SortFunc(all, compareMarks)
		dueCount, _ := slices.BinarySearchFunc(expected, hitMark{WrittenAt: end}, compareMarks)
		require.True(t, slices.Equal(expected[:dueCount], all), "end=%d", end)
	}
	require.Empty(t, listMarkKeys(t, files))
}

func TestStoredMarksAreLimitedToTheMostRecentHits(t *testing.T) {
	files := newShardFiles(backendtest.NewMemory(), 0, 0)
	for storedAt := range clustermap.ClusterTime(5) {
		_, err := files.storeMarks(sched.NewSystem(), testBucket, markList{{1, fmt.Sprint(storedAt)}}, storedAt)
		require.NoError(t, err)
	}
	// These repeat a mark or are below the cutoff, so they displace no other.
	_, err := files.storeMarks(sched.NewSystem(), testBucket, markList{{1, "4"}, {0, "3"}, {0, "evicted"}}, 5)
	require.NoError(t, err)
	droppedCount, err := files.limitMarks(sched.NewSystem(), testBucket, 1, 3)
	require.NoError(t, err)
	require.EqualValues(t, 3, droppedCount)
	require.Len(t, listMarkKeys(t, files), 1)
	taken, _, err := files.takeMarks(testBucket, 0, 2)
	require.NoError(t, err)
	require.ElementsMatch(t, markList{{1, "3"}, {1, "4"}}, taken)
}

// A file of any content is read once and deleted, so it holds up no eviction.
func FuzzMarkFile(f *testing.F) {
	payload, err := (&storedMarks{markList{{1, "key"}}}).MarshalMsg(nil)
	require.NoError(f, err)
	f.Add(payload)
	f.Add([]byte("\x81\xa5Marks\xdd\x00\x3f\xff\xff"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		files := newShardFiles(backendtest.NewMemory(), 0, 0)
		require.NoError(t, files.store.Put(files.partition, markFileName{bucket: testBucket}.formatKey(), envelope.Wrap(markFileVersion, payload)))
		require.NoError(t, files.listIfDue(0, true))
		_, takenBefore, _ := files.takeMarks(testBucket, 0, clustermap.EndOfTime)
		require.Equal(t, clustermap.EndOfTime, takenBefore)
		_, _, _ = files.takeMarks(testBucket, 1, clustermap.EndOfTime)
		require.Empty(t, listMarkKeys(t, files))
	})
}

// BenchmarkMarkObject measures a hit that leaves a mark, with its share of sorting and encoding the files, and a repeated hit.
func BenchmarkMarkObject(b *testing.B) {
	for name, keyCount := range map[string]int{"first": 4 * markFilterSize, "repeated": 10_000} {
		b.Run(name, func(b *testing.B) {
			keys := make([]string, keyCount)
			for index := range keys {
				keys[index] = fmt.Sprintf("%070d", index)
			}
			runtime, current := sched.NewSystem(), &clustermap.Map{Shards: make([]clustermap.Shard, 256)}
			refreshes, bucket := newRefresher(&environment{Dependencies: Dependencies{Endpoint: rpc.Endpoint{Runtime: runtime}}}), &clustermap.Bucket{ID: testBucket}
			for index := 0; b.Loop(); index++ {
				refreshes.markObject(current, bucket, keys[index%keyCount], clustermap.ClusterTime(index%keyCount*7919%100_000))
				if buffer := refreshes.marks.buffer; buffer.byteCount.Load() >= spillMarkBytes {
					for _, scope := range buffer.listScopes() {
						_, _ = newShardFiles(backendtest.NewMemory(), 0, 0).storeMarks(runtime, testBucket, buffer.takeMarks(scope, clustermap.EndOfTime), 0)
					}
				}
			}
		})
	}
}
