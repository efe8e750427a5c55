package object

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSelectRangeKeepsExactlyTheOverlappingPieces(t *testing.T) {
	version := &Object{Size: 8, Parts: make([]PartSummary, 2), Pieces: []Piece{{Extent: 1, Length: 3}, {Extent: 2, Length: 1}, {Extent: 3, Length: 4}}}
	pieceIndexes, pieceOffsets := []int{0, 0, 0, 1, 2, 2, 2, 2}, []int64{0, 3, 4}
	for first := range version.Size {
		for last := first; last < version.Size; last++ {
			expected := &Object{Size: 8, Pieces: version.Pieces[pieceIndexes[first] : pieceIndexes[last]+1], PiecesOffset: pieceOffsets[pieceIndexes[first]]}
			require.Equal(t, expected, version.SelectRange(first, last-first+1))
			require.Equal(t, expected, expected.SelectRange(first, last-first+1))
		}
	}
	require.Nil(t, version.SelectRange(0, 0).Pieces)
	require.Equal(t, version.Pieces, version.SelectRange(0, version.Size+1).Pieces)
}
