package diskio

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
)

// failingEngine fails one operation with each of its errors, and executes the later ones.
type failingEngine struct {
	threadEngine
	errs []syscall.Errno
}

func (e *failingEngine) startOperation(started *operation) {
	if len(e.errs) == 0 {
		e.threadEngine.startOperation(started)
		return
	}
	number := e.errs[0]
	e.errs = e.errs[1:]
	started.finish(-int(number))
}

func TestOnlyTransientErrorsAreRetried(t *testing.T) {
	for number, expected := range map[syscall.Errno]ErrorClass{
		syscall.EAGAIN: ClassNone, syscall.ENOMEM: ClassNone, syscall.EINTR: ClassNone, syscall.ECANCELED: ClassNone,
		syscall.ENOSPC: ClassOutOfSpace, syscall.EDQUOT: ClassOutOfSpace, syscall.EIO: ClassFailure, syscall.EROFS: ClassFailure,
	} {
		queue := NewThreadQueue(sched.NewSystem())
		queue.engine = &failingEngine{errs: []syscall.Errno{number, number}}
		require.Equal(t, expected, ClassifyError(createFile(t, queue).Write(0, buffer.Allocate(blockSize).Bytes)), "%v", number)
	}
}
