package metadata

import (
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/usage"
)

// recountBatchSize is the number of entries that a recount sums in a small table, whose inserts are cheap.
const recountBatchSize = 2048

// ShardUsage is the usage of one shard at one instant. It is valid during the call that receives it.
type ShardUsage struct {
	ShardStatus
	// Map is no newer than the map of any decision that Table lacks. So no pointer
	// is added later into a volume that Map has condemned and Table has no row of (R19, R22).
	Map   *clustermap.Map
	Table *usage.Table
	// CountedVersion is below the Retention.GroupsChangedAt of the buckets whose counts await a recount.
	CountedVersion clustermap.Version
}

// ReadBucketUsage passes read the usage of each shard whose counts are known, with no covered slot.
func (s *Server) ReadBucketUsage(read func(*ShardUsage)) {
	if active := s.owner.Load(); active != nil {
		active.readUsage((*usage.Table).PruneSlots, read)
	}
}

// ReadVolumeUsage passes read the usage of each shard whose counts are known, with a row
// for each volume that it may point into. It returns nil once that is confirmed under R5.
func (s *Server) ReadVolumeUsage(read func(*ShardUsage)) error {
	active := s.owner.Load()
	if active == nil {
		return errNotServing
	}
	return active.log.WaitForCommit(active.readUsage((*usage.Table).PruneRows, read))
}

// readUsage returns the batch of the last decision that read has seen.
func (o *owner) readUsage(prune func(*usage.Table, *clustermap.Map), read func(*ShardUsage)) (sequence uint64) {
	for _, target := range o.listServingShards() {
		sequence = max(sequence, target.readUsage(func(shard *ShardUsage) {
			prune(shard.Table, shard.Map)
			read(shard)
		}))
	}
	return sequence
}

// readUsage calls read if the shard is served and its counts are known. It returns the batch of the last decision that read has seen, or 0.
func (s *shard) readUsage(read func(*ShardUsage)) (sequence uint64) {
	l := s.usage
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if view, err := s.takeCountedView(); err == nil {
		view.snapshot.Close()
		if l.countedVersion != 0 {
			read(&ShardUsage{view.status, view.clusterMap, &l.total, l.countedVersion})
			return view.sequence
		}
	}
	return 0
}

// isCounted reports whether the shard's counts are known. They then stay so.
func (l *usageTracker) isCounted() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.countedVersion != 0
}

// CountShard makes the shard's counts known. It loads them after a handoff, and scans the whole shard
// if no base is stored, as in format 1. Calls for one shard must not overlap.
func (s *Server) CountShard(id clustermap.ShardID, pause PauseFunc) error {
	target, err := s.findServingShard(id)
	if err != nil {
		return err
	}
	l := target.usage
	l.mutex.Lock()
	isLoaded := l.isLoaded
	l.mutex.Unlock()
	if !isLoaded {
		if err := target.loadUsage(); err != nil {
			return err
		}
	}
	if l.isCounted() {
		return nil
	}
	return target.recountStaleBuckets(pause)
}

// RecountShard makes the shard's counts current. It scans a bucket whose groups have changed, and a group whose rows count much expired data.
// It does nothing until the counts are known, so its scans never overlap that of CountShard. Calls for one shard must not overlap.
func (s *Server) RecountShard(id clustermap.ShardID, pause PauseFunc) error {
	target, err := s.findServingShard(id)
	if err != nil || !target.usage.isCounted() {
		return err
	}
	if err := target.recountStaleBuckets(pause); err != nil {
		return err
	}
	return target.correctLiveBytes(pause)
}

// listStaleBuckets returns, in ascending order, the buckets whose groups have changed after countedVersion.
func listStaleBuckets(current *clustermap.Map, countedVersion clustermap.Version) (stale []clustermap.BucketID) {
	for position := range current.Buckets {
		if bucket := &current.Buckets[position]; bucket.Retention.GroupsChangedAt > countedVersion {
			stale = append(stale, bucket.ID)
		}
	}
	return stale
}

func (s *shard) recountStaleBuckets(pause PauseFunc) error {
	l := s.usage
	l.mutex.Lock()
	countedVersion := l.countedVersion
	if countedVersion != 0 && len(listStaleBuckets(s.owner.Watcher.GetMap(), countedVersion)) == 0 {
		l.mutex.Unlock()
		return nil
	}
	view, err := s.takeCountedView()
	if err != nil {
		l.mutex.Unlock()
		return err
	}
	l.sinceSnapshot = &usage.Table{}
	l.mutex.Unlock()
	defer view.snapshot.Close()

	ranges, isKept := []keyRange{{[]byte{rangeObject}, []byte{rangeUpload + 1}}}, func(usage.Key) bool { return false }
	if countedVersion != 0 {
		stale := listStaleBuckets(view.clusterMap, countedVersion)
		ranges, isKept = nil, func(key usage.Key) bool { return key.IsUpload || !slices.Contains(stale, key.Bucket) }
		for _, bucket := range stale {
			ranges = append(ranges, getObjectRange(bucket, ""))
		}
	}
	counted, err := countRanges(view, ranges, pause)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	later := l.sinceSnapshot
	if l.sinceSnapshot = nil; err != nil {
		return err
	}
	later.RemoveGroups(isKept)
	l.total.RemoveGroups(func(key usage.Key) bool { return !isKept(key) })
	l.total.AddTable(counted)
	l.total.AddTable(later)
	l.countedVersion, l.needsBase = view.clusterMap.Version, true
	return nil
}

func countRanges(view shardView, ranges []keyRange, pause PauseFunc) (*usage.Table, error) {
	var counted, batch usage.Table
	var footprint usage.Footprint
	entryCount := 0
	err := scanRanges(view.snapshot, ranges, pause, func(indexKey, value []byte) error {
		if err := readFootprint(&footprint, indexKey, value); err != nil {
			return err
		}
		batch.AddFootprint(view.clusterMap, getCountedKey(indexKey), &footprint, 1)
		if entryCount++; entryCount%recountBatchSize == 0 {
			counted.AddTable(&batch)
			batch.Reset()
		}
		return nil
	})
	counted.AddTable(&batch)
	return &counted, err
}
