package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// replaceContents overwrites 40 keys and merges, so that every earlier run leaves the index.
func replaceContents(t *testing.T, x *Index, value string) {
	flushRange(t, x, 0, 40, value, KindSet, 1)
	mergeUntilIdle(t, x, 0)
	require.Equal(t, 1, x.GetStatistics().RunCount)
}

func requireManifestValue(t *testing.T, store *hookedBackend, manifest, expected string) {
	contents := readContents(t, openIndex(t, store, 99, manifest))
	require.Len(t, contents, 40)
	require.Equal(t, expected, contents[string(formatKey(0))])
}

func requireOnlyReferencedKeys(t *testing.T, store *hookedBackend, x *Index) {
	expectedCount := 1
	for _, listed := range x.getState().runs {
		expectedCount += int(listed.getValueCount())
	}
	require.Equal(t, expectedCount, store.GetKeyCount())
}

func TestNothingIsDeletedBeforeFirstCommitOrAfterClose(t *testing.T) {
	store := newHookedBackend()
	previous := openIndex(t, store, 1, "")
	replaceContents(t, previous, "first")
	x := openIndex(t, store, 2, commitManifest(t, previous))
	replaceContents(t, x, "second")
	name, keys := writeManifest(t, x), store.listKeys(t)
	x.MarkCommitted("a name that this index did not return")
	require.NoError(t, x.CollectGarbage())
	require.Equal(t, keys, store.listKeys(t))

	x.MarkCommitted(name)
	x.Close()
	require.NoError(t, x.CollectGarbage())
	require.Equal(t, keys, store.listKeys(t))
}

func TestCloseDuringListingStartsNoDeletion(t *testing.T) {
	store := newHookedBackend()
	replaceContents(t, openIndex(t, store, 1, ""), "orphan")
	x, keys := openIndex(t, store, 2, ""), store.listKeys(t)
	commitManifest(t, x)
	store.hook = func(string) error { x.Close(); return nil }
	require.NoError(t, x.CollectGarbage())
	require.Equal(t, keys, store.listKeys(t))
}

func TestCommittedAndLaterManifestsAreKept(t *testing.T) {
	store := newHookedBackend()
	x := openIndex(t, store, 1, "")
	manifests := map[string]string{}
	for _, value := range []string{"earlier", "committed", "later"} {
		replaceContents(t, x, value)
		manifests[value] = writeManifest(t, x)
	}
	replaceContents(t, x, "current")
	x.MarkCommitted(manifests["committed"])
	x.MarkCommitted(manifests["earlier"])
	require.NoError(t, x.CollectGarbage())
	require.NotContains(t, store.listKeys(t), getValueKey(manifests["earlier"], 0))
	requireManifestValue(t, store, manifests["committed"], "committed")
	requireManifestValue(t, store, manifests["later"], "later")

	name := commitManifest(t, x)
	require.NoError(t, x.CollectGarbage())
	requireManifestValue(t, store, name, "current")
	requireOnlyReferencedKeys(t, store, x)
}

func TestStaleOwnerKeepsKeysOfHigherEpoch(t *testing.T) {
	store := newHookedBackend()
	stale := openIndex(t, store, 1, "")
	replaceContents(t, stale, "first")
	successor := openIndex(t, store, 2, commitManifest(t, stale))
	replaceContents(t, successor, "second")
	name := commitManifest(t, successor)

	replaceContents(t, stale, "never committed")
	writeManifest(t, stale)
	require.NoError(t, stale.CollectGarbage())
	requireManifestValue(t, store, name, "second")

	require.NoError(t, successor.CollectGarbage())
	requireManifestValue(t, store, name, "second")
	requireOnlyReferencedKeys(t, store, successor)
}

func TestSnapshotPinsItsRuns(t *testing.T) {
	store := newHookedBackend()
	x := openIndex(t, store, 1, "")
	replaceContents(t, x, "first")
	expected, snapshot := readContents(t, x), x.NewSnapshot()
	replaceContents(t, x, "second")
	commitManifest(t, x)
	require.NoError(t, x.CollectGarbage())
	actual, err := scanSnapshot(snapshot, true)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	snapshot.Close()
	require.NoError(t, x.CollectGarbage())
	requireOnlyReferencedKeys(t, store, x)
}

func TestRunWrittenDuringListingIsKept(t *testing.T) {
	store := newHookedBackend()
	x := openIndex(t, store, 1, "")
	commitManifest(t, x)
	store.hook = func(string) error {
		store.hook = nil
		replaceContents(t, x, "concurrent")
		return nil
	}
	require.NoError(t, x.CollectGarbage())
	requireManifestValue(t, store, writeManifest(t, x), "concurrent")
}

func TestFailedWritesAndReturningKeysAreDeleted(t *testing.T) {
	store := newHookedBackend()
	x := openIndex(t, store, 1, "")
	x.Apply(formatKey(0), []byte("failed"), KindSet)
	x.Freeze()
	store.hook = func(string) error { return errInjected }
	require.ErrorIs(t, x.Flush(1, nil), errInjected)
	store.hook = nil
	returningKey := store.listKeys(t)[0]
	replaceContents(t, x, "second")
	commitManifest(t, x)
	require.NoError(t, x.CollectGarbage())
	requireOnlyReferencedKeys(t, store, x)

	require.NoError(t, store.Memory.Put(testPartition, returningKey, nil))
	require.NoError(t, x.CollectGarbage())
	requireOnlyReferencedKeys(t, store, x)
}

func TestUnchangedIndexMakesNoBackendCall(t *testing.T) {
	store := newHookedBackend()
	x, err := newTestStore(store, GetDefaultOptions()).Open(0, 1, "")
	require.NoError(t, err)
	replaceContents(t, x, "value")
	name := commitManifest(t, x)
	require.NoError(t, x.CollectGarbage())
	callCount := store.callCount.Load()
	require.False(t, x.Freeze())
	require.NoError(t, x.Flush(1, nil))
	require.Equal(t, name, commitManifest(t, x))
	require.NoError(t, x.CollectGarbage())
	require.Equal(t, callCount, store.callCount.Load())
}
