package collector

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
)

// A pointer is misplaced if its bucket has another copy count than its volume's class. A volume follows most of its live
// bytes, which costs at most one copy of it. The pointers of the minority are relocated. See journal/three-copies.md.

// conversionPlan is the part of a plan that corrects misplaced pointers.
type conversionPlan struct {
	promoted, demoting, demoted []clustermap.VolumeID
	// confirmedVersion is the lowest map version of any shard's counts.
	confirmedVersion clustermap.Version
	// open lists the volumes to seal first.
	open []clustermap.VolumeID
	// mixed lists the volumes out of which the misplaced pointers are to be relocated.
	mixed []clustermap.VolumeID
	// isBlocked is set for the volumes that only their collection converts:
	// most bytes need two copies, but a row of a bucket with three prevents the demotion (R39).
	isBlocked map[clustermap.VolumeID]bool
}

// planConversion relocates at most about limitBytes.
func planConversion(current *clustermap.Map, volumes []*clustermap.Volume, counts *volumeCounts, limitBytes int64) conversionPlan {
	result := conversionPlan{confirmedVersion: counts.mapVersion, isBlocked: map[clustermap.VolumeID]bool{}}
	if counts.mapVersion < current.GetCopiesChangedAt() {
		return result
	}
	for _, volume := range volumes {
		counted, hasThreeCopies := counts.volumes[volume.ID], volume.Class.GetCopyCount() == clustermap.MaxReplicaCount
		// Rows that count nothing need only a scan, for which neither a copy of the volume nor free space is warranted.
		isNominal := !hasThreeCopies && counted.MisplacedBytes < minRelocationCostBytes
		switch isMajority := 2*counted.MisplacedBytes > counted.LiveBytes && !isNominal; {
		case volume.State == clustermap.VolumeCondemned || counts.mapVersion < volume.ChangedAt:
		case volume.Demoting && !counted.NeedsThreeCopies:
			result.demoted = append(result.demoted, volume.ID)
		case volume.Demoting:
			result.promoted = append(result.promoted, volume.ID)
		case counted.MisplacedBytes == 0:
		case volume.State == clustermap.VolumeOpen:
			result.open = append(result.open, volume.ID)
		case hasThreeCopies && !counted.NeedsThreeCopies:
			result.demoting = append(result.demoting, volume.ID)
		case hasThreeCopies && isMajority:
			result.isBlocked[volume.ID] = true
		case isMajority:
			result.promoted = append(result.promoted, volume.ID)
		case limitBytes > 0 || isNominal:
			result.mixed, limitBytes = append(result.mixed, volume.ID), limitBytes-counted.MisplacedBytes
		}
	}
	return result
}

// changesMap reports whether applyConversion has anything to do.
func (p *conversionPlan) changesMap() bool {
	return len(p.promoted)+len(p.demoting)+len(p.demoted) > 0
}

func (p *conversionPlan) applyConversion(draft *clustermap.Draft) {
	draft.FinishDemotions(p.demoted, p.confirmedVersion)
	for _, id := range p.promoted {
		draft.PromoteVolume(id)
	}
	for _, id := range p.demoting {
		draft.StartDemotion(id)
	}
}

// isLastOfThreeReplicas reports whether id is the only open volume with three replicas. Without one, gateways would store two copies until the next is open.
func isLastOfThreeReplicas(current *clustermap.Map, id clustermap.VolumeID) bool {
	if volume := current.FindVolume(id); volume == nil || len(volume.Replicas) < clustermap.MaxReplicaCount {
		return false
	}
	for other := range current.Volumes.IterateVolumes(clustermap.VolumeOpen) {
		if other.ID != id && len(other.Replicas) == clustermap.MaxReplicaCount {
			return false
		}
	}
	return true
}

// convertVolumes relocates the misplaced pointers of the volumes that the planner has last named as mixed.
func (r *relocator) convertVolumes() {
	if mixed := r.mixedVolumes.Load(); mixed != nil {
		r.relocateFrom(slices.Clone(*mixed))
	}
}

// unconvertedCount is the live bytes of one shard's buckets in volumes that have another class or number of replicas than they need.
type unconvertedCount struct {
	epoch, mapVersion clustermap.Version
	countedAt         time.Duration
	byteCounts        map[clustermap.BucketID]int64
}

// countUnconverted reads every row, so it reuses the shard's previous count for an Options.Interval, unless that precedes copiesChangedAt.
func (r *reporter) countUnconverted(shard *metadata.ShardUsage, copiesChangedAt clustermap.Version) map[clustermap.BucketID]int64 {
	now := r.Endpoint.Runtime.Now()
	previous := r.unconverted[shard.ID]
	if previous.epoch == shard.Epoch && previous.mapVersion >= copiesChangedAt && now-previous.countedAt < r.options.Interval {
		return previous.byteCounts
	}
	byteCounts := map[clustermap.BucketID]int64{}
	for _, group := range shard.Table.Groups {
		copyCount, cutoff := shard.Map.GetCopyCount(group.Key.Bucket), group.Key.GetCutoff(shard.Map)
		for _, row := range group.Volumes {
			volume := shard.Map.FindVolume(row.ID)
			if row.Newest >= cutoff && volume != nil && !volume.Lost && (len(volume.Replicas) != copyCount || volume.GetAcceptedCopyCount() != copyCount) {
				byteCounts[group.Key.Bucket] += max(row.LiveBytes, metadata.CountMisplacedBytes(shard.Map, group.Key.Bucket, row))
			}
		}
	}
	r.unconverted[shard.ID] = unconvertedCount{shard.Epoch, shard.Map.Version, now, byteCounts}
	return byteCounts
}
