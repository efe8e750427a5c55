package metadata

import (
	"bytes"
	"fmt"
	"io"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// DataStore reads and writes the bodies of patched objects. An owner that is cut off from storage
// keeps its lease and its shards, so the DataStore must use relays (P5).
type DataStore interface {
	// Write reads body to io.EOF, and returns once it has the synced copies of class.
	Write(body io.Reader, size int64, class clustermap.VolumeClass) ([]object.Piece, error)
	Open(pieces []object.Piece, offset, length int64) (io.ReadCloser, error)
	// IsReachable is false if Open would wait for servers that do not answer.
	IsReachable(pieces []object.Piece) bool
	// FindIntactPieces reports for each of pieces whether all replicas list all of its records as intact. It reads none.
	FindIntactPieces(pieces []object.Piece) []bool
}

// readBody returns the bytes of version, which has at most object.MaxDocumentBytes, in a new slice.
func (o *owner) readBody(version *object.Object) ([]byte, error) {
	if len(version.Pieces) == 0 {
		return nil, nil
	}
	var size int64
	for _, piece := range version.Pieces {
		size += piece.Length
	}
	if size < 0 || size > object.MaxDocumentBytes {
		return nil, fmt.Errorf("read the body to patch: its pieces have %d bytes, and the limit is %d", size, object.MaxDocumentBytes)
	}
	// A patch that waited here would keep its permit at the gateway, which instead holds it without one.
	if !o.Data.IsReachable(version.Pieces) {
		return nil, fmt.Errorf("open the body to patch: %w: no replica is reachable", object.ErrUnavailable)
	}
	reader, err := o.Data.Open(version.Pieces, 0, size)
	if err != nil {
		return nil, fmt.Errorf("open the body to patch: %w", err)
	}
	defer reader.Close()
	text := make([]byte, size)
	if _, err := io.ReadFull(reader, text); err != nil {
		return nil, fmt.Errorf("read the body to patch: %w", err)
	}
	return text, nil
}

// writeBody returns once text has the synced copies of class (P1).
func (o *owner) writeBody(text []byte, class clustermap.VolumeClass) ([]object.Piece, error) {
	pieces, err := o.Data.Write(bytes.NewReader(text), int64(len(text)), class)
	if err != nil {
		return nil, fmt.Errorf("store the patched body: %w", err)
	}
	return pieces, nil
}
