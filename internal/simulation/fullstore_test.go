package simulation

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
)

// putDiskObject makes one attempt through a random gateway.
func (f *placementFixture) putDiskObject(bucket, key string) error {
	body := &payload{data: bytes.Repeat([]byte{1}, diskObjectBytes)}
	body.digest = md5.Sum(body.data)
	return f.callGateway(chooseOne(f.GetRandom(), f.listNodes(roleGateway)...), 15*time.Second, func(gateway *role.Gateway) error {
		_, err := gateway.Store.PutObject(body.newInput(object.Write{Caller: f.newCaller(), Name: object.Name{Bucket: bucket, Key: key}}))
		return err
	})
}

// Random overwrites leave every volume nearly live, so space stays short (bug 1106).
func TestNearlyFullStoreKeepsUpWithOverwrites(t *testing.T) {
	const (
		serverCount, storeBytes = 12, 48 << 20
		// fullCount objects fill the part of the disks that is not headroom, with two copies.
		fullCount      = storeBytes / 8 * 7 / 2 / (8 << 10)
		keyCount       = fullCount * 85 / 100
		overwriteCount = fullCount / 2
	)
	scenario := newPlacementScenario(3, 1, 6)
	scenario.StorageCount, scenario.Options.Storage.MaxUsedBytes = serverCount, storeBytes/serverCount
	scenario.Options.Controller.VolumeCapacityBytes = scenario.Options.Storage.MaxUsedBytes / 64
	runPlacementTest(t, scenario, func(f *placementFixture) {
		for index := range keyCount {
			require.NoError(t, f.putDiskObject(mainBucket, fmt.Sprint(index)))
			f.Sleep(10 * time.Millisecond)
		}
		refusalCount := 0
		for range overwriteCount {
			if err := f.putDiskObject(mainBucket, fmt.Sprint(f.GetRandom().IntN(keyCount))); err != nil {
				require.ErrorIs(t, err, object.ErrInsufficientStorage)
				refusalCount++
			}
			f.Sleep(20 * time.Minute / fullCount)
		}
		t.Logf("refusal_count=%d relocation_count=%d", refusalCount, f.countRelocations())
		require.Less(t, refusalCount, overwriteCount/20)
		require.Less(t, f.countRelocations(), int64(5*overwriteCount))
	})
}

// Two of ten storage servers have space, and are offered twice what they can store. The others could take that load.
func TestLastServersWithSpaceRefuseWhatTheyCannotStore(t *testing.T) {
	scenario := newPlacementScenario(3, 16, 6)
	scenario.StorageCount = 10
	runPlacementTest(t, scenario, func(f *placementFixture) {
		for _, n := range f.listNodes(roleStorage)[2:] {
			n.device.SetCapacity(1)
		}
		f.Sleep(3 * time.Second)
		f.limitCPU(roleStorage)
		var violation error
		stop := f.startLoad(diskObjectBytes*cpuCosts[roleStorage].ByteCost/2, func(*client) {
			if err := f.putDiskObject(mainBucket, f.generateName(coldPrefix)); err != nil && !errors.Is(err, object.ErrOverloaded) {
				violation = err
			}
		})
		f.WaitUntil(30*time.Second, func() bool { return violation != nil })
		stop()
		t.Cleanup(func() { knownissue.Check(t, 1107, violation) })
	})
}

// Three of four writes replace one of a few objects, so the live objects never fill the disks.
func TestCacheLeavesSpaceForTheGarbageOfFastWrites(t *testing.T) {
	runSmallDiskTest(t, 4, func(f *cacheFixture) {
		require.NoError(t, f.callAnyGateway(func(gateway *role.Gateway) error { return gateway.Store.CreateBucket(f.newCaller(), "manifests") }))
		var violation error
		for index := 0; index < 2*diskObjectCount && violation == nil; index++ {
			if f.Sleep(30 * time.Second / diskObjectCount); index%4 == 0 {
				violation = f.putDiskObject(mainBucket, fmt.Sprint(index))
			} else {
				violation = f.putDiskObject("manifests", fmt.Sprint(index%50))
			}
		}
		t.Cleanup(func() { knownissue.Check(t, 1108, violation) })
	})
}
