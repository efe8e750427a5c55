package extent_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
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

func TestRangedReadsSpanPieces(t *testing.T) {
	for _, memoryBytes := range []int64{0, 32 << 20, 1 << 30} {
		extenttest.Run(t, 1, 2, func(c *extenttest.Cluster) {
			c.AddVolume(0, 1)
			c.ConfigureClient(func(options *extent.Options) { options.MemoryBytes = memoryBytes })
			var whole extenttest.Body
			for _, size := range []int{5, 2500 << 10, 9000, 300 << 10} {
				part := c.Write(size)
				whole.Data, whole.Pieces = append(whole.Data, part.Data...), append(whole.Pieces, part.Pieces...)
			}
			// With the least memory, this reader leaves no read-ahead to the others.
			stalled, err := c.Client.Open(whole.Pieces, 5, 2500<<10)
			require.NoError(t, err)
			defer stalled.Close()
			for range 30 {
				offset := c.GetRandom().IntN(len(whole.Data))
				length := c.GetRandom().IntN(len(whole.Data)-offset) >> c.GetRandom().IntN(12)
				reader, err := c.Client.Open(whole.Pieces, int64(offset), int64(length))
				require.NoError(t, err)
				var received bytes.Buffer
				_, err = io.Copy(&received, reader)
				require.NoError(t, err)
				require.NoError(t, reader.Close())
				require.True(t, bytes.Equal(whole.Data[offset:offset+length], received.Bytes()), "offset=%d length=%d", offset, length)
			}
			_, err = c.Read(whole.Pieces, 1, len(whole.Data))
			require.ErrorContains(t, err, "outside")
		})
	}
}

func TestRangedReadFetchesOnlyItsRecords(t *testing.T) {
	extenttest.Run(t, 2, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		body := c.Write(4 << 20)
		data, err := c.Read(body.Pieces, 3<<20, 10)
		require.NoError(t, err)
		require.Equal(t, body.Data[3<<20:][:10], data)
		require.EqualValues(t, 4096, c.Servers[0].GetStatistics().ReadBytes+c.Servers[1].GetStatistics().ReadBytes)
	})
}

func TestReadRepairsCorruptCopy(t *testing.T) {
	extenttest.Run(t, 3, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		body := c.Write(20000)
		require.True(t, c.Servers[0].Device.CorruptRecord(c.Gateway.Random))
		for range 20 {
			c.RequireReadable()
			c.Sleep(10 * time.Millisecond)
		}
		require.True(t, c.HasAllCopies(body))
		require.EqualValues(t, 1, c.Servers[0].GetStatistics().RepairedRecordCount)
	})
}

func TestReadReportsLossAndWrongPointers(t *testing.T) {
	extenttest.Run(t, 4, 2, func(c *extenttest.Cluster) {
		volume := c.AddVolume(0, 1)
		body := c.Write(100)
		for _, edit := range []func(*object.Piece){
			func(piece *object.Piece) { piece.Offset++ },
			func(piece *object.Piece) { piece.Offset = -1 },
			func(piece *object.Piece) { piece.Extent++ },
		} {
			pieces := slices.Clone(body.Pieces)
			edit(&pieces[0])
			_, err := c.Read(pieces, 0, 100)
			require.ErrorIs(t, err, extent.ErrCorrupt)
		}
		for _, server := range c.Servers {
			server.Device.CorruptRecord(c.Gateway.Random)
		}
		_, err := c.Read(body.Pieces, 0, 100)
		require.ErrorIs(t, err, extent.ErrCorrupt)
		for _, server := range c.Servers {
			server.Process.Crash()
		}
		_, err = c.Read(body.Pieces, 0, 100)
		require.ErrorIs(t, err, object.ErrUnavailable)
		c.RemoveVolume(volume)
		_, err = c.Read(body.Pieces, 0, 100)
		require.ErrorIs(t, err, extent.ErrGone)
	})
}

func TestReadHedgesToOtherReplica(t *testing.T) {
	extenttest.Run(t, 5, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		c.Write(100)
		c.Servers[1].Process.Pause()
		startedAt := c.Now()
		for range 50 {
			c.RequireReadable()
		}
		require.Less(t, c.Now()-startedAt, 200*time.Millisecond)
		require.EqualValues(t, 1, c.Client.GetStatistics().ReadRetryCount)
	})
}

func TestPiecesAreUnreachableOnlyWhileBothReplicasAreDown(t *testing.T) {
	extenttest.Run(t, 5, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		pieces := c.Write(100).Pieces
		c.Servers[0].Process.Pause()
		c.RequireReadable()
		require.True(t, c.Client.IsReachable(pieces))

		c.Servers[1].Process.Pause()
		for range 2 {
			_, err := c.Read(pieces, 0, 100)
			require.ErrorIs(t, err, object.ErrUnavailable)
		}
		require.False(t, c.Client.IsReachable(pieces))

		c.Servers[0].Process.Resume()
		c.RequireReadable()
		require.True(t, c.Client.IsReachable(pieces))
	})
}

func TestCacheKeepsHotBodiesWithinItsLimit(t *testing.T) {
	const cacheBytes = 1 << 20
	extenttest.Run(t, 6, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		c.ConfigureClient(func(options *extent.Options) { options.CacheBytes = cacheBytes })
		data := c.GenerateData(3000)
		hot, err := c.Client.Write(bytes.NewReader(data), 3000, clustermap.ClassVolatile)
		require.NoError(t, err)
		const coldCount = 800
		for range coldCount {
			received, err := c.Read(hot, 5, 2000)
			require.NoError(t, err)
			require.Equal(t, data[5:2005], received)
			cold := c.Write(4000)
			received, err = c.Read(cold.Pieces, 0, 4000)
			require.NoError(t, err)
			require.Equal(t, cold.Data, received)
		}
		statistics := c.Client.GetStatistics()
		require.EqualValues(t, coldCount, statistics.CacheHitCount)
		require.EqualValues(t, coldCount, statistics.ReadCount)
		require.LessOrEqual(t, statistics.CacheBytes, int64(cacheBytes))
	})
}

func TestCacheKeepsOnlyTheLargeBodiesThatAreReadAgain(t *testing.T) {
	const cacheBytes = 128 << 20
	extenttest.Run(t, 6, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		c.ConfigureClient(func(options *extent.Options) { options.CacheBytes = cacheBytes })
		countFetches := func(pieces []object.Piece, data []byte, offset, length int) uint64 {
			previousCount := c.Client.GetStatistics().ReadCount
			received, err := c.Read(pieces, offset, length)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data[offset:offset+length], received))
			return c.Client.GetStatistics().ReadCount - previousCount
		}
		const size, oversize = 3_000_000, cacheBytes/16 + 1
		body, oversized := c.Write(size), c.Write(oversize)
		for range 3 {
			require.Positive(t, countFetches(oversized.Pieces, oversized.Data, 0, oversize))
		}
		require.Positive(t, countFetches(body.Pieces, body.Data, 0, size))
		require.Zero(t, c.Client.GetStatistics().CacheBytes)
		require.Positive(t, countFetches(body.Pieces, body.Data, 0, size))
		require.Zero(t, countFetches(body.Pieces, body.Data, 0, size))
		require.EqualValues(t, 2, countFetches(body.Pieces, body.Data, 7, size-8), "a range shares only its whole segments")
	})
}

func TestVerifyPieceReportsEachCopy(t *testing.T) {
	extenttest.Run(t, 7, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		piece := c.Write(2 << 20).Pieces[0]
		copies, err := c.Client.VerifyPiece(piece)
		require.NoError(t, err)
		require.Equal(t, []extent.CopyStatus{{Server: c.Servers[0].Name}, {Server: c.Servers[1].Name}}, copies)

		c.Servers[0].Device.CorruptRecord(c.Gateway.Random)
		c.Servers[1].Process.Crash()
		copies, err = c.Client.VerifyPiece(piece)
		require.NoError(t, err)
		require.ErrorIs(t, copies[0].Err, extent.ErrCorrupt)
		require.Error(t, copies[1].Err)
		require.NotErrorIs(t, copies[1].Err, extent.ErrCorrupt)
	})
}

// All reads together take longer than the timeout of one call. A disk that hangs must not fail the reads of the other server.
func TestConcurrentVerificationsReportOnlyAServerThatHangs(t *testing.T) {
	const concurrency = 64
	extenttest.Run(t, 7, 2, func(c *extenttest.Cluster) {
		c.AddVolume(0, 1)
		piece := c.Write(2 << 20 / record.Size * record.PayloadSize).Pieces[0] // Every read has the same size, since it has the same duration.
		for index, readDuration := range []time.Duration{150 * time.Millisecond, time.Minute} {
			server := c.Servers[index]
			diskLock := sched.NewSemaphore(server.Process, 1)
			server.Hook = func(operation storagetest.Operation) error {
				if operation == storagetest.OperationRead {
					diskLock.Acquire(1, sched.Forever)
					server.Process.Sleep(readDuration)
					diskLock.Release(1)
				}
				return nil
			}
		}
		var failureCounts [2]int
		require.NoError(t, sched.RunParallel(c.Gateway, concurrency, concurrency, func(int) error {
			copies, err := c.Client.VerifyPiece(piece)
			for index, status := range copies {
				if status.Err != nil {
					failureCounts[index]++
				}
			}
			return err
		}))
		require.Equal(t, [2]int{0, concurrency}, failureCounts)
	})
}

func TestConcurrentVerificationsShareASlowLinkToManyServers(t *testing.T) {
	duration := verifyOverSharedLink(t, 0, 0)
	require.Less(t, verifyOverSharedLink(t, 1, 0), duration*5/4, "a server that hangs has delayed the others")
}

// The gates have grown while the link was fast.
func TestConcurrentVerificationsOutlastADropOfTheBandwidth(t *testing.T) {
	verifyOverSharedLink(t, 0, 400)
}

// verifyOverSharedLink requires that only the first hungCount servers are reported, and returns the duration.
// Each read after the first fastReadCount occupies one shared link for as long as a MiB does at 100 Mbit/s.
func verifyOverSharedLink(t *testing.T, hungCount, fastReadCount int) (duration time.Duration) {
	const serverCount, concurrency, readDuration = 12, 64, 85 * time.Millisecond
	extenttest.Run(t, 7, serverCount, func(c *extenttest.Cluster) {
		var pieces []object.Piece
		for index := 0; index < serverCount; index += 2 {
			volume := c.AddVolume(index, index+1)
			c.Sleep(time.Second)
			pieces = append(pieces, c.Write(2 << 20 / record.Size * record.PayloadSize).Pieces[0])
			c.SealVolume(volume)
		}
		var busyUntil time.Duration
		isHung, startTime := map[string]bool{}, c.Now()
		for index, server := range c.Servers {
			isHung[server.Name] = index < hungCount
			server.Hook = func(operation storagetest.Operation) error {
				switch {
				case operation != storagetest.OperationRead:
				case isHung[server.Name]:
					server.Process.Sleep(time.Hour)
				case fastReadCount > 0:
					fastReadCount--
				default:
					busyUntil = max(busyUntil, c.Now()) + readDuration
					server.Process.Sleep(busyUntil - c.Now())
				}
				return nil
			}
		}
		require.NoError(t, sched.RunParallel(c.Gateway, 4*concurrency, concurrency, func(index int) error {
			copies, err := c.Client.VerifyPiece(pieces[index%len(pieces)])
			for _, status := range copies {
				if (status.Err != nil) != isHung[status.Server] {
					return fmt.Errorf("unexpected status %+v", status)
				}
			}
			return err
		}))
		duration = c.Now() - startTime
	})
	return duration
}
