package storage

import (
	"tenure/internal/platform/buffer"
	"tenure/internal/storage/record"
)

// maxPrewrittenMeanBytes is the mean append size above which writing each block twice costs more than it saves.
const maxPrewrittenMeanBytes = 32 << 10

// zeros is never modified. Its size limits Options.PrewriteBytes.
var zeros = buffer.AllocateZeros(1 << 20)

// extentTail tracks the end of an extent that accepts appends. Only the task that drains the extent's queue uses it.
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

// appendZeros must be called for each group of writes. It appends to buffers the zeros that are to follow the group.
func (t *extentTail) appendZeros(buffers [][]byte, group []write, maxBytes int64) [][]byte {
	for _, written := range group {
		t.meanBytes += (int64(len(written.records)) - t.meanBytes) / 8
	}
	groupEnd := group[len(group)-1].getEndOffset()
	if groupEnd <= t.end {
		return buffers
	}
	if t.end = groupEnd; t.meanBytes > maxPrewrittenMeanBytes {
		return buffers
	}
	size := min(maxBytes, int64(len(zeros)), t.end/2) / record.Size * record.Size
	t.end += size
	return append(buffers, zeros[:size])
}
