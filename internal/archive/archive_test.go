package archive

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tenure/internal/archive/store"
	"tenure/internal/archive/store/storetest"
	"tenure/internal/cluster/clustermap"
)

var wholeChain = Chain{LastRound: math.MaxInt64}

// writeRun stores a run with an entry for each of bodies. A nil body is a tombstone.
func writeRun(t require.TestingT, target store.Store, round clustermap.Version, bodies map[string][]byte) []Run {
	packs, blocks := NewFileWriter(target, FilePack, round, 100, rand.Uint64), NewFileWriter(target, FileRuns, round, 1000, rand.Uint64)
	writer := NewRunWriter(blocks, 300, nil)
	for _, key := range slices.Sorted(maps.Keys(bodies)) {
		entry := Entry{Key: []byte(key), Kind: KindDelete}
		if body := bodies[key]; body != nil {
			spans, err := packs.AppendSpans(body[:len(body)/2], body[len(body)/2:])
			require.NoError(t, err)
			entry.Kind, entry.Body = KindSet, spans
		}
		require.NoError(t, writer.AddEntry(&entry))
	}
	runs, err := writer.Finish()
	require.NoError(t, err)
	for _, output := range []*FileWriter{packs, blocks} {
		_, _, err := output.Finish()
		require.NoError(t, err)
	}
	return runs
}

func readBodies(source store.Store, iterator *Iterator, from string) (map[string][]byte, error) {
	bodies := map[string][]byte{}
	for isValid := iterator.SeekGE([]byte(from)); isValid; isValid = iterator.Next() {
		body, err := io.ReadAll(OpenBody(source, iterator.GetEntry().Body))
		if err != nil {
			return nil, err
		}
		bodies[string(iterator.GetEntry().Key)] = body
	}
	return bodies, iterator.Err()
}

func writePoint(t require.TestingT, target store.Store, round clustermap.Version, runs []Run) *Point {
	point := &Point{Round: round, Time: 1e12 + int64(round), IsConsistent: true, Shards: []Shard{{Runs: runs}}}
	point.Map = clustermap.Map{ClusterTime: clustermap.ClusterTime(round), Shards: make([]clustermap.Shard, 1)}
	require.NoError(t, WritePoint(target, point.GetID().GetName(), 11, point))
	return point
}

func readPointBodies(source store.Store, id PointID) (map[string][]byte, error) {
	point, _, err := ReadPoint(source, id)
	if err == nil {
		_, err = ListFiles(source, point)
	}
	if err != nil {
		return nil, err
	}
	return readBodies(source, NewIterator(source, point.Shards[0].Runs), "")
}

func TestIteratorReturnsTheNewestEntryOfEachKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		target, expected, keys := storetest.NewMemory(), map[string][]byte{}, rapid.StringMatching(`[a-e]{1,3}`)
		var runs []Run
		for round := range rapid.IntRange(1, 4).Draw(t, "run_count") {
			changes := map[string][]byte{}
			for _, key := range rapid.SliceOfN(keys, 0, 150).Draw(t, "keys") {
				if changes[key] = nil; rapid.IntRange(0, 3).Draw(t, "kind") > 0 {
					changes[key] = fmt.Appendf(nil, "%s in round %d", key, round)
				}
			}
			maps.Copy(expected, changes)
			runs = slices.Concat(writeRun(t, target, clustermap.Version(round), changes), runs)
		}
		iterator := NewIterator(target, runs)
		for _, from := range []string{keys.Draw(t, "from"), "", "z", keys.Draw(t, "from")} {
			selected := maps.Clone(expected)
			maps.DeleteFunc(selected, func(key string, body []byte) bool { return body == nil || key < from })
			actual, err := readBodies(target, iterator, from)
			require.NoError(t, err)
			require.Equal(t, selected, actual)
		}
	})
}

func TestEachDamagedByteIsAnErrorThatNamesItsFile(t *testing.T) {
	intact, bodies := storetest.NewMemory(), map[string][]byte{}
	for index := range 12 {
		bodies[fmt.Sprint("key-", index)] = bytes.Repeat([]byte{byte(index)}, 20)
	}
	id := writePoint(t, intact, 7, writeRun(t, intact, 7, bodies)).GetID()
	require.NoError(t, store.VisitFiles(intact, "", func(file store.File) error {
		content, err := intact.Get(file.Name, 0, 0)
		for offset := range content {
			flipped := slices.Clone(content)
			flipped[offset] ^= 1
			for _, replacement := range [][]byte{flipped, content[:offset]} {
				damaged := intact.Clone()
				require.NoError(t, damaged.Put(file.Name, replacement))
				_, err := readPointBodies(damaged, id)
				require.True(t, IsDamage(err), "%s at offset=%d: %v", file.Name, offset, err)
				require.ErrorContains(t, err, file.Name)
			}
		}
		return err
	}))
}

func TestPointOfALaterClusterVersionIsRefusedAndNotPruned(t *testing.T) {
	target := storetest.NewMemory()
	writePoint(t, target, 1, writeRun(t, target, 1, map[string][]byte{"a": {1}}))
	point := writePoint(t, target, 2, nil)
	require.NoError(t, WritePoint(target, point.GetID().GetName(), 1000, point))
	_, _, err := ReadPoint(target, point.GetID())
	require.ErrorIs(t, err, ErrLaterRelease)
	deletedCount, err := Prune(target, wholeChain, 10, time.Now())
	require.ErrorIs(t, err, ErrLaterRelease)
	require.Zero(t, deletedCount)
}

func TestInterruptedPruningLeavesEveryListedPointWhole(t *testing.T) {
	intact, expected := storetest.NewMemory(), map[clustermap.Version]map[string][]byte{}
	base := writeRun(t, intact, 1, map[string][]byte{"kept": []byte("in every point")})
	for round := clustermap.Version(1); round < 6*roundsPerDirectory; round += roundsPerDirectory {
		body := fmt.Append(nil, "round ", round)
		writePoint(t, intact, round, slices.Concat(writeRun(t, intact, round, map[string][]byte{"replaced": body}), base))
		expected[round] = map[string][]byte{"kept": []byte("in every point"), "replaced": body}
	}
	require.NoError(t, intact.Put("packs/notes.txt", []byte("not the archive's")))
	for callLimit := 0; ; callLimit++ {
		target, callCount := intact.Clone(), 0
		deletedCount, pruneErr := Prune(storetest.Interceptor{Store: target, Intercept: func(_ storetest.Operation, _ string, execute func() error) error {
			if callCount++; callCount > callLimit {
				return io.ErrClosedPipe
			}
			return execute()
		}}, wholeChain, 3*roundsPerDirectory+5, time.Now())
		ids, err := ListPoints(target)
		require.NoError(t, err)
		for _, id := range ids {
			bodies, err := readPointBodies(target, id)
			require.NoError(t, err)
			require.Equal(t, expected[id.Round], bodies)
		}
		if pruneErr == nil {
			require.Len(t, ids, 3)
			require.Equal(t, 6, deletedCount)
			return
		}
	}
}

func FuzzBlock(f *testing.F) {
	seed, err := (&block{Level: 1, Entries: []Entry{{Key: []byte("a"), Body: []Span{{Length: 3}}}}}).MarshalMsg(nil)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, payload []byte) {
		target := storetest.NewMemory()
		output := NewFileWriter(target, FileRuns, 1, 1, rand.Uint64)
		spans, err := output.AppendSpans(payload)
		require.NoError(t, err)
		if _, err := readBodies(target, NewIterator(target, []Run{{Root: spans[0]}}), ""); err != nil {
			require.True(t, IsDamage(err), err)
		}
	})
}
