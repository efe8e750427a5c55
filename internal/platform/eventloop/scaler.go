package eventloop

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// scaler sets the number of loops that serve clients. It counts only the time of the clients'
// tasks, since the cost of batches fills whatever time is left, and says nothing about the load.
type scaler struct {
	activeCount atomic.Uint32
	// nextTime is when the current window ends.
	nextTime atomic.Int64

	mutex                                      sync.Mutex
	windowStart, startClientTime, startCPUTime time.Duration
	// underloadedCount counts the latest consecutive windows that needed fewer loops.
	underloadedCount int
}

const (
	scalingWindow = 100 * time.Millisecond
	// Loops are added until clients take at most maxClientShare of each. One is
	// removed if the others would have stayed below minClientShare for underloadedLimit windows.
	maxClientShare   = 0.8
	minClientShare   = 0.7
	underloadedLimit = 5
)

func (s *scaler) adjustLoopCount(loops []*Loop, now time.Duration) {
	if len(loops) == 1 || int64(now) < s.nextTime.Load() || !s.mutex.TryLock() {
		return
	}
	defer s.mutex.Unlock()
	if int64(now) < s.nextTime.Load() {
		return
	}
	var clientTime time.Duration
	for _, measured := range loops {
		clientTime += time.Duration(measured.clientTime.Load())
	}
	// A task's time includes its waits for a core, which another loop would only lengthen. The process's CPU time does not.
	cpuTime := readProcessCPUTime()
	s.applyLoad(float64(min(clientTime-s.startClientTime, cpuTime-s.startCPUTime))/float64(now-s.windowStart), len(loops))
	s.windowStart, s.startClientTime, s.startCPUTime = now, clientTime, cpuTime
	s.nextTime.Store(int64(now + scalingWindow))
}

func readProcessCPUTime() time.Duration {
	var used unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0)
	return time.Duration(used.Nano())
}

// applyLoad ends a window in which clients used load loops' worth of time.
func (s *scaler) applyLoad(load float64, maxCount int) {
	count := int(s.activeCount.Load())
	s.underloadedCount++
	switch {
	case load > maxClientShare*float64(count):
		count, s.underloadedCount = min(maxCount, int(load/maxClientShare)+1), 0
	case load >= minClientShare*float64(count-1):
		s.underloadedCount = 0
	case s.underloadedCount >= underloadedLimit:
		count, s.underloadedCount = count-1, 0
	}
	s.activeCount.Store(uint32(count))
}
