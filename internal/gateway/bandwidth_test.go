package gateway_test

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendtest"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/gateway"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/extent"
	"tenure/internal/storage/extent/extenttest"
	"tenure/internal/storage/storagetest"
)

const (
	mebibyte = 1 << 20
	// maxHoldTime is the documented 12 s, and a margin for the last step.
	maxHoldTime = 12500 * time.Millisecond
)

// storageFixture is a fixture whose gateways use three real storage servers.
type storageFixture struct {
	*fixture
	storage  *extenttest.Cluster
	gateways []*gateway.Gateway
	clients  []*extent.Client
}

func runStorageFixture(t *testing.T, gatewayCount int, test func(*storageFixture)) {
	runSeededStorageFixture(t, 1, gatewayCount, test)
}

func runSeededStorageFixture(t *testing.T, seed uint64, gatewayCount int, test func(*storageFixture)) {
	t.Parallel()
	extenttest.Run(t, seed, 3, func(c *extenttest.Cluster) {
		test(newStorageFixture(t, c, gatewayCount))
	})
}

func newStorageFixture(t *testing.T, c *extenttest.Cluster, gatewayCount int) *storageFixture {
	f := &storageFixture{fixture: newFixture(t, c.Simulator, c.Gateway), storage: c}
	for index := range c.Servers {
		c.AddVolume(index, (index+1)%len(c.Servers))
	}
	f.publishMap(func(next *clustermap.Map) { next.Volumes = c.Maps.GetMap().Volumes })
	options := extent.GetDefaultOptions()
	options.CacheBytes = 32 * mebibyte // It holds every small body and no large one, so each transfer needs the disks.
	for range gatewayCount {
		data := extent.NewClient(t.Context(), c.Gateway.GetEndpoint(), c.Maps, options, slog.New(slog.DiscardHandler))
		dependencies := gateway.Dependencies{Endpoint: c.Gateway.GetEndpoint(), Watcher: f.watcher, Data: data}
		f.gateways, f.clients = append(f.gateways, gateway.New(dependencies, gateway.GetDefaultOptions())), append(f.clients, data)
	}
	return f
}

// limitDisks makes each operation of a storage server take duration, one at a time.
func (f *storageFixture) limitDisks(limited storagetest.Operation, duration time.Duration) {
	for _, server := range f.storage.Servers {
		head := sched.NewSemaphore(server.Process, 1)
		server.Hook = func(operation storagetest.Operation) error {
			if operation == limited {
				head.Acquire(1, sched.Forever)
				server.Process.Sleep(duration)
				head.Release(1)
			}
			return nil
		}
	}
}

// requestCounts summarizes concurrent requests.
type requestCounts struct {
	succeededCount, refusedCount, failedCount int
	longest                                   time.Duration
}

func (f *fixture) sendConcurrently(requestCount int, send func(index int) error) (counts requestCounts) {
	startedAt := f.Now()
	require.NoError(f.t, sched.RunParallel(f.process, requestCount, requestCount, func(index int) error {
		switch err := send(index); {
		case err == nil:
			counts.succeededCount++
		case errors.Is(err, object.ErrOverloaded):
			counts.refusedCount++
		default:
			counts.failedCount++
			f.t.Logf("request %d failed after %v: %v", index, f.Now()-startedAt, err)
		}
		return nil
	}))
	counts.longest = f.Now() - startedAt
	return counts
}

func (f *storageFixture) uploadConcurrently(requestCount, size int) requestCounts {
	content := strings.Repeat("a", size)
	return f.sendConcurrently(requestCount, func(index int) error {
		return getError(f.gateways[index%len(f.gateways)].PutObject(newPut(fmt.Sprint(index), content, "", unconditional)))
	})
}

func TestSlowStorageGetsEachChunkAboutOnce(t *testing.T) {
	for name, test := range map[string]struct {
		gatewayCount, uploadCount, uploadBytes int
		chunkTime                              time.Duration
	}{
		"many gateways": {8, 32, 4 * mebibyte, 100 * time.Millisecond}, "slow disks": {1, 1, 32 * mebibyte, 900 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runStorageFixture(t, test.gatewayCount, func(f *storageFixture) {
				f.limitDisks(storagetest.OperationWrite, test.chunkTime)
				require.Equal(t, test.uploadCount, f.uploadConcurrently(test.uploadCount, test.uploadBytes).succeededCount)
				var appendBytes int
				for _, client := range f.clients {
					appendBytes += int(client.GetStatistics().AppendBytes)
				}
				require.Less(t, appendBytes, test.uploadCount*test.uploadBytes*5/4)
			})
		})
	}
}

func TestUploadsBeyondTheBandwidthAreRefusedAndTheOthersFinish(t *testing.T) {
	runStorageFixture(t, 1, func(f *storageFixture) {
		f.limitDisks(storagetest.OperationWrite, 100*time.Millisecond)
		f.process.Go(func() {
			f.Sleep(time.Second)
			light, startedAt := newPut("light", strings.Repeat("b", 2*mebibyte), "", unconditional), f.Now()
			light.AccessKeyID = "light"
			require.NoError(t, getError(f.gateways[0].PutObject(light)))
			require.Less(t, f.Now()-startedAt, 2*time.Second)
		})
		counts := f.uploadConcurrently(128, 3*mebibyte)
		require.True(t, counts.succeededCount >= 16 && counts.refusedCount > 0 && counts.failedCount == 0 && counts.longest < 15*time.Second, "%+v", counts)
		require.EqualValues(t, counts.refusedCount, f.gateways[0].GetStatistics().RefusalCounts[gateway.RoleStorage])
	})
}

func TestDownloadsThatHaveBegunFinishOnSlowStorage(t *testing.T) {
	runStorageFixture(t, 4, func(f *storageFixture) {
		const objectCount, objectBytes = 6, 6 * mebibyte
		require.Equal(t, objectCount, f.uploadConcurrently(objectCount, objectBytes).succeededCount)
		f.limitDisks(storagetest.OperationRead, 200*time.Millisecond)
		counts := f.sendConcurrently(64, func(index int) error {
			store, input := f.gateways[index%len(f.gateways)], object.LookupInput{Name: getName(fmt.Sprint(index % objectCount))}
			version, err := store.LookUpObject(input)
			require.NoError(t, err)
			reader, err := store.DownloadObject(input, version, 0, version.Size)
			if err != nil {
				return err
			}
			defer reader.Close()
			return getError(io.Copy(io.Discard, reader))
		})
		require.True(t, counts.succeededCount >= 16 && counts.failedCount == 0, "%+v", counts)
		var readCount, retryCount uint64
		for _, client := range f.clients {
			readCount, retryCount = readCount+client.GetStatistics().ReadCount, retryCount+client.GetStatistics().ReadRetryCount
		}
		require.Less(t, retryCount, readCount/5)
	})
}

func TestEveryWriteGetsItsAnswerWithinTheHoldTime(t *testing.T) {
	for name, test := range map[string]struct {
		requestCount, size int
		isStorageDown      bool
	}{"large, without storage": {64, 3 * mebibyte, true}, "small, without storage": {200, 1, true}, "small, without owners": {200, 1, false}} {
		t.Run(name, func(t *testing.T) {
			runStorageFixture(t, 1, func(f *storageFixture) {
				require.Equal(t, 1, f.uploadConcurrently(1, test.size).succeededCount)
				if test.isStorageDown {
					f.storage.Servers[0].Process.Crash()
					f.storage.Servers[1].Process.Crash()
				} else {
					f.delayBackend(time.Hour)
				}
				counts := f.uploadConcurrently(test.requestCount, test.size)
				require.True(t, counts.succeededCount == 0 && counts.longest < maxHoldTime, "%+v", counts)
			})
		})
	}
}

// putWithoutStorage starts one small write after each of delays. It returns an error if a response takes maxHoldTime or longer.
func putWithoutStorage(t *testing.T, delays ...time.Duration) (violation error) {
	runStorageFixture(t, 1, func(f *storageFixture) {
		require.Equal(t, 1, f.uploadConcurrently(1, 1).succeededCount)
		f.storage.Servers[0].Process.Crash()
		f.storage.Servers[1].Process.Crash()
		counts := f.sendConcurrently(len(delays), func(index int) error {
			f.Sleep(delays[index])
			startedAt := f.Now()
			_, err := f.gateways[0].PutObject(newPut(fmt.Sprint(index), "content", "", unconditional))
			if elapsed := f.Now() - startedAt; elapsed >= maxHoldTime {
				violation = fmt.Errorf("the response to write %d took %v, expected under %v", index, elapsed, maxHoldTime)
			}
			return err
		})
		require.Zero(t, counts.succeededCount)
	})
	return violation
}

// The second write arrives too soon after the first to get a batch of its own, and no later write sends it.
func TestWriteBehindAFailedBatchGetsItsAnswerWithinTheHoldTime(t *testing.T) {
	require.NoError(t, putWithoutStorage(t, 0, time.Millisecond))
}

func TestWriteThatALaterOneSendsGetsItsAnswerWithinTheHoldTime(t *testing.T) {
	require.NoError(t, putWithoutStorage(t, 0, time.Millisecond, 9*time.Second))
}

func TestWaitForStorageCountsTowardTheHoldTime(t *testing.T) {
	var violation error
	runStorageFixture(t, 1, func(f *storageFixture) {
		require.Equal(t, 1, f.uploadConcurrently(1, 1).succeededCount)
		f.delayBackend(time.Hour)
		f.pauseStorageServers(6 * time.Second)
		if counts := f.uploadConcurrently(1, 1); counts.longest >= maxHoldTime {
			violation = fmt.Errorf("the response took %v, expected under %v", counts.longest, maxHoldTime)
		}
	})
	require.NoError(t, violation)
}

// The third write sends a batch that also holds the second, whose deadline passes before the servers resume.
func TestWriteSucceedsAfterTheDeadlineOfAnOlderOneInItsBatch(t *testing.T) {
	runStorageFixture(t, 1, func(f *storageFixture) {
		require.Equal(t, 1, f.uploadConcurrently(1, 1).succeededCount)
		f.pauseStorageServers(14 * time.Second)
		delays, results := []time.Duration{0, time.Millisecond, 9 * time.Second, 13 * time.Second}, make([]error, 4)
		counts := f.sendConcurrently(len(delays), func(index int) error {
			f.Sleep(delays[index])
			results[index] = getError(f.gateways[0].PutObject(newPut(fmt.Sprint("key-", index), "content", fmt.Sprint("id-", index), ifAbsent)))
			return results[index]
		})
		require.ErrorIs(t, results[1], object.ErrUnavailable)
		require.NoError(t, errors.Join(results[2:]...), "%+v", counts)
		f.requireAbsent("key-1")
		f.requireResult(f.gateways[0].PutObject(newPut("key-1", "content", "id-1", ifAbsent)))
	})
}

// pauseStorageServers pauses all storage servers, and resumes them after duration.
func (f *storageFixture) pauseStorageServers(duration time.Duration) {
	for _, server := range f.storage.Servers {
		server.Process.Pause()
		f.storage.Gateway.Go(func() {
			f.Sleep(duration)
			server.Process.Resume()
		})
	}
}

// delayBackend makes the owners' puts complete together, once in each interval.
func (f *fixture) delayBackend(interval time.Duration) {
	for _, server := range f.servers {
		server.store.Intercept = func(call backendtest.Call, execute func() error) error {
			if call.Method == "put" {
				server.process.Sleep(interval - f.Now()%interval)
			}
			return execute()
		}
	}
}

func TestAdmittedDeletionsWaitForAsLongAsOthersComplete(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const entryCount = 2000
		for _, server := range f.servers {
			f.DegradeLinks(simulator.Degradation{Destination: server.process.GetName(), MessageCost: 20 * time.Millisecond, CountRequests: metadatarpc.CountRequests})
		}
		counts := f.sendConcurrently(entryCount, func(index int) error {
			write := newWrite(fmt.Sprint(index), "", unconditional)
			write.IsAdmitted = true
			return f.DeleteBatchEntry(write, object.BatchEntry{})
		})
		require.True(t, counts.succeededCount == entryCount && counts.longest > maxHoldTime, "%+v", counts)
	})
}

func TestRefusalsNameTheRoleThatIsTheLimit(t *testing.T) {
	for _, limit := range []gateway.Role{gateway.RoleMetadata, gateway.RoleStorage} {
		t.Run(string(limit), func(t *testing.T) {
			runStorageFixture(t, 1, func(f *storageFixture) {
				if limit == gateway.RoleStorage {
					for _, server := range f.storage.Servers {
						f.DegradeLinks(simulator.Degradation{Destination: server.Name, ByteCost: 2 * time.Microsecond})
					}
				} else {
					f.delayBackend(400 * time.Millisecond)
				}
				content := strings.Repeat("a", 4000)
				f.sendConcurrently(6000, func(index int) error {
					f.Sleep(time.Duration(index) * time.Millisecond)
					return getError(f.gateways[0].PutObject(newPut(fmt.Sprint(index), content, "", unconditional)))
				})
				counts := f.gateways[0].GetStatistics().RefusalCounts
				require.Positive(t, counts[limit])
				require.Equal(t, counts[limit], counts[gateway.RoleMetadata]+counts[gateway.RoleStorage], "%v", counts)
			})
		})
	}
}

func TestLargeCopyReportsProgressAndItsRetryReadsNothing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("source", strings.Repeat("a", 2*mebibyte), "", unconditional))
		reportCount := 0
		input := &object.CopyInput{Write: *newWrite("key", "id", ifAbsent), Source: object.CopySource{Name: getName("source"), ReportProgress: func() error {
			reportCount++
			return nil
		}}}
		first := f.requireResult(f.CopyObject(input))
		require.Positive(t, reportCount)
		reportCount = 0
		require.Equal(t, first, f.requireResult(f.CopyObject(input)))
		require.Zero(t, reportCount)
	})
}

func TestDownloadFromPausedServersFailsWithinTheHoldTime(t *testing.T) {
	runStorageFixture(t, 1, func(f *storageFixture) {
		store, input := f.gateways[0], object.LookupInput{Name: getName("0")}
		require.Equal(t, 1, f.uploadConcurrently(1, 2*mebibyte).succeededCount)
		version, err := store.LookUpObject(input)
		require.NoError(t, err)
		for _, server := range f.storage.Servers {
			server.Process.Pause()
		}
		startedAt := f.Now()
		require.ErrorIs(t, getError(store.DownloadObject(input, version, 0, version.Size)), object.ErrUnavailable)
		require.Less(t, f.Now()-startedAt, 12*time.Second)
	})
}
