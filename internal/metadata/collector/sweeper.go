package collector

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/sched"
)

// scanConcurrency is the number of shards that are scanned at once, so that their round trips overlap.
const scanConcurrency = 8

// sweeper does the work on one metadata server's shards that needs a scan.
type sweeper struct {
	*Collector
	pipeline                     *pipeline
	throttle                     *relocationThrottle
	scanThrottle, removeThrottle *sched.Throttle
	// wakeVolumeReporter is notified once a shard has stopped pointing into a condemned volume.
	wakeVolumeReporter sched.Signal
	// retryTimes has the earliest next scan for each volume whose evacuation has failed. Only evacuateVolumes uses it.
	retryTimes map[clustermap.VolumeID]time.Duration

	mutex sync.Mutex
	// clearedShards has, for each group that is due for removal, the shards that hold no entry that it covers.
	clearedShards map[groupReference]map[clustermap.ShardID]bool
}

func newSweeper(collector *Collector) *sweeper {
	runtime, options := collector.Endpoint.Runtime, &collector.options
	return &sweeper{
		Collector: collector, pipeline: newPipeline(runtime),
		throttle:       &relocationThrottle{Collector: collector, throttle: sched.NewThrottle(runtime, options.RelocationBytesPerSecond)},
		scanThrottle:   sched.NewThrottle(runtime, options.ScannedEntriesPerSecond),
		removeThrottle: sched.NewThrottle(runtime, options.ExpirationsPerSecond),
		retryTimes:     map[clustermap.VolumeID]time.Duration{},
		clearedShards:  map[groupReference]map[clustermap.ShardID]bool{},
	}
}

// runOnShards calls task for each shard. A later round repeats a task that fails.
func (s *sweeper) runOnShards(description string, task func(clustermap.ShardID) error) {
	shards := s.Owner.ListShards()
	_ = sched.RunParallel(s.Endpoint.Runtime, len(shards), scanConcurrency, func(index int) error {
		if err := task(shards[index].ID); err != nil && !metadata.IsShardUnavailable(err) {
			s.recordFailure(slog.LevelInfo, description+" failed", fmt.Errorf("shard=%d: %w", shards[index].ID, err))
		}
		return nil
	})
}

func (s *sweeper) pauseScan(entryCount int) error {
	if entryCount > 0 {
		s.counters.scannedEntryCount.Add(int64(entryCount))
		s.scanThrottle.WaitForBytes(int64(entryCount))
	}
	return s.ctx.Err()
}

func (s *sweeper) countShards() {
	s.runOnShards("counting a shard", func(id clustermap.ShardID) error { return s.Owner.CountShard(id, s.pauseScan) })
}

// removeEntries does the removals that take one decision for each entry.
func (s *sweeper) removeEntries() {
	if current := s.Watcher.GetMap(); current != nil {
		s.abortUploads(current)
		s.clearGroups(current)
	}
}

// startRemoval deletes entry in the background, if that version is still current.
func (s *sweeper) startRemoval(tasks *taskGroup, entry *metadatarpc.Entry) error {
	s.removeThrottle.WaitForBytes(1)
	tasks.startTask(0, func() {
		if err := s.Owner.Expire(entry); err == nil {
			s.counters.expiredCount.Add(1)
		} else if !errors.Is(err, metadata.ErrEntryChanged) {
			s.recordFailure(slog.LevelWarn, "removal failed; the next scan retries it", fmt.Errorf("bucket=%d key=%q: %w", entry.Bucket, entry.Key, err))
		}
	})
	return s.ctx.Err()
}

// abortUploads removes the uploads that a lifecycle rule aborts, and those of deleted buckets. No cutoff covers them.
func (s *sweeper) abortUploads(current *clustermap.Map) {
	hasAbortRule := func(id clustermap.BucketID) bool {
		bucket := current.FindBucket(id)
		return current.IsBucketDeleted(id) || bucket != nil && slices.ContainsFunc(bucket.LifecycleRules, func(rule clustermap.LifecycleRule) bool {
			return rule.Enabled && rule.AbortUploadDays > 0
		})
	}
	s.runOnShards("scanning a shard's uploads", func(id clustermap.ShardID) error {
		tasks := s.pipeline.newGroup()
		defer tasks.waitForTasks()
		return s.Owner.ScanUploads(id, hasAbortRule, s.pauseScan, func(upload *metadatarpc.Entry) error {
			if !s.options.isUploadExpired(current, upload) {
				return nil
			}
			// The rule may have been removed during the scan.
			if latest, err := s.Watcher.Refresh(); err != nil || !s.options.isUploadExpired(latest, upload) {
				return err
			}
			return s.startRemoval(tasks, upload)
		})
	})
}

// clearGroups deletes the entries that the groups which are due for removal cover, and records the shards that have none left.
func (s *sweeper) clearGroups(current *clustermap.Map) {
	due := listDueGroups(current)
	s.mutex.Lock()
	maps.DeleteFunc(s.clearedShards, func(group groupReference, _ map[clustermap.ShardID]bool) bool { return !slices.Contains(due, group) })
	s.mutex.Unlock()
	for _, group := range due {
		s.runOnShards("scanning a shard for covered entries", func(id clustermap.ShardID) error {
			if s.isCleared(group, id) {
				return nil
			}
			tasks := s.pipeline.newGroup()
			defer tasks.waitForTasks()
			isClear, err := s.Owner.ScanCovered(id, group.Bucket, clustermap.Group{Prefix: group.Prefix, Cutoff: group.Cutoff}, s.pauseScan,
				func(entry *metadatarpc.Entry) error { return s.startRemoval(tasks, entry) })
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.clearedShards[group] == nil {
				s.clearedShards[group] = map[clustermap.ShardID]bool{}
			}
			s.clearedShards[group][id] = isClear
			return err
		})
	}
}

func (s *sweeper) isCleared(group groupReference, id clustermap.ShardID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.clearedShards[group][id]
}
