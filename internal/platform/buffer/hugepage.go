package buffer

import (
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// MinContiguousBytes is the smallest direct write that spans enough pages to gain from a huge page.
	MinContiguousBytes = 32 << 10
	// MaxHugePageCount limits the pages of each size of buffer.
	MaxHugePageCount = 32
)

// hugePagePool holds equal parts of huge pages, for large direct writes. A device takes one descriptor
// for each physically contiguous range, so a write of 500 KB from ordinary pages needs up to 125. Two of
// those fill a virtual disk's queue, which halves its bandwidth and delays every sync. See journal/tail-latency.md.
type hugePagePool struct {
	bufferBytes int

	mutex     sync.Mutex
	free      []*Buffer
	usedCount int
	// pageAddresses holds the start of each page.
	pageAddresses []uintptr
	isGrowing     bool
}

// hugePagePools belongs to the process, and its pages are never unmapped. Small buffers share a page, since each new one is costly.
var hugePagePools = [...]hugePagePool{{bufferBytes: hugePageBytes / 4}, {bufferBytes: hugePageBytes}}

// AllocateContiguous returns a Buffer with one reference and size bytes within one huge page. It never waits. It returns nil if size
// does not suit a huge page, if no such buffer is free yet, or if those in use fill maxPageCount pages.
// The result is not garbage collected, so each one that is never released shrinks the pool.
func AllocateContiguous(size, maxPageCount int) *Buffer {
	for index := range hugePagePools {
		if pool := &hugePagePools[index]; size >= MinContiguousBytes && size <= pool.bufferBytes {
			return pool.acquireBuffer(size, maxPageCount)
		}
	}
	return nil
}

// IsContiguous reports whether data is part of a result of AllocateContiguous.
func IsContiguous(data []byte) bool {
	pageAddress := uintptr(unsafe.Pointer(unsafe.SliceData(data))) &^ (hugePageBytes - 1)
	for index := range hugePagePools {
		if hugePagePools[index].hasPage(pageAddress) {
			return true
		}
	}
	return false
}

func (p *hugePagePool) hasPage(address uintptr) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Contains(p.pageAddresses, address)
}

func (p *hugePagePool) acquireBuffer(size, maxPageCount int) *Buffer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.usedCount*p.bufferBytes >= min(maxPageCount, MaxHugePageCount)*hugePageBytes {
		return nil
	}
	last := len(p.free) - 1
	if last < 0 {
		if !p.isGrowing {
			p.isGrowing = true
			go p.addPage()
		}
		return nil
	}
	acquired := p.free[last]
	p.free, p.usedCount = p.free[:last], p.usedCount+1
	acquired.Bytes = acquired.storage[:size]
	acquired.referenceCount.Store(1)
	return acquired
}

// addPage runs in a goroutine, since the fault of a huge page takes 5 to 35 ms in a virtual machine. On the
// event loop it would delay the writes in progress, so that each of the next would need a new page too.
// The pool stops growing once a mapping has failed. A kernel without huge pages supplies ordinary ones.
func (p *hugePagePool) addPage() {
	region, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return
	}
	page := region[-uintptr(unsafe.Pointer(&region[0]))%hugePageBytes:][:hugePageBytes]
	_ = unix.Madvise(page, unix.MADV_HUGEPAGE)
	clear(page)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for storage := range slices.Chunk(page, p.bufferBytes) {
		p.free = append(p.free, &Buffer{storage: storage, hugePagePool: p})
	}
	p.pageAddresses, p.isGrowing = append(p.pageAddresses, uintptr(unsafe.Pointer(&page[0]))), false
}

func (p *hugePagePool) releaseBuffer(released *Buffer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free, p.usedCount = append(p.free, released), p.usedCount-1
}
