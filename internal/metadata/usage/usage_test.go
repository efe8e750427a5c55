package usage

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

func newTestMap() *clustermap.Map {
	current := &clustermap.Map{NextBucketID: 2, NextVolumeID: 100, Buckets: []clustermap.Bucket{{ID: 1}}}
	current.Buckets[0].Retention.Groups = []clustermap.Group{{Prefix: "a"}, {Prefix: "ab"}}
	for id := range clustermap.VolumeID(100) {
		current.Volumes = current.Volumes.PutVolume(clustermap.Volume{ID: id})
	}
	return current
}

func TestSlotsAreNestedAndNarrow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		writtenAt := clustermap.ClusterTime(random.Int64N(1 << 36))
		now := writtenAt + clustermap.ClusterTime(random.Int64N(1<<random.IntN(36)))
		first, last := GetSlotBounds(writtenAt, now)
		require.True(t, first <= writtenAt && writtenAt <= last && last-first < max(minSlotWidth, (now-writtenAt)/slotsPerAge+1))
		for _, member := range []clustermap.ClusterTime{first, last} {
			memberFirst, memberLast := GetSlotBounds(member, now)
			require.True(t, memberFirst == first && memberLast == last, "writtenAt=%d now=%d", writtenAt, now)
		}
		laterFirst, laterLast := GetSlotBounds(writtenAt, now+clustermap.ClusterTime(random.Int64N(1<<random.IntN(36))))
		require.True(t, laterFirst <= first && last <= laterLast)
	}
}

// The changes pass through stored tables, as those of a shard do.
func TestCountsStayExactUnderCutoffs(t *testing.T) {
	type entry struct {
		key       string
		footprint Footprint
	}
	for seed := range uint64(20) {
		random, current := rand.New(rand.NewPCG(seed, 1)), newTestMap()
		var total, changes Table
		var entries []entry
		for step := range 3000 {
			current.ClusterTime += clustermap.ClusterTime(random.Int64N(1 << random.IntN(14)))
			if index := random.IntN(3*len(entries) + 1); index < len(entries) {
				changes.AddFootprint(current, []byte(entries[index].key), &entries[index].footprint, -1)
				entries = append(entries[:index], entries[index+1:]...)
			} else {
				size := random.Int64N(2000)
				added := entry{[]string{"a", "ab", "b"}[random.IntN(3)], Footprint{1, false, current.ClusterTime, size, []object.Piece{{Volume: clustermap.VolumeID(random.IntN(100)), Length: size}}}}
				changes.AddFootprint(current, []byte(added.key), &added.footprint, 1)
				entries = append(entries, added)
			}
			if step%50 != 49 {
				continue
			}
			changes.PruneSlots(current)
			for _, part := range changes.SplitTable(1 + random.IntN(20)) {
				encoded, err := part.MarshalMsg(nil)
				require.NoError(t, err)
				var decoded Table
				_, err = decoded.UnmarshalMsg(encoded)
				require.NoError(t, err)
				total.AddTable(&decoded)
			}
			changes.Reset()
			group := &current.Buckets[0].Retention.Groups[random.IntN(2)]
			first, _ := GetSlotBounds(clustermap.ClusterTime(random.Int64N(int64(current.ClusterTime)/2+1)), current.ClusterTime)
			group.Cutoff = max(group.Cutoff, first)
			total.PruneSlots(current)
			total.PruneRows(current)

			var entryCount, byteCount int64
			for _, counted := range total.Groups {
				groupEntryCount, groupByteCount := counted.Slots.GetTotals()
				entryCount, byteCount = entryCount+groupEntryCount, byteCount+groupByteCount
			}
			for _, listed := range entries {
				if cutoff, _ := clustermap.GetCutoff(current, 1, listed.key); listed.footprint.WrittenAt >= cutoff {
					entryCount, byteCount = entryCount-1, byteCount-listed.footprint.Size
					rows := total.GetGroup(Key{Bucket: 1, Prefix: map[string]string{"a": "a", "ab": "ab"}[listed.key]}).Volumes
					index, found := findItem(rows, listed.footprint.Pieces[0].Volume, getVolumeID)
					require.True(t, found && rows[index].Newest >= listed.footprint.WrittenAt, "seed=%d step=%d", seed, step)
				}
			}
			require.True(t, entryCount == 0 && byteCount == 0, "seed=%d step=%d: the counts are off by %d entries and %d bytes", seed, step, entryCount, byteCount)
		}
	}
}

func TestRowSurvivesAMiscount(t *testing.T) {
	var table Table
	current, footprint := newTestMap(), &Footprint{Bucket: 1, WrittenAt: 5, Pieces: []object.Piece{{Volume: 7, Length: 1000}}}
	for _, count := range []int64{1, 1, -1, -1} { // Two objects, of which one is subtracted twice.
		table.AddFootprint(current, []byte("a"), footprint, count)
	}
	table.PruneSlots(current)
	table.PruneRows(current)
	require.Equal(t, []VolumeRow{{ID: 7, Newest: 5}}, table.GetGroup(Key{Bucket: 1, Prefix: "a"}).Volumes)
}

func TestFootprintMatchesTheDecodedObjectWithoutAllocating(t *testing.T) {
	version := object.Object{Size: 9, WrittenAt: 1 << 40, Pieces: []object.Piece{{Volume: 3, Length: 4}, {Volume: 70000, Length: 5}}, Parts: []object.PartSummary{{Size: 9}}}
	version.Attributes.Headers = []object.Header{{Name: "name", Value: "value"}}
	encoded, err := version.MarshalMsg(nil)
	require.NoError(t, err)
	var table Table
	current, footprint, key := newTestMap(), Footprint{Bucket: 1}, []byte("ab")
	require.Zero(t, testing.AllocsPerRun(100, func() {
		err = footprint.ReadObject(encoded)
		table.AddFootprint(current, key, &footprint, 1)
	}))
	require.NoError(t, err)
	require.Equal(t, Footprint{Bucket: 1, WrittenAt: version.WrittenAt, Size: 9, Pieces: version.Pieces}, footprint)
}

func FuzzFootprint(f *testing.F) {
	encoded, err := (&object.Object{Size: 1, Pieces: []object.Piece{{Volume: 1, Length: 1}}}).MarshalMsg(nil)
	require.NoError(f, err)
	f.Add(encoded)
	f.Add((&object.Object{Size: 1, WrittenAt: 2, Pieces: []object.Piece{{Volume: 3, Extent: 4, Length: 1}}}).AppendStored(nil, true))
	f.Add([]byte{3, 1, 2, 3, 4})
	f.Fuzz(func(t *testing.T, data []byte) {
		var version object.Object
		var footprint, decoded Footprint
		if err := version.UnmarshalStored(data); footprint.ReadObject(data) == nil && err == nil && len(version.Pieces) > 0 {
			require.Equal(t, Footprint{WrittenAt: version.WrittenAt, Size: version.Size, Pieces: version.Pieces}, footprint)
		}
		if footprint = (Footprint{}); footprint.UnmarshalBinary(data) == nil {
			encoded, err := footprint.AppendBinary(nil)
			require.NoError(t, err)
			require.NoError(t, decoded.UnmarshalBinary(encoded))
			require.Equal(t, footprint, decoded)
		}
	})
}
