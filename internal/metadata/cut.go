package metadata

import (
	"errors"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/usage"
)

// ErrHoldEnded means that an owner has answered again before all others had taken their parts of a cut.
var ErrHoldEnded = errors.New("the hold of the cut has timed out")

// Cut is one owner's part of a cut across all shards (R48). The caller must Close it.
type Cut struct {
	Shards []CutShard
	// MapVersion is at least that of each shard's Map.
	MapVersion clustermap.Version

	owner    *owner
	hold     *commitlog.Hold
	sequence uint64
}

// CutShard is the state of one shard in a Cut.
type CutShard struct {
	ID       clustermap.ShardID
	Snapshot *index.Snapshot
	// Map is that of the shard's latest decision in Snapshot, or a later one.
	Map *clustermap.Map
	// ExpireBefore is the date below which no retry needs an outcome (R16).
	ExpireBefore clustermap.ClusterTime

	index *index.Index
}

// StartCut takes a snapshot of each shard that is being served. No later decision is answered until Release, or for holdTimeout.
func (s *Server) StartCut(holdTimeout time.Duration) (*Cut, error) {
	active := s.owner.Load()
	if active == nil {
		return nil, errNotServing
	}
	cut := &Cut{owner: active, hold: active.log.StartHold(holdTimeout)}
	for _, target := range active.listServingShards() {
		if view, err := target.takeView(); err == nil {
			cut.Shards = append(cut.Shards, CutShard{target.id, view.snapshot, view.clusterMap, active.getExpireBefore(view.clusterMap), target.index})
			cut.sequence, cut.MapVersion = max(cut.sequence, view.sequence), view.clusterMap.Version
		}
	}
	return cut, nil
}

// IsBackendSpaceLow reports whether the backend has only its reserve left, so that no Cut should keep replaced runs.
func (s *Server) IsBackendSpaceLow() bool {
	return s.options.Index.IsSpaceLow != nil && s.options.Index.IsSpaceLow()
}

// Release ends the hold. It returns nil if that has lasted until the call, and once the snapshots are confirmed under R5.
func (c *Cut) Release() error {
	if !c.hold.End() {
		return ErrHoldEnded
	}
	return c.owner.log.WaitForCommit(c.sequence)
}

// Close ends the hold, and frees the snapshots.
func (c *Cut) Close() {
	c.hold.End()
	for _, held := range c.Shards {
		held.Snapshot.Close()
	}
}

// ListVolumes returns the volumes that the owner's entries of the selected buckets point into now, as far as its counts are known (R22).
func (c *Cut) ListVolumes(isSelected func(clustermap.BucketID) bool) map[clustermap.VolumeID]bool {
	volumes := map[clustermap.VolumeID]bool{}
	c.owner.readUsage((*usage.Table).PruneRows, func(counted *ShardUsage) {
		for _, group := range counted.Table.Groups {
			if isSelected(group.Key.Bucket) {
				for _, row := range group.Volumes {
					volumes[row.ID] = true
				}
			}
		}
	})
	return volumes
}

// TrimJournal states that the archive has the shard's flushes through position.
func (s *CutShard) TrimJournal(position index.FlushPosition) { s.index.TrimJournal(position) }

// EntryScope says to which buckets an index key may belong.
type EntryScope struct {
	// Bucket is that of an object or an upload. The key of a part does not show it.
	Bucket clustermap.BucketID
	// IsCounted is set for an object, a part or an upload, and IsDerived for a usage table, which a scan can rebuild.
	IsCounted, IsDerived bool
	// RangeLength is the length of the prefix that the key shares with those of the same scope.
	RangeLength int
}

// GetEntryScope describes indexKey.
func GetEntryScope(indexKey []byte) EntryScope {
	scope := EntryScope{IsCounted: isCountedKey(indexKey), IsDerived: indexKey[0] == rangeUsage, RangeLength: 1}
	if scope.IsCounted && indexKey[0] != rangePart {
		scope.Bucket, _ = splitObjectKey(indexKey)
		scope.RangeLength = bucketPrefixBytes
	}
	return scope
}

// ReadEntryFootprint sets footprint from an object, a part or an upload, and reports whether current covers that (R20).
func ReadEntryFootprint(footprint *usage.Footprint, current *clustermap.Map, indexKey, value []byte) (isCovered bool, err error) {
	if err := readFootprint(footprint, indexKey, value); err != nil {
		return false, err
	}
	cutoff, _ := findCutoff(current, indexKey)
	return footprint.WrittenAt < cutoff, nil
}
