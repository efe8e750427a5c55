package logging

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// maxPendingBytes limits the records that wait for the destination. Those that are being written have the same limit.
	maxPendingBytes = 4 << 20
	// closeTimeout limits the time that an exit waits for the destination.
	closeTimeout = time.Second
)

// AsyncWriter passes records to a destination in its own goroutine. An event loop logs too,
// and would stop serving and renewing its lease if it waited for a full pipe or a stalled disk.
type AsyncWriter struct {
	destination io.Writer
	reportDrops func(droppedCount int)
	// wake holds a value after a record was added or dropped.
	wake              chan struct{}
	stopping, stopped chan struct{}

	mutex        sync.Mutex
	pending      []byte
	droppedCount int
}

// NewAsyncWriter starts an AsyncWriter. It calls reportDrops, which may write to it, once destination accepts records again after a loss.
func NewAsyncWriter(destination io.Writer, reportDrops func(droppedCount int)) *AsyncWriter {
	w := &AsyncWriter{
		destination: destination, reportDrops: reportDrops,
		wake: make(chan struct{}, 1), stopping: make(chan struct{}), stopped: make(chan struct{}),
	}
	go w.runWriter()
	return w
}

// Write queues record, which is one line, or drops it if the queue is full. It never blocks or fails.
func (w *AsyncWriter) Write(record []byte) (int, error) {
	w.mutex.Lock()
	if len(w.pending)+len(record) <= maxPendingBytes {
		w.pending = append(w.pending, record...)
	} else {
		w.droppedCount++
	}
	w.mutex.Unlock()
	select {
	case w.wake <- struct{}{}:
	default:
	}
	return len(record), nil
}

// Close waits until the queued records are written, or for closeTimeout. Call it once.
func (w *AsyncWriter) Close() {
	close(w.stopping)
	select {
	case <-w.stopped:
	case <-time.After(closeTimeout):
	}
}

func (w *AsyncWriter) runWriter() {
	defer close(w.stopped)
	for isStopping := false; !isStopping; {
		select {
		case <-w.wake:
		case <-w.stopping:
			isStopping = true
		}
		for droppedCount := w.writePending(); droppedCount > 0; droppedCount = w.writePending() {
			w.reportDrops(droppedCount)
		}
	}
}

// writePending makes one write for each line, so that processes that share a pipe do not split each other's lines.
func (w *AsyncWriter) writePending() (droppedCount int) {
	w.mutex.Lock()
	records, droppedCount := w.pending, w.droppedCount
	w.pending, w.droppedCount = nil, 0
	w.mutex.Unlock()
	for line := range bytes.Lines(records) {
		_, _ = w.destination.Write(line) // There is nowhere to report a failure.
	}
	return droppedCount
}
