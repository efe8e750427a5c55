package collector

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
	"tenure/internal/platform/rpc"
)

// bucketPlanner sums the sizes of buckets and raises their cutoffs while its server is the planner.
type bucketPlanner struct {
	*environment
	// histories is used only by runRound's goroutine.
	histories map[clustermap.BucketID]*cacheHistory

	mutex sync.Mutex
	// reports has the latest reports of each server, newest first.
	reports map[string][]receivedReport
	sizes   sizeTable
	// nextWholeReplyTimes has, by server name, the time from which a partial report gets the totals of all buckets again.
	nextWholeReplyTimes map[string]time.Duration
}

type receivedReport struct {
	*bucketReport
	receivedAt time.Duration
}

// ReadUsage asks the planner for the usage of every bucket.
func ReadUsage(endpoint rpc.Endpoint, watcher clustermap.Watcher, timeout time.Duration) (*Usage, error) {
	return callPlanner(getUsage, endpoint, watcher, &rpc.Empty{}, timeout)
}

func (p *bucketPlanner) handleReport(report *bucketReport) (*rpc.Empty, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	earlier := p.reports[report.Server]
	p.reports[report.Server] = append([]receivedReport{{report, p.Endpoint.Runtime.Now()}}, earlier[:min(len(earlier), earlierReportCount)]...)
	return &rpc.Empty{}, nil
}

func (p *bucketPlanner) handleSizes(report *sizeReport) (*bucketReply, error) {
	current, now, reply := p.Watcher.GetMap(), p.Endpoint.Runtime.Now(), &bucketReply{}
	isPlanner := p.isPlanner(current)
	p.mutex.Lock()
	if p.sizes.recordReport(report, now); isPlanner {
		if earliestTime := now - p.getReportLifetime(); report.IsPartial && now < p.nextWholeReplyTimes[report.Server] {
			reply.Sizes, reply.IsComplete = p.sizes.listQuotaTotals(current, earliestTime, report)
		} else {
			reply.Sizes, reply.IsComplete = p.sizes.listTotals(current, earliestTime)
			p.nextWholeReplyTimes[report.Server] = now + p.options.getBucketInterval()/2 // A slow full count arrives as a partial report.
		}
		reply.RepliedAt, reply.Age = now, p.sizes.getAge(now)
	}
	p.mutex.Unlock()
	if !reply.IsComplete {
		reply.Sizes, reply.RemainingDeferral = p.Owner.GetBucketSizes(), version12Deferral
	}
	return reply, nil
}

func (p *bucketPlanner) getReportLifetime() time.Duration {
	return p.options.Interval + p.options.CallTimeout
}

// selectReports returns recent reports that count no shard twice, and whether they count every shard.
func (p *bucketPlanner) selectReports(current *clustermap.Map) (reports []*bucketReport, isComplete bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	retained, shardCount := make(map[string][]receivedReport, len(current.Members)), 0
	for _, member := range current.Members {
		received, isKnown := p.reports[member.Name]
		if _, isRepeated := retained[member.Name]; !isKnown || isRepeated || p.Endpoint.Runtime.Now()-received[0].receivedAt > p.getReportLifetime() {
			continue
		}
		if retained[member.Name] = received; hasCurrentEpochs(current, received[0].Shards) {
			reports, shardCount = append(reports, received[0].bucketReport), shardCount+len(received[0].Shards)
		}
	}
	p.reports = retained
	return reports, shardCount == len(current.Shards)
}

// getUsage returns an empty result unless the server is the planner.
func (p *bucketPlanner) getUsage() *Usage {
	current := p.Watcher.GetMap()
	if !p.isPlanner(current) {
		return &Usage{}
	}
	reports, isComplete := p.selectReports(current)
	total := &Usage{IsComplete: isComplete && !p.precedeCopiesChange(current, reports), Buckets: make([]BucketUsage, len(current.Buckets))}
	for index := range current.Buckets {
		bucket, oldestWrite := &current.Buckets[index], usage.Undated
		sum := BucketUsage{ID: bucket.ID, Name: bucket.Name, Limits: bucket.Limits, EvictedCount: bucket.Retention.EvictedCount, EvictedBytes: bucket.Retention.EvictedBytes}
		for _, report := range reports {
			if share := report.findBucket(bucket.ID); share != nil {
				sum.ObjectCount, sum.ObjectBytes = sum.ObjectCount+share.ObjectCount, sum.ObjectBytes+share.ObjectBytes
				sum.UploadBytes, oldestWrite = sum.UploadBytes+share.UploadBytes, min(oldestWrite, share.OldestWrite)
				if share.CopyCount == bucket.Limits.GetCopyCount() {
					sum.UnconvertedBytes += share.UnconvertedBytes
				} else {
					sum.UnconvertedBytes, total.IsComplete = sum.UnconvertedBytes+share.ObjectBytes+share.UploadBytes, false
				}
			}
		}
		sum.RetentionAge = time.Duration(max(current.ClusterTime-oldestWrite, 0)) * time.Millisecond
		total.Buckets[index] = sum
	}
	return total
}

// precedeCopiesChange reports whether one of reports was counted before the last change of a copy count.
// Owners of cluster version 12 send a version that may stay below that change, so only their bucketShare.CopyCount shows it.
func (p *bucketPlanner) precedeCopiesChange(current *clustermap.Map, reports []*bucketReport) bool {
	changedAt := current.GetCopiesChangedAt()
	return p.Endpoint.GetClusterVersion().IsActive(13) && slices.ContainsFunc(reports, func(report *bucketReport) bool {
		return slices.ContainsFunc(report.Shards, func(shard reportedShard) bool { return shard.MapVersion < changedAt })
	})
}

func (r *bucketReport) findBucket(id clustermap.BucketID) *bucketShare {
	index, found := slices.BinarySearchFunc(r.Buckets, id, func(share *bucketShare, id clustermap.BucketID) int { return int(share.ID) - int(id) })
	if !found {
		return nil
	}
	return r.Buckets[index]
}

func (p *bucketPlanner) runRound() {
	current := p.Watcher.GetMap()
	if !p.isPlanner(current) {
		p.histories = nil
		return
	}
	reports, isComplete := p.selectReports(current)
	selected := cacheReports{counted: reports}
	if isComplete {
		selected.covering = reports
	} else if moving := selectAcrossHandoffs(current, p.listRecentReports(current)); moving.covering != nil {
		selected = moving
	}
	change := &retentionChange{options: &p.options, evictions: p.planEvictions(current, selected, isComplete)}
	if isComplete {
		reportCounts := map[groupReference]int{}
		for _, report := range reports {
			for _, group := range report.ClearedGroups {
				reportCounts[group]++
			}
		}
		change.clearedGroups = selectGroups(listDueGroups(current), func(group groupReference) bool { return reportCounts[group] == len(reports) })
	}
	trial := clustermap.NewDraft(current)
	if change.applyChange(trial); !trial.IsChanged() {
		return
	}
	if _, err := p.Submit(change.applyChange); err != nil {
		p.recordFailure(slog.LevelInfo, "publishing cutoffs failed", err)
	}
}

func (p *bucketPlanner) planEvictions(current *clustermap.Map, reports cacheReports, isComplete bool) map[clustermap.BucketID]eviction {
	evictions, histories := map[clustermap.BucketID]eviction{}, map[clustermap.BucketID]*cacheHistory{}
	usages := map[clustermap.BucketID]cacheUsage{}
	for index := range current.Buckets {
		bucket := &current.Buckets[index]
		if bucket.Limits.CacheBytes == 0 {
			continue
		}
		counted := cacheUsage{isComplete: isComplete, isSpaceShort: current.StorageFull || p.isUrgent.Load()}
		counted.isCovered, counted.refreshProgress = reports.covering != nil, clustermap.EndOfTime
		for _, report := range reports.counted {
			if share := report.findBucket(bucket.ID); share != nil {
				counted.slots.AddHistogram(share.Slots)
				counted.uploadSlots.AddHistogram(share.UploadSlots)
				counted.undatedBytes += share.ObjectBytes - share.Slots.GetBytesSince(0) + share.UploadBytes - share.UploadSlots.GetBytesSince(0)
			}
		}
		for _, report := range reports.covering {
			if share := report.findBucket(bucket.ID); share != nil {
				counted.refreshProgress = min(counted.refreshProgress, share.RefreshedBefore)
			}
		}
		if isComplete {
			counted.refreshedBefore = counted.refreshProgress
		}
		usages[bucket.ID], histories[bucket.ID] = counted, cmp.Or(p.histories[bucket.ID], &cacheHistory{})
	}
	if p.histories = histories; isComplete {
		p.fitCachesToDisks(current, usages)
	}
	for id, counted := range usages {
		evictions[id] = p.options.planEviction(current, current.FindBucket(id), counted, histories[id])
	}
	return evictions
}

// fitCachesToDisks requires usages that count every shard.
func (p *bucketPlanner) fitCachesToDisks(current *clustermap.Map, usages map[clustermap.BucketID]cacheUsage) {
	surplus, cachedBytes, allCopiesBytes := p.surplus.Load(), map[clustermap.BucketID]int64{}, int64(0)
	for id, counted := range usages {
		cutoff, _ := clustermap.GetCutoff(current, id, "")
		cachedBytes[id] = counted.slots.GetBytesSince(cutoff) + counted.uploadSlots.GetBytesSince(0) + max(counted.undatedBytes, 0)
		allCopiesBytes += cachedBytes[id] * int64(current.FindBucket(id).Limits.GetCopyCount())
	}
	for _, id := range slices.Sorted(maps.Keys(usages)) {
		bucket, limit := current.FindBucket(id), &p.histories[id].disk
		limit.applySurplus(surplus, current.ClusterTime, bucket, cachedBytes[id], allCopiesBytes)
		if limitBytes := limit.getLimit(&bucket.Limits); limitBytes == bucket.Limits.CacheBytes {
			limit.isLogged = false
		} else if limitBytes < cachedBytes[id] && !limit.isLogged {
			limit.isLogged = true
			p.Logger.Warn("evicting a cache below its size, because the disks are nearly full",
				"bucket", bucket.Name, "cache_size", bucket.Limits.CacheBytes, "disk_limit", limitBytes)
		}
	}
}
