package repair_test

import (
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tenure/internal/node/config"
)

// forbidSystemCall makes the call with number fail with EPERM in the processes that the calling goroutine
// starts, as a container's default profile does for io_uring. The goroutine keeps its thread, which ends with it.
func forbidSystemCall(t *testing.T, number uint32) {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(program)))
	require.Zero(t, errno)
}

func TestObjectsSurviveRestartWhereIOUringIsForbidden(t *testing.T) {
	for name, number := range map[string]uint32{"io_uring_setup": unix.SYS_IO_URING_SETUP, "io_uring_enter": unix.SYS_IO_URING_ENTER} {
		t.Run(name, func(t *testing.T) {
			f := createFixture(t, 2, nil)
			forbidSystemCall(t, number)
			startAll := func() {
				for _, process := range f.Processes {
					require.NoError(t, process.Start())
				}
				f.StartAll()
			}
			startAll()
			f.createBucket()
			f.writeObjects(100)
			f.KillAll()
			startAll()
			f.requireReadable()
			for _, process := range f.Processes {
				if process.Role == config.RoleStorage {
					require.Contains(t, process.ReadLogTail(1000), "io_uring is unavailable")
				}
			}
		})
	}
}
