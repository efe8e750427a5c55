package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/role"
	"tenure/internal/object"
)

// R53. Each probed object is read for the first time around its eviction, and again once that is well past.
func TestHitProtectsItsObjectUnlessItIsEvictable(t *testing.T) {
	const turnover, spreadCount = 16 * time.Second, 16
	runCacheTest(t, turnover, func(f *cacheFixture) {
		f.Sleep(turnover + 5*time.Second)
		var protectedCount, evictableCount, lostCount int
		// boundaryAge follows the number of creates after which an object is evicted.
		boundaryAge, isProbed := cacheObjectCount, map[string]bool{}
		f.startLoad(250*time.Millisecond, func(*client) {
			key := fmt.Sprint("cold/", f.createdCount-boundaryAge+f.GetRandom().IntN(spreadCount))
			if isProbed[key] {
				return
			}
			isProbed[key] = true
			var version *object.Object
			err := f.callAnyGateway(func(gateway *role.Gateway) (err error) {
				version, err = gateway.Store.HeadObject(getName(key))
				return err
			})
			if errors.Is(err, object.ErrNoSuchKey) {
				boundaryAge -= 3
				return
			}
			require.NoError(f.t, err)
			boundaryAge++
			f.Sleep(turnover / 4)
			if !version.IsEvictable {
				protectedCount++
				require.True(f.t, f.isCached(key), "%s was evicted after a hit that protected it", key)
			} else if evictableCount++; !f.isCached(key) {
				lostCount++
			}
		})
		f.Sleep(time.Minute)
		t.Logf("protected=%d evictable=%d lost=%d", protectedCount, evictableCount, lostCount)
		require.Positive(t, protectedCount)
		require.Positive(t, evictableCount)
	})
}

// Such an object gets no refresh, so it must be evictable for about the last quarter of its time in the cache, and no longer.
func TestObjectWithALifetimeIsEvictableLongBeforeItsEviction(t *testing.T) {
	const turnover = 32 * time.Second
	runCacheTest(t, turnover, func(f *cacheFixture) {
		require.NoError(f.t, f.callAnyGateway(func(gateway *role.Gateway) error {
			return gateway.ControllerClient.SetBucketLimits(mainBucket, controllerrpc.LimitsChange{ExpireAfter: new(time.Hour)})
		}))
		f.putCachedObject("blob", cachedObjectBytes)
		var promisedAt time.Duration
		for deadline := f.Now() + 2*turnover; ; f.Sleep(200 * time.Millisecond) {
			require.Less(f.t, f.Now(), deadline, "a hit has extended the object's life")
			err := f.callAnyGateway(func(gateway *role.Gateway) error {
				version, err := gateway.Store.HeadObject(getName("blob"))
				if err == nil && !version.IsEvictable {
					promisedAt = f.Now()
				}
				return err
			})
			if errors.Is(err, object.ErrNoSuchKey) {
				break
			}
			require.NoError(f.t, err)
		}
		require.InDelta(t, (turnover / 4).Seconds(), (f.Now() - promisedAt).Seconds(), (turnover / 16).Seconds())
	})
}
