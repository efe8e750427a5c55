package diskio

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/eventloop/eventlooptest"
	"tenure/internal/platform/sched"
)

const blockSize = buffer.Alignment

func createQueue(t testing.TB, pool *eventloop.Pool, engineName string) *Queue {
	if engineName == "thread" {
		return NewThreadQueue(pool)
	}
	queue := NewQueue(pool)
	if err := queue.GetRingError(); err != nil {
		t.Skip(err)
	}
	t.Cleanup(queue.Close)
	return queue
}

func createFile(t testing.TB, queue *Queue) *File {
	file, err := queue.OpenFile(filepath.Join(t.TempDir(), "data"), os.O_CREATE)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func runWithEachEngine(t *testing.T, test func(t *testing.T, pool *eventloop.Pool, file *File)) {
	for _, name := range []string{"ring", "thread"} {
		t.Run(name, func(t *testing.T) {
			pool := eventlooptest.Start(t)
			test(t, pool, createFile(t, createQueue(t, pool, name)))
		})
	}
}

// runTasks waits for count tasks on the loop.
func runTasks(pool *eventloop.Pool, count int, task func(index int)) {
	done := make(chan struct{}, count)
	for index := range count {
		pool.GoOnLoop(func() {
			task(index)
			done <- struct{}{}
		})
	}
	for range count {
		<-done
	}
}

func allocateBlocks(blockCount int, value byte) []byte {
	data := buffer.Allocate(blockCount * blockSize).Bytes
	copy(data, bytes.Repeat([]byte{value}, len(data)))
	return data
}

func TestWriteConcatenatesBuffersAndReadStopsAtEndOfFile(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, _ *eventloop.Pool, file *File) {
		buffers := [][]byte{nil}
		for index := range maxVectorCount + 3 {
			buffers = append(buffers, allocateBlocks(1+index%2, byte(index)))
		}
		require.NoError(t, file.Write(blockSize, buffers...))
		expected := append(make([]byte, blockSize), bytes.Join(buffers, nil)...)
		actual := allocateBlocks(len(expected)/blockSize+2, 0xff)
		count, err := file.Read(0, actual)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual[:count]))
	})
}

func TestReadOfTruncatedBlockReturnsItsBytes(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, _ *eventloop.Pool, file *File) {
		const size = blockSize + 100
		require.NoError(t, file.Write(0, allocateBlocks(2, 1)))
		require.NoError(t, file.file.Truncate(size))
		count, err := file.Read(0, allocateBlocks(2, 0))
		require.NoError(t, err)
		require.Equal(t, size, count)
	})
}

func TestWriteAndReadDoNotAllocate(t *testing.T) {
	pool := eventlooptest.Start(t)
	file, data := createFile(t, createQueue(t, pool, "ring")), allocateBlocks(1, 1)
	runTasks(pool, 1, func(int) {
		assert.Zero(t, testing.AllocsPerRun(50, func() {
			_ = file.Write(0, data, data)
			_, _ = file.Read(0, data)
		}))
	})
}

func TestCallersBeyondTheOperationLimitGetTheirOwnResults(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, pool *eventloop.Pool, file *File) {
		const callerCount = maxOperationCount + 50
		writeAndRead := func(index int) {
			expected, actual := allocateBlocks(1, byte(index%251+1)), allocateBlocks(1, 0)
			assert.NoError(t, file.Write(int64(index)*blockSize, expected))
			_, err := file.Read(int64(index)*blockSize, actual)
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(expected, actual), "block %d", index)
		}
		runTasks(pool, callerCount, writeAndRead)
		require.NoError(t, sched.RunParallel(pool, 32, 32, func(index int) error {
			writeAndRead(callerCount + index)
			return nil
		}))
	})
}

func TestKernelErrorReachesTheCaller(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, _ *eventloop.Pool, file *File) {
		full, err := file.queue.OpenFile("/dev/full", 0)
		require.NoError(t, err, "a file without direct I/O must open")
		defer full.Close()
		err = full.Write(0, allocateBlocks(1, 1))
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.ErrorContains(t, err, "/dev/full")
	})
}

func TestClosedQueueStillExecutesOperations(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, _ *eventloop.Pool, file *File) {
		file.queue.Close()
		require.NoError(t, file.Write(0, allocateBlocks(1, 1)))
	})
}
