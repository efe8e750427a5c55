package index

import (
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/platform/envelope"
)

const fixturePath = "testdata/format_version_1.json"

var writeFixture = flag.Bool("write-fixture", false, "rewrite "+fixturePath)

// fixture holds the backend values of an index whose keys 0 to 29 have the value "set", and keys 40 to 49 "expiring".
type fixture struct {
	Manifest string
	Values   map[string][]byte
}

func readFixture(t testing.TB) fixture {
	var stored fixture
	encoded, err := os.ReadFile(fixturePath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &stored))
	return stored
}

func createFixture(t *testing.T) {
	store := newHookedBackend()
	x := openIndex(t, store, 1, "")
	flushRange(t, x, 0, 40, "set", KindSet, 1)
	flushRange(t, x, 30, 40, "", KindDelete, 2)
	flushRange(t, x, 40, 50, "expiring", KindSetExpiring, 3)
	stored := fixture{Manifest: writeManifest(t, x), Values: map[string][]byte{}}
	for _, key := range store.listKeys(t) {
		value, err := backend.GetReferenced(store, testPartition, key, false)
		require.NoError(t, err)
		stored.Values[key] = value
	}
	encoded, err := json.MarshalIndent(stored, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(fixturePath, append(encoded, '\n'), 0o600))
}

func TestMergeDatesAndThenDropsTheCoveredEntriesOfFormat1(t *testing.T) {
	stored, store := readFixture(t), newHookedBackend()
	for key, value := range stored.Values {
		require.NoError(t, store.Put(testPartition, key, value))
	}
	x := openDatedIndex(t, store, getTinyOptions(), stored.Manifest)
	cutoffs := newCutoffs("key/", 50)
	x.SetCutoffs(cutoffs)
	mergeUntilIdle(t, x, cutoffs.Now)
	require.Len(t, readContents(t, x), 30)
	x.SetCutoffs(newCutoffs("key/", 50))
	mergeUntilIdle(t, x, cutoffs.Now+1)
	require.Zero(t, x.GetStatistics().EntryCount)
}

// TestStoredFormat also detects a change of the hash functions in the filter and hash libraries.
func TestStoredFormat(t *testing.T) {
	if *writeFixture {
		createFixture(t)
	}
	stored, store := readFixture(t), newHookedBackend()
	for key, value := range stored.Values {
		require.NoError(t, store.Put(testPartition, key, value))
	}
	x := openIndex(t, store, 2, stored.Manifest)
	for number := range 60 {
		value, _, err := x.Get(formatKey(number))
		require.NoError(t, err)
		require.Equal(t, []string{"set", "set", "set", "", "expiring", ""}[number/10], string(value), "key %d", number)
	}
}

// addFixturePayloads seeds a fuzz test with every value in the fixture, without its envelope.
func addFixturePayloads(f *testing.F) {
	for _, value := range readFixture(f).Values {
		if payload, err := envelope.Unwrap(formatVersion, value); err == nil {
			f.Add(payload)
		}
	}
}

func FuzzBlockReader(f *testing.F) {
	f.Add(appendBlockEntry(nil, nil, &entry{key: []byte("key"), value: []byte("value"), kind: KindSetExpiring, date: 300}))
	addFixturePayloads(f)
	f.Fuzz(func(t *testing.T, block []byte) {
		reader := blockReader{remaining: block}
		item, err := reader.readEntry()
		for ; item != nil; item, err = reader.readEntry() {
			reencoded := blockReader{remaining: appendBlockEntry(nil, nil, item)}
			copied, err := reencoded.readEntry()
			require.NoError(t, err)
			require.Equal(t, appendRecord(nil, item.key, item.value, item.kind), appendRecord(nil, copied.key, copied.value, copied.kind))
			require.Equal(t, item.date, copied.date)
		}
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
		}
	})
}

func FuzzDecodeSummary(f *testing.F) {
	addFixturePayloads(f)
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeSummary(envelope.Wrap(formatVersion, payload))
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		decoded.filter.Contains(hashKey(payload))
		require.Less(t, decoded.blocks.findRange(formatKey(5)), decoded.getBlockCount())
		for blockIndex := range decoded.getBlockCount() {
			_, firstBlock, endBlock := decoded.findChunk(blockIndex)
			require.True(t, firstBlock <= blockIndex && blockIndex < endBlock && endBlock < len(decoded.blockOffsets))
		}
	})
}

func FuzzDecodeManifest(f *testing.F) {
	addFixturePayloads(f)
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeManifest(envelope.Wrap(formatVersion, payload))
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		for _, listed := range decoded.Runs {
			require.Less(t, listed.Segments.findRange(formatKey(5)), len(listed.SummaryNumbers))
		}
	})
}

func FuzzParseValueKey(f *testing.F) {
	f.Add(getValueKey(formatName(runNamePrefix, 1, 2, 3), 4))
	f.Fuzz(func(t *testing.T, key string) {
		if name, epoch, ok := parseValueKey(key); ok {
			parsedName, parsedEpoch, _ := parseValueKey(getValueKey(name, 0))
			require.Equal(t, name, parsedName)
			require.Equal(t, epoch, parsedEpoch)
		}
	})
}
