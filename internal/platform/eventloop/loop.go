package eventloop

import (
	"errors"
	"fmt"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/sched"
)

const (
	// deadlineScanInterval is the precision of connections' deadlines.
	deadlineScanInterval = 100 * time.Millisecond
	// At saturationRate socket events per second, a loop stops waking for each
	// event, and collects them every maxPollInterval instead.
	saturationRate   = 3000
	maxPollInterval  = time.Millisecond
	maxEventsPerPoll = 256
)

// loop runs the coroutines of its connections on one thread.
type loop struct {
	clock           *sched.System
	pollDescriptor  int
	wakeDescriptor  int
	threadID        atomic.Int32
	connectionCount atomic.Int64
	stopping        atomic.Bool

	mutex sync.Mutex
	// notified holds the connections to resume, for a reason other than a socket event.
	notified []*connection
	// blocked is set while the thread needs a write to wakeDescriptor to notice them.
	blocked bool

	// The remaining fields belong to the loop's thread.
	connections map[int32]*connection
	current     *connection
	resuming    []*connection
	eventCount  uint64
	pacer       sched.Pacer
	nextTick    time.Duration
	// hasBacklog is set if work is known to remain, which must not wait for nextTick.
	hasBacklog bool
}

func startLoop(clock *sched.System) (started *loop, err error) {
	started = &loop{
		clock: clock, connections: map[int32]*connection{},
		pacer: sched.Pacer{MaxInterval: maxPollInterval, SaturationRate: saturationRate},
	}
	if started.pollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	if started.wakeDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, errors.Join(err, unix.Close(started.pollDescriptor))
	}
	if err := started.watchDescriptor(started.wakeDescriptor, unix.EPOLLIN); err != nil {
		return nil, errors.Join(err, started.closeDescriptors())
	}
	go started.run()
	return started, nil
}

func (l *loop) watchDescriptor(descriptor int, events uint32) error {
	return unix.EpollCtl(l.pollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor)})
}

func (l *loop) closeDescriptors() error {
	return errors.Join(unix.Close(l.pollDescriptor), unix.Close(l.wakeDescriptor))
}

func (l *loop) run() {
	runtime.LockOSThread()
	l.threadID.Store(int32(unix.Gettid()))
	events := make([]unix.EpollEvent, maxEventsPerPoll)
	var scannedAt time.Duration
	for !l.stopping.Load() || l.connectionCount.Load() > 0 {
		ready := l.pollEvents(events)
		l.resumeNotified() // Requests that have begun come first.
		for _, event := range ready {
			if target := l.connections[event.Fd]; target != nil {
				l.eventCount++
				if target.recordEvents(event.Events) {
					l.resumeConnection(target)
				}
			}
		}
		if now := l.clock.Now(); now-scannedAt >= deadlineScanInterval {
			scannedAt = now
			l.resumeExpired()
		}
	}
	l.threadID.Store(0)
	_ = l.closeDescriptors()
}

// pollEvents waits for work. Under load it sleeps until the next tick that all
// loops share, so that their calls to other nodes leave together.
func (l *loop) pollEvents(events []unix.EpollEvent) []unix.EpollEvent {
	now := l.clock.Now()
	paced := l.pacer.GetInterval(now, l.eventCount) > 0
	l.mutex.Lock()
	blocking := !paced && len(l.notified) == 0
	l.blocked = blocking
	l.mutex.Unlock()
	if paced && now < l.nextTick && !l.hasBacklog {
		// A raw call keeps the processor. Handing it over for a millisecond would wake
		// two threads, and a garbage collection interrupts the sleep by a signal.
		delay := unix.NsecToTimespec(int64(l.nextTick - now))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&delay)), 0, 0)
	}
	count := l.readEvents(events, blocking)
	if blocking {
		l.mutex.Lock()
		l.blocked = false
		l.mutex.Unlock()
	}
	l.nextTick, l.hasBacklog = l.clock.Now().Truncate(maxPollInterval)+maxPollInterval, count == len(events)
	return events[:count]
}

func (l *loop) readEvents(events []unix.EpollEvent, blocking bool) int {
	var count uintptr
	var errno unix.Errno
	if blocking {
		count, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.pollDescriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(deadlineScanInterval.Milliseconds()), 0, 0)
	} else {
		count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.pollDescriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	}
	if errno == unix.EINTR {
		return 0
	}
	if errno != 0 {
		panic(fmt.Sprintf("epoll_pwait on descriptor %d: %v", l.pollDescriptor, errno))
	}
	return int(count)
}

func (l *loop) addNotified(target *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.notified = append(l.notified, target)
	if l.blocked {
		l.blocked = false
		// The descriptor is edge-triggered, so its counter is never read. It cannot overflow in practice.
		_, _ = unix.Write(l.wakeDescriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0})
	}
}

func (l *loop) resumeNotified() {
	l.mutex.Lock()
	l.resuming, l.notified = l.notified, l.resuming[:0]
	l.mutex.Unlock()
	for _, target := range l.resuming {
		target.queued.Store(false)
		l.resumeConnection(target)
	}
	clear(l.resuming)
}

func (l *loop) resumeExpired() {
	now := time.Now()
	for _, target := range l.connections {
		if target.awaited != nil && target.awaited.isExpired(now) {
			l.resumeConnection(target)
		}
	}
}

// resumeConnection runs target's handler until it waits or returns.
func (l *loop) resumeConnection(target *connection) {
	if target.finished {
		return
	}
	if target.resume == nil {
		target.waker = target
		target.resume, _ = iter.Pull(target.runHandler)
		l.connections[int32(target.descriptor)] = target
	}
	l.current = target
	_, running := target.resume()
	l.current = nil
	if !running {
		target.finished = true
		delete(l.connections, int32(target.descriptor))
		// The accepted descriptor may still be open for a moment, which would keep the registration alive.
		_ = unix.EpollCtl(l.pollDescriptor, unix.EPOLL_CTL_DEL, target.descriptor, nil)
		_ = unix.Close(target.descriptor)
		l.connectionCount.Add(-1)
	}
}
