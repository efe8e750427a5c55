package metadata

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"tenure/internal/object"
)

// checkPiecesSurvive returns object.ErrDataLost if one of pieces is lost (R2). A write that makes a version of
// stored pieces calls it, since its acknowledgement promises their bytes (P1). It reads only pieces in lost volumes.
func (t *transaction) checkPiecesSurvive(pieces []object.Piece) error {
	values, data := t.prefetched, t.shard.owner.Data
	var suspects []object.Piece
	for _, piece := range pieces {
		if volume := t.clusterMap.FindVolume(piece.Volume); volume != nil && volume.Lost {
			suspects = append(suspects, piece)
		}
	}
	if len(suspects) == 0 {
		return nil
	}
	if values != nil && slices.Equal(values.checkedPieces, suspects) {
		return values.lossErr
	}
	return t.runBlocking(func() error {
		err := readPieces(data, suspects)
		if err != nil && !errors.Is(err, object.ErrDataLost) {
			return fmt.Errorf("read %d pieces in lost volumes: %w", len(suspects), err)
		}
		values.checkedPieces, values.lossErr = suspects, err
		return nil
	})
}

func readPieces(data DataStore, pieces []object.Piece) error {
	var size int64
	for _, piece := range pieces {
		size += piece.Length
	}
	reader, err := data.Open(pieces, 0, size)
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = io.Copy(io.Discard, reader)
	return err
}
