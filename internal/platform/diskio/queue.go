// Package diskio reads and durably writes files from the tasks of an event loop.
//
// A Read or Write suspends only its caller, which may be a task or any goroutine. The loop
// submits all operations of one turn to io_uring with one system call, and receives their completions
// like socket events. Where io_uring is forbidden, goroutines make blocking system calls instead.
// journal/disk-io.md compares the alternatives.
package diskio

import (
	"io"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/sched"
)

const (
	// maxOperationCount limits the operations in progress. Further callers wait.
	maxOperationCount = 256
	// maxVectorCount is the kernel's limit on the buffers of one system call.
	maxVectorCount = 1024
	// maxRetryDelay limits the wait after a transient error. One that persists looks like a stalled disk to the caller.
	maxRetryDelay = 100 * time.Millisecond
)

// operation is one preadv or pwritev. The engine owns it from startOperation until finish.
type operation struct {
	index      int
	isWrite    bool
	descriptor int
	offset     int64
	// vectors also keeps the buffers alive, and off the stack, while the kernel uses them.
	vectors []unix.Iovec
	// result is a byte count, or a negated error number.
	result int
	done   sched.Signal
}

func (o *operation) finish(result int) {
	o.result = result
	o.done.Notify()
}

// engine executes operations.
type engine interface {
	// startOperation does not block, and may be called from any goroutine.
	startOperation(started *operation)
	close()
}

// Queue executes the disk operations of a process.
type Queue struct {
	runtime    sched.Runtime
	engine     engine
	ringErr    error
	slots      *sched.Semaphore
	operations [maxOperationCount]operation

	mutex          sync.Mutex
	freeOperations []*operation
}

// NewQueue returns a Queue that completes operations on the first loop of pool.
func NewQueue(pool *eventloop.Pool) *Queue {
	q := NewThreadQueue(pool)
	ring, err := newRingEngine(pool, &q.operations)
	if q.ringErr = err; err == nil {
		q.engine = ring
	}
	return q
}

// NewThreadQueue returns a Queue that needs neither an event loop nor io_uring.
func NewThreadQueue(runtime sched.Runtime) *Queue {
	q := &Queue{runtime: runtime, engine: threadEngine{}, slots: sched.NewSemaphore(runtime, maxOperationCount)}
	for index := range q.operations {
		q.operations[index] = operation{index: index, done: runtime.NewSignal()}
		q.freeOperations = append(q.freeOperations, &q.operations[index])
	}
	return q
}

// GetRingError returns the reason why NewQueue could not use io_uring, or nil.
func (q *Queue) GetRingError() error { return q.ringErr }

// Close waits for the operations in progress, and releases the kernel's resources. Later operations use threads.
func (q *Queue) Close() {
	q.slots.Acquire(maxOperationCount, sched.Forever)
	defer q.slots.Release(maxOperationCount)
	q.engine.close()
	q.engine = threadEngine{}
}

func (q *Queue) acquireOperation() *operation {
	q.slots.Acquire(1, sched.Forever)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lastIndex := len(q.freeOperations) - 1
	acquired := q.freeOperations[lastIndex]
	q.freeOperations = q.freeOperations[:lastIndex]
	return acquired
}

func (q *Queue) releaseOperation(released *operation) {
	q.mutex.Lock()
	q.freeOperations = append(q.freeOperations, released)
	q.mutex.Unlock()
	q.slots.Release(1)
}

// transferBytes repeats a partial transfer, so that the kernel reports its cause, and one that fails with a transient error.
// It returns io.ErrUnexpectedEOF if a transfer makes no progress.
func (q *Queue) transferBytes(isWrite bool, descriptor int, offset int64, buffers [][]byte) (byteCount int, err error) {
	current := q.acquireOperation()
	defer q.releaseOperation(current)
	current.isWrite, current.descriptor = isWrite, descriptor
	for retryDelay := time.Duration(0); ; {
		if current.vectors = appendVectors(current.vectors[:0], buffers, byteCount); len(current.vectors) == 0 {
			return byteCount, nil
		}
		current.offset = offset + int64(byteCount)
		q.engine.startOperation(current)
		current.done.Wait(sched.Forever)
		clear(current.vectors)
		switch result := current.result; {
		case result > 0:
			byteCount += result
		case result == 0:
			return byteCount, io.ErrUnexpectedEOF
		case ClassifyError(syscall.Errno(-result)) != ClassTransient:
			return byteCount, syscall.Errno(-result)
		default:
			q.runtime.Sleep(retryDelay)
			retryDelay = min(2*retryDelay+time.Millisecond, maxRetryDelay)
		}
	}
}

// appendVectors describes the bytes of buffers that follow the first skippedBytes.
func appendVectors(vectors []unix.Iovec, buffers [][]byte, skippedBytes int) []unix.Iovec {
	for _, data := range buffers {
		if skippedBytes < len(data) && len(vectors) < maxVectorCount {
			vectors = append(vectors, unix.Iovec{Base: &data[skippedBytes]})
			vectors[len(vectors)-1].SetLen(len(data) - skippedBytes)
		}
		skippedBytes = max(0, skippedBytes-len(data))
	}
	return vectors
}
