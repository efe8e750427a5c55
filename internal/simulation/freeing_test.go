package simulation

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

func newFreeingScenario(shardCount int) Scenario {
	scenario := newPlacementScenario(2, 1, shardCount)
	options := &scenario.Options
	options.Controller.VolumeCapacityBytes, options.Extent.CacheBytes = 256<<10, 0
	options.Collector.Interval, options.Collector.GracePeriod = time.Second, 5*time.Second
	return scenario
}

// getStoredBytes returns the size of one copy of all volumes.
func (f *placementFixture) getStoredBytes() (storedBytes int64) {
	for _, n := range f.listNodes(roleStorage) {
		storedBytes += n.storage.Server.GetStatistics().UsedBytes / 2
	}
	return storedBytes
}

func (f *placementFixture) countRelocations() (count int64) {
	for _, n := range f.listNodes(roleMetadata) {
		count += n.metadata.Collector.GetStatistics().RelocatedCount
	}
	return count
}

// requireObject requires that key can be read, which verifies its checksum.
func (f *placementFixture) requireObject(key string) {
	require.NoError(f.t, f.callAnyGateway(func(gateway *role.Gateway) error {
		version, err := gateway.Store.HeadObject(getName(key))
		if err != nil {
			return err
		}
		body, err := gateway.Data.Open(version.Pieces, 0, version.Size)
		if err != nil {
			return err
		}
		defer body.Close()
		data, err := io.ReadAll(body)
		if err == nil && string(data[:len(key)]) != key {
			return fmt.Errorf("the body starts with %q", data[:len(key)])
		}
		return err
	}), "key=%s", key)
}

func TestDeletesFreeAStoreWithoutHeadroom(t *testing.T) {
	const objectCount = 200
	scenario := newFreeingScenario(4)
	scenario.Options.Collector.MinOpenGarbageBytes = 1 // Otherwise the open volumes may keep theirs, once space is no longer short.
	runPlacementTest(t, scenario, func(f *placementFixture) {
		for index := range objectCount {
			f.putCachedObject(fmt.Sprint(index), 64<<10)
			f.Sleep(20 * time.Millisecond)
		}
		for _, n := range f.listNodes(roleStorage) {
			n.device.SetCapacity(n.storage.Server.GetStatistics().UsedBytes * 3 / 4)
		}
		require.True(t, f.WaitUntil(recoveryTimeout, func() bool { return f.maps.latest.StorageFull }))
		for index := range objectCount {
			require.NoError(t, f.callAnyGateway(func(gateway *role.Gateway) error {
				return gateway.Store.DeleteObject(&object.Write{Name: getName(fmt.Sprint(index))})
			}))
		}
		require.True(t, f.WaitUntil(recoveryTimeout, func() bool { return !f.maps.latest.StorageFull && f.getStoredBytes() == 0 }), "stored_bytes=%d", f.getStoredBytes())
		f.putCachedObject("later", 64<<10)
	})
}

func TestRelocationOfSmallObjectsEnds(t *testing.T) {
	for _, test := range []struct{ shardCount, objectCount, objectBytes int }{{4, 2000, 600}, {64, 500, 100}, {4, 500, 4200}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			scenario := newFreeingScenario(test.shardCount)
			scenario.Options.Collector.RelocationBytesPerSecond = 1 << 20
			runPlacementTest(t, scenario, func(f *placementFixture) {
				for index := range test.objectCount {
					f.putCachedObject(fmt.Sprint(index, "."), test.objectBytes)
				}
				f.Sleep(2 * time.Minute)
				relocatedCount := f.countRelocations()
				require.Positive(t, relocatedCount)
				require.LessOrEqual(t, relocatedCount, int64(2*test.objectCount))
				f.Sleep(time.Minute)
				require.Equal(t, relocatedCount, f.countRelocations())
				for index := range test.objectCount {
					f.requireObject(fmt.Sprint(index, "."))
				}
			})
		})
	}
}

func TestCopiesOntoThemselvesKeepNoExpiredNeighborsOnDisk(t *testing.T) {
	const objectBytes, writesPerSecond, keptDivisor, writeSeconds = 8000, 48, 8, 90
	const keptBytes = objectBytes * writesPerSecond * writeSeconds / keptDivisor
	scenario := newFreeingScenario(2)
	runPlacementTest(t, scenario, func(f *placementFixture) {
		require.NoError(t, f.callAnyGateway(func(gateway *role.Gateway) error {
			return gateway.ControllerClient.SetBucketLimits(mainBucket, controllerrpc.LimitsChange{ExpireAfter: new(20 * time.Second)})
		}))
		f.Sleep(2 * time.Second)
		var keptKeys []string
		for second := range writeSeconds + 70 {
			endAt := f.Now() + time.Second
			for index := 0; index < writesPerSecond && second < writeSeconds; index++ {
				key := fmt.Sprint(second, "-", index, ".")
				if f.putCachedObject(key, objectBytes); index%keptDivisor == 0 {
					keptKeys = append(keptKeys, key)
				}
			}
			require.NoError(t, sched.RunParallel(f.chooseNode(roleGateway).process, (len(keptKeys)+9-second%10)/10, 8, func(index int) error {
				name := getName(keptKeys[10*index+second%10])
				return f.callAnyGateway(func(gateway *role.Gateway) error {
					_, err := gateway.Store.CopyObject(&object.CopyInput{Write: object.Write{Name: name}, Source: object.CopySource{Name: name}})
					return err
				})
			}))
			f.Sleep(endAt - f.Now())
		}
		require.Less(t, f.getStoredBytes(), int64(2.5*keptBytes))
		for _, key := range keptKeys {
			f.requireObject(key)
		}
	})
}

// Each copy takes several grace periods, during which no pointer refers to the volumes that it has filled.
func TestSlowRelocationKeepsItsTargetVolumes(t *testing.T) {
	const objectCount, objectBytes = 32, 6 << 20
	scenario := newFreeingScenario(2)
	scenario.Options.Controller.VolumeCapacityBytes, scenario.Options.Collector.MinOpenGarbageBytes = 16<<20, 1
	scenario.Options.Extent.StreamDepth, scenario.Options.Collector.GracePeriod = 1, time.Second
	runPlacementTest(t, scenario, func(f *placementFixture) {
		for index := range objectCount {
			f.putCachedObject(fmt.Sprint(index, "."), objectBytes)
		}
		for _, n := range f.listNodes(roleMetadata) {
			for _, server := range f.listNodes(roleStorage) {
				f.DegradeLinks(simulator.Degradation{Source: n.getPeer().Address, Destination: server.getPeer().Address, Delay: 400 * time.Millisecond})
			}
		}
		for index := 0; index < objectCount; index += 2 {
			require.NoError(t, f.callAnyGateway(func(gateway *role.Gateway) error {
				return gateway.Store.DeleteObject(&object.Write{Name: getName(fmt.Sprint(index, "."))})
			}))
		}
		f.Sleep(3 * time.Minute)
		require.Positive(t, f.countRelocations())
		for _, n := range f.listNodes(roleMetadata) {
			require.Zero(t, n.metadata.Collector.GetStatistics().FailureCount)
		}
		require.Less(t, f.getStoredBytes(), int64(objectCount*objectBytes*3/4))
	})
}
