package archive

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// DefaultBlockBytes is the size from which a block is complete. A block costs one request to read.
const DefaultBlockBytes = 64 << 10

// fileUseBytes is about the encoded size of a FileUse.
const fileUseBytes = 32

// RunWriter builds a run from entries in ascending order. It holds one block for each level, and a FileUse for each file.
type RunWriter struct {
	// CountsSpans sets FileUse.SpanCount, which needs ClaimVersion.
	CountsSpans bool

	output               *FileWriter
	blockBytes           int
	levels               []openBlock
	run                  Run
	files, replacedFiles map[FileID]FileUse
	encoded              []byte
}

type openBlock struct {
	entries   []Entry
	byteCount int
}

// NewRunWriter returns a writer whose blocks go to output, which has kind FileRuns. replacedFiles has the uses of the runs that this one replaces, or is nil.
func NewRunWriter(output *FileWriter, blockBytes int, replacedFiles map[FileID]FileUse) *RunWriter {
	return &RunWriter{output: output, blockBytes: blockBytes, files: map[FileID]FileUse{}, replacedFiles: replacedFiles}
}

// AddEntry keeps the slices of entry.
func (w *RunWriter) AddEntry(entry *Entry) error {
	w.run.EntryCount++
	for _, span := range entry.Body {
		w.run.BodyBytes += span.Length
	}
	return w.addToLevel(0, entry)
}

func (w *RunWriter) recordUse(span Span) {
	use := w.files[span.File]
	if use.File, use.End, use.LiveBytes = span.File, max(use.End, span.GetEnd()), use.LiveBytes+span.Length; w.CountsSpans {
		use.SpanCount++
	}
	w.files[span.File] = use
}

func (w *RunWriter) addToLevel(level int, entry *Entry) error {
	if level == len(w.levels) {
		w.levels = append(w.levels, openBlock{})
	}
	for _, span := range entry.Body {
		w.recordUse(span)
	}
	open := &w.levels[level]
	open.entries, open.byteCount = append(open.entries, *entry), open.byteCount+entry.Msgsize()
	// Two entries in each block end the recursion, however long the keys are.
	if open.byteCount < w.blockBytes || level > 0 && len(open.entries) < 2 {
		return nil
	}
	return w.closeBlock(level)
}

func (w *RunWriter) closeBlock(level int) error {
	firstKey := bytes.Clone(w.levels[level].entries[0].Key)
	span, err := w.writeBlock(level)
	if err != nil {
		return err
	}
	return w.addToLevel(level+1, &Entry{Key: firstKey, Body: []Span{span}})
}

func (w *RunWriter) writeBlock(level int) (Span, error) {
	open := &w.levels[level]
	span, err := w.writeSpan(&block{Level: uint8(level), Entries: open.entries})
	w.run.BlockBytes += span.Length
	clear(open.entries)
	*open = openBlock{entries: open.entries[:0]}
	return span, err
}

func (w *RunWriter) writeSpan(record msgp.Marshaler) (span Span, err error) {
	if w.encoded, err = record.MarshalMsg(w.encoded[:0]); err != nil {
		return Span{}, fmt.Errorf("encode a part of a run: %w", err)
	}
	if len(w.encoded) > maxSpanBytes {
		return Span{}, fmt.Errorf("a part of a run has %d bytes, and the limit is %d", len(w.encoded), maxSpanBytes)
	}
	spans, err := w.output.AppendSpans(w.encoded)
	return spans[0], err
}

// Finish returns the run, or no run if it has no entry. The run is valid once the FileWriter has finished.
func (w *RunWriter) Finish() (runs []Run, err error) {
	if len(w.levels) == 0 {
		return nil, nil
	}
	for level := 0; level+1 < len(w.levels); level++ { // closeBlock may add a level.
		if len(w.levels[level].entries) == 0 {
			continue
		}
		if err := w.closeBlock(level); err != nil {
			return nil, err
		}
	}
	if w.run.Root, err = w.writeBlock(len(w.levels) - 1); err != nil {
		return nil, err
	}
	w.recordUse(w.run.Root)
	uses := slices.SortedFunc(maps.Values(w.files), func(left, right FileUse) int { return compareFiles(left.File, right.File) })
	for index := range uses {
		uses[index].WrittenBytes = max(uses[index].LiveBytes, w.replacedFiles[uses[index].File].WrittenBytes)
	}
	var next *Span
	for part := range slices.Chunk(uses, max(1, w.blockBytes/fileUseBytes)) {
		if w.run.Files, err = w.writeSpan(&fileList{part, next}); err != nil {
			return nil, err
		}
		next = new(w.run.Files)
	}
	return []Run{w.run}, nil
}
