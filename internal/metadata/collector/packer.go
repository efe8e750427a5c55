package collector

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	// maxGroupBytes is the size up to which a body is stored as one piece.
	maxGroupBytes = 256 << 10
	// A piece above maxPackedPieceBytes is written by itself, and has at most 3% of padding.
	maxPackedPieceBytes = maxGroupBytes / 2
	// maxGroupPieceCount limits the time from a group's write to its last commit.
	maxGroupPieceCount   = 256
	groupReadConcurrency = 32
)

// packedPiece is a piece of entry that waits for its group.
type packedPiece struct {
	evacuation *shardEvacuation
	entry      *metadatarpc.Entry
	piece      object.Piece
	body       []byte
	err        error
}

type pieceGroup struct {
	pieces    []packedPiece
	sizeBytes int64
}

// piecePacker relocates small pieces, of any shards, in groups with one write each. Every append is padded to whole
// records. Pieces that were written one by one would leave their new volume with so much padding that it is collected in turn.
type piecePacker struct {
	*relocator
	mutex  sync.Mutex
	groups [clustermap.ClassCount]pieceGroup
}

// addPiece first relocates the group of the piece's class if that has no room for it. It is safe for concurrent use.
func (p *piecePacker) addPiece(added packedPiece) {
	class := p.Watcher.GetMap().GetVolumeClass(added.entry.Bucket, added.entry.Key)
	var full []packedPiece
	p.mutex.Lock()
	group := &p.groups[class]
	if group.sizeBytes+added.piece.Length > maxGroupBytes || len(group.pieces) == maxGroupPieceCount {
		full, *group = group.pieces, pieceGroup{}
	}
	group.pieces, group.sizeBytes = append(group.pieces, added), group.sizeBytes+added.piece.Length
	p.mutex.Unlock()
	p.relocateGroup(class, full)
}

// flushGroups relocates the remaining pieces. It must follow the last call of addPiece.
func (p *piecePacker) flushGroups() {
	for class := range clustermap.ClassCount {
		p.relocateGroup(class, p.groups[class].pieces)
	}
}

// relocateGroup writes the readable ones of pieces as one body, and starts the task that commits each, or records its failure.
func (p *piecePacker) relocateGroup(class clustermap.VolumeClass, pieces []packedPiece) {
	if len(pieces) == 0 {
		return
	}
	_ = sched.RunParallel(p.Endpoint.Runtime, len(pieces), groupReadConcurrency, func(index int) error {
		pieces[index].body, pieces[index].err = p.readPiece(&pieces[index])
		return nil
	})
	var packed []byte
	for _, member := range pieces {
		packed = append(packed, member.body...)
	}
	next, writeErr := p.writeBody(class, packed)
	for _, member := range pieces {
		entry, piece, err := member.entry, member.piece, member.err
		next.Length, next.Checksum = int64(len(member.body)), piece.Checksum
		moves := []metadata.PieceMove{{Old: piece, Replacement: []object.Piece{next}}}
		if next.Offset += next.Length; err == nil {
			err = writeErr
		}
		// After an error the evacuation counts the piece's volume as unfinished.
		_ = member.evacuation.startMove(entry, []object.Piece{piece}, 0, func() []error { return []error{p.commitCopy(entry, moves, err)} })
	}
}

// readPiece returns no bytes with an error.
func (p *piecePacker) readPiece(member *packedPiece) ([]byte, error) {
	piece := member.piece
	if err := cmp.Or(member.evacuation.tasks.getError(), p.checkUncovered(member.entry)); err != nil {
		return nil, err
	}
	reader, err := p.Data.Open([]object.Piece{piece}, 0, piece.Length)
	if err != nil {
		return nil, err
	}
	body := make([]byte, piece.Length)
	_, err = io.ReadFull(reader, body)
	if err = errors.Join(err, reader.Close()); err != nil {
		return nil, err
	}
	return body, nil
}

// writeBody stores body, which has at most maxGroupBytes, and returns its piece.
func (p *piecePacker) writeBody(class clustermap.VolumeClass, body []byte) (object.Piece, error) {
	if len(body) == 0 {
		return object.Piece{}, nil
	}
	written, err := p.data.Write(bytes.NewReader(body), int64(len(body)), class)
	if err != nil {
		return object.Piece{}, err
	}
	if len(written) != 1 {
		return object.Piece{}, fmt.Errorf("a body of %d bytes was stored as %d pieces, expected 1", len(body), len(written))
	}
	return written[0], nil
}
