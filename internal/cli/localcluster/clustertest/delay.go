package clustertest

import (
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// StartDelayProxy forwards the connections to address to target, and delays each direction by delay, until the test ends.
func StartDelayProxy(t testing.TB, address, target string, delay time.Duration) net.Listener {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			callee, err := net.Dial("tcp", target)
			if err != nil {
				_ = caller.Close()
				continue
			}
			go forwardDelayed(callee, caller, delay)
			go forwardDelayed(caller, callee, delay)
		}
	}()
	return listener
}

// forwardDelayed delivers each byte at least delay after its arrival. It keeps reading meanwhile, so the delay does not limit the bandwidth.
func forwardDelayed(destination io.WriteCloser, source io.Reader, delay time.Duration) {
	type packet struct {
		data    []byte
		dueTime time.Time
	}
	packets := make(chan packet, 256)
	go func() {
		defer close(packets)
		buffer := make([]byte, 64<<10)
		for count, err := source.Read(buffer); err == nil; count, err = source.Read(buffer) {
			packets <- packet{slices.Clone(buffer[:count]), time.Now().Add(delay)}
		}
	}()
	defer destination.Close()
	timer := newPreciseTimer()
	defer timer.file.Close()
	for next := range packets {
		timer.sleepUntil(next.dueTime)
		if _, err := destination.Write(next.data); err != nil {
			_ = destination.Close() // This ends the other direction, which closes source.
		}
	}
}

// preciseTimer is a timerfd. time.Sleep rounds up to milliseconds in an idle process, which turns a round trip of 3 ms into 4.7 ms.
type preciseTimer struct {
	descriptor int
	file       *os.File
}

func newPreciseTimer() preciseTimer {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		panic(fmt.Sprintf("create a timerfd: %v", err))
	}
	return preciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}
}

func (t preciseTimer) sleepUntil(dueTime time.Time) {
	var expirationCount [8]byte
	for delay := time.Until(dueTime); delay > 0; delay = time.Until(dueTime) {
		if unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil) == nil {
			_, _ = t.file.Read(expirationCount[:])
		}
	}
}
