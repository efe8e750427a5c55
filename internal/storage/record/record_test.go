package record

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestChecksumIsStable(t *testing.T) {
	records := bytes.Repeat([]byte{0xab}, Size)
	PutChecksums(records, Address{Volume: 1, Extent: 2, Index: 3})
	require.Equal(t, uint64(0x17110dbabb061d20), binary.LittleEndian.Uint64(records[PayloadSize:]), "the stored format has changed")
}

func FuzzRecords(f *testing.F) {
	f.Add([]byte("body"), uint16(PayloadSize-2), uint16(Size+1))
	f.Fuzz(func(t *testing.T, data []byte, offset, corruptOffset uint16) {
		address, count := Address{Volume: 1, Extent: 2, Index: 3}, GetCount(int64(offset)+int64(len(data))+1)
		records := make([]byte, count*Size)
		require.Empty(t, FindValid(records, address), "zeros are no valid record")
		PutPayload(records, int(offset), data)
		PutChecksums(records, address)
		require.True(t, AreValid(records, address, count))
		for _, other := range []Address{{2, 2, 3}, {1, 3, 3}, {1, 2, 4}} {
			require.Empty(t, FindValid(records, other))
		}
		extracted := make([]byte, len(data))
		GetPayload(extracted, records, int(offset))
		require.True(t, bytes.Equal(data, extracted))

		position := int64(corruptOffset) % (count * Size)
		records[position] ^= 1
		require.False(t, AreValid(records, address, count))
		require.Equal(t, Set{address.Add(position / Size).GetRange(1)}, Set{address.GetRange(count)}.Subtract(FindValid(records, address)))
	})
}

func TestSetMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, firstModel := drawSet(t)
		second, secondModel := drawSet(t)
		for address := range secondModel {
			delete(firstModel, address)
		}
		difference := first.Subtract(second)
		require.EqualValues(t, len(firstModel), difference.GetCount())
		for _, single := range difference.Split(1) {
			require.True(t, firstModel[single.GetAddress(0)])
		}
		for index := 1; index < len(first); index++ {
			previous, next := first[index-1], first[index]
			require.True(t, previous.Extent < next.Extent || previous.Extent == next.Extent && previous.End < next.Start)
		}
	})
}

func drawSet(t *rapid.T) (Set, map[Address]bool) {
	var set Set
	model := map[Address]bool{}
	for range rapid.IntRange(0, 12).Draw(t, "range count") {
		start := Address{Extent: rapid.Uint64Range(0, 2).Draw(t, "extent"), Index: rapid.Int64Range(0, 20).Draw(t, "start")}
		count, previousSize := rapid.Int64Range(1, 8).Draw(t, "count"), len(model)
		for offset := range count {
			model[start.Add(offset)] = true
		}
		require.EqualValues(t, len(model)-previousSize, set.Add(start.GetRange(count)))
	}
	return set, model
}
