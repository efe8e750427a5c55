package simulation

import (
	"bytes"
	"crypto/md5"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/role"
	"tenure/internal/object"
)

// makeCache limits mainBucket to sizeBytes.
func (f *placementFixture) makeCache(sizeBytes int64) {
	require.NoError(f.t, f.callAnyGateway(func(gateway *role.Gateway) error {
		return gateway.ControllerClient.SetBucketLimits(mainBucket, controllerrpc.LimitsChange{CacheBytes: &sizeBytes, CacheMinAge: new(time.Second)})
	}))
}

// putCachedObject requires that the first attempt to store sizeBytes under key succeeds.
func (f *placementFixture) putCachedObject(key string, sizeBytes int) {
	body := &payload{data: bytes.Repeat([]byte(key), sizeBytes/len(key)+1)[:sizeBytes]}
	body.digest = md5.Sum(body.data)
	require.NoError(f.t, f.callAnyGateway(func(gateway *role.Gateway) error {
		_, err := gateway.Store.PutObject(body.newInput(object.Write{Caller: f.newCaller(), Name: getName(key)}))
		return err
	}), "key=%s time=%s", key, f.Now())
}

// The disks hold 100 s of writes, and each controller lasts less than a grace period.
func TestFullCacheIsReclaimedWhileTheControllerKeepsRestarting(t *testing.T) {
	const objectBytes, writeInterval, bytesPerSecond = 32 << 10, 100 * time.Millisecond, 320 << 10
	runPlacementTest(t, newPlacementScenario(3, 1, 6), func(f *placementFixture) {
		for _, n := range f.listNodes(roleStorage) {
			n.device.SetCapacity(100 * bytesPerSecond * 2 / 3 * 8 / 7)
			f.crashNode(n)() // This seals the volumes that were sized for the larger disk.
		}
		f.Sleep(3 * time.Second)
		f.makeCache(20 * bytesPerSecond)
		f.startLoad(writeInterval, func(*client) { f.putCachedObject(f.generateName(coldPrefix), objectBytes) })
		for range 10 {
			f.Sleep(25 * time.Second)
			f.crashNode(f.findMetadataNode(true))()
		}
	})
}
