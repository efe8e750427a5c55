package archiverestore

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/archive/store/storetest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

const testBucketID = 1

func writeRun(t testing.TB, target store.Store, round clustermap.Version, entries []archive.Entry) []archive.Run {
	blocks := archive.NewFileWriter(target, archive.FileRuns, round, 1000, rand.Uint64)
	writer := archive.NewRunWriter(blocks, 400, nil)
	for index := range entries {
		require.NoError(t, writer.AddEntry(&entries[index]))
	}
	runs, err := writer.Finish()
	require.NoError(t, err)
	_, _, err = blocks.Finish()
	require.NoError(t, err)
	return runs
}

func writeObjects(t testing.TB, target store.Store, round clustermap.Version) (entries []archive.Entry) {
	packs := archive.NewFileWriter(target, archive.FilePack, round, 50, rand.Uint64)
	for index := range 6 {
		key := fmt.Sprintf("%d/%d", round, index)
		spans, err := packs.AppendSpans([]byte("body of " + key))
		require.NoError(t, err)
		value, err := (&object.Object{Size: spans[0].Length}).MarshalMsg(nil)
		require.NoError(t, err)
		entries = append(entries, archive.Entry{Key: archive.GetObjectKey(testBucketID, key), Value: value, Bucket: testBucketID, Body: spans})
	}
	_, _, err := packs.Finish()
	require.NoError(t, err)
	return entries
}

func writePoint(t testing.TB, target store.Store, round clustermap.Version, runs []archive.Run) {
	point := &archive.Point{Round: round, Time: 1000 * int64(round), IsConsistent: true, Shards: []archive.Shard{{Runs: runs}}}
	point.Buckets = []clustermap.BucketID{testBucketID}
	point.Map = clustermap.Map{Shards: make([]clustermap.Shard, 1), Buckets: []clustermap.Bucket{{ID: testBucketID, Name: "bucket"}}}
	require.NoError(t, archive.WriteHeader(target, 11, &archive.Header{}))
	require.NoError(t, archive.WritePoint(target, point.GetID().GetName(), 11, point))
}

// writeArchive returns three restore points. The second adds a run, and the third merges both.
func writeArchive(t testing.TB) *storetest.Memory {
	memory := storetest.NewMemory()
	firstEntries, secondEntries := writeObjects(t, memory, 1), writeObjects(t, memory, 2)
	firstRuns := writeRun(t, memory, 1, firstEntries)
	writePoint(t, memory, 1, firstRuns)
	writePoint(t, memory, 2, slices.Concat(writeRun(t, memory, 2, secondEntries), firstRuns))
	writePoint(t, memory, 3, writeRun(t, memory, 3, slices.Concat(firstEntries, secondEntries)))
	return memory
}

type verificationResult struct {
	intact, damaged []archive.PointID
	reports         []error
	bodyBytes       int64
}

func verifyArchive(t testing.TB, opened store.Store) (result verificationResult, err error) {
	source, err := OpenSource(opened, "memory")
	if err != nil {
		return result, err
	}
	verification := NewVerification(source, func(damage error) { result.reports = append(result.reports, damage) })
	result.intact, result.damaged, err = verification.CheckPoints(t.Context(), source.Points)
	result.bodyBytes = verification.BodyBytes.Load()
	return result, errors.Join(err, source.HeaderErr)
}

func TestVerificationReadsEachBodyOnce(t *testing.T) {
	result, err := verifyArchive(t, writeArchive(t))
	require.NoError(t, err)
	require.Len(t, result.intact, 3)
	require.Empty(t, result.reports)
	require.EqualValues(t, 12*len("body of 1/1"), result.bodyBytes)
}

func TestVerificationNamesEveryDamagedFile(t *testing.T) {
	memory := writeArchive(t)
	require.NoError(t, store.VisitFiles(memory, "", func(file store.File) error {
		content, err := memory.Get(file.Name, 0, 0)
		require.NoError(t, err)
		variants := [][]byte{{}, content[:len(content)-1]}
		for offset := 0; offset < len(content); offset += 7 {
			flipped := bytes.Clone(content)
			flipped[offset] ^= 1
			variants = append(variants, flipped)
		}
		if !strings.HasPrefix(file.Name, "points/") { // Nothing refers to a restore point.
			variants = append(variants, nil)
		}
		for _, variant := range variants {
			damaged := memory.Clone()
			if require.NoError(t, damaged.Put(file.Name, variant)); variant == nil {
				require.NoError(t, damaged.Delete(file.Name))
			}
			result, err := verifyArchive(t, damaged)
			require.ErrorContains(t, errors.Join(append(result.reports, err)...), file.Name)
			require.True(t, err != nil || len(result.damaged) > 0, file.Name)
		}
		return nil
	}))
}

func TestDamageAffectsOnlyThePointsThatNeedTheFile(t *testing.T) {
	memory := writeArchive(t)
	packs, err := storetest.ListSortedFiles(memory, "packs/")
	require.NoError(t, err)
	require.NoError(t, memory.Delete(packs[len(packs)-1].Name))
	result, err := verifyArchive(t, memory)
	require.NoError(t, err)
	require.Len(t, result.reports, 1)
	require.Len(t, result.intact, 1)
	require.Len(t, result.damaged, 2)
}

func TestExpiryAndOutageAreNoDamage(t *testing.T) {
	memory, errOutage := writeArchive(t), errors.New("outage")
	interceptRuns := func(action func() error) store.Store {
		return storetest.Interceptor{Store: memory, Intercept: func(_ storetest.Operation, name string, execute func() error) error {
			if strings.HasPrefix(name, "runs/") {
				if err := action(); err != nil {
					return err
				}
			}
			return execute()
		}}
	}
	_, err := verifyArchive(t, interceptRuns(func() error { return errOutage }))
	require.ErrorIs(t, err, errOutage)

	result, err := verifyArchive(t, interceptRuns(func() error {
		_, err := archive.Prune(memory, archive.Chain{LastRound: 3}, 0, time.Now())
		return err
	}))
	require.NoError(t, err)
	require.Empty(t, result.reports)
	require.Empty(t, result.damaged)
	require.Len(t, result.intact, 1)
}

func TestSelectedPointIsNeverAfterTheTime(t *testing.T) {
	source, err := OpenSource(writeArchive(t), "memory")
	require.NoError(t, err)
	for moment, expectedRound := range map[time.Time]clustermap.Version{{}: 3, time.UnixMilli(1000): 1, time.UnixMilli(2999): 2, time.UnixMilli(9000): 3} {
		id, err := source.SelectPoint(moment)
		require.NoError(t, err)
		require.Equal(t, expectedRound, id.Round)
	}
	_, err = source.SelectPoint(time.UnixMilli(999))
	require.ErrorContains(t, err, "its oldest is 1970-01-01T00:00:01.000Z")
}

// FuzzVerifyEntry gives the decoders an entry whose checksums are valid.
func FuzzVerifyEntry(f *testing.F) {
	entry := writeObjects(f, storetest.NewMemory(), 1)[0]
	for _, key := range [][]byte{entry.Key, []byte("p1"), []byte("r1"), []byte("o"), []byte("l"), nil} {
		f.Add(key, entry.Value, uint8(0))
	}
	f.Fuzz(func(t *testing.T, key, value []byte, kind uint8) {
		memory := storetest.NewMemory()
		writePoint(t, memory, 1, writeRun(t, memory, 1, []archive.Entry{{Key: key, Value: value, Kind: archive.Kind(kind)}}))
		result, err := verifyArchive(t, memory)
		require.NoError(t, err)
		require.Len(t, result.reports, len(result.damaged))
	})
}
