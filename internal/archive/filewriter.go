package archive

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
)

const (
	// maxChunkBytes is the size of the pooled buffers that hold a file until it is stored. Fresh memory for each file would cost more than its copy.
	maxChunkBytes = 1 << 20
	// bytesPerYield takes its checksum and its copy about 100 µs.
	bytesPerYield = 256 << 10
)

// FileWriter packs spans into files of one kind and round. It is safe for concurrent use.
type FileWriter struct {
	target      store.Store
	drawNonce   func() uint64
	targetBytes int

	mutex sync.Mutex
	// chunks holds the openBytes of the file open. Only the last has unused capacity.
	open        FileID
	chunks      []*buffer.Buffer
	openBytes   int
	storedBytes int64
	// attempted has each file that may exist.
	attempted  []FileID
	lastStored FileID
	err        error
}

// NewFileWriter returns a writer that stores a file once it has targetBytes. drawNonce returns random numbers.
func NewFileWriter(target store.Store, kind FileKind, round clustermap.Version, targetBytes int, drawNonce func() uint64) *FileWriter {
	return &FileWriter{target: target, drawNonce: drawNonce, targetBytes: targetBytes, open: FileID{Kind: kind, Round: round}}
}

// AppendSpans places payloads next to each other, and stores the file if they fill it. The spans are valid once Finish has succeeded.
func (w *FileWriter) AppendSpans(payloads ...[]byte) ([]Span, error) {
	spans := make([]Span, len(payloads))
	var checksum [checksumBytes]byte
	w.mutex.Lock()
	for index, payload := range payloads {
		if w.openBytes == 0 {
			w.open.Nonce = w.drawNonce()
		}
		spans[index] = Span{File: w.open, Offset: int64(w.openBytes), Length: int64(len(payload))}
		binary.LittleEndian.PutUint64(checksum[:], spans[index].computeChecksum(payload))
		w.appendBytes(payload)
		w.appendBytes(checksum[:])
	}
	return spans, w.storeAndUnlock(w.targetBytes)
}

func (w *FileWriter) appendBytes(data []byte) {
	chunkBytes := min(w.targetBytes, maxChunkBytes)
	for len(data) > 0 {
		offset := w.openBytes % chunkBytes
		if offset == 0 {
			w.chunks = append(w.chunks, buffer.Allocate(chunkBytes))
		}
		last := w.chunks[len(w.chunks)-1]
		count := copy(last.Bytes[offset:chunkBytes], data[:min(len(data), bytesPerYield-w.openBytes%bytesPerYield)])
		if last.Bytes, data, w.openBytes = last.Bytes[:offset+count], data[count:], w.openBytes+count; w.openBytes%bytesPerYield == 0 {
			sched.YieldToRequests()
		}
	}
}

// Finish stores the last file. No other call may be in progress. It returns the size of all files, and the last of them unless that size is 0.
func (w *FileWriter) Finish() (storedBytes int64, last FileID, err error) {
	w.mutex.Lock()
	err = w.storeAndUnlock(1)
	return w.storedBytes, w.lastStored, err
}

// DeleteFiles follows Finish, and deletes the writer's files that are not in needed, a result of ListFiles.
func (w *FileWriter) DeleteFiles(needed map[FileID]int64) error {
	var names []string
	for _, id := range w.attempted {
		if _, isNeeded := needed[id]; !isNeeded {
			names = append(names, id.GetName())
		}
	}
	for batch := range slices.Chunk(names, deleteBatchSize) {
		if err := w.target.Delete(batch...); err != nil {
			return err
		}
	}
	return nil
}

// storeAndUnlock stores the open file if it has minBytes. It returns the first error of any call, since that may have lost the spans of others.
func (w *FileWriter) storeAndUnlock(minBytes int) error {
	id, chunks, size, err := w.open, w.chunks, w.openBytes, w.err
	if err != nil || size >= minBytes {
		w.chunks, w.openBytes = nil, 0
	}
	if err == nil && size >= minBytes {
		w.attempted = append(w.attempted, id)
	}
	w.mutex.Unlock()
	if err != nil || size < minBytes {
		return err
	}
	err = w.putChunks(id, chunks)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err = cmp.Or(w.err, err); err == nil {
		w.storedBytes, w.lastStored = w.storedBytes+int64(size), id
	}
	return w.err
}

// putChunks does not recycle chunks after an error, since a put that has timed out may still read them.
func (w *FileWriter) putChunks(id FileID, chunks []*buffer.Buffer) error {
	parts := make([][]byte, len(chunks))
	for index, chunk := range chunks {
		parts[index] = chunk.Bytes
	}
	if err := w.target.Put(id.GetName(), parts...); err != nil {
		return err
	}
	for _, chunk := range chunks {
		chunk.Release()
	}
	return nil
}
