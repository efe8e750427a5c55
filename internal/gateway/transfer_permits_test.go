package gateway_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway"
	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagetest"
)

const (
	manyGatewayCount = 40
	slowdownDelay    = 20 * time.Second
)

func (f *storageFixture) sumAppendBytes() (appendBytes int) {
	for _, server := range f.storage.Servers {
		appendBytes += int(server.GetStatistics().AppendBytes)
	}
	return appendBytes
}

// One chunk of each gateway takes longer than a call's initial timeout.
func TestGatewaysWhoseChunksAllTimeOutBackOff(t *testing.T) {
	runStorageFixture(t, manyGatewayCount, func(f *storageFixture) {
		f.limitDisks(storagetest.OperationWrite, 120*time.Millisecond)
		f.uploadConcurrently(manyGatewayCount, 2*mebibyte)
		initialBytes := f.sumAppendBytes()
		counts := f.uploadConcurrently(manyGatewayCount, 4*mebibyte)
		require.Equal(t, manyGatewayCount, counts.succeededCount, "%+v", counts)
		require.Less(t, f.sumAppendBytes()-initialBytes, 2*manyGatewayCount*4*mebibyte*5/4)
	})
}

func TestDownloadsThroughManyGatewaysFinishOnSlowStorage(t *testing.T) {
	const objectCount, objectBytes = 6, 6 * mebibyte / record.Size * record.PayloadSize
	runStorageFixture(t, manyGatewayCount, func(f *storageFixture) {
		require.Equal(t, objectCount, f.uploadConcurrently(objectCount, objectBytes).succeededCount)
		f.limitDisks(storagetest.OperationRead, 150*time.Millisecond)
		counts := f.sendConcurrently(manyGatewayCount, func(index int) error {
			return f.downloadObject(index, index%objectCount)
		})
		require.Equal(t, manyGatewayCount, counts.succeededCount, "%+v", counts)
	})
}

// One chunk of each gateway takes 8 s on average, which is close to OperationTimeout. The first ones are sent without permits.
func TestUploadsAreRefusedOrFinishAtAnyBandwidth(t *testing.T) {
	require.NoError(t, uploadToSlowDisks(t, 300*time.Millisecond))
}

// The first chunks, which are sent without permits, wait up to 19 s for the disks.
func TestFirstChunksOutlastALongQueueOfTheDisks(t *testing.T) {
	require.NoError(t, uploadToSlowDisks(t, 700*time.Millisecond))
}

// The first chunks wait up to 40 s, and those with permits wait behind them for longer than OperationTimeout.
func TestFirstChunksOutlastAnyQueueOfTheDisks(t *testing.T) {
	knownissue.Check(t, 45, uploadToSlowDisks(t, 1500*time.Millisecond))
}

// uploadToSlowDisks sends one upload through each gateway to disks whose writes take writeTime. It returns an error if one times out.
func uploadToSlowDisks(t *testing.T, writeTime time.Duration) (violation error) {
	runStorageFixture(t, manyGatewayCount, func(f *storageFixture) {
		f.limitDisks(storagetest.OperationWrite, writeTime)
		if counts := f.uploadConcurrently(manyGatewayCount, 4*mebibyte); counts.failedCount > 0 {
			violation = fmt.Errorf("%d of %d uploads timed out", counts.failedCount, manyGatewayCount)
		}
	})
	return violation
}

// slowDisksGradually limits the disks so that every busy gateway starts to use permits. From slowdownDelay later, a write takes duration.
func (f *storageFixture) slowDisksGradually(duration time.Duration) {
	f.limitDisks(storagetest.OperationWrite, 120*time.Millisecond)
	f.process.Go(func() {
		f.Sleep(slowdownDelay)
		f.limitDisks(storagetest.OperationWrite, duration)
	})
}

func TestUploadsInALongQueueForSlotsFinishAndNewOnesAreRefused(t *testing.T) {
	runStorageFixture(t, manyGatewayCount, func(f *storageFixture) {
		f.slowDisksGradually(400 * time.Millisecond)
		content, startedAt, refusedCount, storedCount := strings.Repeat("a", 2*mebibyte), f.Now(), 0, 0
		f.sendConcurrently(manyGatewayCount, func(index int) error {
			for f.Now()-startedAt < 3*slowdownDelay {
				usesPermits := f.Now()-startedAt >= slowdownDelay
				if _, err := f.gateways[index].PutObject(newPut(fmt.Sprint(index), content, "", unconditional)); errors.Is(err, object.ErrOverloaded) {
					refusedCount++
				} else if usesPermits {
					require.NoError(t, err)
					storedCount++
				}
			}
			return nil
		})
		require.True(t, refusedCount > 0 && storedCount >= manyGatewayCount, "refused_count=%d stored_count=%d", refusedCount, storedCount)
		var refusalCount uint64
		for _, store := range f.gateways {
			refusalCount += store.GetStatistics().RefusalCounts[gateway.RoleStorage]
		}
		require.EqualValues(t, refusedCount, refusalCount)
	})
}

// Each chunk waits for its permits longer than OperationTimeout, and the next one as long in its gateway's gate.
func TestPartsOutlastALongQueueForSlots(t *testing.T) {
	runStorageFixture(t, manyGatewayCount, func(f *storageFixture) {
		uploadID, err := f.gateways[0].CreateUpload(newWrite("key", "", unconditional), object.Attributes{})
		require.NoError(t, err)
		f.slowDisksGradually(600 * time.Millisecond)
		content := strings.Repeat("a", 9*mebibyte)
		counts := f.sendConcurrently(manyGatewayCount, func(index int) error {
			return getError(f.gateways[index].UploadPart(newPart("key", content, "", uploadID, int32(index+1))))
		})
		require.Equal(t, manyGatewayCount, counts.succeededCount, "%+v", counts)
	})
}

// dropBandwidth lets the gate of uploads grow on a fast link, and then divides 20 Mbit/s between its links to destinations, of which
// an empty one matches every process. It returns the counts of the next two rounds of uploads.
func (f *storageFixture) dropBandwidth(destinations ...string) (first, second requestCounts) {
	const uploadCount = 12
	for range 20 {
		require.Equal(f.t, uploadCount, f.uploadConcurrently(uploadCount, 2*mebibyte).succeededCount)
	}
	for _, destination := range destinations {
		f.DegradeLinks(simulator.Degradation{Source: f.storage.Gateway.GetName(), Destination: destination, ByteCost: time.Duration(len(destinations)) * 400 * time.Nanosecond})
	}
	first = f.uploadConcurrently(uploadCount, 2*mebibyte)
	f.Sleep(30 * time.Second)
	return first, f.uploadConcurrently(uploadCount, 2*mebibyte)
}

func TestGateShrinksAtOnceAfterTheBandwidthDrops(t *testing.T) {
	runStorageFixture(t, 1, func(f *storageFixture) {
		_, counts := f.dropBandwidth("")
		require.True(t, counts.failedCount == 0 && counts.succeededCount >= 6, "%+v", counts)
	})
}

// A simulated link is one unbounded queue for all connections. So the owners' is not limited, or their calls would wait behind 20 s of chunks.
func TestUploadsInFlightOutlastADropOfTheBandwidth(t *testing.T) {
	runStorageFixture(t, 1, func(f *storageFixture) {
		servers := f.storage.Servers
		counts, _ := f.dropBandwidth(servers[0].Name, servers[1].Name, servers[2].Name)
		require.True(t, counts.failedCount == 0 && counts.refusedCount == 0, "%+v", counts)
	})
}

// All connections of the gateway share 20 Mbit/s. With an unbounded queue, calls to the owners wait behind all chunks, and two uploads fail.
func TestUploadsInFlightOutlastADropOfASharedLink(t *testing.T) {
	const uploadCount = 12
	for name, test := range map[string]struct {
		maxPacketWait     time.Duration
		minSucceededCount int
	}{"finite buffer": {200 * time.Millisecond, uploadCount}, "unbounded queue": {0, uploadCount - 2}} {
		t.Run(name, func(t *testing.T) {
			runStorageFixture(t, 1, func(f *storageFixture) {
				for range 20 {
					require.Equal(t, uploadCount, f.uploadConcurrently(uploadCount, 2*mebibyte).succeededCount)
				}
				f.DegradeLinks(simulator.Degradation{Source: f.storage.Gateway.GetName(), ByteCost: 400 * time.Nanosecond, MaxPacketWait: test.maxPacketWait})
				counts := f.uploadConcurrently(uploadCount, 2*mebibyte)
				require.GreaterOrEqual(t, counts.succeededCount, test.minSucceededCount, "%+v", counts)
			})
		})
	}
}

func TestBurstThroughIdleGatewaysIsServedByDistantStorage(t *testing.T) {
	runStorageFixture(t, manyGatewayCount, func(f *storageFixture) {
		for _, server := range f.storage.Servers {
			f.DegradeLinks(simulator.Degradation{Destination: server.Name, Delay: 200 * time.Millisecond})
		}
		const uploadCount = 8 * manyGatewayCount
		counts := f.uploadConcurrently(uploadCount, 300<<10)
		require.True(t, counts.succeededCount == uploadCount && counts.longest < 4*time.Second, "%+v", counts)
	})
}

// uploadAcrossPause is uploadAcrossFault for a pause of pausedCount servers for 3 s.
func uploadAcrossPause(t *testing.T, pausedCount int) error {
	return uploadAcrossFault(t, pausedCount, func(f *storageFixture, server *simulator.Process) {
		server.Pause()
		f.Sleep(3 * time.Second)
		server.Resume()
	})
}

// uploadAcrossFault sends 60 uploads/s to distant storage servers, and calls injectFault for faultyCount of them after 5 s. It returns an error unless all succeed.
func uploadAcrossFault(t *testing.T, faultyCount int, injectFault func(*storageFixture, *simulator.Process)) (violation error) {
	const gatewayCount, uploadCount = 24, 1200
	runStorageFixture(t, gatewayCount, func(f *storageFixture) {
		for index, server := range f.storage.Servers {
			f.DegradeLinks(simulator.Degradation{Destination: server.Name, Delay: 220 * time.Millisecond})
			if index < faultyCount {
				f.process.Go(func() {
					f.Sleep(5 * time.Second)
					injectFault(f, server.Process)
				})
			}
		}
		content := strings.Repeat("a", 300<<10)
		counts := f.sendConcurrently(uploadCount, func(index int) error {
			f.process.Sleep(time.Duration(index) * time.Second / 60)
			return getError(f.gateways[index%gatewayCount].PutObject(newPut(fmt.Sprint(index), content, "", unconditional)))
		})
		if counts.succeededCount < uploadCount {
			violation = fmt.Errorf("%d of %d uploads succeeded", counts.succeededCount, uploadCount)
		}
	})
	return violation
}

func TestUploadsToDistantStorageOutlastThePauseOfOneServer(t *testing.T) {
	require.NoError(t, uploadAcrossPause(t, 1))
}

func TestUploadsToDistantStorageOutlastThePauseOfAllServers(t *testing.T) {
	require.NoError(t, uploadAcrossPause(t, 3))
}

// The chunks that other servers have stored keep advancing to the slow one, which must not make those need permits.
func TestUploadsToDistantStorageOutlastTheSlowLinkOfOneServer(t *testing.T) {
	require.NoError(t, uploadAcrossFault(t, 1, func(f *storageFixture, server *simulator.Process) {
		f.DegradeLinks(simulator.Degradation{Destination: server.GetName(), ByteCost: 1600 * time.Nanosecond})
	}))
}

// The kernel of a paused server still accepts the bytes of a repeat, which must not earn it a new OperationTimeout.
func TestUploadOverASlowLinkToPausedServersFailsWithinTheHoldTime(t *testing.T) {
	runStorageFixture(t, 1, func(f *storageFixture) {
		for _, server := range f.storage.Servers {
			f.DegradeLinks(simulator.Degradation{Destination: server.Name, ByteCost: 150 * time.Nanosecond})
		}
		f.limitDisks(storagetest.OperationWrite, 1500*time.Millisecond) // That latency delays the first repeat by seconds.
		require.Equal(t, 1, f.uploadConcurrently(1, 1000<<10).succeededCount)
		for _, server := range f.storage.Servers {
			server.Process.Pause()
		}
		counts := f.uploadConcurrently(1, 999<<10)
		require.True(t, counts.failedCount == 1 && counts.longest < maxHoldTime, "%+v", counts)
	})
}

// The late replies and timeouts of reads that the other replica has answered must not make that one need permits.
func TestDownloadsFromDistantStorageOutlastTheSlowDiskOfOneServer(t *testing.T) {
	const gatewayCount, objectCount, downloadCount = 24, 47, 4000
	runStorageFixture(t, gatewayCount, func(f *storageFixture) {
		require.Equal(t, objectCount, f.uploadConcurrently(objectCount, 300<<10).succeededCount)
		for _, server := range f.storage.Servers {
			f.DegradeLinks(simulator.Degradation{Destination: server.Name, Delay: 220 * time.Millisecond})
		}
		slowServer, slowdownTime := f.storage.Servers[0], f.Now()+5*time.Second
		slowServer.Hook = func(operation storagetest.Operation) error {
			if operation == storagetest.OperationRead && f.Now() >= slowdownTime {
				slowServer.Process.Sleep(2500 * time.Millisecond)
			}
			return nil
		}
		counts := f.sendConcurrently(downloadCount, func(index int) error {
			f.process.Sleep(time.Duration(index) * time.Second / 250)
			return f.downloadObject(index%gatewayCount, index%objectCount)
		})
		require.Equal(t, downloadCount, counts.succeededCount, "%+v", counts)
	})
}

// downloadObject reads an object of uploadConcurrently to its end.
func (f *storageFixture) downloadObject(gatewayIndex, objectIndex int) error {
	store, input := f.gateways[gatewayIndex], object.LookupInput{Name: getName(fmt.Sprint(objectIndex))}
	version, err := store.LookUpObject(input)
	require.NoError(f.t, err)
	reader, err := store.DownloadObject(input, version, 0, version.Size)
	if err != nil {
		return err
	}
	defer reader.Close()
	return getError(io.Copy(io.Discard, reader))
}

// uploadBesideSlowLinks limits the links of four of six servers to 4 Mbit/s. Each server shares a volume with the next one.
// It returns an error unless the uploads of eight gateways succeed within maxHoldTime.
func uploadBesideSlowLinks(t *testing.T, seed uint64, slowIndexes ...int) (violation error) {
	const serverCount, uploadCount = 6, 8
	extenttest.Run(t, seed, serverCount, func(c *extenttest.Cluster) {
		f := newStorageFixture(t, c, uploadCount)
		for _, index := range slowIndexes {
			f.DegradeLinks(simulator.Degradation{Destination: c.Servers[index].Name, ByteCost: 2 * time.Microsecond})
		}
		c.Gateway.Go(func() { f.openRequestedVolume() })
		if counts := f.uploadConcurrently(uploadCount, 2000<<10); counts.succeededCount < uploadCount || counts.longest > maxHoldTime {
			violation = fmt.Errorf("expected %d uploads to succeed within %v: %+v", uploadCount, maxHoldTime, counts)
		}
	})
	return violation
}

// openRequestedVolume plays the planner for the first request, which it gets with a heartbeat and publishes in a later round.
func (f *storageFixture) openRequestedVolume() {
	for ; ; f.process.Sleep(time.Second) {
		for _, data := range f.clients {
			if _, names := data.TakeVolumeRequest(); len(names) > 0 {
				findIndex := func(name string) int {
					return slices.IndexFunc(f.storage.Servers, func(server *extenttest.Server) bool { return server.Name == name })
				}
				f.storage.AddVolume(findIndex(names[0]), findIndex(names[1]))
				f.publishMap(func(next *clustermap.Map) { next.Volumes = f.storage.Maps.GetMap().Volumes })
				return
			}
		}
	}
}

func TestUploadsLeaveTheSlowLinksOfMostServers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		require.NoError(t, uploadBesideSlowLinks(t, seed, 0, 1, 2, 3), "seed=%d", seed)
	}
}

// No open volume is on the two healthy servers, until a gateway asks for one.
func TestUploadsUseHealthyServersThatShareNoVolume(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		require.NoError(t, uploadBesideSlowLinks(t, seed, 0, 1, 3, 4), "seed=%d", seed)
	}
}

// The other four servers are idle, and a chunk takes several seconds.
func TestChunksOnTheGatewaysOwnSlowLinkAreNotRepeated(t *testing.T) {
	t.Parallel()
	for _, maxPacketWait := range []time.Duration{0, 200 * time.Millisecond} {
		extenttest.Run(t, 1, 6, func(c *extenttest.Cluster) {
			f := newStorageFixture(t, c, 1)
			f.DegradeLinks(simulator.Degradation{Source: c.Gateway.GetName(), ByteCost: 800 * time.Nanosecond, MaxPacketWait: maxPacketWait})
			for range 5 {
				require.Equal(t, 1, f.uploadConcurrently(1, 1000<<10).succeededCount)
			}
			require.Zero(t, f.clients[0].GetStatistics().AppendRetryCount, "max_packet_wait=%v", maxPacketWait)
		})
	}
}
