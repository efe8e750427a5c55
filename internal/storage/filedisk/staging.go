package filedisk

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// minStagedBytes is the smallest write that spans enough pages to be worth a copy.
	minStagedBytes      = 32 << 10
	maxStagingPageCount = 32
)

// stagingPool holds huge pages, through which large direct writes pass. A device takes one descriptor
// for each physically contiguous range, so a write of 500 KB from ordinary pages needs up to 125. Two of
// those fill a virtual disk's queue, which halves its bandwidth and delays every sync. See journal/tail-latency.md.
type stagingPool struct {
	mutex     sync.Mutex
	free      [][]byte
	pageCount int
	isGrowing bool
}

// stagingPages belongs to the process, and its pages are never unmapped.
var stagingPages stagingPool

// acquirePage returns nil if size does not suit a huge page, or if none is available.
func (p *stagingPool) acquirePage(size int) (page []byte) {
	if size < minStagedBytes || size > hugePageBytes {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.free) - 1; last >= 0 {
		page, p.free = p.free[last], p.free[:last]
	} else if p.pageCount < maxStagingPageCount && !p.isGrowing {
		p.pageCount, p.isGrowing = p.pageCount+1, true
		go p.addPage()
	}
	return page
}

// addPage runs in a goroutine, since the fault of a huge page takes several milliseconds in a virtual machine. On the
// event loop it would delay the writes in progress, so that each of the next would need a new page too.
func (p *stagingPool) addPage() {
	page := mapHugePage()
	clear(page)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isGrowing = false; page != nil {
		p.free = append(p.free, page)
	}
}

func (p *stagingPool) releasePage(page []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free = append(p.free, page)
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
