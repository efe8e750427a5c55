package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
)

// Collection moves half of the large objects into volumes that also get newer, small objects.
func TestExpiredObjectsThatWereRelocatedAreFreed(t *testing.T) {
	const objectCount, objectBytes, lifetime = 200, 64 << 10, 90 * time.Second
	scenario := newFreeingScenario(1)
	scenario.Options.Controller.VolumeCapacityBytes, scenario.Options.Collector.MinOpenGarbageBytes = 1<<20, 1
	scenario.Options.Collector.RelocationBytesPerSecond = 1 << 20
	var violation error
	runPlacementSeeds(t, scenario, 1, func(f *placementFixture) {
		setLifetime := func(lifetime time.Duration) {
			require.NoError(t, f.callAnyGateway(func(gateway *role.Gateway) error {
				return gateway.ControllerClient.SetBucketLimits(mainBucket, controllerrpc.LimitsChange{ExpireAfter: &lifetime})
			}))
		}
		setLifetime(lifetime)
		for index := range objectCount {
			f.putCachedObject(fmt.Sprint(index), objectBytes)
		}
		expiresAt := f.Now() + lifetime
		f.Sleep(lifetime / 3)
		stop := f.startLoad(100*time.Millisecond, func(*client) { f.putCachedObject(f.generateName(coldPrefix), 100) })
		for index := 0; index < objectCount; index += 2 {
			require.NoError(t, f.callAnyGateway(func(gateway *role.Gateway) error {
				return gateway.Store.DeleteObject(&object.Write{Name: getName(fmt.Sprint(index))})
			}))
		}
		f.Sleep(lifetime / 6)
		stop()
		f.Sleep(expiresAt + lifetime/6 - f.Now())
		require.Positive(t, f.countRelocations())
		require.False(t, (&cacheFixture{placementFixture: f}).isCached(fmt.Sprint(objectCount-1)))
		setLifetime(0)
		const expiredBytes = objectCount / 2 * objectBytes
		if !f.WaitUntil(2*time.Minute, func() bool { return f.getStoredBytes() < expiredBytes*2/3 }) {
			violation = fmt.Errorf("stored_bytes=%d, expected less than two thirds of the %d relocated bytes", f.getStoredBytes(), expiredBytes)
		}
	})
	knownissue.Check(t, 1377, violation)
}
