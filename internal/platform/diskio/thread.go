package diskio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// threadEngine makes each operation a blocking system call in its own goroutine.
type threadEngine struct{}

func (threadEngine) startOperation(started *operation) { go executeOperation(started) }

func (threadEngine) close() {}

func executeOperation(o *operation) {
	call := uintptr(unix.SYS_PREADV)
	if o.isWrite {
		call = unix.SYS_PWRITEV
	}
	// A 64-bit kernel ignores the high half of the offset.
	count, _, errno := unix.Syscall6(call, uintptr(o.descriptor), uintptr(unsafe.Pointer(&o.vectors[0])), uintptr(len(o.vectors)), uintptr(o.offset), uintptr(o.offset>>32), 0)
	if errno != 0 {
		o.finish(-int(errno))
		return
	}
	o.finish(int(count))
}
