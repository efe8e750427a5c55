package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenOfAPrefetchedManifestCallsNoBackend(t *testing.T) {
	stored := newHookedBackend()
	former := openIndex(t, stored, 1, "")
	flushRange(t, former, 0, 500, "old", KindSet, 0)
	manifest, store := commitManifest(t, former), newTestStore(stored, getTinyOptions())
	require.NoError(t, store.Prefetch(0, manifest))
	callCount := stored.callCount.Load()
	x, err := store.Open(0, 2, manifest)
	require.NoError(t, err)
	require.Equal(t, callCount, stored.callCount.Load())
	require.Equal(t, readContents(t, former), readContents(t, x))
}

func TestOpenReadsOnlyTheSummariesThatAPrefetchLacks(t *testing.T) {
	stored := newHookedBackend()
	former := openIndex(t, stored, 1, "")
	flushRange(t, former, 0, 500, "old", KindSet, 0)
	prefetchedManifest := commitManifest(t, former)
	countReads := func(manifest string, isPrefetched bool) int64 {
		store := newTestStore(stored, getTinyOptions())
		if isPrefetched {
			require.NoError(t, store.Prefetch(0, prefetchedManifest))
		}
		before := store.GetStatistics().ReadCount
		x, err := store.Open(0, 2, manifest)
		require.NoError(t, err)
		require.NoError(t, x.Preload())
		readCount := store.GetStatistics().ReadCount - before
		require.Equal(t, readContents(t, former), readContents(t, x))
		return readCount
	}
	summaryCount := countReads(prefetchedManifest, false)
	require.Positive(t, summaryCount)
	require.Zero(t, countReads(prefetchedManifest, true))

	flushRange(t, former, 400, 600, "new", KindSet, 0)
	laterManifest := commitManifest(t, former)
	require.Equal(t, countReads(laterManifest, false)-summaryCount, countReads(laterManifest, true))
}
