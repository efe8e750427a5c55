package storage

import (
	"tenure/internal/platform/buffer"
	"tenure/internal/storage/record"
)

// maxPrewrittenMeanBytes is the mean append size above which writing each block twice costs more than it saves.
const maxPrewrittenMeanBytes = 32 << 10

// extentTail tracks the end of an extent that accepts appends. Only the goroutine that drains the extent's queue uses it.
//
// A sync is cheaper if the file's size and block map are unchanged, so an extent
// that receives small appends is extended with zeros ahead of them. Zeros are no
// valid record. They overwrite nothing, because this process has made every write to the file.
type extentTail struct {
	// end is the offset after the last record or zero that was written.
	end int64
	// meanBytes is a weighted mean of the recent appends' sizes.
	meanBytes int64
}

func newExtentTail() *extentTail {
	return &extentTail{meanBytes: 4 * maxPrewrittenMeanBytes} // It takes several small appends to start prewriting.
}

// prewriteZeros must be called after each group of writes, before its sync.
func (t *extentTail) prewriteZeros(file File, writes []write, maxBytes int64) error {
	previousEnd := t.end
	for _, written := range writes {
		size := int64(len(written.records))
		t.end = max(t.end, written.address.Index*record.Size+size)
		t.meanBytes += (size - t.meanBytes) / 8
	}
	size := min(maxBytes, t.end/2) / record.Size * record.Size
	if t.end == previousEnd || t.meanBytes > maxPrewrittenMeanBytes || size == 0 {
		return nil
	}
	zeros := buffer.Allocate(int(size))
	defer zeros.Release()
	clear(zeros.Bytes)
	t.end += size
	return file.Write(zeros.Bytes, t.end-size)
}
