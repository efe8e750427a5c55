package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/platform/knownissue"
)

func (f *cacheFixture) createObjects(prefix string, count int, interval time.Duration) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
		f.putCachedObject(keys[index], cachedObjectBytes)
		f.Sleep(interval)
	}
	return keys
}

// Bug 1319. Each new owner marks the objects that are read often once more.
func TestOrderlyRestartsForgetNoRead(t *testing.T) {
	const objectCount = 1500
	runPlacementTest(t, newPlacementScenario(2, 1, 1), func(placement *placementFixture) {
		f := &cacheFixture{placementFixture: placement}
		f.makeCache(objectCount * cachedObjectBytes * 11 / 10)
		keys := f.createObjects("old/", objectCount, 10*time.Millisecond)
		f.Sleep(5 * time.Second)
		readOnce, readOften := keys[:50], keys[objectCount/3:objectCount*4/5]
		require.Zero(t, f.countMisses(readOnce))
		for range 8 {
			require.Zero(t, f.countMisses(readOften))
			f.Sleep(35 * time.Second)
			for _, n := range f.listNodes(roleMetadata) {
				f.stopGracefully(n)()
				f.Sleep(5 * time.Second)
			}
		}
		f.createObjects("new/", objectCount/4, 50*time.Millisecond)
		f.Sleep(10 * time.Second)
		require.Positive(t, f.countMisses(keys[50:100]), "the objects that were never read are evicted")
		require.Zero(t, f.countMisses(readOnce))
	})
}

// Bug 1423.
func TestHitInTheNewestEighthOfAnIdleBazelCacheCounts(t *testing.T) {
	runIdleCacheTest(t, func(f *cacheFixture) {
		const minAge = 20 * time.Second
		f.setLimits(clustermap.BucketLimits{CacheBytes: fullCacheBytes, CacheMinAge: minAge})
		require.NoError(t, f.callAnyGateway(func(gateway *role.Gateway) error {
			return gateway.ControllerClient.SetWriteRule(f.newCaller(), mainBucket, clustermap.WriteRule{Kind: clustermap.RuleBazelCache})
		}))
		keys := f.createObjects("old/", 10, 100*time.Millisecond)
		f.Sleep(2 * minAge)
		require.Zero(t, f.countMisses(keys[:5]))
		f.createObjects("new/", cacheObjectCount, 10*time.Millisecond)
		f.Sleep(minAge / 2)
		require.Equal(t, 5, f.countMisses(keys[5:]), "the objects that were never read are evicted")
		require.Zero(t, f.countMisses(keys[:5]))
	})
}

func TestPausedOwnerForgetsNoRead(t *testing.T) {
	runIdleCacheTest(t, func(f *cacheFixture) {
		f.makeCache(fullCacheBytes)
		keys := f.createObjects("old/", cacheObjectCount*3/4, 50*time.Millisecond)
		f.Sleep(3 * time.Second)
		require.Zero(t, f.countMisses(keys[:30]))
		resume := f.pauseNode(f.findMetadataNode(false))
		f.Sleep(5 * time.Second)
		f.createObjects("new/", cacheObjectCount/2, 50*time.Millisecond)
		f.Sleep(5 * time.Second)
		resume()
		var violation error
		if missCount := f.countMisses(keys[:30]); missCount > 0 {
			violation = fmt.Errorf("%d of 30 objects that were read are evicted", missCount)
		}
		t.Cleanup(func() { knownissue.Check(t, 1445, violation) })
	})
}
