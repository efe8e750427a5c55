package buffer

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func waitForBuffer(t *testing.T, allocate func() *Buffer) (allocated *Buffer) {
	require.Eventually(t, func() bool { allocated = allocate(); return allocated != nil }, time.Minute, time.Millisecond)
	return allocated
}

func TestContiguousBuffersShareAPageAndDoNotOverlap(t *testing.T) {
	pool := &hugePagePool{bufferBytes: hugePageBytes / 4}
	acquire := func() *Buffer { return pool.acquireBuffer(pool.bufferBytes, 1) }
	require.Nil(t, acquire(), "the caller must not wait for the page")
	var buffers [4]*Buffer
	for index := range buffers {
		buffers[index] = waitForBuffer(t, acquire)
		copy(buffers[index].Bytes, bytes.Repeat([]byte{byte(index)}, pool.bufferBytes))
	}
	for index, filled := range buffers {
		require.Equal(t, pool.bufferBytes, bytes.Count(filled.Bytes, []byte{byte(index)}))
	}
	require.Nil(t, acquire(), "the buffers in use fill maxPageCount")
	require.False(t, pool.isGrowing)
	buffers[0].Release()
	reused := acquire()
	require.Same(t, buffers[0], reused)
	require.Equal(t, pool.bufferBytes, cap(reused.Bytes))
	require.Len(t, pool.pageAddresses, 1)
}

func TestOnlyHugePagesAreContiguous(t *testing.T) {
	require.Nil(t, AllocateContiguous(MinContiguousBytes-1, MaxHugePageCount))
	require.Nil(t, AllocateContiguous(hugePageBytes+1, MaxHugePageCount))
	for _, size := range []int{MinContiguousBytes, hugePageBytes} {
		contiguous := waitForBuffer(t, func() *Buffer { return AllocateContiguous(size, MaxHugePageCount) })
		require.Len(t, contiguous.Bytes, size)
		require.True(t, IsContiguous(contiguous.Bytes[size-Alignment:]))
		require.False(t, IsContiguous(Allocate(size).Bytes))
		contiguous.Release()
	}
}
