package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
)

const fullCacheBytes = cacheObjectCount * cachedObjectBytes

func (f *cacheFixture) setLimits(limits clustermap.BucketLimits) {
	_, err := f.findMetadataNode(true).metadata.Controller.Submit(func(draft *clustermap.Draft) {
		bucket := draft.Buckets[0]
		bucket.Limits = limits
		draft.UpdateBucket(bucket)
	})
	require.NoError(f.t, err)
}

// fillCache creates count objects within duration, and returns the keys of every hotInterval-th of the older three quarters.
func (f *cacheFixture) fillCache(count, hotInterval int, duration time.Duration) (hotKeys []string) {
	for index := range count {
		key := fmt.Sprint("filled/", index)
		if f.putCachedObject(key, cachedObjectBytes); index%hotInterval == 0 && index < count*3/4 {
			hotKeys = append(hotKeys, key)
		}
		f.Sleep(duration / time.Duration(count))
	}
	return hotKeys
}

func runIdleCacheTest(t *testing.T, test func(*cacheFixture)) {
	runPlacementTest(t, newPlacementScenario(3, 1, 6), func(placement *placementFixture) {
		f := &cacheFixture{placementFixture: placement}
		f.makeCache(fullCacheBytes)
		test(f)
	})
}

func (f *cacheFixture) getCachedBytes() int64 {
	return f.findMetadataNode(true).metadata.Collector.GetUsage().Buckets[0].ObjectBytes
}

func TestCacheAboveItsSizeByItsMinimumAgeKeepsWhatIsRead(t *testing.T) {
	t.Parallel()
	limits := clustermap.BucketLimits{CacheBytes: fullCacheBytes, CacheMinAge: 40 * time.Second}
	t.Run("steady writes", func(t *testing.T) {
		runCacheTest(t, 16*time.Second, func(f *cacheFixture) {
			f.setLimits(limits)
			f.readPeriodically(f.createHotSet(20), time.Second)
			f.Sleep(2 * time.Minute)
			require.Zero(t, f.missCount)
			require.Less(t, f.getCachedBytes(), int64(fullCacheBytes*55/16), "the cache holds the writes of its minimum age, its margin and a few rounds")
		})
	})
	t.Run("one burst", func(t *testing.T) {
		runIdleCacheTest(t, func(f *cacheFixture) {
			f.setLimits(limits)
			f.readPeriodically(f.fillCache(4*cacheObjectCount, 20, 8*time.Second), time.Second)
			f.Sleep(80 * time.Second)
			require.Zero(t, f.missCount)
			require.LessOrEqual(t, f.getCachedBytes(), limits.CacheBytes)
		})
	})
}

func TestLoweredCacheSizeKeepsWhatWasRead(t *testing.T) {
	t.Parallel()
	for _, divisor := range []int64{2, 4, 20} {
		t.Run(fmt.Sprint("divisor=", divisor), func(t *testing.T) {
			runIdleCacheTest(t, func(f *cacheFixture) {
				hotKeys := f.fillCache(cacheObjectCount, 25, time.Minute)
				f.Sleep(10 * time.Second)
				require.Zero(t, f.countMisses(hotKeys))
				f.setLimits(clustermap.BucketLimits{CacheBytes: fullCacheBytes / divisor, CacheMinAge: time.Second})
				f.Sleep(40 * time.Second)
				require.Zero(t, f.countMisses(hotKeys))
				require.LessOrEqual(t, f.getCachedBytes(), fullCacheBytes/divisor)
			})
		})
	}
}

// The marks are discarded while the bucket is no cache, and refused while its objects have a lifetime.
func TestObjectIsMarkedAgainOnceItCanBeRefreshedAgain(t *testing.T) {
	t.Parallel()
	for name, interim := range map[string]clustermap.BucketLimits{
		"no cache":   {},
		"a lifetime": {CacheBytes: fullCacheBytes, CacheMinAge: time.Second, ExpireAfter: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			runIdleCacheTest(t, func(f *cacheFixture) {
				hotKeys := f.fillCache(cacheObjectCount*9/10, 40, time.Minute)[:1]
				f.Sleep(5 * time.Second)
				require.Zero(t, f.countMisses(hotKeys))
				f.setLimits(interim)
				f.Sleep(2 * time.Second)
				for index := range cacheObjectCount / 10 { // The hand passes the oldest objects, and none is evicted.
					f.putCachedObject(fmt.Sprint("interim/", index), cachedObjectBytes)
				}
				f.Sleep(40 * time.Second)
				f.setLimits(clustermap.BucketLimits{CacheBytes: fullCacheBytes, CacheMinAge: time.Second})
				f.readPeriodically(hotKeys, time.Second)
				f.Sleep(5 * time.Second)
				for index := range cacheObjectCount {
					f.putCachedObject(fmt.Sprint("later/", index), cachedObjectBytes)
					f.Sleep(200 * time.Millisecond)
				}
				require.False(t, f.isCached("filled/1"))
				require.Zero(t, f.missCount)
			})
		})
	}
}

func TestMarksSurviveAnOrderlyStopOfEveryOwner(t *testing.T) {
	runIdleCacheTest(t, func(f *cacheFixture) {
		hotKeys := f.fillCache(cacheObjectCount*9/10, 10, 40*time.Second)
		f.Sleep(5 * time.Second)
		require.Zero(t, f.countMisses(hotKeys))
		var restarts []func()
		for _, n := range f.listNodes(roleMetadata) {
			restarts = append(restarts, f.stopGracefully(n))
		}
		f.Sleep(5 * time.Second)
		for _, restart := range restarts {
			restart()
		}
		require.NoError(t, f.waitForSuccess("convergence", f.checkConvergence))
		for index := range cacheObjectCount * 9 / 10 {
			f.putCachedObject(fmt.Sprint("later/", index), cachedObjectBytes)
			f.Sleep(200 * time.Millisecond)
		}
		require.False(t, f.isCached("filled/1"))
		require.Zero(t, f.countMisses(hotKeys))
	})
}
