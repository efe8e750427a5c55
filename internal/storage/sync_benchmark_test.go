package storage_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/sched"
)

type syncMethod struct {
	name       string
	flags      int
	allocated  bool
	prewritten bool
	// shared writes the appends of all writers to one file with one sync, as a per-server log would.
	shared bool
}

// BenchmarkSyncMethod compares ways to make an append durable, without the network.
func BenchmarkSyncMethod(b *testing.B) {
	methods := []syncMethod{
		{name: "buffered"},
		{name: "direct", flags: unix.O_DIRECT},
		{name: "dsync", flags: unix.O_DIRECT | unix.O_DSYNC},
		{name: "allocated", flags: unix.O_DIRECT, allocated: true},
		{name: "prewritten", flags: unix.O_DIRECT, prewritten: true},
		{name: "shared", flags: unix.O_DIRECT, shared: true},
	}
	for _, load := range []struct{ writerCount, size int }{{2, 8 << 10}, {8, 32 << 10}, {8, 256 << 10}} {
		for _, method := range methods {
			b.Run(fmt.Sprintf("writers=%d/size=%d/%s", load.writerCount, load.size, method.name), func(b *testing.B) {
				measureSyncMethod(b, method, load.writerCount, load.size)
			})
		}
	}
}

func measureSyncMethod(b *testing.B, method syncMethod, writerCount, size int) {
	fileCount, appendsPerSync := writerCount, 1
	if method.shared && writerCount > 3 {
		fileCount, appendsPerSync = 3, (writerCount+2)/3
	}
	data, syncCount := buffer.Allocate(size*appendsPerSync).Bytes, b.N/fileCount/appendsPerSync+1
	_, _ = rand.Read(data)
	files := make([]*os.File, fileCount)
	for index := range files {
		file, err := os.OpenFile(filepath.Join(b.TempDir(), "extent"), os.O_CREATE|os.O_RDWR|method.flags, 0o600)
		require.NoError(b, err)
		defer file.Close()
		files[index] = file
		if method.allocated {
			require.NoError(b, unix.Fallocate(int(file.Fd()), 0, 0, int64(syncCount*len(data))))
		}
		for offset := 0; method.prewritten && offset < syncCount*len(data); offset += 1 << 20 {
			_, err := file.WriteAt(buffer.Allocate(1<<20).Bytes, int64(offset))
			require.NoError(b, err)
		}
		require.NoError(b, file.Sync())
	}
	latencies := make([]time.Duration, fileCount*syncCount)
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	b.SetBytes(int64(size))
	b.ResetTimer()
	require.NoError(b, sched.RunParallel(sched.NewSystem(), fileCount, fileCount, func(fileIndex int) error {
		for index := range syncCount {
			startedAt := time.Now()
			_, err := files[fileIndex].WriteAt(data, int64(index*len(data)))
			if err == nil && method.flags&unix.O_DSYNC == 0 {
				err = unix.Fdatasync(int(files[fileIndex].Fd()))
			}
			if err != nil {
				return err
			}
			latencies[fileIndex*syncCount+index] = time.Since(startedAt)
		}
		return nil
	}))
	b.StopTimer()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1000/float64(b.N), "cpu-µs/op")
}
