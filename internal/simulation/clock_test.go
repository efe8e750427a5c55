package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/backendmodel"
)

const (
	cachedObjectBytes = 100
	cacheObjectCount  = 200
)

// cacheFixture is a cache that new objects fill once in each turnover, unless others are refreshed.
type cacheFixture struct {
	*placementFixture
	createdCount, missCount int
}

func runCacheTest(t *testing.T, turnover time.Duration, test func(*cacheFixture)) {
	runPlacementTest(t, newPlacementScenario(3, 1, 6), func(placement *placementFixture) {
		f := &cacheFixture{placementFixture: placement}
		f.makeCache(cacheObjectCount * cachedObjectBytes)
		f.startLoad(turnover/cacheObjectCount, func(*client) {
			f.createdCount++
			f.putCachedObject(fmt.Sprint("cold/", f.createdCount), cachedObjectBytes)
		})
		test(f)
	})
}

func (f *cacheFixture) isCached(key string) bool {
	err := f.callAnyGateway(func(gateway *role.Gateway) error {
		_, err := gateway.Store.HeadObject(getName(key))
		return err
	})
	if !errors.Is(err, object.ErrNoSuchKey) {
		require.NoError(f.t, err)
	}
	return err == nil
}

// createHotSet creates count objects at once, and returns their keys.
func (f *cacheFixture) createHotSet(count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint("hot/", index))
		f.putCachedObject(keys[index], cachedObjectBytes)
	}
	return keys
}

func (f *cacheFixture) countMisses(keys []string) (missCount int) {
	for _, key := range keys {
		if !f.isCached(key) {
			missCount++
		}
	}
	return missCount
}

// readPeriodically reads each of keys once in every period.
func (f *cacheFixture) readPeriodically(keys []string, period time.Duration) {
	index := 0
	f.startLoad(period/time.Duration(len(keys)), func(*client) {
		index++
		f.missCount += f.countMisses([]string{keys[index%len(keys)]})
	})
}

// measureCache returns, over duration, the highest size relative to the limit and the bytes refreshed for each byte created.
func (f *cacheFixture) measureCache(duration time.Duration) (highestSize, rewriteRatio float64) {
	sumRefreshedBytes := func() (sum int64) {
		for _, n := range f.listNodes(roleMetadata) {
			sum += n.metadata.Collector.GetStatistics().RefreshedBytes
		}
		return sum
	}
	initialBytes, initialCount := sumRefreshedBytes(), f.createdCount
	for start := f.Now(); f.Now()-start < duration; f.Sleep(500 * time.Millisecond) {
		highestSize = max(highestSize, float64(f.findMetadataNode(true).metadata.Collector.GetUsage().Buckets[0].ObjectCount)/cacheObjectCount)
	}
	rewriteRatio = float64(sumRefreshedBytes()-initialBytes) / cachedObjectBytes / float64(f.createdCount-initialCount)
	f.t.Logf("misses=%d highest_size=%.2f rewritten_per_created=%.2f", f.missCount, highestSize, rewriteRatio)
	return highestSize, rewriteRatio
}

func TestCacheKeepsWhatIsRead(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		hotCount        int
		period          time.Duration
		maxRewriteRatio float64
	}{{20, 14 * time.Second, 0.2}, {20, 22 * time.Second, 0.2}, {160, 600 * time.Millisecond, 5}} {
		t.Run(fmt.Sprintf("hot=%d,period=%v", testCase.hotCount, testCase.period), func(t *testing.T) {
			runCacheTest(t, 40*time.Second, func(f *cacheFixture) {
				f.readPeriodically(f.createHotSet(testCase.hotCount), testCase.period)
				highestSize, rewriteRatio := f.measureCache(2 * time.Minute)
				require.Zero(t, f.missCount)
				require.Less(t, highestSize, 1.1)
				require.Less(t, rewriteRatio, testCase.maxRewriteRatio)
				require.False(t, f.isCached("cold/1"))
			})
		})
	}
}

func TestCacheKeepsItsSizeWhenEveryObjectIsRead(t *testing.T) {
	runCacheTest(t, 40*time.Second, func(f *cacheFixture) {
		f.startLoad(3*time.Millisecond, func(*client) { f.isCached(fmt.Sprint("cold/", f.GetRandom().IntN(f.createdCount+1))) })
		f.Sleep(time.Minute)
		highestSize, rewriteRatio := f.measureCache(30 * time.Second)
		require.Less(t, highestSize, 1.1+3.0/40, "the limit is a tenth over the size, plus three seconds of writes")
		require.Less(t, rewriteRatio, 11.0)
	})
}

// The cache turns over in 16 s, so the writes of one takeover exceed a tenth of its size.
func TestSmallCacheKeepsItsHotSet(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(*cacheFixture){
		"the controller crashes": func(f *cacheFixture) {
			restart := f.crashNode(f.findMetadataNode(true))
			f.Sleep(5 * time.Second)
			restart()
		},
		"the controller restarts": func(f *cacheFixture) { f.stopGracefully(f.findMetadataNode(true))() },
		"every object is read once": func(f *cacheFixture) {
			for number := f.createdCount; number > f.createdCount-cacheObjectCount; number-- {
				f.isCached(fmt.Sprint("cold/", number))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCacheTest(t, 16*time.Second, func(f *cacheFixture) {
				f.readPeriodically(f.createHotSet(40), 600*time.Millisecond)
				f.Sleep(20 * time.Second)
				for range 4 {
					disturb(f)
					f.Sleep(23 * time.Second)
				}
				highestSize, _ := f.measureCache(5 * time.Second)
				require.Zero(t, f.missCount)
				require.Less(t, highestSize, 1.25)
			})
		})
	}
}

// Each object is read once, long before its eviction, and then every owner changes.
func TestMarksSurviveHandoffs(t *testing.T) {
	t.Parallel()
	const turnover = 200 * time.Second
	for name, testCase := range map[string]struct {
		delay    time.Duration
		stopNode func(*cluster, *node) func()
	}{"release": {0, (*cluster).stopGracefully}, "crash": {32 * time.Second, (*cluster).crashNode}} {
		t.Run(name, func(t *testing.T) {
			runCacheTest(t, turnover, func(f *cacheFixture) {
				keys := f.createHotSet(20)
				f.Sleep(turnover / 4)
				require.Zero(t, f.countMisses(keys))
				f.Sleep(testCase.delay)
				for _, n := range f.listNodes(roleMetadata) {
					testCase.stopNode(f.cluster, n)()
					f.Sleep(3 * time.Second)
				}
				deletionCount := 0
				f.ledger.SetCallObserver(func(call backendmodel.Call) {
					if call.Operation == backendmodel.OperationDelete && call.Partition == (backend.Partition{Class: backend.ClassIndex, Name: "0/hits"}) {
						deletionCount++
					}
				})
				f.Sleep(turnover)
				require.False(t, f.isCached("cold/1"))
				require.Zero(t, f.countMisses(keys))
				require.Positive(t, deletionCount)
			})
		})
	}
}
