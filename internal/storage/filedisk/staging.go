package filedisk

import (
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/sched"
)

const (
	hugePageBytes = 2 << 20
	// minStagedBytes is the smallest write that spans enough pages to be worth a copy.
	minStagedBytes      = 32 << 10
	maxStagingPageCount = 32
)

// stagingPool holds equal parts of huge pages, through which large direct writes pass. A device takes one descriptor
// for each physically contiguous range, so a write of 500 KB from ordinary pages needs up to 125. Two of
// those fill a virtual disk's queue, which halves its bandwidth and delays every sync. See journal/tail-latency.md.
type stagingPool struct {
	bufferBytes int

	mutex     sync.Mutex
	free      [][]byte
	pageCount int
	isGrowing bool
}

// stagingPools belongs to the process, and its pages are never unmapped. Small appends share a page, since each new one is costly.
var stagingPools = [...]stagingPool{{bufferBytes: hugePageBytes / 4}, {bufferBytes: hugePageBytes}}

// findStagingPool returns nil if size does not suit a huge page.
func findStagingPool(size int) *stagingPool {
	for index := range stagingPools {
		if size >= minStagedBytes && size <= stagingPools[index].bufferBytes {
			return &stagingPools[index]
		}
	}
	return nil
}

// acquireBuffer returns an empty buffer, or nil if p is nil or has none.
func (p *stagingPool) acquireBuffer(runtime sched.Runtime) (acquired []byte) {
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.free) - 1; last >= 0 {
		acquired, p.free = p.free[last], p.free[:last]
	} else if p.pageCount < maxStagingPageCount && !p.isGrowing {
		p.pageCount, p.isGrowing = p.pageCount+1, true
		runtime.Go(p.addPage)
	}
	return acquired[:0]
}

// addPage runs in a goroutine, since the fault of a huge page takes 5 to 35 ms in a virtual machine. On the
// event loop it would delay the writes in progress, so that each of the next would need a new page too.
func (p *stagingPool) addPage() {
	page := mapHugePage()
	clear(page)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free, p.isGrowing = slices.AppendSeq(p.free, slices.Chunk(page, p.bufferBytes)), false
}

func (p *stagingPool) releaseBuffer(released []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free = append(p.free, released)
}

// mapHugePage returns nil if no memory can be mapped. A kernel without huge pages supplies ordinary ones.
func mapHugePage() []byte {
	region, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	page := region[-uintptr(unsafe.Pointer(&region[0]))%hugePageBytes:][:hugePageBytes]
	_ = unix.Madvise(page, unix.MADV_HUGEPAGE)
	return page
}
