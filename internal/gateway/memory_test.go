package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/gateway"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

// budgetedClient stands for all requests of one memory budget.
type budgetedClient struct {
	halfClosedClient
	budget    *sched.Semaphore
	usedBytes int64
	// releasedBodyCount counts the calls of ReleaseBody.
	releasedBodyCount int
}

func (f *fixture) newBudgetedClient(limitBytes int64) *budgetedClient {
	return &budgetedClient{budget: sched.NewSemaphore(f.process, limitBytes)}
}

func (c *budgetedClient) ReserveMemory(byteCount int64, timeout time.Duration) bool {
	isReserved := c.budget.Acquire(byteCount, timeout)
	if isReserved {
		c.usedBytes += byteCount
	}
	return isReserved
}

func (c *budgetedClient) ReleaseBody() { c.releasedBodyCount++ }

func (c *budgetedClient) ReleaseMemory(byteCount int64) {
	c.usedBytes -= byteCount
	c.budget.Release(byteCount)
}

func TestWritesThatReadBodiesAgainWaitForMemory(t *testing.T) {
	const writeCount, limitBytes = 40, 4 << 20
	content := strings.Repeat("a", 300<<10)
	for name, editMap := range map[string]func(*clustermap.Map){
		"identical puts": func(next *clustermap.Map) {
			next.Buckets[0].WriteRules = []clustermap.WriteRule{{Kind: clustermap.RuleCreateOnly}}
		},
		"condemned volume": func(next *clustermap.Map) { clustermaptest.SetVolumeState(next, 1, clustermap.VolumeCondemned) },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.requirePut(newPut("key", content, "", ifAbsent))
				owner, _ := f.findOwner("key")
				owner.process.Pause()
				client, succeededCount, openingCount, highestCount := f.newBudgetedClient(limitBytes), 0, 0, 0
				for range writeCount {
					f.process.Go(func() {
						put := newPut("key", content, "", unconditional)
						if put.Client = client; getError(f.PutObject(put)) == nil {
							succeededCount++
						}
					})
				}
				f.Sleep(2 * time.Second)
				var delayOpen func()
				delayOpen = func() {
					f.data.beforeOpen = delayOpen
					openingCount++
					highestCount = max(highestCount, openingCount)
					f.process.Sleep(100 * time.Millisecond)
					openingCount--
				}
				f.data.beforeOpen = delayOpen
				f.publishMap(editMap)
				owner.watcher.SetMap(f.watcher.GetMap())
				owner.process.Resume()
				f.Sleep(8 * time.Second)
				require.Equal(t, writeCount, succeededCount)
				require.Equal(t, writeCount, client.releasedBodyCount)
				require.Positive(t, highestCount)
				require.LessOrEqual(t, highestCount, limitBytes/(512<<10))
				require.Zero(t, client.usedBytes)
			})
		})
	}
}

func TestListingsWaitForMemoryThroughAHandoff(t *testing.T) {
	const listingCount, pageBytes = 100, 1000 * object.ListEntryBytes
	runFixture(t, func(f *fixture) {
		f.requirePut(newPut("key", "a", "", ifAbsent))
		for range listingCount { // The gate of listings grows.
			require.NoError(t, getError(f.ListEntries(&object.ListInput{Bucket: bucketName, Limit: 1000})))
		}
		owner, _ := f.findOwner("key")
		owner.process.Pause()
		client, succeededCount := f.newBudgetedClient(10*pageBytes), 0
		for range listingCount {
			f.process.Go(func() {
				if getError(f.ListEntries(&object.ListInput{Bucket: bucketName, Limit: 1000, Client: client})) == nil {
					succeededCount++
				}
			})
		}
		f.Sleep(3 * time.Second)
		require.EqualValues(t, 10*pageBytes, client.usedBytes)
		owner.process.Resume()
		f.Sleep(3 * time.Second)
		require.Equal(t, listingCount, succeededCount)

		_, err := f.ListEntries(&object.ListInput{Bucket: bucketName, Limit: 1000, Client: f.newBudgetedClient(pageBytes / 2)})
		require.ErrorIs(t, err, object.ErrOverloaded)
		require.EqualValues(t, 1, f.GetStatistics().RefusalCounts[gateway.RoleGateway])
	})
}

// The router holds a request only once its owner counts as silent, which may be after flow.MaxWait.
func TestListingWaitsForMemoryBeforeThePausedOwnerIsSilent(t *testing.T) {
	const listingCount = 3
	for seed := range uint64(40) {
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			f := newFixture(t, s, s.StartProcess("gateway"))
			f.requirePut(newPut("key", "a", "", ifAbsent))
			input := object.ListInput{Bucket: bucketName, Limit: 1000, Client: f.newBudgetedClient(1500 * object.ListEntryBytes)}
			for range 5 * seed { // These vary the time of the owner's last reply within a tick of the health monitor.
				require.NoError(t, getError(f.ListEntries(&object.ListInput{Bucket: bucketName, Limit: 1000})))
			}
			owner, _ := f.findOwner("key")
			owner.process.Pause()
			var errs []error
			for range listingCount {
				f.process.Go(func() {
					_, err := f.ListEntries(new(input))
					errs = append(errs, err)
				})
			}
			f.Sleep(3 * time.Second)
			owner.process.Resume()
			f.Sleep(3 * time.Second)
			require.Equal(t, make([]error, listingCount), errs, "seed=%d", seed)
		}))
	}
}
