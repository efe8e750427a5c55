package cores

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ListSharedCores returns the CPUs that the process shares with its neighbors, with the hardware threads of a core adjacent.
// It returns nil if someone has given the process a share of its own: a container, a CPU quota, or another affinity than its parent's.
func ListSharedCores() (cores []int) {
	var own, parent unix.CPUSet
	if os.Getppid() == 0 || unix.SchedGetaffinity(0, &own) != nil || unix.SchedGetaffinity(os.Getppid(), &parent) != nil ||
		own != parent || runtime.GOMAXPROCS(0) != own.Count() {
		return nil
	}
	firstSiblings := map[int]int{}
	for cpu := range 8 * int(unsafe.Sizeof(own)) {
		if own.IsSet(cpu) {
			cores, firstSiblings[cpu] = append(cores, cpu), readFirstSibling(cpu)
		}
	}
	slices.SortStableFunc(cores, func(left, right int) int { return cmp.Compare(firstSiblings[left], firstSiblings[right]) })
	return cores
}

// readFirstSibling returns cpu itself if the topology is unknown.
func readFirstSibling(cpu int) int {
	list, _ := os.ReadFile(fmt.Sprintf("/sys/devices/system/cpu/cpu%d/topology/thread_siblings_list", cpu))
	_, _ = fmt.Sscanf(string(list), "%d", &cpu)
	return cpu
}

// Confine makes the process run only on cores.
func Confine(cores []int) error {
	var set unix.CPUSet
	for _, cpu := range cores {
		set.Set(cpu)
	}
	return visitThreads(func(threadID int) error {
		return os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(threadID, &set))
	})
}

// batchTimeSlice is longer than most turns of a loop. With the default of 3 ms, a flush, a merge or a garbage collection
// delays every step of a write by that much. Linux ignores it before version 6.12. See journal/tail-latency.md.
const batchTimeSlice = 300 * time.Microsecond

// SetBatchPolicy selects SCHED_BATCH, with which a process that wakes does not preempt one that runs. Nodes that share
// cores wake each other all the time, so each would otherwise interrupt the turn of another for a tiny batch.
// An idle core still runs it at once. A policy that the operator has chosen is kept.
func SetBatchPolicy() error {
	return visitThreads(func(threadID int) error {
		attributes, err := unix.SchedGetAttr(threadID, 0)
		if err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Policy, attributes.Runtime = unix.SCHED_BATCH, uint64(batchTimeSlice)
			err = unix.SchedSetAttr(threadID, attributes, 0)
		}
		return os.NewSyscallError("sched_setattr", err)
	})
}

// visitThreads repeats until it finds no new thread, since one that starts meanwhile may inherit the old setting.
func visitThreads(visit func(threadID int) error) error {
	visited := map[string]bool{}
	for previousCount := -1; len(visited) > previousCount; {
		previousCount = len(visited)
		entries, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if threadID, _ := strconv.Atoi(entry.Name()); !visited[entry.Name()] {
				visited[entry.Name()] = true
				if err := visit(threadID); err != nil && !errors.Is(err, unix.ESRCH) {
					return err
				}
			}
		}
	}
	return nil
}
