package index

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tenure/internal/cluster/clustermap"
)

// modelEntry is the expected state of one key.
type modelEntry struct {
	value    string
	expiring bool
	// generation is the number of freezes before the entry was applied.
	generation int
	// date is 0 until the entry is flushed.
	date clustermap.ClusterTime
}

type modelContents map[string]modelEntry

type modelSnapshot struct {
	snapshot *Snapshot
	contents modelContents
}

type modelCheckpoint struct {
	manifest string
	contents modelContents
}

// indexModel compares an Index with a map, under backend failures and takeovers.
type indexModel struct {
	store *hookedBackend
	index *Index
	epoch clustermap.Version

	current, frozen, flushed modelContents
	generation               int
	now, expireBefore        clustermap.ClusterTime
	snapshots                []modelSnapshot
	// checkpoints lists the last committed manifest and all later ones.
	checkpoints []modelCheckpoint
}

func drawKey(t *rapid.T) string {
	prefix := rapid.SampledFrom([]string{"", "a/long/shared/prefix/"}).Draw(t, "prefix")
	return prefix + string(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), 0, 3).Draw(t, "suffix"))
}

func (m *indexModel) mayBeExpired(expected modelEntry) bool {
	return expected.expiring && expected.date != 0 && expected.date < m.expireBefore
}

// runWithFailure runs operation, and may fail one of its backend calls. It reports whether operation succeeded.
func (m *indexModel) runWithFailure(t *rapid.T, operation func() error) bool {
	var remainingCalls atomic.Int64
	remainingCalls.Store(rapid.Int64Range(-20, 8).Draw(t, "failing call"))
	m.store.hook = func(string) error {
		if remainingCalls.Add(-1) == 0 {
			return errInjected
		}
		return nil
	}
	err := operation()
	m.store.hook = nil
	if err != nil {
		require.ErrorIs(t, err, errInjected)
	}
	return err == nil
}

func (m *indexModel) applyMutations(t *rapid.T) {
	for range rapid.IntRange(1, 40).Draw(t, "mutation count") {
		key, kind := drawKey(t), rapid.SampledFrom([]Kind{KindSet, KindSet, KindSetExpiring, KindDelete}).Draw(t, "kind")
		value := rapid.SliceOfN(rapid.Byte(), 0, 12).Draw(t, "value")
		m.index.Apply([]byte(key), value, kind)
		m.current[key] = modelEntry{value: string(value), expiring: kind == KindSetExpiring, generation: m.generation}
		if kind == KindDelete {
			delete(m.current, key)
		}
	}
}

func (m *indexModel) freezeMemtable(*rapid.T) {
	m.index.Freeze()
	m.frozen, m.generation = maps.Clone(m.current), m.generation+1
}

func (m *indexModel) flushMemtables(t *rapid.T) {
	m.now++
	if !m.runWithFailure(t, func() error { return m.index.Flush(m.now, nil) }) {
		return
	}
	for _, contents := range []modelContents{m.current, m.frozen} {
		for key, expected := range contents {
			if expected.date == 0 && expected.generation < m.generation {
				expected.date = m.now
				contents[key] = expected
			}
		}
	}
	m.flushed = maps.Clone(m.frozen)
}

func (m *indexModel) mergeRuns(t *rapid.T) {
	m.expireBefore = max(m.expireBefore, m.now-2)
	m.runWithFailure(t, func() error { return m.index.Merge(context.Background(), m.expireBefore) })
}

func (m *indexModel) writeCheckpoint(t *rapid.T) {
	var name string
	if m.runWithFailure(t, func() (err error) { name, err = m.index.WriteManifest(); return err }) {
		m.checkpoints = append(m.checkpoints, modelCheckpoint{name, m.flushed})
	}
}

func (m *indexModel) commitCheckpoint(t *rapid.T) {
	m.checkpoints = m.checkpoints[rapid.IntRange(0, len(m.checkpoints)-1).Draw(t, "checkpoint"):]
	m.index.MarkCommitted(m.checkpoints[0].manifest)
	m.runWithFailure(t, m.index.CollectGarbage)
}

func (m *indexModel) reopenIndex(t *rapid.T) {
	source := rapid.SampledFrom(m.checkpoints).Draw(t, "source")
	m.index.Close()
	m.epoch += clustermap.Version(rapid.IntRange(0, 1).Draw(t, "epoch increment"))
	m.index, m.checkpoints, m.snapshots = openIndex(t, m.store, m.epoch, source.manifest), []modelCheckpoint{source}, nil
	m.current, m.frozen, m.flushed = maps.Clone(source.contents), maps.Clone(source.contents), source.contents
}

func (m *indexModel) checkLookups(t *rapid.T) {
	for range 10 {
		key := drawKey(t)
		value, found, ready := m.index.TryGet([]byte(key))
		if !ready && !m.runWithFailure(t, func() (err error) { value, found, err = m.index.Get([]byte(key)); return err }) {
			continue
		}
		if expected, exists := m.current[key]; found || !m.mayBeExpired(expected) {
			require.Equal(t, exists, found, "key %q", key)
			require.Equal(t, expected.value, string(value), "key %q", key)
		}
	}
}

func (m *indexModel) takeSnapshot(*rapid.T) {
	m.snapshots = append(m.snapshots, modelSnapshot{m.index.NewSnapshot(), maps.Clone(m.current)})
}

// checkSnapshot checks a full scan against the model, and then seeks and steps against that scan.
func (m *indexModel) checkSnapshot(t *rapid.T) {
	m.takeSnapshot(t)
	position := rapid.IntRange(0, len(m.snapshots)-1).Draw(t, "snapshot")
	chosen := m.snapshots[position]
	m.snapshots = slices.Delete(m.snapshots, position, position+1)
	defer chosen.snapshot.Close()
	actual, err := scanSnapshot(chosen.snapshot, true)
	require.NoError(t, err)
	expectedValues := map[string]string{}
	for key, expected := range chosen.contents {
		if _, found := actual[key]; found || !m.mayBeExpired(expected) {
			expectedValues[key] = expected.value
		}
	}
	require.Equal(t, expectedValues, actual)

	keys := slices.Sorted(maps.Keys(actual))
	var upper []byte
	if rapid.Bool().Draw(t, "bounded") {
		upper = []byte(drawKey(t))
		end, _ := slices.BinarySearch(keys, string(upper))
		keys = keys[:end]
	}
	iterator := chosen.snapshot.NewIterator(upper, rapid.Bool().Draw(t, "background"))
	defer iterator.Close()
	for range 6 {
		target := drawKey(t)
		keyIndex, _ := slices.BinarySearch(keys, target)
		valid := iterator.SeekGE([]byte(target))
		for range rapid.IntRange(1, 6).Draw(t, "step count") {
			require.Equal(t, keyIndex < len(keys), valid)
			if valid {
				require.Equal(t, keys[keyIndex], string(iterator.Key()))
				require.Equal(t, actual[keys[keyIndex]], string(iterator.Value()))
			}
			keyIndex, valid = keyIndex+1, iterator.Next()
		}
	}
	require.NoError(t, iterator.Err())
}

func TestIndexMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &indexModel{store: newHookedBackend(), epoch: 1, current: modelContents{}, frozen: modelContents{}, flushed: modelContents{}}
		m.index, m.checkpoints = openIndex(t, m.store, m.epoch, ""), []modelCheckpoint{{"", modelContents{}}}
		addRun := func(t *rapid.T) { m.applyMutations(t); m.freezeMemtable(t); m.flushMemtables(t) }
		t.Repeat(map[string]func(*rapid.T){
			"apply": m.applyMutations, "freeze": m.freezeMemtable, "flush": m.flushMemtables, "add run": addRun,
			"add two runs": func(t *rapid.T) { addRun(t); addRun(t) },
			"merge":        m.mergeRuns, "checkpoint": m.writeCheckpoint, "commit": m.commitCheckpoint, "reopen": m.reopenIndex,
			"lookup": m.checkLookups, "snapshot": m.takeSnapshot, "scan": m.checkSnapshot,
		})
		m.checkSnapshot(t)
	})
}
