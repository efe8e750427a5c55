// Package accesslog writes one JSON line for each S3 request. A request only
// copies its line into a bounded buffer, and one goroutine writes that to the
// file. So a slow or full disk costs counted lines, and never delays a request.
package accesslog

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxPendingBytes holds about 50,000 lines. The buffer that is being written has the same limit.
	maxPendingBytes = 16 << 20
	flushInterval   = 20 * time.Millisecond
)

// Log is an open access log. It is safe for concurrent use.
type Log struct {
	path   string
	logger *slog.Logger

	// mutex guards pending, and is never held across a system call.
	mutex   sync.Mutex
	pending []byte

	writtenCount, droppedCount atomic.Uint64
	shouldReopen               atomic.Bool
	stopping, stopped          chan struct{}

	// Only the goroutine of runWriter uses the remaining members.
	file  *os.File
	spare []byte
	// isFailing is set after a failed write, and endsMidLine if that stored a part of a line.
	isFailing, endsMidLine bool
}

// Open appends to the file at path, which it creates if need be.
func Open(path string, logger *slog.Logger) (*Log, error) {
	file, err := openFile(path)
	if err != nil {
		return nil, err
	}
	log := &Log{path: path, logger: logger, file: file, stopping: make(chan struct{}), stopped: make(chan struct{})}
	go log.runWriter()
	return log, nil
}

// openFile fails instead of waiting if path is a named pipe without a reader.
func openFile(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE|syscall.O_NONBLOCK, 0o640)
}

// AddLine queues a copy of a result of Entry.AppendLine, or counts it as dropped.
func (l *Log) AddLine(line []byte) {
	l.mutex.Lock()
	if len(l.pending)+len(line) <= maxPendingBytes {
		l.pending = append(l.pending, line...)
	} else {
		l.droppedCount.Add(1)
	}
	l.mutex.Unlock()
}

// RequestReopen makes the log continue in a new file at its path, after a rotation has renamed the old one.
func (l *Log) RequestReopen() { l.shouldReopen.Store(true) }

// GetCounts returns how many lines were written and dropped.
func (l *Log) GetCounts() (writtenCount, droppedCount uint64) {
	return l.writtenCount.Load(), l.droppedCount.Load()
}

// Close writes the queued lines and closes the file, unless ctx ends first.
func (l *Log) Close(ctx context.Context) error {
	close(l.stopping)
	select {
	case <-l.stopped:
		return l.file.Close()
	case <-ctx.Done():
		return fmt.Errorf("write the last lines of the access log %s: %w", l.path, ctx.Err())
	}
}

func (l *Log) runWriter() {
	defer close(l.stopped)
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	for isStopping := false; !isStopping; {
		select {
		case <-ticker.C:
		case <-l.stopping:
			isStopping = true
		}
		if l.shouldReopen.Swap(false) {
			l.reopenFile()
		}
		l.writePending()
	}
}

func (l *Log) reopenFile() {
	file, err := openFile(l.path)
	if err != nil {
		l.logger.Error("reopening the access log failed, so it continues in the previous file", "error", err)
		return
	}
	if err := l.file.Close(); err != nil {
		l.logger.Warn("closing the previous access log failed", "error", err)
	}
	l.file = file
}

func (l *Log) writePending() {
	l.mutex.Lock()
	lines := l.pending
	l.pending = l.spare[:0]
	l.mutex.Unlock()
	if l.spare = lines; len(lines) == 0 {
		return
	}
	count, err := l.writeLines(lines)
	l.writtenCount.Add(countLines(lines[:count]))
	l.droppedCount.Add(countLines(lines[count:]))
	if err != nil && !l.isFailing {
		l.logger.Error("writing the access log failed, so lines are dropped until a write succeeds", "error", err)
	}
	l.isFailing = err != nil
}

// writeLines first terminates a line that a failed write truncated, so that the next line is valid JSON.
func (l *Log) writeLines(lines []byte) (int, error) {
	if l.endsMidLine {
		if _, err := l.file.WriteString("\n"); err != nil {
			return 0, err
		}
	}
	count, err := l.file.Write(lines)
	l.endsMidLine = count > 0 && lines[count-1] != '\n'
	return count, err
}

func countLines(text []byte) uint64 { return uint64(bytes.Count(text, []byte("\n"))) }
