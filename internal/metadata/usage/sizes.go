package usage

import (
	"cmp"
	"slices"

	"tenure/internal/cluster/clustermap"
)

// ListBucketSizes returns the size of each bucket that has a group, sorted by ID.
func (t *Table) ListBucketSizes(current *clustermap.Map) []BucketSize {
	sizes := make([]BucketSize, 0, len(t.Groups))
	for index := range t.Groups {
		group := &t.Groups[index]
		if len(sizes) == 0 || sizes[len(sizes)-1].Bucket != group.Key.Bucket {
			sizes = append(sizes, BucketSize{Bucket: group.Key.Bucket})
		}
		sizes[len(sizes)-1].ByteCount += group.getUncoveredBytes(current)
	}
	return sizes
}

// GetBucketSize returns the size of bucket id, and visits no group of another bucket.
func (t *Table) GetBucketSize(current *clustermap.Map, id clustermap.BucketID) BucketSize {
	size := BucketSize{Bucket: id}
	index, _ := slices.BinarySearchFunc(t.Groups, id, func(group Group, id clustermap.BucketID) int { return cmp.Compare(group.Key.Bucket, id) })
	for ; index < len(t.Groups) && t.Groups[index].Key.Bucket == id; index++ {
		size.ByteCount += t.Groups[index].getUncoveredBytes(current)
	}
	return size
}

// getUncoveredBytes returns the size of the slots that PruneSlots would keep, if the group's bucket exists.
func (g *Group) getUncoveredBytes(current *clustermap.Map) (byteCount int64) {
	var cutoff clustermap.ClusterTime
	if len(g.Slots) > 0 && g.Slots[0].Last != Undated {
		cutoff = g.Key.GetCutoff(current)
	}
	for _, slot := range g.Slots {
		if slot.Last >= cutoff {
			byteCount += slot.ByteCount
		}
	}
	return byteCount
}

// ReplaceSizes returns sizes with the value of each bucket in changed. Both are sorted by ID, and sizes is modified.
func ReplaceSizes(sizes, changed []BucketSize) []BucketSize {
	return AddItems(sizes, changed, getSizeBucket, func(_, replacement BucketSize) BucketSize { return replacement })
}

// FindSize returns the ByteCount of bucket id in sizes, which is sorted by ID, or 0.
func FindSize(sizes []BucketSize, id clustermap.BucketID) int64 {
	if index, found := findItem(sizes, id, getSizeBucket); found {
		return sizes[index].ByteCount
	}
	return 0
}

func getSizeBucket(size BucketSize) clustermap.BucketID { return size.Bucket }
