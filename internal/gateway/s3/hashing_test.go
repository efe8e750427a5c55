package s3

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPipelinedHashIsTheMD5OfTheBody(t *testing.T) {
	f := startFixture(t)
	content := make([]byte, minPipelinedBytes+hashBlockBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	aborted := f.openConnection().sendText(f.encodeSigned("PUT", "/bucket/key", string(content))[:minPipelinedBytes])
	waitUntil(t, func() bool { return f.server.pipelineCount.Load() == 1 })
	require.NoError(t, aborted.Close())
	for _, busyCount := range []int64{0, 1 << 20} { // With the second, no processor is free.
		f.server.hashingCount.Add(busyCount)
		for _, size := range []int{minPipelinedBytes - 1, minPipelinedBytes, len(content)} {
			stored := f.sendSigned("PUT", "/bucket/key", string(content[:size])).requireStatus(t, 200, "")
			require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum(content[:size])), stored.header.Get("ETag"))
		}
	}
	waitUntil(t, func() bool { return f.server.pipelineCount.Load() == 0 })
}
