package collector

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
)

// entryRemover does the removals that take one decision for each entry.
type entryRemover struct {
	*environment
	scanner *scanner
	pacer   *pacer

	mutex sync.Mutex
	// clearedShards has, for each group that is due for removal, the shards that hold no entry that it covers.
	clearedShards map[groupReference]map[clustermap.ShardID]bool
}

func newEntryRemover(shared *environment, scans *scanner) *entryRemover {
	return &entryRemover{
		environment: shared, scanner: scans, pacer: newPacer(shared, shared.options.RelocationPercent, true),
		clearedShards: map[groupReference]map[clustermap.ShardID]bool{},
	}
}

func (r *entryRemover) removeEntries() {
	if current := r.Watcher.GetMap(); current != nil {
		r.abortUploads(current)
		r.clearGroups(current)
	}
}

// startRemoval passes entry to remove, which is a method of the Owner, in the background.
func (r *entryRemover) startRemoval(tasks *taskGroup, entry *metadatarpc.Entry, remove func(*metadatarpc.Entry) error) error {
	return tasks.startTask(getTaskCost(entry), 0, func() error {
		err := remove(entry)
		if err == nil {
			r.counters.expiredCount.Add(1)
		} else if !errors.Is(err, metadata.ErrEntryChanged) && !metadata.IsShardUnavailable(err) {
			r.recordFailure(slog.LevelWarn, "removal failed; the next scan retries it", fmt.Errorf("bucket=%d key=%q: %w", entry.Bucket, entry.Key, err))
		}
		return err
	})
}

// abortUploads removes the uploads that a lifecycle rule aborts, and those of deleted buckets. No cutoff covers them.
func (r *entryRemover) abortUploads(current *clustermap.Map) {
	hasAbortRule := func(id clustermap.BucketID) bool {
		bucket := current.FindBucket(id)
		return current.IsBucketDeleted(id) || bucket != nil && slices.ContainsFunc(bucket.LifecycleRules, func(rule clustermap.LifecycleRule) bool {
			return rule.Enabled && rule.AbortUploadDays > 0
		})
	}
	r.scanner.runOnShards("scanning a shard's uploads", func(id clustermap.ShardID) error {
		tasks := r.pacer.newGroup()
		defer tasks.waitForTasks()
		return r.Owner.ScanUploads(id, hasAbortRule, r.scanner.pauseScan, func(upload *metadatarpc.Entry) error {
			if !r.options.isUploadExpired(current, upload) {
				return nil
			}
			// The rule may have been removed during the scan.
			if latest, err := r.Watcher.Refresh(); err != nil || !r.options.isUploadExpired(latest, upload) {
				return err
			}
			return r.startRemoval(tasks, upload, r.Owner.Expire)
		})
	})
}

// clearGroups deletes the entries that the groups which are due for removal cover, and records the shards that have none left.
func (r *entryRemover) clearGroups(current *clustermap.Map) {
	due := listDueGroups(current)
	r.mutex.Lock()
	retained := selectGroups(due, func(group groupReference) bool { return r.clearedShards[group] != nil })
	maps.DeleteFunc(r.clearedShards, func(group groupReference, _ map[clustermap.ShardID]bool) bool { return !retained[group] })
	r.mutex.Unlock()
	for _, group := range due {
		r.scanner.runOnShards("scanning a shard for covered entries", func(id clustermap.ShardID) error {
			if r.isCleared(group, id) {
				return nil
			}
			tasks := r.pacer.newGroup()
			defer tasks.waitForTasks()
			isClear, err := r.Owner.ScanCovered(id, group.Bucket, clustermap.Group{Prefix: group.Prefix, Cutoff: group.Cutoff}, r.scanner.pauseScan,
				func(entry *metadatarpc.Entry) error { return r.startRemoval(tasks, entry, r.Owner.Expire) })
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if r.clearedShards[group] == nil {
				r.clearedShards[group] = map[clustermap.ShardID]bool{}
			}
			r.clearedShards[group][id] = isClear
			return err
		})
	}
}

func (r *entryRemover) isCleared(group groupReference, id clustermap.ShardID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.clearedShards[group][id]
}
