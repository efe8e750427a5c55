// Package buffer provides pooled, reference-counted byte buffers for object
// bodies, so that one body can be sent to several servers without a copy.
package buffer

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Alignment is the address alignment of every pooled buffer, as direct I/O requires.
const Alignment = 4096

var pools [bits.UintSize]sync.Pool

// Buffer is a byte slice with a reference count. A Buffer that is never
// released is garbage collected, so omitting Release on an error path is safe.
type Buffer struct {
	// Bytes may be resliced by the only holder, and is read-only once shared.
	Bytes          []byte
	storage        []byte
	referenceCount atomic.Int32
	// hugePagePool is nil unless the Buffer is from AllocateContiguous.
	hugePagePool *hugePagePool
}

// Allocate returns a Buffer with one reference and size bytes of arbitrary
// content. Its capacity is a power of two, and at least Alignment.
func Allocate(size int) *Buffer {
	class := getSizeClass(size)
	buffer, _ := pools[class].Get().(*Buffer)
	if buffer == nil {
		buffer = &Buffer{storage: allocateAligned(1 << class)}
	}
	buffer.Bytes = buffer.storage[:size]
	buffer.referenceCount.Store(1)
	return buffer
}

// Clone returns a Buffer with one reference and a copy of data.
func Clone(data []byte) *Buffer {
	cloned := Allocate(len(data))
	copy(cloned.Bytes, data)
	return cloned
}

// GetCapacity returns the capacity of the result of Allocate(size).
func GetCapacity(size int) int { return 1 << getSizeClass(size) }

// AllocateZeros returns size unpooled, aligned bytes of zero. size must be a power of two, and at least Alignment.
func AllocateZeros(size int) []byte { return allocateAligned(size) }

// Wrap returns an unpooled Buffer with one reference to data.
func Wrap(data []byte) *Buffer {
	buffer := &Buffer{Bytes: data}
	buffer.referenceCount.Store(1)
	return buffer
}

// Retain adds a reference. It accepts a nil Buffer.
func (b *Buffer) Retain() {
	if b != nil {
		b.referenceCount.Add(1)
	}
}

// Release drops a reference, and recycles the Buffer after the last one. It accepts a nil Buffer.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	switch count := b.referenceCount.Add(-1); {
	case count < 0:
		panic("buffer: Release called on a buffer with no references")
	case count == 0 && b.hugePagePool != nil:
		b.Bytes = nil
		b.hugePagePool.releaseBuffer(b)
	case count == 0 && b.storage != nil:
		b.Bytes = nil
		pools[getSizeClass(len(b.storage))].Put(b)
	}
}

// GetBytes returns Bytes, or nil for a nil Buffer.
func (b *Buffer) GetBytes() []byte {
	if b == nil {
		return nil
	}
	return b.Bytes
}

// IsAligned reports whether the address of data is a multiple of Alignment.
func IsAligned(data []byte) bool {
	return uintptr(unsafe.Pointer(unsafe.SliceData(data)))%Alignment == 0
}

func getSizeClass(size int) int { return bits.Len(uint(max(size, Alignment) - 1)) }

// allocateAligned relies on the allocator's placement of power-of-two sizes at
// multiples of min(size, 8 KiB), and verifies it.
func allocateAligned(size int) []byte {
	storage := make([]byte, size)
	if !IsAligned(storage) {
		panic("buffer: the allocator returned an address that is not a multiple of Alignment")
	}
	return storage
}
