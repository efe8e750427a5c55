package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
)

func countKeys(t *testing.T, x *Index, first, end int) (count int) {
	for number := first; number < end; number++ {
		_, isFound, err := x.Get(formatKey(number))
		if require.NoError(t, err); isFound {
			count++
		}
	}
	return count
}

func TestOpenIncompletePrefersTheRequestedAndThenTheNewestCompleteManifest(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		// lacking lists the manifests that are deleted, and lacksLastRun damages the third.
		lacking                       []int
		lacksLastRun                  bool
		requestedIndex, expectedIndex int
	}{{nil, false, 1, 1}, {[]int{1}, false, 1, 2}, {[]int{2}, false, 2, 1}, {nil, true, 2, 1}, {[]int{1}, true, 1, 0}} {
		store := newHookedBackend()
		x := openIndex(t, store, 1, "")
		var manifests []string
		for count := range 3 {
			flushRange(t, x, 10*count, 10*count+10, "value", KindSet, 0)
			manifests = append(manifests, writeManifest(t, x))
		}
		for _, index := range test.lacking {
			require.NoError(t, store.Delete(testPartition, getValueKey(manifests[index], 0)))
		}
		if test.lacksLastRun {
			require.NoError(t, store.Delete(testPartition, getValueKey(x.getState().runs[0].Name, 0)))
		}
		opened, salvage, err := newTestStore(store, getTinyOptions()).OpenIncomplete(0, 2, manifests[test.requestedIndex])
		require.NoError(t, err)
		require.Equal(t, Salvage{Manifest: manifests[test.expectedIndex], IsNewer: test.expectedIndex > test.requestedIndex}, salvage)
		require.Equal(t, 10*test.expectedIndex+10, countKeys(t, opened, 0, 30))
	}
}

// Each chunk or summary describes at most one segment.
func TestOpenIncompleteLosesOnlyTheEntriesOfAMissingValue(t *testing.T) {
	t.Parallel()
	const keyCount = 100
	for number, valueCount := uint32(0), uint32(1); number < valueCount; number++ {
		store := newHookedBackend()
		x := openIndex(t, store, 1, "")
		flushRange(t, x, 0, keyCount, "value", KindSet, 0)
		manifest, damaged := writeManifest(t, x), x.getState().runs[0]
		valueCount = damaged.getValueCount()
		require.NoError(t, store.Delete(testPartition, getValueKey(damaged.Name, number)))
		opened, salvage, err := newTestStore(store, getTinyOptions()).OpenIncomplete(0, 2, manifest)
		require.NoError(t, err)
		require.Equal(t, 1, salvage.RewrittenRunCount)
		remainingCount := countKeys(t, openIndex(t, store, 3, writeManifest(t, opened)), 0, keyCount)
		require.Less(t, remainingCount, keyCount)
		require.GreaterOrEqual(t, remainingCount, keyCount-getTinyOptions().SegmentEntryCount-1, fmt.Sprint("value ", number))
	}
}

func TestOpenIncompleteKeepsRunsThatNoManifestNames(t *testing.T) {
	t.Parallel()
	store := newHookedBackend()
	x := openIndex(t, store, 1, "")
	flushRange(t, x, 0, 10, "value", KindSet, 0)
	flushRange(t, x, 10, 20, "value", KindSet, 0)
	manifest := writeManifest(t, x)
	for _, key := range store.listKeys(t) {
		if strings.HasPrefix(key, manifestNamePrefix) {
			require.NoError(t, store.Delete(testPartition, key))
		}
	}
	_, _, err := newTestStore(store, getTinyOptions()).OpenIncomplete(0, 2, manifest)
	require.ErrorIs(t, err, backend.ErrMissing)
}
