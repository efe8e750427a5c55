package index

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

// openMergeableIndexes returns one committed Index for each of keyCounts, each with two runs that need a merge.
func openMergeableIndexes(t *testing.T, store *hookedBackend, isSpaceLow *bool, keyCounts ...int) (indexes []*Index) {
	options := getTinyOptions()
	options.IsSpaceLow, options.LowSpaceMergeBytes = func() bool { return *isSpaceLow }, 2000
	shared := newTestStore(store, options)
	for shard, keyCount := range keyCounts {
		x, err := shared.Open(clustermap.ShardID(shard), 1, "")
		require.NoError(t, err)
		flushRange(t, x, 0, keyCount, "first", KindSet, 0)
		flushRange(t, x, 0, keyCount, "second", KindSet, 0)
		commitManifest(t, x)
		require.True(t, x.NeedsMerge(0))
		indexes = append(indexes, x)
	}
	return indexes
}

func TestLargeMergesTakeTurnsWhileSpaceIsLow(t *testing.T) {
	t.Parallel()
	isSpaceLow := false
	indexes := openMergeableIndexes(t, newHookedBackend(), &isSpaceLow, 300, 300, 300, 2)
	large, small := indexes[:3], indexes[3]
	isSpaceLow = true
	mergeUntilIdle(t, large[0], 0)
	require.False(t, large[1].NeedsMerge(0))
	mergeUntilIdle(t, small, 0)
	require.Len(t, small.getState().runs, 1)

	commitManifest(t, large[0])
	require.False(t, large[1].NeedsMerge(0), "the inputs are not deleted yet")
	require.NoError(t, large[0].CollectGarbage())
	mergeUntilIdle(t, large[1], 0)
	require.Len(t, large[1].getState().runs, 1)
	require.False(t, large[2].NeedsMerge(0))
	large[1].Close()
	require.True(t, large[2].NeedsMerge(0))
}

func TestRunningMergeStopsIfAnotherHasTheReserve(t *testing.T) {
	t.Parallel()
	isSpaceLow, store := false, newHookedBackend()
	indexes := openMergeableIndexes(t, store, &isSpaceLow, 300, 300)
	isSpaceLow = true
	for _, x := range indexes { // Both had found work before either took the reserve.
		require.NoError(t, x.Merge(context.Background(), 0))
	}
	require.Len(t, indexes[0].getState().runs, 1)
	require.Len(t, indexes[1].getState().runs, 2)
	isSpaceLow = false
	mergeUntilIdle(t, indexes[1], 0)
	require.Len(t, readContents(t, indexes[1]), 300)
	require.Len(t, indexes[1].getState().runs, 1)
}

func TestFailedMergeGivesTheReserveToAnotherShard(t *testing.T) {
	t.Parallel()
	isSpaceLow, store := false, newHookedBackend()
	indexes := openMergeableIndexes(t, store, &isSpaceLow, 300, 300)
	isSpaceLow, store.hook = true, func(operation string) error {
		if operation == "put" {
			return errInjected
		}
		return nil
	}
	require.ErrorIs(t, indexes[0].Merge(context.Background(), 0), errInjected)
	require.False(t, indexes[1].NeedsMerge(0), "the partial output is not deleted yet")
	require.NoError(t, indexes[0].CollectGarbage())
	require.True(t, indexes[1].NeedsMerge(0))
}
