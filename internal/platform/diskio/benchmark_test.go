package diskio

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tenure/internal/platform/eventloop/eventlooptest"
)

// BenchmarkWrite times consecutive writes of one task. Its CPU time and context switches are those of
// the whole machine, since the kernel's workers take part, so the machine must be otherwise idle.
func BenchmarkWrite(b *testing.B) {
	for _, size := range []int{8 << 10, 128 << 10} {
		for _, layout := range []string{"append", "sparse", "allocated", "prewritten", "read"} {
			for _, engineName := range []string{"ring", "thread"} {
				b.Run(fmt.Sprintf("%d/%s/%s", size, layout, engineName), func(b *testing.B) { measureWrites(b, size, layout, engineName) })
			}
		}
	}
}

func measureWrites(b *testing.B, size int, layout, engineName string) {
	pool := eventlooptest.Start(b)
	queue := createQueue(b, pool, engineName)
	file, data := createFile(b, queue), allocateBlocks(size/blockSize, 1)
	switch layout {
	case "sparse":
		require.NoError(b, unix.Ftruncate(file.descriptor, int64(b.N*size)))
	case "allocated":
		require.NoError(b, unix.Fallocate(file.descriptor, 0, 0, int64(b.N*size)))
	case "prewritten", "read":
		require.NoError(b, file.Write(0, slices.Repeat([][]byte{data}, b.N)...))
	}
	latencies := make([]time.Duration, b.N)
	cpuTimeBefore, switchCountBefore := readMachineUsage(b)
	b.ResetTimer()
	runTasks(pool, 1, func(int) {
		for index := range latencies {
			startTime := time.Now()
			var err error
			if layout == "read" {
				_, err = file.Read(int64(index*size), data)
			} else {
				err = file.Write(int64(index*size), data)
			}
			latencies[index] = time.Since(startTime)
			assert.NoError(b, err)
		}
	})
	b.StopTimer()
	cpuTime, switchCount := readMachineUsage(b)
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64((cpuTime-cpuTimeBefore).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(switchCount-switchCountBefore)/float64(b.N), "switches/op")
}

func readMachineUsage(b *testing.B) (cpuTime time.Duration, switchCount uint64) {
	files, err := procfs.NewDefaultFS()
	require.NoError(b, err)
	processes, err := files.AllProcs()
	require.NoError(b, err)
	for _, process := range processes {
		threads, _ := files.AllThreads(process.PID) // The process may have ended.
		for _, thread := range threads {
			if statistics, err := thread.Schedstat(); err == nil {
				cpuTime += time.Duration(statistics.RunningNanoseconds)
			}
		}
	}
	statistics, err := files.Stat()
	require.NoError(b, err)
	return cpuTime, statistics.ContextSwitches
}
