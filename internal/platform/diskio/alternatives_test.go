package diskio

import (
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tenure/internal/platform/eventloop"
)

// The engines in this file exist only for BenchmarkWrite.

// blockingEngine blocks the loop, as a reference.
type blockingEngine struct{ threadEngine }

func (blockingEngine) startOperation(o *operation) {
	call := uintptr(unix.SYS_PREADV)
	if o.isWrite {
		call = unix.SYS_PWRITEV
	}
	count, _, _ := unix.RawSyscall6(call, uintptr(o.descriptor), uintptr(unsafe.Pointer(&o.vectors[0])), uintptr(len(o.vectors)), uintptr(o.offset), 0, 0)
	o.finish(int(count))
}

// dedicatedEngine passes every operation to one thread.
type dedicatedEngine chan *operation

func startDedicatedEngine() dedicatedEngine {
	operations := make(dedicatedEngine, maxOperationCount)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		for next := range operations {
			executeOperation(next)
		}
	}()
	return operations
}

func (e dedicatedEngine) startOperation(started *operation) { e <- started }

func (e dedicatedEngine) close() { close(e) }

// aioEngine uses Linux AIO, with an eventfd for completions.
type aioEngine struct {
	context         uintptr
	eventDescriptor int
	block           *aioControlBlock
}

type aioControlBlock struct {
	userData, _            uint64
	opcode, _              uint16
	descriptor             uint32
	address, length        uint64
	offset, _              int64
	flags, eventDescriptor uint32
}

func startAIOEngine(b *testing.B, pool *eventloop.Pool, queue *Queue) *aioEngine {
	e := &aioEngine{block: &aioControlBlock{}}
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, maxOperationCount, uintptr(unsafe.Pointer(&e.context)), 0)
	require.Zero(b, errno)
	var err error
	e.eventDescriptor, err = unix.Eventfd(0, unix.EFD_NONBLOCK)
	require.NoError(b, err)
	var events [maxOperationCount][4]int64
	require.NoError(b, pool.GetLoop().WatchDescriptor(e.eventDescriptor, func() {
		count, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, e.context, 0, maxOperationCount, uintptr(unsafe.Pointer(&events)), 0, 0)
		for _, event := range events[:count] {
			queue.operations[event[0]].finish(int(event[2]))
		}
	}))
	return e
}

func (e *aioEngine) startOperation(o *operation) {
	const opcodePreadv, opcodePwritev, flagEventDescriptor = 7, 8, 1
	*e.block = aioControlBlock{
		userData: uint64(o.index), opcode: opcodePreadv, descriptor: uint32(o.descriptor), offset: o.offset, flags: flagEventDescriptor,
		address: uint64(uintptr(unsafe.Pointer(&o.vectors[0]))), length: uint64(len(o.vectors)), eventDescriptor: uint32(e.eventDescriptor),
	}
	if o.isWrite {
		e.block.opcode = opcodePwritev
	}
	if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, e.context, 1, uintptr(unsafe.Pointer(&e.block))); errno != 0 {
		o.finish(-int(errno))
	}
}

func (e *aioEngine) close() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, e.context, 0, 0)
	_ = unix.Close(e.eventDescriptor)
}

func startAlternativeEngine(b *testing.B, name string, pool *eventloop.Pool) *Queue {
	queue := NewThreadQueue(pool)
	switch name {
	case "ring":
		queue = NewQueue(pool)
	case "blocking":
		queue.engine = blockingEngine{}
	case "dedicated":
		queue.engine = startDedicatedEngine()
	case "aio":
		queue.engine = startAIOEngine(b, pool, queue)
	}
	return queue
}
