package usage

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// minPieceBytes is the least that a piece adds to its volume's live bytes. It covers
// the padding of appends, which relocating a volume of tiny objects would not reclaim.
const minPieceBytes = 512

var errMalformedFootprint = errors.New("stored footprint is malformed")

// Footprint is what one object, part or upload adds to a Table.
type Footprint struct {
	Bucket clustermap.BucketID
	// IsUpload is set for an upload or a part.
	IsUpload  bool
	WrittenAt clustermap.ClusterTime
	Size      int64
	// Pieces has only Volume and Length.
	Pieces []object.Piece
}

// ReadWrittenAt returns the write time of a stored object.Object, without allocating.
func ReadWrittenAt(encoded []byte) (clustermap.ClusterTime, error) {
	if object.IsCompact(encoded) {
		writtenAt, _, err := object.ReadCompactLocation(encoded)
		return writtenAt, err
	}
	var footprint Footprint
	_, err := footprint.readHeader(encoded)
	return footprint.WrittenAt, err
}

func (f *Footprint) readHeader(encoded []byte) (remaining []byte, err error) {
	var writtenAt int64
	if _, remaining, err = msgp.ReadArrayHeaderBytes(encoded); err == nil {
		f.Size, remaining, err = msgp.ReadInt64Bytes(remaining)
	}
	if err == nil {
		remaining, err = skipValues(remaining, 2) // ETag and ModifiedAt.
	}
	if err == nil {
		writtenAt, remaining, err = msgp.ReadInt64Bytes(remaining)
	}
	f.WrittenAt = clustermap.ClusterTime(writtenAt)
	return remaining, err
}

func skipValues(encoded []byte, count int) (remaining []byte, err error) {
	for remaining = encoded; count > 0 && err == nil; count-- {
		remaining, err = msgp.Skip(remaining)
	}
	return remaining, err
}

// ReadObject sets WrittenAt, Size and Pieces from a stored object.Object. It reuses the memory of Pieces.
func (f *Footprint) ReadObject(encoded []byte) error {
	if object.IsCompact(encoded) {
		writtenAt, piece, err := object.ReadCompactLocation(encoded)
		f.WrittenAt, f.Size, f.Pieces = writtenAt, piece.Length, append(f.Pieces[:0], piece)
		return err
	}
	var pieceCount uint32
	remaining, err := f.readHeader(encoded)
	if err == nil {
		remaining, err = skipValues(remaining, 2) // Creator and Attributes.
	}
	if err == nil {
		pieceCount, remaining, err = msgp.ReadArrayHeaderBytes(remaining)
	}
	for f.Pieces = f.Pieces[:0]; pieceCount > 0 && err == nil; pieceCount-- {
		f.Pieces = append(f.Pieces, object.Piece{})
		remaining, err = f.Pieces[len(f.Pieces)-1].UnmarshalMsg(remaining)
	}
	return err
}

// AppendBinary appends the form in which a log record holds the footprint of an entry that it displaces.
func (f *Footprint) AppendBinary(encoded []byte) ([]byte, error) {
	header := uint64(f.Bucket) << 1
	if f.IsUpload {
		header++
	}
	for _, number := range [...]uint64{header, uint64(f.WrittenAt), uint64(f.Size)} {
		encoded = binary.AppendUvarint(encoded, number)
	}
	for _, piece := range f.Pieces {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(piece.Volume)), uint64(piece.Length))
	}
	return encoded, nil
}

// UnmarshalBinary is the inverse of AppendBinary. It reuses the memory of Pieces.
func (f *Footprint) UnmarshalBinary(encoded []byte) (err error) {
	readNumber := func() uint64 {
		number, size := binary.Uvarint(encoded)
		if encoded = encoded[max(size, 0):]; size <= 0 {
			err = fmt.Errorf("%w: a number is truncated with %d bytes left", errMalformedFootprint, len(encoded))
		}
		return number
	}
	header := readNumber()
	f.Bucket, f.IsUpload = clustermap.BucketID(header>>1), header&1 == 1
	f.WrittenAt, f.Size = clustermap.ClusterTime(readNumber()), int64(readNumber())
	for f.Pieces = f.Pieces[:0]; len(encoded) > 0 && err == nil; {
		f.Pieces = append(f.Pieces, object.Piece{Volume: clustermap.VolumeID(readNumber()), Length: int64(readNumber())})
	}
	return err
}

// AddFootprint adds count times the footprint of an entry whose object key is key. count is 1 for a new
// entry and -1 for a displaced one. With 0, only the maxima rise. A covered entry is not counted.
func (t *Table) AddFootprint(current *clustermap.Map, key []byte, footprint *Footprint, count int64) {
	groupKey, last := Key{Bucket: footprint.Bucket, IsUpload: footprint.IsUpload}, Undated
	if bucket := current.FindBucket(footprint.Bucket); bucket != nil && !footprint.IsUpload {
		if longest, highest := clustermap.FindGroups(&bucket.Retention, key); longest != nil {
			if footprint.WrittenAt < highest.Cutoff {
				return
			}
			groupKey.Prefix = longest.Prefix
			_, last = GetSlotBounds(footprint.WrittenAt, current.ClusterTime)
		}
	}
	group := t.GetGroup(groupKey)
	group.Slots.AddSlot(Slot{last, count, count * footprint.Size})
	for _, piece := range footprint.Pieces {
		group.AddRow(VolumeRow{piece.Volume, count * max(piece.Length, minPieceBytes), footprint.WrittenAt})
	}
}
