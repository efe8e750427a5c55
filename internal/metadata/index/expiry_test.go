package index

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// openDatedIndex returns an Index in which a value starts with its write time in decimal.
func openDatedIndex(t require.TestingT, store *hookedBackend, options Options, manifest string) *Index {
	options.ReadWriteTime = func(_, value []byte) clustermap.ClusterTime {
		digits, _, _ := bytes.Cut(value, []byte(" "))
		writtenAt, _ := strconv.Atoi(string(digits))
		return clustermap.ClusterTime(writtenAt)
	}
	opened, err := newTestStore(store, options).Open(0, 1, manifest)
	require.NoError(t, err)
	return opened
}

func newCutoffs(prefix string, cutoff clustermap.ClusterTime) *Cutoffs {
	return &Cutoffs{Now: 1000, IsActive: true, FindCutoff: func(key []byte) (clustermap.ClusterTime, int) {
		if bytes.HasPrefix(key, []byte(prefix)) {
			return cutoff, len(prefix)
		}
		return 0, 0
	}}
}

func readUncovered(t require.TestingT, x *Index, cutoffs *Cutoffs) map[string]string {
	snapshot := x.NewSnapshot()
	defer snapshot.Close()
	snapshot.SetCutoffs(cutoffs)
	contents, err := scanSnapshot(snapshot, false)
	require.NoError(t, err)
	return contents
}

func TestMergeDropsCoveredEntriesOnlyAfterTheRetention(t *testing.T) {
	x := openDatedIndex(t, newHookedBackend(), getTinyOptions(), "")
	flushRange(t, x, 0, 100, "10", KindSet, 500)
	flushRange(t, x, 100, 150, "90", KindSet, 500)
	x.SetCutoffs(newCutoffs("key/", 50))
	mergeUntilIdle(t, x, 500)
	require.Len(t, readContents(t, x), 150)
	x.SetCutoffs(newCutoffs("key/", 50))
	mergeUntilIdle(t, x, 501)
	require.EqualValues(t, 50, x.GetStatistics().EntryCount)
}

func TestPartialMergeDoesNotRevealAnOlderVersion(t *testing.T) {
	x := openDatedIndex(t, newHookedBackend(), getTinyOptions(), "")
	flushRange(t, x, 0, 500, "100", KindSet, 100)
	flushRange(t, x, 0, 1, "", KindDelete, 100)
	flushRange(t, x, 0, 1, "98", KindSet, 100)
	cutoffs := newCutoffs("key/", 99)
	x.SetCutoffs(cutoffs)
	mergeUntilIdle(t, x, 200)
	require.Equal(t, 2, x.GetStatistics().RunCount)
	require.NotContains(t, readUncovered(t, x, cutoffs), string(formatKey(0)))
}

func TestIteratorHidesExactlyTheCoveredEntries(t *testing.T) {
	for seed := range uint64(30) {
		random, store := rand.New(rand.NewPCG(seed, 1)), newHookedBackend()
		x, expected := openDatedIndex(t, store, getTinyOptions(), ""), map[string]string{}
		for round := range 6 {
			for range 4 {
				first, value, kind := random.IntN(1500), fmt.Sprint(1+random.IntN(100)), []Kind{KindSet, KindSet, KindSet, KindDelete}[random.IntN(4)]
				for number := range random.IntN(1 << random.IntN(10)) {
					key := formatKey(first + number)
					if x.Apply(key, []byte(value), kind); kind == KindSet {
						expected[string(key)] = value
					} else {
						delete(expected, string(key))
					}
				}
			}
			if round < 5 {
				x.Freeze()
				require.NoError(t, x.Flush(100, nil))
			}
			if round == 3 { // No summary is loaded after this.
				x = openDatedIndex(t, store, getTinyOptions(), writeManifest(t, x))
			}
		}
		cutoffs := newCutoffs([]string{"key/", "key/000", "key/0004"}[random.IntN(3)], clustermap.ClusterTime(50+random.IntN(60)))
		maps.DeleteFunc(expected, func(key, value string) bool {
			cutoff, _ := cutoffs.FindCutoff([]byte(key))
			return x.store.options.ReadWriteTime(nil, []byte(value)) < cutoff
		})
		require.Equal(t, expected, readUncovered(t, x, cutoffs), "seed=%d", seed)
	}
}

func TestIteratorReadsNoBlockThatIsWhollyCovered(t *testing.T) {
	store := newHookedBackend()
	x := openDatedIndex(t, store, GetDefaultOptions(), "")
	flushRange(t, x, 0, 200_000, "10 with a value of a realistic length", KindSet, 100)
	flushRange(t, x, 100_000, 100_001, "90", KindSet, 100)
	flushRange(t, x, 200_000, 200_001, "90", KindSet, 100)
	initialCallCount := store.callCount.Load()
	require.Len(t, readUncovered(t, x, newCutoffs("key/", 50)), 2)
	require.LessOrEqual(t, store.callCount.Load()-initialCallCount, int64(8))
}
