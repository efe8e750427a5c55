package metadata

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

// pieceCheckConcurrency limits the reads of one checkPiecesSurvive.
const pieceCheckConcurrency = 8

// pieceCheck is a read of the first length bytes of piece.
type pieceCheck struct {
	piece  object.Piece
	length int64
}

// checkPiecesSurvive returns object.ErrDataLost if one of pieces is lost (R2), and another error while no replica supplies
// it. A write that makes a version of stored pieces calls it, since its acknowledgement promises their bytes (P1).
func (t *transaction) checkPiecesSurvive(pieces []object.Piece) error {
	values, o, checks := t.prefetched, t.shard.owner, listPieceChecks(t.clusterMap, pieces)
	if len(checks) == 0 {
		return nil
	}
	if values != nil && slices.Equal(values.pieceChecks, checks) {
		return values.lossErr
	}
	return t.runBlocking(func() error {
		reads := shortenIntactChecks(o.Data, checks)
		err := sched.RunParallel(o.Endpoint.Runtime, len(reads), pieceCheckConcurrency, func(index int) error { return reads[index].readBytes(o.Data) })
		if err != nil && !errors.Is(err, object.ErrDataLost) {
			return fmt.Errorf("check that the stored pieces of a new version exist: %w", err)
		}
		values.pieceChecks, values.lossErr = checks, err
		return nil
	})
}

// listPieceChecks reads all of a piece whose volume may lack single records. For any other volume, one byte shows that a replica remains.
func listPieceChecks(current *clustermap.Map, pieces []object.Piece) (checks []pieceCheck) {
	isChecked := map[clustermap.VolumeID]bool{}
	for _, piece := range pieces {
		if volume := current.FindVolume(piece.Volume); volume != nil && (volume.Lost || volume.IsUnmerged()) {
			checks = append(checks, pieceCheck{piece, piece.Length})
		} else if !isChecked[piece.Volume] {
			checks, isChecked[piece.Volume] = append(checks, pieceCheck{piece, 1}), true
		}
	}
	return checks
}

// shortenIntactChecks returns checks with one byte of each piece that its replicas list as intact, since gigabytes would outlast the request.
func shortenIntactChecks(data DataStore, checks []pieceCheck) (shortened []pieceCheck) {
	var whole []object.Piece
	for _, check := range checks {
		if check.length > 1 {
			whole = append(whole, check.piece)
		} else {
			shortened = append(shortened, check)
		}
	}
	for index, isIntact := range data.FindIntactPieces(whole) {
		check := pieceCheck{whole[index], whole[index].Length}
		if isIntact {
			check.length = 1
		}
		shortened = append(shortened, check)
	}
	return shortened
}

func (c pieceCheck) readBytes(data DataStore) error {
	pieces := []object.Piece{c.piece}
	if !data.IsReachable(pieces) { // The gateway holds the request without a permit, and other writes of the key go on.
		return fmt.Errorf("%w: no replica of volume %d is reachable", object.ErrUnavailable, c.piece.Volume)
	}
	reader, err := data.Open(pieces, 0, c.length)
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = io.Copy(io.Discard, reader)
	return err
}
