package extent_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/storage/extent"
	"tenure/internal/storage/extent/extenttest"
)

type pipelinedBody struct {
	io.Reader
	hasSuccessor bool
}

func (b pipelinedBody) HasSuccessor() bool { return b.hasSuccessor }

func TestSupersededBodyIsNotCached(t *testing.T) {
	extenttest.Run(t, 6, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		c.ConfigureClient(func(options *extent.Options) { options.CacheBytes = 1 << 20 })
		for _, hasSuccessor := range []bool{true, false} {
			_, err := c.Client.Write(pipelinedBody{bytes.NewReader(c.GenerateData(3000)), hasSuccessor}, 3000, clustermap.ClassVolatile)
			require.NoError(t, err)
			require.Equal(t, hasSuccessor, c.Client.GetStatistics().CacheBytes == 0)
		}
	})
}
