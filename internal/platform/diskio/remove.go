package diskio

import (
	"os"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/sched"
)

// Freeing a large file at once stalls the synced writes of other files for tens of milliseconds. See journal/retention.md.
const freeStepBytes = 4 << 20

// Remover deletes files, and frees their space in steps at a limited rate.
type Remover struct{ throttle *sched.Throttle }

// NewRemover returns a Remover whose concurrent calls share bytesPerSecond.
func NewRemover(runtime sched.Runtime, bytesPerSecond int64) Remover {
	return Remover{sched.NewThrottle(runtime, bytesPerSecond)}
}

// RemoveFile unlinks the file first, so that a crash leaves no shortened file. It blocks its thread.
func (r Remover) RemoveFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var status unix.Stat_t
	if err = os.Remove(path); err == nil {
		err = unix.Fstat(int(file.Fd()), &status)
	}
	// A file that has another link, as in a backup, keeps its contents.
	for size := status.Size; err == nil && status.Nlink == 0 && size > 0; size -= freeStepBytes {
		r.throttle.WaitForBytes(min(size, freeStepBytes))
		err = file.Truncate(max(size-freeStepBytes, 0))
	}
	return err
}
