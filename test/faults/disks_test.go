package faults_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tenure/internal/cli/localcluster/clustertest"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

const (
	// imageSize is that of a sparse file. It exceeds the space that the servers leave free.
	imageSize = "8G"
	// shutdownRequest is FS_IOC_SHUTDOWN, after which a file system fails every read and write with EIO.
	shutdownRequest = 0x8004587d
	// shutdownWithoutFlush discards the unsynced writes.
	shutdownWithoutFlush = 2
)

// These scenarios fail a real file system under a running process.
func init() {
	addScenarios("disk with read and write errors", false, newDiskScenario(runDiskFailure), storageTarget, backendTarget)
	addScenarios("disk with write errors", false, newDiskScenario(runWriteErrors), storageTarget, backendTarget)
	addScenarios("disk with no space", false, newDiskScenario(runFullDisk), storageTarget, backendTarget)
}

// checkMountPermission returns an error unless the test may mount a file.
var checkMountPermission = sync.OnceValue(func() error {
	if err := unix.Access("/dev/loop-control", unix.W_OK); err != nil {
		return fmt.Errorf("/dev/loop-control: %w", err)
	}
	return exec.Command("unshare", "--mount", "mkfs.ext4", "-V").Run()
})

// newDiskScenario moves the fault target's data into an ext4 image for the duration of run, which gets the mount's path.
// The mount is in the process's own namespace, so it ends with the process even if the test is killed.
func newDiskScenario(run func(f *fixture, faultTarget *process, mountPath string)) func(*fixture, *process) {
	return func(f *fixture, faultTarget *process) {
		if err := checkMountPermission(); err != nil {
			f.skipReason = fmt.Errorf("it needs root, a loop device and mkfs.ext4: %w", err)
			return
		}
		imagePath, command := faultTarget.DataDirectory+".image", faultTarget.Command
		require.NoError(f.t, faultTarget.Terminate(clustertest.ReadyTimeout))
		f.requireProgram("mkfs.ext4", "-q", "-m0", "-N8192", "-Elazy_itable_init,lazy_journal_init,nodiscard", "-d", faultTarget.DataDirectory, imagePath, imageSize)
		faultTarget.Command = slices.Concat([]string{
			"unshare", "--mount", "sh", "-c", `mount -o loop,noinit_itable "$0" "$1" && shift && exec "$@"`, imagePath, faultTarget.DataDirectory,
		}, command)
		f.restartProcess(faultTarget)
		f.WaitForHealth()
		f.holdLoad()

		f.mayExit.Store(faultTarget, nil)
		run(f, faultTarget, fmt.Sprintf("/proc/%d/root%s", faultTarget.GetPID(), faultTarget.DataDirectory))

		// The directory under the mount is now an old disk.
		f.killProcess(faultTarget)
		f.mayExit.Clear()
		faultTarget.Command = command
		require.NoError(f.t, os.Remove(imagePath))
		f.restartProcess(faultTarget)
		f.requireAllCopies()
	}
}

// holdDiskFault is holdFault that also requires a problem of kind for a storage server. A problem with one of
// its volumes may name the server earlier, and the advice on stops in that status must be right too.
func (f *fixture) holdDiskFault(faultTarget *process, kind admin.ProblemKind) {
	if faultTarget.Role != config.RoleStorage {
		f.holdFault()
		return
	}
	f.holdLoad()
	firstStatus := f.waitUntilNamed(faultTarget.Name)
	f.waitUntilNamedBy(faultTarget.Name, func(status *admin.Status) bool {
		problem := status.FindProblem(kind)
		return problem != nil && slices.Contains(problem.Nodes, faultTarget.Name)
	})
	f.stopSafeNodes(firstStatus)
}

func runDiskFailure(f *fixture, faultTarget *process, mountPath string) {
	directory, err := os.Open(mountPath)
	require.NoError(f.t, err)
	require.NoError(f.t, unix.IoctlSetPointerInt(int(directory.Fd()), shutdownRequest, shutdownWithoutFlush))
	require.NoError(f.t, directory.Close())
	f.holdDiskFault(faultTarget, admin.KindDiskFailed)
	f.requireSampleObjects()
	f.waitForRepair(faultTarget)
}

// runWriteErrors makes every file immutable, which fails writes to open files too, and leaves them readable.
func runWriteErrors(f *fixture, faultTarget *process, mountPath string) {
	// The directories come first, so that the set of files is constant.
	for _, fileType := range []string{"d", "f"} {
		// A process that exits at its first failed write takes the mount with it.
		_ = exec.CommandContext(f.t.Context(), "find", mountPath+"/", "-type", fileType, "-exec", "chattr", "+i", "{}", "+").Run()
	}
	f.holdDiskFault(faultTarget, admin.KindDiskFailed)
	f.requireSampleObjects()
}

// runFullDisk lets another program take all space, and requires recovery once it frees the space.
func runFullDisk(f *fixture, faultTarget *process, mountPath string) {
	const fillerName = "lost+found/filler"
	filler, err := os.Create(filepath.Join(mountPath, fillerName))
	require.NoError(f.t, err)
	defer filler.Close()
	require.NoError(f.t, os.Remove(filler.Name()))
	var offset int64
	for size := int64(1 << 30); size >= 4<<10; {
		if unix.Fallocate(int(filler.Fd()), 0, offset, size) == nil {
			offset += size
		} else {
			size /= 2
		}
	}
	f.holdDiskFault(faultTarget, admin.KindDiskFull)
	f.requireSampleObjects()
	require.NoError(f.t, filler.Close())
	if !faultTarget.IsRunning() {
		f.restartProcess(faultTarget)
	}
	f.requireAllCopies()
}
