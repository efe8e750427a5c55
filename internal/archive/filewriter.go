package archive

import (
	"cmp"
	"encoding/binary"
	"sync"

	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
)

// FileWriter packs spans into files of one kind and round. It is safe for concurrent use.
type FileWriter struct {
	target      store.Store
	drawNonce   func() uint64
	targetBytes int

	mutex sync.Mutex
	// open is the file that content belongs to, if that is not empty.
	open    FileID
	content []byte
	// spare holds the buffers of stored files.
	spare       [][]byte
	storedBytes int64
	lastStored  FileID
	err         error
}

// NewFileWriter returns a writer that stores a file once it has targetBytes. drawNonce returns random numbers.
func NewFileWriter(target store.Store, kind FileKind, round clustermap.Version, targetBytes int, drawNonce func() uint64) *FileWriter {
	return &FileWriter{target: target, drawNonce: drawNonce, targetBytes: targetBytes, open: FileID{Kind: kind, Round: round}}
}

// AppendSpans places payloads next to each other, and stores the file if they fill it. The spans are valid once Finish has succeeded.
func (w *FileWriter) AppendSpans(payloads ...[]byte) ([]Span, error) {
	spans := make([]Span, len(payloads))
	w.mutex.Lock()
	if len(w.content) == 0 {
		w.open.Nonce = w.drawNonce()
	}
	for index, payload := range payloads {
		spans[index] = Span{File: w.open, Offset: int64(len(w.content)), Length: int64(len(payload))}
		w.content = binary.LittleEndian.AppendUint64(append(w.content, payload...), spans[index].computeChecksum(payload))
	}
	return spans, w.storeAndUnlock(w.targetBytes)
}

// Finish stores the last file. No other call may be in progress. It returns the size of all files, and the last of them unless that size is 0.
func (w *FileWriter) Finish() (storedBytes int64, last FileID, err error) {
	w.mutex.Lock()
	err = w.storeAndUnlock(1)
	return w.storedBytes, w.lastStored, err
}

// storeAndUnlock stores the open file if it has minBytes. It returns the first error of any call, since that may have lost the spans of others.
func (w *FileWriter) storeAndUnlock(minBytes int) error {
	defer w.mutex.Unlock()
	if w.err != nil {
		w.content = w.content[:0]
	}
	if len(w.content) < minBytes {
		return w.err
	}
	id, content := w.open, w.content
	if w.content = nil; len(w.spare) > 0 {
		w.content, w.spare = w.spare[len(w.spare)-1], w.spare[:len(w.spare)-1]
	}
	w.mutex.Unlock()
	err := w.target.Put(id.GetName(), content)
	w.mutex.Lock()
	if w.err = cmp.Or(w.err, err); err == nil {
		w.spare, w.storedBytes, w.lastStored = append(w.spare, content[:0]), w.storedBytes+int64(len(content)), id
	}
	return w.err
}
