package collector

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/object"
)

func TestMostlyDeadVolumesAreCollected(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		dead, mostlyDead, mostlyLive := c.fillSealedVolume(0), c.fillSealedVolume(60), c.fillSealedVolume(70)
		c.waitForRemoval(dead)
		c.waitForRemoval(mostlyDead)
		c.requireLastingState(mostlyLive, clustermap.VolumeSealed)
		statistics := c.owners[0].collector.GetStatistics()
		require.EqualValues(t, 2, statistics.RemovedVolumeCount)
		require.EqualValues(t, 30*objectBytes, statistics.RelocatedBytes)
		require.EqualValues(t, 130*objectBytes, statistics.LiveBytes)
		require.EqualValues(t, 160*objectBytes, statistics.StoredBytes)

		c.Sleep(5 * time.Minute)
		require.Equal(t, statistics, c.owners[0].collector.GetStatistics(), "an unchanged store is not scanned")
	})
}

func TestIdleOpenVolumeIsCollected(t *testing.T) {
	options := GetDefaultOptions()
	options.MinOpenGarbageBytes = 150 * objectBytes
	runFakeCluster(t, options, func(c *fakeCluster) {
		id := c.fillVolume(0)
		c.requireLastingState(id, clustermap.VolumeOpen)
		for range 10 {
			c.fillVolume(10)
			c.Sleep(options.GracePeriod / 2)
			require.Equal(t, id, c.getOpenVolume(), "a volume that grows stays open")
		}
		c.waitForRemoval(id)
	})
}

func TestRemovalWaitsForOwnerWithStaleMap(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		late := c.uploadBody("late")
		id := c.sealOpenVolume()
		c.owners[1].isMapStale = true
		c.changeMap(func(draft *clustermap.Map) {
			clustermaptest.EditVolume(draft, 1, func(volume *clustermap.Volume) {
				volume.State, volume.ChangedAt = clustermap.VolumeCondemned, draft.Version
			})
		})
		c.requireLastingState(id, clustermap.VolumeCondemned)
		c.owners[1].putEntry(late)
		c.owners[1].isMapStale = false
		c.waitForRemoval(id)
	})
}

func TestCountFromBeforeTheCondemnationConfirmsNothing(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		late, owner := c.uploadBody("late"), c.owners[1]
		id := c.sealOpenVolume()
		owner.afterSnapshot = func() error { // Between its count and its report, the owner accepts a pointer, and then learns of the condemnation.
			owner.afterSnapshot, owner.relocationError = nil, errors.New("no space")
			owner.putEntry(late)
			c.changeMap(func(draft *clustermap.Map) {
				clustermaptest.EditVolume(draft, id, func(volume *clustermap.Volume) {
					volume.State, volume.ChangedAt = clustermap.VolumeCondemned, draft.Version
				})
			})
			return nil
		}
		c.requireLastingState(id, clustermap.VolumeCondemned)
		owner.relocationError = nil
		c.waitForRemoval(id)
	})
}

// The next report follows after Options.Interval, and until then the volume enlarges its servers' headroom (bug 1690).
func TestConfirmationThatPrecedesThePlannersMapIsRecorded(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		id := c.fillSealedVolume(0)
		c.waitForState(id, clustermap.VolumeCondemned)
		c.owners[1].watcher.SetMap(c.current)
		c.Sleep(20 * time.Millisecond)
		c.owners[0].watcher.SetMap(c.current)
		c.Sleep(100 * time.Millisecond)
		require.Nil(t, c.current.FindVolume(id))
	})
}

func TestRemovalWaitsForEveryShard(t *testing.T) {
	faults := map[string]func(c *fakeCluster) (undo func()){
		"failing scans": func(c *fakeCluster) func() {
			c.owners[1].afterSnapshot = func() error { return errors.New("the owner is fenced") }
			return func() { c.owners[1].afterSnapshot = nil }
		},
		"partition": func(c *fakeCluster) func() {
			c.BlockLink("metadata-1", "metadata-0")
			c.BlockLink("metadata-1", "storage") // It would relay the confirmation.
			return func() {
				c.UnblockLink("metadata-1", "metadata-0")
				c.UnblockLink("metadata-1", "storage")
			}
		},
		"new epoch": func(c *fakeCluster) func() {
			c.changeMap(func(draft *clustermap.Map) { draft.Shards[1].Epoch = draft.Version })
			return func() { c.owners[1].status.Epoch = c.current.Shards[1].Epoch }
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
				id := c.fillSealedVolume(10)
				c.waitForState(id, clustermap.VolumeCondemned)
				undo := injectFault(c)
				c.requireLastingState(id, clustermap.VolumeCondemned)
				undo()
				c.waitForRemoval(id)
			})
		})
	}
}

func TestCollectionResumesUnderNewController(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		id := c.fillSealedVolume(10)
		c.waitForState(id, clustermap.VolumeCondemned)
		c.changeMap(func(draft *clustermap.Map) { draft.Controller = 2 })
		c.waitForRemoval(id)
		require.EqualValues(t, 1, c.owners[1].collector.GetStatistics().RemovedVolumeCount)
	})
}

// alternateController moves the controller to the other server every interval.
func (c *fakeCluster) alternateController(interval time.Duration) {
	c.Go(func() {
		for {
			c.Sleep(interval)
			c.changeMap(func(draft *clustermap.Map) { draft.Controller = 3 - draft.Controller })
		}
	})
}

func TestGracePeriodContinuesUnderEachNewController(t *testing.T) {
	options := GetDefaultOptions()
	runFakeCluster(t, options, func(c *fakeCluster) {
		c.alternateController(options.GracePeriod / 2)
		c.Sleep(time.Minute)
		id, sealedAt := c.fillSealedVolume(10), c.Now()
		c.waitForState(id, clustermap.VolumeCondemned)
		require.GreaterOrEqual(t, c.Now()-sealedAt, options.GracePeriod)
		c.waitForRemoval(id)
		require.Less(t, c.Now()-sealedAt, 2*options.GracePeriod)
	})
}

func TestUnfinishedUploadIsProtectedUnderEachNewController(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		id := c.fillSealedVolume(0)
		StartUploadReports(t.Context(), c.StartProcess("gateway").GetEndpoint(), c.owners[0].watcher,
			func() []clustermap.VolumeID { return []clustermap.VolumeID{id} }, GetDefaultOptions(), slog.New(slog.DiscardHandler))
		c.alternateController(13 * time.Second)
		c.requireLastingState(id, clustermap.VolumeSealed)
	})
}

func TestVolumeIsCollectedAlthoughSomeShardIsAlwaysMoving(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		c.Go(func() {
			for index := 0; ; index = 1 - index {
				moving, opened := c.owners[index], c.owners[1-index]
				c.changeMap(func(draft *clustermap.Map) { draft.Shards[index].Epoch = draft.Version })
				moving.afterSnapshot = func() error { return errors.New("the shard is moving") }
				opened.afterSnapshot, opened.status.Epoch = nil, c.current.Shards[1-index].Epoch
				c.Sleep(12 * time.Second)
			}
		})
		c.waitForRemoval(c.fillSealedVolume(10))
	})
}

func TestLagOutlastsTheController(t *testing.T) {
	for name, stallCollection := range map[string]func(*fakeCluster){
		"a shard is not reported": func(c *fakeCluster) {
			c.changeMap(func(draft *clustermap.Map) { draft.Shards = append(draft.Shards, clustermap.Shard{}) })
		},
		"a piece is unreadable": func(c *fakeCluster) { c.unreadable = object.Piece{Volume: c.fillSealedVolume(10), Length: objectBytes} },
	} {
		runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
			getLag := func() time.Duration {
				return max(c.owners[0].collector.GetStatistics().RemovalLag, c.owners[1].collector.GetStatistics().RemovalLag)
			}
			c.alternateController(25 * time.Second)
			c.Sleep(time.Minute)
			require.Zero(t, getLag(), name)
			stallCollection(c)
			c.Sleep(5 * time.Minute)
			require.Greater(t, getLag(), 4*time.Minute, name)
		})
	}
}

func TestUnreadablePieceKeepsOnlyItsVolume(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		damaged, intact := c.fillSealedVolume(10), c.fillSealedVolume(10)
		c.unreadable = object.Piece{Volume: damaged, Length: objectBytes}
		c.waitForRemoval(intact)
		c.requireLastingState(damaged, clustermap.VolumeCondemned)
		c.unreadable = object.Piece{}
		c.waitForRemoval(damaged)
	})
}

func TestVolumeOfUnfinishedUploadIsNotCondemned(t *testing.T) {
	runFakeCluster(t, GetDefaultOptions(), func(c *fakeCluster) {
		id := c.fillSealedVolume(0)
		ctx, abandonUpload := context.WithCancel(context.Background())
		StartUploadReports(ctx, c.StartProcess("gateway").GetEndpoint(), c.owners[0].watcher,
			func() []clustermap.VolumeID { return []clustermap.VolumeID{id} }, GetDefaultOptions(), slog.New(slog.DiscardHandler))
		c.requireLastingState(id, clustermap.VolumeSealed)
		abandonUpload()
		c.waitForRemoval(id)
	})
}

func TestRelocationIsThrottledAndDeadestVolumeIsFirst(t *testing.T) {
	options := GetDefaultOptions()
	options.RelocationBytesPerSecond, options.RelocationBacklogBytes = minRelocationCostBytes/4, 1
	runFakeCluster(t, options, func(c *fakeCluster) {
		second, first := c.fillSealedVolume(50), c.fillSealedVolume(40)
		c.waitForState(first, clustermap.VolumeCondemned)
		condemnedAt := c.current.ClusterTime
		require.Equal(t, clustermap.VolumeSealed, c.current.FindVolume(second).State)
		c.waitForRemoval(first)
		require.GreaterOrEqual(t, c.current.ClusterTime, condemnedAt.Add((20-1)*4*time.Second), "each owner's 20 pieces are 4 s apart")
		c.waitForRemoval(second)
	})
}

func TestScanWaitsForEnoughGarbage(t *testing.T) {
	options := GetDefaultOptions()
	options.MinScanYieldBytes = 2 * objectBytes
	runFakeCluster(t, options, func(c *fakeCluster) {
		halfLive := c.fillSealedVolume(50)
		c.waitForRemoval(c.fillSealedVolume(0))
		c.requireLastingState(halfLive, clustermap.VolumeSealed)
		c.fillSealedVolume(10)
		c.waitForRemoval(halfLive)
	})
}
