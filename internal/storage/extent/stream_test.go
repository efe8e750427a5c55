package extent_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/storagetest"
)

// The first chunk takes 8 s. The cluster becomes full before the second one is sent.
func TestLargeWriteFailsAsSoonAsAnyChunkHasFailed(t *testing.T) {
	const bodyBytes = 1 << 20
	extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		for _, server := range c.Servers {
			delayDisk(server, storagetest.OperationWrite, func() time.Duration { return 8 * time.Second })
		}
		source := bytes.NewReader(make([]byte, bodyBytes))
		body := &countingReader{source: source, count: func(byteCount int) {
			if byteCount > 0 && source.Len() == 0 {
				c.Sleep(100 * time.Millisecond)
				c.SealVolume(volume)
				c.PublishMap(func(next *clustermap.Map) { next.StorageFull = true })
			}
		}}
		startedAt := c.Now()
		_, err := c.Client.Write(body, bodyBytes, clustermap.ClassStable)
		require.ErrorIs(t, err, object.ErrInsufficientStorage)
		require.Less(t, c.Now()-startedAt, time.Second)
	})
}
