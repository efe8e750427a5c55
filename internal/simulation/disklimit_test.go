package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/storage/storagetest"
)

const (
	ordinaryBucket = "releases"
	// evictionThreshold is the share of the space for clients above which caches yield.
	evictionThreshold = 7.0 / 8
	// settleDuration covers a grace period, and several rounds of both planners.
	settleDuration = time.Minute
)

// diskLimitFixture has an ordinary bucket beside mainBucket, on small disks.
type diskLimitFixture struct {
	*cacheFixture
	ordinaryCount int
}

// runDiskLimitTest runs test for seedCount seeds on serverCount disks of cacheDiskBytes. mainBucket is no cache yet.
func runDiskLimitTest(t *testing.T, serverCount, seedCount int, test func(*diskLimitFixture)) {
	runDiskLimitScenario(t, newPlacementScenario(3, 1, 6), serverCount, seedCount, test)
}

func runDiskLimitScenario(t *testing.T, scenario Scenario, serverCount, seedCount int, test func(*diskLimitFixture)) {
	scenario.StorageCount, scenario.Options.Controller.VolumeCapacityBytes = serverCount, cacheDiskBytes/128
	// At these rates, a refill and a relocation outlast several rounds, as they do on real disks.
	scenario.Options.Storage.TransferBytesPerSecond, scenario.Options.Collector.RelocationBytesPerSecond = cacheDiskBytes/30, cacheDiskBytes/200
	runPlacementSeeds(t, scenario, seedCount, func(placement *placementFixture) {
		f := &diskLimitFixture{cacheFixture: &cacheFixture{placementFixture: placement}}
		for _, n := range f.listNodes(roleStorage) {
			n.device.SetCapacity(cacheDiskBytes)
		}
		f.callOrFail(func(gateway *role.Gateway) error { return gateway.Store.CreateBucket(f.newCaller(), ordinaryBucket) })
		f.Sleep(3 * time.Second)
		test(f)
	})
}

func (f *diskLimitFixture) callOrFail(call func(*role.Gateway) error) {
	require.NoError(f.t, f.callAnyGateway(call))
}

func (f *diskLimitFixture) makeUnlimitedCache() {
	f.makeCache(100 * cacheDiskBytes)
	f.Sleep(3 * time.Second)
}

// measureSpace returns the used part of the space for clients, and all of it.
func (f *diskLimitFixture) measureSpace() (usedBytes, clientBytes float64) {
	for _, n := range f.listNodes(roleStorage) {
		status := n.storage.Server.GetStatus(false)
		usedBytes, clientBytes = usedBytes+float64(status.UsedBytes), clientBytes+float64(status.UsedBytes+status.FreeBytes)
	}
	return usedBytes, clientBytes
}

// fillDisks writes until usedShare is reached. Every cachedInterval-th object goes to mainBucket, or none if that is 0.
// Eviction cannot separate the objects of a burst, so the rate is that of fillSmallDisks.
func (f *diskLimitFixture) fillDisks(usedShare float64, cachedInterval int) {
	usedBytes, clientBytes := f.measureSpace()
	for index := range int((usedShare*clientBytes - usedBytes) / 2 / (8 << 10)) {
		if f.Sleep(diskTurnover / diskObjectCount); cachedInterval > 0 && index%cachedInterval == 0 {
			f.createdCount++
			require.NoError(f.t, f.putDiskObject(mainBucket, fmt.Sprint("cold/", f.createdCount)))
		} else {
			f.ordinaryCount++
			require.NoError(f.t, f.putDiskObject(ordinaryBucket, fmt.Sprint(f.ordinaryCount)))
		}
	}
}

func (f *diskLimitFixture) deleteObject(bucket, key string) {
	f.callOrFail(func(gateway *role.Gateway) error {
		return gateway.Store.DeleteObject(&object.Write{Caller: f.newCaller(), Name: object.Name{Bucket: bucket, Key: key}})
	})
}

func (f *diskLimitFixture) getEvictedBytes() int64 {
	return f.maps.latest.FindBucketByName(mainBucket).Retention.EvictedBytes
}

// recountCache adds a group to the cache and removes it, at many phases of the planners' rounds.
func (f *diskLimitFixture) recountCache() {
	for index := range 12 {
		rules := []clustermap.LifecycleRule{{ID: "rule", Enabled: true, Prefix: fmt.Sprint("unused-", index), ExpirationDays: 1}}
		f.callOrFail(func(gateway *role.Gateway) error {
			return gateway.ControllerClient.SetLifecycleRules(f.newCaller(), mainBucket, rules)
		})
		f.Sleep(f.DrawDuration(3*time.Second, 8*time.Second))
	}
}

func (f *diskLimitFixture) replaceDisk() {
	n := f.chooseNode(roleStorage)
	restart := f.crashNode(n)
	n.eraseDisk()
	restart()
}

// replaceServer adds an empty storage server on a new host, and drains an old one.
func (f *diskLimitFixture) replaceServer() {
	drained := f.chooseNode(roleStorage)
	added := &node{name: "storage-added", host: "host-added", role: roleStorage, device: storagetest.NewDevice(cacheDiskBytes)}
	f.nodes = append(f.nodes, added)
	f.startNode(added)
	f.Sleep(2 * time.Second)
	f.drainNode(drained)
	f.waitForCondition("the drain ends", 2*settleDuration, func() bool { return !f.maps.latest.Volumes.RefersTo(drained.name) })
}

func (f *diskLimitFixture) restartOwners() {
	for _, n := range f.listNodes(roleMetadata) {
		f.stopGracefully(n)()
		f.Sleep(f.DrawDuration(3*time.Second, 8*time.Second))
	}
}

// deleteOrdinaryObjects leaves half of the older objects, so collection needs space for their copies.
func (f *diskLimitFixture) deleteOrdinaryObjects() {
	for index := 1; index < f.ordinaryCount/2; index += 2 {
		f.deleteObject(ordinaryBucket, fmt.Sprint(index))
	}
}

func TestCacheOnDisksWithSpaceIsNotEvicted(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name           string
		usedShare      float64
		cachedInterval int
		event          func(*diskLimitFixture)
	}{
		{"recount (bug 1302)", 0.7, 1, (*diskLimitFixture).recountCache},
		{"refill (bug 1303)", 0.76, 5, (*diskLimitFixture).replaceDisk},
		{"drain to an added server (bug 1500)", 0.8, 1, (*diskLimitFixture).replaceServer},
		{"relocation", 0.85, 5, (*diskLimitFixture).deleteOrdinaryObjects},
	} {
		t.Run(test.name, func(t *testing.T) {
			runDiskLimitTest(t, 3, 1, func(f *diskLimitFixture) {
				f.makeUnlimitedCache()
				f.fillDisks(test.usedShare, test.cachedInterval)
				test.event(f)
				f.Sleep(2 * settleDuration)
				require.Zero(t, f.getEvictedBytes())
			})
		})
	}
}

func TestDrainThatCannotFitEvictsNothing(t *testing.T) {
	runDiskLimitTest(t, 3, 1, func(f *diskLimitFixture) {
		f.makeUnlimitedCache()
		f.fillDisks(0.8, 10)
		f.drainNode(f.chooseNode(roleStorage))
		f.Sleep(settleDuration)
		require.Zero(t, f.getEvictedBytes())
	})
}

// requireEvictionOfDeficit fills the disks beyond the threshold. Eviction must restore the slack, and may exceed the deficit by a few volumes.
func (f *diskLimitFixture) requireEvictionOfDeficit(usedShare float64) {
	f.fillDisks(usedShare, 0)
	f.Sleep(4 * settleDuration)
	usedBytes, clientBytes := f.measureSpace()
	evictedShare := float64(2*f.getEvictedBytes()) / clientBytes
	f.t.Logf("used_share=%.3f evicted_share=%.3f deficit_share=%.3f", usedBytes/clientBytes, evictedShare, usedShare-evictionThreshold)
	require.LessOrEqual(f.t, usedBytes/clientBytes, evictionThreshold+0.005)
	require.Less(f.t, evictedShare, usedShare-evictionThreshold+0.05)
}

// Bug 1304. The cache has a fifth of each volume, so eviction alone frees nothing.
func TestCacheInSharedVolumesLosesOnlyTheDeficit(t *testing.T) {
	runDiskLimitTest(t, 3, 1, func(f *diskLimitFixture) {
		f.fillDisks(0.8, 5)
		f.makeUnlimitedCache()
		f.requireEvictionOfDeficit(0.89)
	})
}

// Bug 1372. fillSmallDisks requires that every write succeeds.
func TestCacheYieldsBeforeWritesAreRefused(t *testing.T) {
	t.Parallel()
	t.Run("unequal hosts", func(t *testing.T) {
		runDiskLimitTest(t, 2, 1, func(f *diskLimitFixture) {
			f.listNodes(roleStorage)[0].device.SetCapacity(3 * cacheDiskBytes)
			f.listNodes(roleStorage)[1].device.SetCapacity(3 * cacheDiskBytes / 2)
			f.makeUnlimitedCache()
			f.fillDisks(0.5, 1)
			f.fillSmallDisks(diskTurnover / 2)
		})
	})
	t.Run("garbage that is not worth a scan", func(t *testing.T) {
		runDiskLimitTest(t, 3, 1, func(f *diskLimitFixture) {
			f.makeUnlimitedCache()
			f.fillDisks(0.75, 1)
			for index := range 20_000 {
				f.putCachedObject(fmt.Sprint("empty/", index), 0)
			}
			for index := f.createdCount / 2; index < f.createdCount*2/3; index++ {
				f.deleteObject(mainBucket, fmt.Sprint("cold/", index))
			}
			f.fillSmallDisks(diskTurnover / 2)
		})
	})
	t.Run("drain", func(t *testing.T) {
		runDiskLimitTest(t, 4, 1, func(f *diskLimitFixture) {
			f.makeUnlimitedCache()
			f.fillDisks(0.8, 1)
			drained := f.chooseNode(roleStorage)
			f.drainNode(drained)
			f.fillSmallDisks(diskTurnover)
			require.True(t, f.maps.latest.IsDrainFinished(f.maps.latest.FindStorageServer(drained.name)))
		})
	})
}

// Each seed draws the disks' sizes, whether the cache shares its volumes, and the events.
func TestDiskLimitFollowsTheDeficitThroughRandomEvents(t *testing.T) {
	events := []func(*diskLimitFixture){
		(*diskLimitFixture).recountCache, (*diskLimitFixture).replaceDisk, (*diskLimitFixture).restartOwners, (*diskLimitFixture).deleteOrdinaryObjects,
	}
	runDiskLimitTest(t, 4, max(1, *seedCount/50), func(f *diskLimitFixture) {
		for _, n := range f.listNodes(roleStorage) {
			n.device.SetCapacity(cacheDiskBytes * int64(7+f.GetRandom().IntN(3)) / 10)
		}
		if f.Sleep(3 * time.Second); f.DrawChance(0.5) {
			f.makeUnlimitedCache()
		}
		f.fillDisks(0.74, 2+f.GetRandom().IntN(3))
		f.makeUnlimitedCache()
		for range 3 {
			chooseOne(f.GetRandom(), events...)(f)
			f.Sleep(settleDuration)
		}
		require.Zero(t, f.getEvictedBytes())
		f.requireEvictionOfDeficit(0.88 + 0.03*f.GetRandom().Float64())
		f.fillSmallDisks(settleDuration)
	})
}
