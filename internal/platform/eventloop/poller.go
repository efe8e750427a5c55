package eventloop

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tenure/internal/platform/sched"
)

const (
	maxEventsPerPoll = 256
	// maxRawWait limits a wait that keeps the thread. Go would end a longer one by a signal.
	maxRawWait = 10 * time.Millisecond
	// yieldInterval is below the 10 ms after which Go preempts a goroutine, with a signal and a wake-up of a second thread.
	yieldInterval = 4 * time.Millisecond
)

// yieldProcessor is runtime.Gosched, but wakes no thread. Go keeps this name linkable: see go.dev/issue/67401.
//
//go:linkname yieldProcessor runtime.goyield
func yieldProcessor()

// processorHolderCount counts the loops of all pools that are not parked.
var processorHolderCount atomic.Int32

// CountFreeProcessors returns the number of Go's processors that no loop holds, and for which the process has a core.
func CountFreeProcessors() int {
	count := runtime.GOMAXPROCS(0)
	var cores unix.CPUSet
	if unix.SchedGetaffinity(0, &cores) == nil {
		count = min(count, cores.Count())
	}
	return count - int(processorHolderCount.Load())
}

// poller is an epoll set. While events are frequent, it waits in a raw system call, which
// keeps the thread and its Go processor: the kernel then wakes exactly the thread that does
// the work. When idle, or when other goroutines would have no processor, it parks in Go's poller.
type poller struct {
	descriptor, interruptDescriptor int
	// urgentDescriptor is the set of urgent connections. See urgent.go.
	urgentDescriptor int
	events           [maxEventsPerPoll]unix.EpollEvent
	// gate is a second epoll set that holds the first as a one-shot entry. Go's poller watches
	// the gate, since it would wake a thread for every event of a set that it watched directly.
	gate           *os.File
	gateDescriptor int
	gateConnection syscall.RawConn
	checkGate      func(uintptr) bool

	holdsProcessor bool
	maxHolderCount int32
	lastYieldTime  time.Duration
	activity       activityMeter
}

func newPoller() (*poller, error) {
	p := &poller{maxHolderCount: int32(runtime.GOMAXPROCS(0) - 1)}
	var errs [4]error
	p.descriptor, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.interruptDescriptor, errs[1] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p.gateDescriptor, errs[2] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.urgentDescriptor, errs[3] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(errors.Join(errs[:]...), unix.SetNonblock(p.gateDescriptor, true), p.addDescriptor(p.interruptDescriptor, unix.EPOLLIN),
		unix.EpollCtl(p.gateDescriptor, unix.EPOLL_CTL_ADD, p.descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	p.gate = os.NewFile(uintptr(p.gateDescriptor), "epoll")
	if err == nil {
		p.gateConnection, err = p.gate.SyscallConn()
	}
	if err != nil {
		p.close()
		return nil, err
	}
	p.checkGate = func(uintptr) bool { return len(p.readEvents(p.gateDescriptor, 0)) > 0 }
	return p, nil
}

func (p *poller) close() {
	p.releaseProcessor()
	_, _, _, _ = unix.Close(p.descriptor), unix.Close(p.urgentDescriptor), unix.Close(p.interruptDescriptor), p.gate.Close()
}

func (p *poller) addDescriptor(descriptor int, events uint32) error {
	return controlSet(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, events|unix.EPOLLET)
}

func (p *poller) removeDescriptor(descriptor int) {
	_ = controlSet(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, 0)
}

func controlSet(set, operation, descriptor int, events uint32) error {
	return unix.EpollCtl(set, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// interrupt ends a wait. The descriptor is edge-triggered, so its counter is never read. It cannot overflow in practice.
func (p *poller) interrupt() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.interruptDescriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// waitForEvents returns the events that are ready within timeout. It may return early.
func (p *poller) waitForEvents(now, timeout time.Duration) (events []unix.EpollEvent) {
	switch wasHolding := p.holdsProcessor; {
	case p.activity.updateState(now) && p.acquireProcessor():
		if !wasHolding {
			p.yieldToGoroutines()
		} else if now-p.lastYieldTime >= yieldInterval {
			p.lastYieldTime = now
			yieldProcessor()
		}
		events = p.readEvents(p.descriptor, min(timeout, maxRawWait))
	case timeout == 0:
		p.yieldToGoroutines()
		events = p.readEvents(p.descriptor, 0)
	default:
		p.releaseProcessor()
		yieldProcessor() // The gate may be ready already, and other goroutines need their turn.
		p.activity.updateState(now + p.park(timeout))
		p.yieldToGoroutines()
		events = p.readEvents(p.descriptor, 0)
	}
	if len(events) > 0 || timeout == 0 {
		p.activity.recordTurn()
	}
	return events
}

// yieldToGoroutines wakes another thread only for a busy loop. Its own thread may be the one that waited in Go's poller, and may
// never return there. Without another, only Go's monitor thread would wake the parked loops, after 10 to 20 ms.
func (p *poller) yieldToGoroutines() {
	if p.activity.isBusy {
		runtime.Gosched()
	} else {
		yieldProcessor()
	}
}

func (p *poller) acquireProcessor() bool {
	if !p.holdsProcessor {
		if p.holdsProcessor = processorHolderCount.Add(1) <= p.maxHolderCount; !p.holdsProcessor {
			processorHolderCount.Add(-1)
		}
	}
	return p.holdsProcessor
}

func (p *poller) releaseProcessor() {
	if p.holdsProcessor {
		p.holdsProcessor = false
		processorHolderCount.Add(-1)
	}
}

// park waits in Go's poller, and returns for how long.
func (p *poller) park(timeout time.Duration) time.Duration {
	startTime, deadline := time.Now(), time.Time{}
	if timeout != sched.Forever {
		deadline = startTime.Add(timeout)
	}
	err := errors.Join(p.gate.SetReadDeadline(deadline), controlSet(p.gateDescriptor, unix.EPOLL_CTL_MOD, p.descriptor, unix.EPOLLIN|unix.EPOLLONESHOT))
	if err == nil {
		err = p.gateConnection.Read(p.checkGate)
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		panic(fmt.Sprintf("wait for epoll descriptor %d: %v", p.descriptor, err))
	}
	return time.Since(startTime)
}

// readEvents rounds timeout up to milliseconds. Go's scheduler ends the call by a signal when it needs the processor.
func (p *poller) readEvents(set int, timeout time.Duration) []unix.EpollEvent {
	milliseconds := (timeout + time.Millisecond - 1) / time.Millisecond
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&p.events[0])), maxEventsPerPoll, uintptr(milliseconds), 0, 0)
	if errno == unix.EINTR {
		return nil
	}
	if errno != 0 {
		panic(fmt.Sprintf("epoll_pwait on descriptor %d: %v", set, errno))
	}
	return p.events[:count]
}
