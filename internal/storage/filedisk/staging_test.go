package filedisk

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/sched"
)

func TestStagingBuffersShareAPageAndDoNotOverlap(t *testing.T) {
	pool, runtime := &stagingPool{bufferBytes: hugePageBytes / 4}, sched.NewSystem()
	require.Nil(t, pool.acquireBuffer(runtime), "the caller must not wait for the page")
	var buffers [4][]byte
	for index := range buffers {
		require.Eventually(t, func() bool { buffers[index] = pool.acquireBuffer(runtime); return buffers[index] != nil }, time.Minute, time.Millisecond)
		buffers[index] = append(buffers[index], bytes.Repeat([]byte{byte(index)}, pool.bufferBytes)...)
	}
	for index, filled := range buffers {
		require.Equal(t, pool.bufferBytes, bytes.Count(filled, []byte{byte(index)}))
	}
	pool.releaseBuffer(buffers[0])
	reused := pool.acquireBuffer(runtime)
	require.Empty(t, reused)
	require.Equal(t, pool.bufferBytes, cap(reused))
	require.Equal(t, 1, pool.pageCount)
}
