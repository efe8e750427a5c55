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
			require.True(t, c.HasAllCopies(body), "size=%d", size)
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
			if err == nil && !c.HasAllCopies(body) {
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
		c.ConfigureClient(func(options *extent.Options) { options.MaxPieceBytes, options.MemoryBytes = 4<<20, 32<<20 })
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
		require.True(t, c.HasAllCopies(c.Write(100)))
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
					require.True(t, c.HasAllCopies(c.Bodies...))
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

func TestWritesWaitForMemory(t *testing.T) {
	const memoryBytes, writeCount = 16 << 20, 60
	for _, size := range []int{80 << 10, 200 << 10, 1000 << 10} {
		extenttest.Run(t, 9, 2, func(c *extenttest.Cluster) {
			c.ConfigureClient(func(options *extent.Options) { options.MemoryBytes = memoryBytes })
			c.Schedule(time.Second, func() { // No volume is open yet, so every body that was read is still held.
				require.Positive(t, c.Client.GetStatistics().WriteBytes)
				c.AddVolume(0, 1)
			})
			var heldBytes, peakBytes int
			require.NoError(t, sched.RunParallel(c.Gateway, writeCount, writeCount, func(int) error {
				body := &countingReader{source: bytes.NewReader(make([]byte, size)), count: func(byteCount int) {
					heldBytes += byteCount
					peakBytes = max(peakBytes, heldBytes)
				}}
				_, err := c.Client.Write(body, int64(size), clustermap.ClassStable)
				heldBytes -= size
				return err
			}))
			require.Less(t, peakBytes, min(memoryBytes, writeCount*size*3/4), "size=%d", size)
		})
	}
}

type countingReader struct {
	source io.Reader
	count  func(byteCount int)
}

func (r *countingReader) Read(data []byte) (int, error) {
	byteCount, err := r.source.Read(data)
	r.count(byteCount)
	return byteCount, err
}

// bufferedReader offers its bytes only through ReadBuffered.
type bufferedReader struct {
	io.Reader
	data []byte
	err  error
}

func (r bufferedReader) ReadBuffered() ([]byte, error) { return r.data, r.err }
func (bufferedReader) VerifyBuffered() error           { return nil }

func TestBufferedBodyIsStoredWithoutARead(t *testing.T) {
	errDigest := errors.New("digest mismatch")
	extenttest.Run(t, 14, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		data := c.GenerateData(9000)
		for _, body := range []bufferedReader{{data: data}, {Reader: bytes.NewReader(data)}} {
			pieces, err := c.Client.Write(body, 9000, clustermap.ClassStable)
			require.NoError(t, err)
			c.Bodies = append(c.Bodies, extenttest.Body{Data: data, Pieces: pieces})
		}
		c.RequireReadable()
		_, err := c.Client.Write(bufferedReader{err: errDigest}, 9000, clustermap.ClassStable)
		require.ErrorIs(t, err, errDigest)
		_, err = c.Client.Write(bufferedReader{data: data}, 8999, clustermap.ClassStable)
		require.ErrorContains(t, err, "declares size=8999")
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

// delayDisk makes operation take duration on server.
func delayDisk(server *extenttest.Server, delayed storagetest.Operation, getDuration func() time.Duration) {
	server.Hook = func(operation storagetest.Operation) error {
		if operation == delayed {
			server.Process.Sleep(getDuration())
		}
		return nil
	}
}

func TestCallsToBusyServersAreNotRepeated(t *testing.T) {
	const writerCount, writeCount = 20, 1000
	for _, delay := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 700 * time.Millisecond} {
		extenttest.Run(t, 13, 6, func(c *extenttest.Cluster) {
			for index := range c.Servers {
				c.AddVolume(index, (index+1)%len(c.Servers))
			}
			c.Write(10)
			runLoad := func(delayed storagetest.Operation, operation func()) (before, after extent.Statistics) {
				for _, server := range c.Servers {
					delayDisk(server, delayed, func() time.Duration { return c.DrawDuration(delay*3/4, delay*5/4) })
				}
				for _, statistics := range []*extent.Statistics{&before, &after} { // The first round includes the change of the latency.
					require.NoError(t, sched.RunParallel(c.Gateway, writeCount, writerCount, func(int) error {
						c.Sleep(c.DrawDuration(0, delay))
						operation()
						return nil
					}))
					*statistics = c.Client.GetStatistics()
				}
				return before, after
			}
			before, after := runLoad(storagetest.OperationSync, func() { c.Write(10) })
			require.Less(t, before.AppendRetryCount, uint64(writerCount), "delay=%v", delay)
			require.Equal(t, before.AppendRetryCount, after.AppendRetryCount, "delay=%v", delay)
			require.Less(t, after.AppendCount-before.AppendCount, uint64(writeCount/4), "batches must grow with delay=%v", delay)

			before, after = runLoad(storagetest.OperationRead, func() {
				_, err := c.Read(c.Bodies[c.GetRandom().IntN(len(c.Bodies))].Pieces, 0, 10)
				require.NoError(t, err)
			})
			require.Less(t, before.ReadRetryCount, uint64(3*writerCount), "delay=%v", delay)
			require.Equal(t, before.ReadRetryCount, after.ReadRetryCount, "delay=%v", delay)
		})
	}
}

func TestFailoverNeedsNoHedgeBudget(t *testing.T) {
	for name, inject := range map[string]func(*extenttest.Server){
		"silent server": func(server *extenttest.Server) { server.Process.Pause() },
		"stalled disk": func(server *extenttest.Server) {
			server.Hook = func(storagetest.Operation) error { server.Process.Sleep(time.Minute); return nil }
		},
	} {
		for _, operation := range []string{"read", "write"} {
			extenttest.Run(t, 15, 3, func(c *extenttest.Cluster) {
				addAllPairs(c)
				for range 10 {
					c.Write(10)
				}
				exhaustHedgeBudget(c, c.Servers[0])
				inject(c.Servers[0])
				var longest time.Duration
				for index := range 10 {
					startedAt := c.Now()
					if operation == "write" {
						c.Write(10)
					} else {
						_, err := c.Read(c.Bodies[index].Pieces, 0, 10)
						require.NoError(t, err)
					}
					longest = max(longest, c.Now()-startedAt)
				}
				require.InDelta(t, 450*time.Millisecond, longest, float64(60*time.Millisecond), "%s, %s", name, operation)
			})
		}
	}
}

func TestAppendsAreRelayedAroundACutLink(t *testing.T) {
	extenttest.Run(t, 16, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		c.Write(10)
		c.BlockLink("gateway", c.Servers[1].Name)
		for _, size := range []int{10, 100 << 10, 3 << 20} {
			startedAt := c.Now()
			require.True(t, c.HasAllCopies(c.Write(size)))
			require.Less(t, c.Now()-startedAt, time.Second)
		}
		c.RequireReadable()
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
