package object

// SelectRange returns o without its Parts, and with only the Pieces that overlap the length bytes at offset.
// A read keeps the result instead of o, whose memory grows with the part count. It does not modify o.
func (o *Object) SelectRange(offset, length int64) *Object {
	if len(o.Pieces) <= 1 && len(o.Parts) <= 1 {
		return o
	}
	selected := *o
	for len(selected.Pieces) > 0 && selected.PiecesOffset+selected.Pieces[0].Length <= offset {
		selected.PiecesOffset += selected.Pieces[0].Length
		selected.Pieces = selected.Pieces[1:]
	}
	pieceCount := 0
	for end := selected.PiecesOffset; pieceCount < len(selected.Pieces) && end < offset+length; pieceCount++ {
		end += selected.Pieces[pieceCount].Length
	}
	// Appending to nil leaves no reference to the array of o, even if pieceCount is 0.
	selected.Pieces, selected.Parts = append([]Piece(nil), selected.Pieces[:pieceCount]...), nil
	return &selected
}
