package simulation

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/collector"
	"tenure/internal/node/role"
	"tenure/internal/object"
)

// conversionFixture has objects in mainBucket and in neighborBucket.
type conversionFixture struct {
	*copyFixture
	names []object.Name
}

func runConversionTest(t *testing.T, storageCount int, test func(*conversionFixture)) {
	t.Helper()
	runCopyTest(t, 1, storageCount, func(copies *copyFixture) {
		copies.requireCall(func(gateway *role.Gateway) error { return gateway.Store.CreateBucket(object.Caller{}, neighborBucket) })
		test(&conversionFixture{copyFixture: copies})
	})
}

func (f *conversionFixture) putInto(bucket string) object.Name {
	name := object.Name{Bucket: bucket, Key: fmt.Sprintf("%08d", len(f.names))}
	body := &payload{data: bytes.Repeat([]byte(name.Key), 2<<10)}
	body.digest = md5.Sum(body.data)
	f.requireCall(func(gateway *role.Gateway) error {
		_, err := gateway.Store.PutObject(body.newInput(object.Write{Name: name}))
		return err
	})
	f.names = append(f.names, name)
	return name
}

// putMixed stores a tenth of its objects in neighborBucket.
func (f *conversionFixture) putMixed() {
	for index := range 200 {
		f.putInto([]string{neighborBucket, mainBucket}[min(index%10, 1)])
	}
}

func (f *conversionFixture) setCopies(bucket string, copyCount int) {
	f.requireCall(func(gateway *role.Gateway) error {
		return gateway.ControllerClient.SetBucketLimits(bucket, controllerrpc.LimitsChange{CopyCount: &copyCount})
	})
}

func (f *conversionFixture) getPiece(name object.Name) (piece object.Piece) {
	f.requireCall(func(gateway *role.Gateway) error {
		version, err := gateway.Store.HeadObject(name)
		if err == nil {
			piece = version.Pieces[0]
		}
		return err
	})
	return piece
}

// countDiskCopies counts the devices that have the first record of name, whether or not the map lists them.
func (f *conversionFixture) countDiskCopies(name object.Name) int {
	address := listAddresses(f.getPiece(name))[0]
	return len(slices.DeleteFunc(slices.Clone(f.servers), func(n *node) bool { return !n.device.HasRecord(address) }))
}

func (f *conversionFixture) sumUnconvertedBytes() (byteCount int64) {
	var usage *collector.Usage
	f.waitForCondition("every shard is counted", func() bool {
		f.requireCall(func(gateway *role.Gateway) (err error) {
			usage, err = collector.ReadUsage(f.listNodes(roleGateway)[0].process.GetEndpoint(), gateway.Watcher, time.Second)
			return err
		})
		return usage.IsComplete
	})
	for _, bucket := range usage.Buckets {
		byteCount += bucket.UnconvertedBytes
	}
	return byteCount
}

// requireConversion waits until the progress reaches its end, which must not precede the conversion of any object.
func (f *conversionFixture) requireConversion() {
	f.t.Helper()
	f.waitForCondition("the conversion has ended", func() bool { return f.sumUnconvertedBytes() == 0 })
	require.NoError(f.t, f.checkCopyCounts(f.names))
	f.Sleep(2 * time.Second) // A removed replica is handed over first.
	for _, name := range f.names {
		require.Equal(f.t, f.maps.latest.FindBucketByName(name.Bucket).Limits.GetCopyCount(), f.countDiskCopies(name), "%+v", name)
	}
}

func (f *conversionFixture) countRelocations() (count int64) {
	for _, n := range f.listNodes(roleMetadata) {
		count += n.metadata.Collector.GetStatistics().RelocatedCount
	}
	return count
}

func TestConversionCopiesTheVolumesOfAMajorityAndRelocatesAMinority(t *testing.T) {
	t.Parallel()
	type step struct {
		bucket    string
		copyCount int
	}
	for name, steps := range map[string][]step{
		"the majority first": {{mainBucket, 3}, {neighborBucket, 3}, {neighborBucket, 2}, {mainBucket, 2}},
		"the minority first": {{neighborBucket, 3}, {mainBucket, 3}, {mainBucket, 2}, {neighborBucket, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runConversionTest(t, 4, func(f *conversionFixture) {
				for index, next := range steps {
					f.putMixed()
					f.Sleep(2 * time.Second)
					f.setCopies(next.bucket, next.copyCount)
					require.Positive(t, f.sumUnconvertedBytes())
					if f.requireConversion(); index == 0 {
						require.Less(t, f.countRelocations(), int64(len(f.names)/2))
					}
				}
			})
		})
	}
}

func TestDemotionLeavesEveryCopyOfANeighbor(t *testing.T) {
	t.Parallel()
	runConversionTest(t, 4, func(f *conversionFixture) {
		f.setCopies(mainBucket, 3)
		f.setCopies(neighborBucket, 3)
		f.putMixed()
		f.setCopies(mainBucket, 2)
		for deadline := f.Now() + 20*time.Second; f.Now() < deadline; f.Sleep(300 * time.Millisecond) {
			require.NoError(t, f.checkCopyCounts(slices.DeleteFunc(slices.Clone(f.names), func(name object.Name) bool { return name.Bucket == mainBucket })))
		}
		f.requireConversion()
	})
}

// Each change is undone at another stage of the demotion that it has started.
func TestVolumesKeepThreeReplicasIfTheirBucketHasThreeCopiesAgain(t *testing.T) {
	t.Parallel()
	runConversionTest(t, 4, func(f *conversionFixture) {
		f.setCopies(mainBucket, 3)
		for range 20 {
			f.putInto(mainBucket)
		}
		for delay := time.Duration(0); delay < 6*time.Second; delay += 350 * time.Millisecond {
			f.setCopies(mainBucket, 2)
			f.Sleep(delay)
			f.setCopies(mainBucket, 3)
			raised := f.maps.latest
			f.Sleep(3 * time.Second)
			for volume := range raised.Volumes.IterateVolumes() {
				later := f.maps.latest.FindVolume(volume.ID)
				if later != nil && slices.ContainsFunc(f.names, func(name object.Name) bool { return f.getPiece(name).Volume == volume.ID }) {
					require.GreaterOrEqual(t, later.Class, volume.Class, "delay=%v", delay)
				}
			}
			f.requireConversion()
		}
	})
}

// The gateway has stored the body before the change, and its pointer arrives after it.
func TestWriteInProgressGetsTheThirdCopy(t *testing.T) {
	t.Parallel()
	runConversionTest(t, 4, func(f *conversionFixture) {
		for _, n := range f.servers {
			n.diskDelay = 300 * time.Millisecond
		}
		isChanged := false
		f.Go(func() {
			f.setCopies(mainBucket, 3)
			isChanged = true
		})
		name := f.putInto(mainBucket)
		require.True(t, isChanged)
		require.Equal(t, 3, f.countDiskCopies(name))
	})
}

func TestThirdCopyIsAddedOnceAThirdHostWorksAgain(t *testing.T) {
	t.Parallel()
	runConversionTest(t, 3, func(f *conversionFixture) {
		f.setCopies(mainBucket, 3)
		for range 100 { // Several volumes fill up.
			require.Equal(t, 3, f.countDiskCopies(f.putInto(mainBucket)))
		}
		restart := f.cutPower(f.servers[0])
		require.Equal(t, 2, f.countDiskCopies(f.putInto(mainBucket)))
		f.waitForCondition("the status shows the missing copy", func() bool { return f.getStatus().Volumes.MissingReplicaCount > 0 && f.sumUnconvertedBytes() > 0 })
		restart()
		f.requireConversion()
		require.Equal(t, 3, f.countDiskCopies(f.putInto(mainBucket)))
	})
}

func TestDrainOfOneOfThreeHostsLeavesTwoCopiesUntilItIsCanceled(t *testing.T) {
	t.Parallel()
	runConversionTest(t, 3, func(f *conversionFixture) {
		f.setCopies(mainBucket, 3)
		f.putMixed()
		drained := f.servers[1]
		f.requireCall(func(gateway *role.Gateway) error { return gateway.ControllerClient.DrainServer(drained.name) })
		f.waitForCondition("the server is empty", func() bool { return f.getServerStatus(drained).VolumeCount == 0 })
		f.Sleep(2 * time.Second)
		for _, name := range f.names {
			require.Equal(t, 2, f.countDiskCopies(name))
		}
		require.NoError(t, f.cancelDrains())
		f.requireConversion()
	})
}

func TestTwoStorageDisksAreLostAmongOtherFaults(t *testing.T) {
	t.Parallel()
	var scenarios []Scenario
	for seed := *firstSeed; len(scenarios) < max(*seedCount/10, 6); seed++ {
		// Collection must remove the volumes of two replicas that precede the first bucket.
		if scenario := NewScenario(seed); scenario.Mode == ModeOverlapping && scenario.FocusRole == "" && scenario.Options.Controller.DayLength != 0 {
			scenario.Options.Controller.BucketCopyCount, scenario.ChangesCopyCounts = clustermap.MaxReplicaCount, false
			scenario.HostCount, scenario.StorageCount, scenario.FaultDuration, scenario.FaultSelectionProbability = 0, 5, 20*time.Second, 1
			scenario.FaultNames = []string{secondWipeName, "crash", "pause", "drain"}
			scenarios = append(scenarios, scenario)
		}
	}
	var summary Summary
	runScenarios(&summary, scenarios)
	require.NoError(t, summary.GetError())
	require.Positive(t, summary.Counts["reached: two storage disks lost"], summary.String())
}
