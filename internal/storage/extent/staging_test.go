package extent_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/extent"
	"tenure/internal/storage/extent/extenttest"
)

// throttledReader returns at most 16 KiB in each interval.
type throttledReader struct {
	source   io.Reader
	runtime  sched.Runtime
	interval time.Duration
}

func (r *throttledReader) Read(data []byte) (int, error) {
	r.runtime.Sleep(r.interval)
	return r.source.Read(data[:min(len(data), 16<<10)])
}

func TestSlowBodiesDoNotDelayFastOnes(t *testing.T) {
	for name, test := range map[string]struct {
		size     int
		interval time.Duration
	}{
		"one chunk":    {257 << 10, time.Second},
		"large bodies": {2 << 20, 250 * time.Millisecond},
		"stalled":      {2 << 20, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			extenttest.Run(t, 11, 3, func(c *extenttest.Cluster) {
				addAllPairs(c)
				c.ConfigureClient(func(options *extent.Options) { options.MemoryBytes = 8 << 20 })
				var storedCount, refusedCount int
				for range 40 {
					c.Gateway.Go(func() {
						body := &throttledReader{bytes.NewReader(make([]byte, test.size)), c.Gateway, test.interval}
						if _, err := c.Client.Write(body, int64(test.size), clustermap.ClassStable); err == nil {
							storedCount++
						} else {
							require.ErrorIs(t, err, rpc.ErrOverloaded)
							refusedCount++
						}
					})
				}
				for range 20 {
					c.Sleep(2 * time.Second)
					for _, size := range []int{8 << 10, 256 << 10, 2 << 20} {
						startedAt := c.Now()
						c.Write(size)
						require.Less(t, c.Now()-startedAt, 100*time.Millisecond, "size=%d", size)
					}
				}
				if test.interval <= time.Second {
					c.RequireSoon("every slow write has returned", func() bool { return storedCount+refusedCount == 40 })
					require.Positive(t, storedCount)
				}
				c.RequireReadable()
			})
		})
	}
}

func TestFastBodiesBeyondTheArrivalBudgetAllFinish(t *testing.T) {
	extenttest.Run(t, 12, 3, func(c *extenttest.Cluster) {
		addAllPairs(c)
		c.ConfigureClient(func(options *extent.Options) { options.MemoryBytes = 4 << 20 })
		require.NoError(t, sched.RunParallel(c.Gateway, 16, 16, func(int) error {
			body := &throttledReader{bytes.NewReader(make([]byte, 2<<20)), c.Gateway, time.Millisecond}
			_, err := c.Client.Write(body, 2<<20, clustermap.ClassStable)
			return err
		}))
	})
}

// ownedBody is the body of an access key's upload.
type ownedBody struct {
	io.Reader
	accessKey string
}

func (b ownedBody) GetAccessKey() string { return b.accessKey }

func TestStalledBodiesOfOneAccessKeyDoNotDelayAnother(t *testing.T) {
	for _, sentBytes := range []int{40 << 10, 1_000_000} {
		extenttest.Run(t, 13, 3, func(c *extenttest.Cluster) {
			addAllPairs(c)
			c.ConfigureClient(func(options *extent.Options) { options.MemoryBytes = 32 << 20 })
			for range 200 {
				c.Gateway.Go(func() {
					body := io.MultiReader(bytes.NewReader(make([]byte, sentBytes)), &throttledReader{bytes.NewReader(nil), c.Gateway, time.Minute})
					_, _ = c.Client.Write(ownedBody{body, "stalled"}, 8<<20, clustermap.ClassStable)
				})
			}
			c.Sleep(time.Second)
			require.NoError(t, sched.RunParallel(c.Gateway, 4, 2, func(int) error {
				startedAt := c.Now()
				_, err := c.Client.Write(ownedBody{bytes.NewReader(make([]byte, 2<<20)), "other"}, 2<<20, clustermap.ClassStable)
				require.Less(t, c.Now()-startedAt, 200*time.Millisecond)
				return err
			}))
			c.Sleep(2 * time.Minute)
		})
	}
}
