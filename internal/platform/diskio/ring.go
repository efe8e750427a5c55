package diskio

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/eventloop"
)

// The constants and structures of linux/io_uring.h.
const (
	opcodeReadVectors  = 1
	opcodeWriteVectors = 2
	// featureNativeWorkers (Linux 5.12) implies every other feature that the engine uses.
	featureNativeWorkers = 1 << 9
	ringsMapOffset       = 0
	entriesMapOffset     = 0x10000000
)

type ringParameters struct {
	submissionCount, completionCount uint32
	_                                [3]uint32
	features                         uint32
	_                                [4]uint32
	submissionOffsets                struct {
		head, tail uint32
		_          [4]uint32
		array      uint32
		_          [3]uint32
	}
	completionOffsets struct {
		head, tail uint32
		_          [3]uint32
		entries    uint32
		_          [4]uint32
	}
}

type submissionEntry struct {
	opcode          uint8
	_               [3]uint8
	descriptor      int32
	offset, address uint64
	length, _       uint32
	userData        uint64
	_               [3]uint64
}

type completionEntry struct {
	userData  uint64
	result, _ int32
}

// ringEngine is an io_uring. Both of its queues have room for maxOperationCount entries, so neither overflows.
// Only the loop enters the kernel, which therefore interrupts no other thread to post a completion.
type ringEngine struct {
	pool       *eventloop.Pool
	operations *[maxOperationCount]operation
	// submitTask is submitEntries, bound once to avoid an allocation.
	submitTask func()

	mutex sync.Mutex
	// descriptor is negative after close.
	descriptor        int
	mappings          [2][]byte
	isSubmitScheduled bool
	// The remaining fields point into mappings, which the kernel shares.
	submissionHead, submissionTail *atomic.Uint32
	completionHead, completionTail *atomic.Uint32
	submissions                    []submissionEntry
	completions                    []completionEntry
}

func newRingEngine(pool *eventloop.Pool, operations *[maxOperationCount]operation) (*ringEngine, error) {
	var parameters ringParameters
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, maxOperationCount, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return nil, fmt.Errorf("io_uring_setup: %w", errno)
	}
	r := &ringEngine{pool: pool, operations: operations, descriptor: int(descriptor)}
	r.submitTask = r.submitEntries
	err := r.mapQueues(&parameters)
	if err == nil {
		err = pool.GetLoop().WatchDescriptor(r.descriptor, r.reapCompletions)
	}
	if err != nil {
		r.close()
		return nil, fmt.Errorf("set up io_uring: %w", err)
	}
	return r, nil
}

func (r *ringEngine) mapQueues(parameters *ringParameters) error {
	if parameters.features&featureNativeWorkers == 0 {
		return errors.New("the kernel is older than Linux 5.12")
	}
	// A seccomp filter may permit io_uring_setup, and forbid io_uring_enter.
	if errno := r.enterKernel(0); errno != 0 {
		return fmt.Errorf("io_uring_enter: %w", errno)
	}
	submission, completion := &parameters.submissionOffsets, &parameters.completionOffsets
	ringBytes := max(submission.array+4*parameters.submissionCount, completion.entries+uint32(unsafe.Sizeof(completionEntry{}))*parameters.completionCount)
	entryBytes := uint32(unsafe.Sizeof(submissionEntry{})) * parameters.submissionCount
	var errs [2]error
	r.mappings[0], errs[0] = unix.Mmap(r.descriptor, ringsMapOffset, int(ringBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	r.mappings[1], errs[1] = unix.Mmap(r.descriptor, entriesMapOffset, int(entryBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err := errors.Join(errs[:]...); err != nil {
		return fmt.Errorf("mmap: %w", err)
	}
	getAddress := func(offset uint32) unsafe.Pointer { return unsafe.Pointer(&r.mappings[0][offset]) }
	r.submissionHead, r.submissionTail = (*atomic.Uint32)(getAddress(submission.head)), (*atomic.Uint32)(getAddress(submission.tail))
	r.completionHead, r.completionTail = (*atomic.Uint32)(getAddress(completion.head)), (*atomic.Uint32)(getAddress(completion.tail))
	r.submissions = unsafe.Slice((*submissionEntry)(unsafe.Pointer(&r.mappings[1][0])), parameters.submissionCount)
	r.completions = unsafe.Slice((*completionEntry)(getAddress(completion.entries)), parameters.completionCount)
	entryIndexes := unsafe.Slice((*uint32)(getAddress(submission.array)), parameters.submissionCount)
	for index := range entryIndexes {
		entryIndexes[index] = uint32(index)
	}
	return nil
}

func (r *ringEngine) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, _, _ = unix.Munmap(r.mappings[0]), unix.Munmap(r.mappings[1]), unix.Close(r.descriptor)
	r.descriptor = -1
}

func (r *ringEngine) startOperation(started *operation) {
	entry := submissionEntry{
		opcode: opcodeReadVectors, descriptor: int32(started.descriptor), offset: uint64(started.offset),
		address: uint64(uintptr(unsafe.Pointer(&started.vectors[0]))), length: uint32(len(started.vectors)), userData: uint64(started.index),
	}
	if started.isWrite {
		entry.opcode = opcodeWriteVectors
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.submissions[r.submissionTail.Load()%uint32(len(r.submissions))] = entry
	r.submissionTail.Add(1)
	if !r.isSubmitScheduled {
		r.isSubmitScheduled = true
		r.pool.GoOnLoop(r.submitTask)
	}
}

// enterKernel does not wait for the disk: the kernel passes an operation that would block to one of its own workers.
func (r *ringEngine) enterKernel(entryCount uint32) unix.Errno {
	_, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, uintptr(r.descriptor), uintptr(entryCount), 0, 0, 0, 0)
	return errno
}

// submitEntries runs after the other tasks of its turn, so that the device gets one notification for all of them.
func (r *ringEngine) submitEntries() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isSubmitScheduled = false
	for r.submissionHead.Load() != r.submissionTail.Load() {
		if errno := r.enterKernel(r.submissionTail.Load() - r.submissionHead.Load()); errno != 0 {
			// The kernel lacks memory and has not consumed the entry, so a thread takes the operation.
			lastIndex := r.submissionTail.Add(^uint32(0)) % uint32(len(r.submissions))
			threadEngine{}.startOperation(&r.operations[r.submissions[lastIndex].userData])
		}
	}
}

func (r *ringEngine) reapCompletions() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.descriptor >= 0 && r.completionHead.Load() != r.completionTail.Load() {
		entry := r.completions[r.completionHead.Load()%uint32(len(r.completions))]
		r.completionHead.Add(1)
		r.operations[entry.userData].finish(int(entry.result))
	}
}
