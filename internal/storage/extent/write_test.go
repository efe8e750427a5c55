package extent_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/extent"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagetest"
)

func addAllPairs(c *extenttest.Cluster) {
	c.AddVolume(0, 1)
	c.AddVolume(1, 2)
	c.AddVolume(0, 2)
}

func TestWriteReturnsAfterTwoSyncedCopies(t *testing.T) {
	extenttest.Run(t, 1, 3, func(c *extenttest.Cluster) {
		addAllPairs(c)
		for _, size := range []int{0, 1, record.PayloadSize - 1, record.PayloadSize, record.PayloadSize + 1, 256 << 10, 256<<10 + 1, 256 * record.PayloadSize, 3<<20 + 5} {
			body := c.Write(size)
			require.True(t, c.HasTwoCopies(body), "size=%d", size)
			require.Len(t, body.Pieces, min(size, 1))
		}
		c.RequireReadable()
	})
}

func TestConcurrentWritesShareAppends(t *testing.T) {
	extenttest.Run(t, 2, 3, func(c *extenttest.Cluster) {
		addAllPairs(c)
		require.NoError(t, sched.RunParallel(c.Gateway, 1000, 100, func(index int) error {
			body, err := c.TryWrite(1 + index*16)
			if err == nil && !c.HasTwoCopies(body) {
				return fmt.Errorf("pieces %+v were acknowledged before they were synced", body.Pieces)
			}
			return err
		}))
		statistics := c.Client.GetStatistics()
		require.Less(t, statistics.AppendCount, uint64(100))
		require.Less(t, statistics.AppendBytes, statistics.WriteBytes*103/100)
		c.RequireReadable()
	})
}

func TestLargeBodyYieldsOnePiecePerMaxPieceBytes(t *testing.T) {
	extenttest.Run(t, 3, 3, func(c *extenttest.Cluster) {
		addAllPairs(c)
		c.ConfigureClient(func(options *extent.Options) { options.MaxPieceBytes, options.MaxStreamedBytes = 4<<20, 2<<20 })
		require.LessOrEqual(t, len(c.Write(11<<20).Pieces), 3)
		c.RequireReadable()
	})
}

func TestWriteRejectsBadBodies(t *testing.T) {
	errDigest := errors.New("digest mismatch")
	extenttest.Run(t, 4, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		for _, size := range []int64{0, 100, 2 << 20} {
			data := c.GenerateData(int(size) + 1)
			failing := io.MultiReader(bytes.NewReader(data[:size]), iotest.ErrReader(errDigest))
			_, err := c.Client.Write(iotest.DataErrReader(failing), size, clustermap.ClassStable)
			require.ErrorIs(t, err, errDigest)
			_, err = c.Client.Write(bytes.NewReader(data[:size]), size+1, clustermap.ClassStable)
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
			_, err = c.Client.Write(bytes.NewReader(data), size, clustermap.ClassStable)
			require.ErrorContains(t, err, "longer than its declared size")
		}
	})
}

func TestWriteWaitsForOpenVolume(t *testing.T) {
	extenttest.Run(t, 5, 2, func(c *extenttest.Cluster) {
		_, err := c.TryWrite(100)
		require.ErrorIs(t, err, object.ErrUnavailable)
		c.Schedule(5*time.Second, func() { c.AddVolume(0, 1) })
		require.True(t, c.HasTwoCopies(c.Write(100)))
	})
}

func TestWritePrefersItsClass(t *testing.T) {
	extenttest.Run(t, 6, 2, func(c *extenttest.Cluster) {
		stable, volatile := c.AddVolume(0, 1), c.AddVolume(0, 1)
		c.ChangeVolume(volatile, func(volume *clustermap.Volume) { volume.Class = clustermap.ClassVolatile })
		for range 10 {
			require.Equal(t, stable, c.Write(10).Pieces[0].Volume)
		}
		c.SealVolume(stable)
		require.Equal(t, volatile, c.Write(10).Pieces[0].Volume)
	})
}

// The durations in this test are virtual, so they are the same on every machine.
func TestWritesAvoidFailedServer(t *testing.T) {
	faults := map[string]func(*extenttest.Cluster, *extenttest.Server){
		"crash":      func(_ *extenttest.Cluster, server *extenttest.Server) { server.Process.Crash() },
		"power loss": func(_ *extenttest.Cluster, server *extenttest.Server) { server.Process.LosePower() },
		"pause":      func(_ *extenttest.Cluster, server *extenttest.Server) { server.Process.Pause() },
		"lost reply": func(c *extenttest.Cluster, server *extenttest.Server) { c.BlockLink(server.Name, "gateway") },
		"slow disk": func(_ *extenttest.Cluster, server *extenttest.Server) {
			server.Hook = func(storagetest.Operation) error { server.Process.Sleep(time.Second); return nil }
		},
	}
	for name, inject := range faults {
		for _, size := range []int{2000, 1200 << 10} {
			t.Run(fmt.Sprint(name, " ", size), func(t *testing.T) {
				t.Parallel()
				extenttest.Run(t, 7, 3, func(c *extenttest.Cluster) {
					addAllPairs(c)
					c.Schedule(time.Millisecond, func() { inject(c, c.Servers[0]) })
					slowCount := 0
					require.NoError(t, sched.RunParallel(c.Gateway, 40, 4, func(int) error {
						startedAt := c.Now()
						c.Write(size)
						require.Less(t, c.Now()-startedAt, time.Second)
						if c.Now()-startedAt > 40*time.Millisecond {
							slowCount++
						}
						c.Sleep(100 * time.Millisecond)
						return nil
					}))
					require.LessOrEqual(t, slowCount, 8)
					require.True(t, c.HasTwoCopies(c.Bodies...))
					c.RequireReadable()
				})
			})
		}
	}
}

func TestWritesReturnToRecoveredServer(t *testing.T) {
	extenttest.Run(t, 8, 3, func(c *extenttest.Cluster) {
		addAllPairs(c)
		c.Servers[0].Process.Pause()
		for c.Client.GetStatistics().AvoidedServers == 0 {
			c.Write(10)
		}
		c.Sleep(5 * time.Second)
		c.Servers[0].Process.Resume()
		c.RequireSoon("no server is avoided", func() bool { return c.Client.GetStatistics().AvoidedServers == 0 })
		before := c.Servers[0].GetStatistics().AppendCount
		for range 20 {
			c.Write(10)
		}
		require.Greater(t, c.Servers[0].GetStatistics().AppendCount, before)
	})
}

func TestWriteMemoryIsBounded(t *testing.T) {
	extenttest.Run(t, 9, 2, func(c *extenttest.Cluster) {
		c.ConfigureClient(func(options *extent.Options) { options.MaxBatchedBytes, options.MaxStreamedBytes = 256<<10, 1<<20 })
		for _, size := range []int{200 << 10, 1000 << 10} {
			c.Gateway.Go(func() { _, _ = c.TryWrite(size) }) // It holds the memory while no volume is open.
			c.Sleep(time.Millisecond)
			_, err := c.TryWrite(size)
			require.ErrorIs(t, err, rpc.ErrOverloaded)
		}
		c.AddVolume(0, 1)
		c.Write(200 << 10)
		c.Write(1000 << 10)
	})
}

func TestStreamingVolumesListUnfinishedWrites(t *testing.T) {
	extenttest.Run(t, 10, 2, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		c.Servers[0].Process.Pause()
		c.Schedule(100*time.Millisecond, func() {
			require.Equal(t, []clustermap.VolumeID{volume}, c.Client.GetStreamingVolumes())
			c.Servers[0].Process.Resume()
		})
		c.Write(2 << 20)
		require.Empty(t, c.Client.GetStreamingVolumes())
	})
}

func TestOverloadedDisksWriteEachChunkOnce(t *testing.T) {
	extenttest.Run(t, 11, 3, func(c *extenttest.Cluster) {
		addAllPairs(c)
		for _, server := range c.Servers {
			head := sched.NewSemaphore(server.Process, 1)
			server.Hook = func(operation storagetest.Operation) error {
				if operation == storagetest.OperationWrite { // 20 MiB/s.
					head.Acquire(1, sched.Forever)
					server.Process.Sleep(50 * time.Millisecond)
					head.Release(1)
				}
				return nil
			}
		}
		data := make([]byte, 5*256*record.PayloadSize)
		require.NoError(t, sched.RunParallel(c.Gateway, 24, 24, func(int) error {
			_, err := c.Client.Write(bytes.NewReader(data), int64(len(data)), clustermap.ClassStable)
			return err
		}))
		statistics := c.Client.GetStatistics()
		require.Less(t, statistics.AppendBytes, statistics.WriteBytes*110/100)
	})
}

func TestHedgesStayWithinTheirBudget(t *testing.T) {
	const writeCount, burstHedgeCount, writesPerHedge = 600, 256, 10
	extenttest.Run(t, 13, 4, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		c.AddVolume(2, 3)
		for _, server := range c.Servers {
			server.Hook = func(operation storagetest.Operation) error {
				if operation == storagetest.OperationSync { // It outlasts MaxHedgeDelay, so every write is due a hedge.
					server.Process.Sleep(500 * time.Millisecond)
				}
				return nil
			}
		}
		for range writeCount {
			c.Write(10)
			c.Sleep(time.Second)
		}
		require.InDelta(t, burstHedgeCount+writeCount/writesPerHedge, c.Client.GetStatistics().AppendRetryCount, 1)

		// With the budget spent, a write still leaves a paused server, after CallTimeout.
		c.Servers[0].Process.Pause()
		for range writesPerHedge {
			c.Write(10)
		}
		require.Positive(t, c.Client.GetStatistics().AvoidedServers)
		require.True(t, c.HasTwoCopies(c.Bodies...))
	})
}

func TestWritesAvoidSlightlySlowServer(t *testing.T) {
	const diskLatency = 15 * time.Millisecond
	extenttest.Run(t, 12, 3, func(c *extenttest.Cluster) {
		addAllPairs(c)
		server := c.Servers[0]
		server.Hook = func(storagetest.Operation) error { server.Process.Sleep(diskLatency); return nil }
		slowCount := 0
		for range 2000 {
			startedAt := c.Now()
			if c.Write(10); c.Now()-startedAt > diskLatency {
				slowCount++
			}
		}
		require.Less(t, slowCount, 20)
	})
}
