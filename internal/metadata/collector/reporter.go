package collector

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/usage"
	"tenure/internal/platform/sched"
)

const (
	// After a report of bucket sizes, the next waits for minReportPause, and for reportPauseFactor times as long as the counting took.
	minReportPause    = 5 * time.Millisecond
	reportPauseFactor = 10
)

// reporter sends the counts of one metadata server's shards to the planners.
type reporter struct {
	*environment
	uploads *uploadEvictor
	// isCleared reports whether a shard holds no entry that a group covers.
	isCleared func(groupReference, clustermap.ShardID) bool
	// getRefreshedBefore is that of the refresher.
	getRefreshedBefore func(markScope) clustermap.ClusterTime
	// Only reportVolumes uses these. plannedAt is from the latest usageReply, and baseVolumes is the planner's copy of the report baseID.
	plannedAt   clustermap.ClusterTime
	baseID      uint64
	baseVolumes []volumeUsage
	// Only reportBuckets uses unconverted.
	unconverted map[clustermap.ShardID]unconvertedCount
}

// reportVolumes sends the planner the changes of the volumes that the server's shards may point into, and the condemned ones that they do not.
func (r *reporter) reportVolumes() {
	report, volumes, err := r.countVolumes()
	if err != nil || len(report.Shards) == 0 {
		return
	}
	for volume := range r.Watcher.GetMap().Volumes.IterateVolumes(clustermap.VolumeCondemned) {
		// A row proves nothing by its count, so it keeps its volume even if that is 0 (R22).
		if _, hasRow := searchUsage(volumes, volume.ID); !hasRow && !r.isKeptForBackup(volume.ID) {
			report.ClearedVolumes = append(report.ClearedVolumes, volume.ID)
		}
	}
	reply, err := r.sendChanges(*report, volumes)
	if err == nil && reply.LacksBase {
		r.baseID, r.baseVolumes = 0, nil
		reply, err = r.sendChanges(*report, volumes)
	}
	if err != nil {
		r.recordFailure(slog.LevelDebug, "reporting live bytes failed", err)
		return
	}
	r.isUrgent.Store(reply.IsUrgent)
	r.mixedVolumes.Store(&reply.MixedVolumes)
	r.plannedAt = max(r.plannedAt, reply.PlannedAt)
}

// isKeptForBackup delays the confirmation of a pinned volume, unless space is short.
func (r *reporter) isKeptForBackup(id clustermap.VolumeID) bool {
	return r.IsPinned != nil && !r.isUrgent.Load() && r.IsPinned(id)
}

// countVolumes returns a report without volumes, and the sorted sums of the rows of its shards.
func (r *reporter) countVolumes() (report *usageReport, volumes []volumeUsage, err error) {
	report = &usageReport{PlannedAt: r.plannedAt, CountedAt: clustermap.EndOfTime}
	var rows []volumeUsage
	err = r.Owner.ReadVolumeUsage(func(shard *metadata.ShardUsage) {
		now := shard.Map.ClusterTime
		report.Shards = append(report.Shards, reportedShard{ID: shard.ID, Epoch: shard.Epoch, MapVersion: shard.Map.Version})
		report.CountedAt = min(report.CountedAt, now)
		for index := range shard.Table.Groups {
			group := &shard.Table.Groups[index]
			entryCount, _ := group.Slots.GetTotals()
			var lifetime clustermap.ClusterTime
			if cutoff := group.Key.GetCutoff(shard.Map); cutoff > 0 {
				lifetime = now - cutoff
			}
			rows = rows[:0]
			needsThreeCopies := shard.Map.GetCopyCount(group.Key.Bucket) == clustermap.MaxReplicaCount
			bucket := shard.Map.FindBucket(group.Key.Bucket)
			isCached := bucket != nil && bucket.Limits.CacheBytes > 0 && r.Endpoint.GetClusterVersion().IsActive(13)
			for _, row := range group.Volumes {
				counted := volumeUsage{ID: row.ID, LiveBytes: row.LiveBytes, ScanEntryCount: entryCount, Lifetime: lifetime, NeedsThreeCopies: needsThreeCopies}
				counted.MisplacedBytes, counted.HasCachedObjects = metadata.CountMisplacedBytes(shard.Map, group.Key.Bucket, row), isCached
				rows = append(rows, counted)
			}
			volumes = addUsages(volumes, rows)
		}
	})
	for index := range volumes {
		volumes[index].LiveBytes = max(volumes[index].LiveBytes, 0)
	}
	return report, volumes, err
}

// sendChanges sends report with the changes from r.baseVolumes to volumes, and makes it the base if the planner has recorded it.
func (r *reporter) sendChanges(report usageReport, volumes []volumeUsage) (*usageReply, error) {
	report.ID, report.BaseID = r.Endpoint.Runtime.Random()|1, r.baseID
	report.setChanges(r.baseVolumes, volumes)
	reply, err := callPlanner(reportUsage, r.Endpoint, r.Watcher, &report, r.options.CallTimeout)
	if err == nil && !reply.LacksBase {
		r.baseID, r.baseVolumes = report.ID, report.applyChanges(r.baseVolumes)
	}
	return reply, err
}

// startBucketReports returns the signal that requests an early report. A slow count delays only early reports, since caches grow until the next.
func (r *reporter) startBucketReports() sched.Signal {
	runtime, interval := r.Endpoint.Runtime, r.options.getBucketInterval()
	wake := runtime.NewSignal()
	runtime.Go(func() {
		for r.ctx.Err() == nil {
			timeout := interval
			if current := r.Watcher.GetMap(); current != nil {
				pause := min(r.options.getReportPause(r.reportBuckets(current)), interval)
				runtime.Sleep(pause)
				timeout -= pause - minReportPause
			}
			wake.Wait(timeout)
		}
	})
	return wake
}

// reportBuckets sends the server's share of each bucket, and returns the duration of the count.
func (r *reporter) reportBuckets(current *clustermap.Map) (countDuration time.Duration) {
	runtime := r.Endpoint.Runtime
	start, report, buckets := runtime.Now(), &bucketReport{Server: r.Name}, map[clustermap.BucketID]*bucketShare{}
	copiesChangedAt := current.GetCopiesChangedAt()
	r.Owner.ReadBucketUsage(func(shard *metadata.ShardUsage) {
		report.Shards = append(report.Shards, reportedShard{ID: shard.ID, Epoch: shard.Epoch, MapVersion: current.Version})
		for index := range shard.Table.Groups {
			group := &shard.Table.Groups[index]
			if bucket := shard.Map.FindBucket(group.Key.Bucket); bucket != nil {
				share := buckets[bucket.ID]
				if share == nil {
					share = &bucketShare{ID: bucket.ID, OldestWrite: usage.Undated, RefreshedBefore: clustermap.EndOfTime, CopyCount: bucket.Limits.GetCopyCount()}
					buckets[bucket.ID] = share
				}
				r.countGroup(share, shard, bucket, group)
			}
		}
		for id, byteCount := range r.countUnconverted(shard, copiesChangedAt) {
			if share := buckets[id]; share != nil {
				share.UnconvertedBytes += byteCount
			}
		}
	})
	report.Buckets = slices.SortedFunc(maps.Values(buckets), func(left, right *bucketShare) int { return cmp.Compare(left.ID, right.ID) })
	for _, group := range listDueGroups(current) {
		if !slices.ContainsFunc(report.Shards, func(shard reportedShard) bool { return !r.isCleared(group, shard.ID) }) {
			report.ClearedGroups = append(report.ClearedGroups, group)
		}
	}
	countDuration = runtime.Now() - start
	if _, err := callPlanner(reportBuckets, r.Endpoint, r.Watcher, report, r.options.CallTimeout); err != nil {
		r.Logger.Debug("reporting the usage of buckets failed", "error", err)
	}
	return countDuration
}

// countGroup runs for each pair of shard and bucket, so it searches nothing for a bucket without limits.
func (r *reporter) countGroup(share *bucketShare, shard *metadata.ShardUsage, bucket *clustermap.Bucket, group *usage.Group) {
	isActive := len(bucket.Retention.Groups) > 0 && shard.Map.GetVolumeClass(bucket.ID, group.Key.Prefix).GetLifetimeClass() != clustermap.ClassStable
	share.addGroup(group, isActive, bucket.Limits.CacheBytes > 0 && bucket.Retention.GroupsChangedAt <= shard.CountedVersion)
	if bucket.Limits.CacheBytes == 0 {
		share.RefreshedBefore = 0
		return
	}
	share.RefreshedBefore = min(share.RefreshedBefore, r.getRefreshedBefore(markScope{shard.ID, bucket.ID}))
	if group.Key.IsUpload {
		_, byteCount := group.Slots.GetTotals()
		share.UploadSlots.AddHistogram(r.uploads.getSlots(shard.ID, bucket.ID, byteCount))
	}
}

func (o *Options) getReportPause(countDuration time.Duration) time.Duration {
	return max(minReportPause, min(reportPauseFactor*countDuration, o.Interval))
}

// addGroup adds the counts of group. isActive is set if a rule or limit removes its objects, and isEvictable if its slots are those of a cache.
func (b *bucketShare) addGroup(group *usage.Group, isActive, isEvictable bool) {
	entryCount, byteCount := group.Slots.GetTotals()
	if group.Key.IsUpload {
		b.UploadBytes += byteCount
		return
	}
	b.ObjectCount, b.ObjectBytes = b.ObjectCount+entryCount, b.ObjectBytes+byteCount
	if isActive && len(group.Slots) > 0 {
		b.OldestWrite = min(b.OldestWrite, group.Slots[0].Last)
	}
	if isEvictable {
		b.Slots.AddHistogram(group.Slots)
	}
}
