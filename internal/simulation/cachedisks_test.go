package simulation

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/role"
	"tenure/internal/object"
)

const (
	diskObjectBytes = 8000
	cacheDiskBytes  = 16 << 20
	// diskObjectCount objects fill the part of three such disks that is not headroom, with two copies.
	diskObjectCount = 3 * cacheDiskBytes / 8 * 7 / 2 / diskObjectBytes
	diskTurnover    = 400 * time.Second
)

// runSmallDiskTest runs test on an empty cache whose size is far above that of the disks.
// The serverCount storage servers together have the space of three disks.
func runSmallDiskTest(t *testing.T, serverCount int, test func(*cacheFixture)) {
	scenario := newPlacementScenario(3, 1, 6)
	scenario.StorageCount, scenario.Options.Storage.MaxUsedBytes = serverCount, int64(3*cacheDiskBytes/serverCount)
	scenario.Options.Controller.VolumeCapacityBytes = scenario.Options.Storage.MaxUsedBytes / 64
	runPlacementTest(t, scenario, func(placement *placementFixture) {
		f := &cacheFixture{placementFixture: placement}
		f.makeCache(100 * cacheDiskBytes)
		f.Sleep(3 * time.Second)
		test(f)
	})
}

// fillSmallDisks creates objects for duration, at the rate of one turnover in diskTurnover. Each create must succeed.
func (f *cacheFixture) fillSmallDisks(duration time.Duration) {
	stop := f.startLoad(diskTurnover/diskObjectCount, func(*client) {
		f.createdCount++
		f.putCachedObject(fmt.Sprint("cold/", f.createdCount), diskObjectBytes)
	})
	f.Sleep(duration)
	stop()
}

func (f *cacheFixture) getDiskShare() float64 {
	return float64(f.getCachedBytes()) / diskObjectBytes / diskObjectCount
}

func TestCacheThatIsLargerThanItsDisksStaysWritable(t *testing.T) {
	runSmallDiskTest(t, 3, func(f *cacheFixture) {
		f.readPeriodically(f.createHotSet(10), 20*time.Second)
		f.fillSmallDisks(diskTurnover)
		for range 10 {
			f.fillSmallDisks(diskTurnover / 20)
			require.InDelta(t, 0.8, f.getDiskShare(), 0.1, "the cache uses the disks, apart from an eighth and its garbage")
		}
		require.Zero(t, f.missCount)
		var relocatedCount int64
		for _, n := range f.listNodes(roleMetadata) {
			relocatedCount += n.metadata.Collector.GetStatistics().RelocatedCount
		}
		require.Zero(t, relocatedCount)
	})
}

func TestCacheMakesRoomForARepair(t *testing.T) {
	runSmallDiskTest(t, 10, func(f *cacheFixture) {
		f.fillSmallDisks(diskTurnover * 9 / 10)
		f.crashNode(f.listNodes(roleStorage)[0])
		f.fillSmallDisks(2 * time.Minute)
	})
}

func TestUnreachableStorageServersEvictNothing(t *testing.T) {
	runSmallDiskTest(t, 3, func(f *cacheFixture) {
		f.fillSmallDisks(diskTurnover / 2)
		var restarts []func()
		for _, n := range f.listNodes(roleStorage) {
			restarts = append(restarts, f.crashNode(n))
			f.Sleep(15 * time.Second)
		}
		for _, restart := range restarts {
			restart()
		}
		f.Sleep(30 * time.Second)
		require.EqualValues(t, f.createdCount*diskObjectBytes, f.getCachedBytes())
	})
}

func TestCacheYieldsTheDisksToAnotherBucket(t *testing.T) {
	runSmallDiskTest(t, 3, func(f *cacheFixture) {
		f.fillSmallDisks(diskTurnover * 3 / 4)
		require.NoError(t, f.callAnyGateway(func(gateway *role.Gateway) error { return gateway.Store.CreateBucket(f.newCaller(), "releases") }))
		body := &payload{data: bytes.Repeat([]byte{1}, diskObjectBytes)}
		body.digest = md5.Sum(body.data)
		for index := range diskObjectCount / 2 {
			require.NoError(t, f.callAnyGateway(func(gateway *role.Gateway) error {
				_, err := gateway.Store.PutObject(body.newInput(object.Write{Caller: f.newCaller(), Name: object.Name{Bucket: "releases", Key: fmt.Sprint(index)}}))
				return err
			}), "index=%d", index)
			f.Sleep(diskTurnover / diskObjectCount)
		}
		f.Sleep(30 * time.Second)
		require.InDelta(t, 0.3, f.getDiskShare(), 0.1)
	})
}
