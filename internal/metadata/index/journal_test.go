package index

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tenure/internal/cluster/clustermap"
)

// applyEntries applies all that cursor reads to contents.
func applyEntries(t require.TestingT, cursor *EntryCursor, contents map[string]string) {
	item, err := cursor.SeekGE(nil)
	for ; item != nil; item, err = cursor.Next() {
		if contents[string(item.Key)] = string(item.Value); item.Kind == KindDelete {
			delete(contents, string(item.Key))
		}
	}
	require.NoError(t, err)
}

func TestChangesBringACopyUpToDateOrAreRefused(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		backend, options, isRunning, isComplete := newHookedBackend(), getTinyOptions(), true, true
		options.IsBackupRunning = func() bool { return isRunning }
		epoch, copied, position := clustermap.Version(1), map[string]string{}, FlushPosition{}
		x, err := newTestStore(backend, options).Open(0, epoch, "")
		require.NoError(t, err)
		flush := func(t *rapid.T) {
			x.Freeze()
			require.NoError(t, x.Flush(1, nil))
			mergeUntilIdle(t, x, 0)
		}
		t.Repeat(map[string]func(*rapid.T){
			"mutate": func(t *rapid.T) {
				kind := rapid.SampledFrom([]Kind{KindSet, KindDelete}).Draw(t, "kind")
				x.Apply(formatKey(rapid.IntRange(0, 3).Draw(t, "key")), formatKey(rapid.Int().Draw(t, "value")), kind)
			},
			"flush": flush,
			"hand over": func(t *rapid.T) {
				flush(t)
				manifest := commitManifest(t, x)
				epoch++
				x, err = newTestStore(backend, options).Open(0, epoch, manifest)
				require.NoError(t, err)
				commitManifest(t, x)
				require.NoError(t, x.CollectGarbage())
			},
			"stop the backup for a checkpoint": func(t *rapid.T) {
				isRunning, isComplete = false, false
				flush(t)
				commitManifest(t, x)
				require.NoError(t, x.CollectGarbage())
				require.Empty(t, x.getState().journal.runs)
				isRunning = true
			},
			"copy": func(t *rapid.T) {
				snapshot := x.NewSnapshot()
				defer snapshot.Close()
				cursor := snapshot.NewChangeCursor(position)
				if cursor == nil {
					require.False(t, isComplete)
					cursor, copied = snapshot.NewEntryCursor(), map[string]string{}
				}
				applyEntries(t, cursor, copied)
				require.True(t, maps.Equal(readContents(t, x), copied), "the copy has %v", copied)
				position, isComplete = snapshot.GetFlushPosition(), true
				x.TrimJournal(position)
			},
		})
	})
}

func TestJournalEndsWhenItIsTooLongOrSpaceIsLow(t *testing.T) {
	for _, isSpaceLow := range []bool{false, true} {
		backend, options, flushCount := newHookedBackend(), getTinyOptions(), 0
		options.IsBackupRunning, options.MaxJournalRunCount = func() bool { return true }, 3
		options.IsSpaceLow = func() bool { return isSpaceLow && flushCount == 2 }
		x, err := newTestStore(backend, options).Open(0, 1, "")
		require.NoError(t, err)
		for ; flushCount == 0 || len(x.getState().journal.runs) > 0; flushCount++ {
			require.Less(t, flushCount, 4)
			replaceContents(t, x, "value")
			commitManifest(t, x)
		}
		require.Equal(t, map[bool]int{false: 4, true: 3}[isSpaceLow], flushCount)
		require.NoError(t, x.CollectGarbage())
		requireOnlyReferencedKeys(t, backend, x)
	}
}
