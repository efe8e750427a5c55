package collector

import (
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/metadata/usage"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple reportedShard volumeUsage bucketShare groupReference hitMark
//msgp:replace clustermap.VolumeID with:uint32
//msgp:replace clustermap.ShardID with:uint16
//msgp:replace clustermap.Version with:uint64
//msgp:replace clustermap.ClusterTime with:int64
//msgp:replace clustermap.BucketID with:uint32
//msgp:limit arrays:4194304

// The methods that the planners answer.
var (
	reportUsage   = rpc.NewMethod[usageReport, usageReply]("collector.report_usage", rpc.LaneBackground)
	reportUploads = rpc.NewMethod[uploadReport, rpc.Empty]("collector.report_uploads", rpc.LaneInteractive)
	reportBuckets = rpc.NewMethod[bucketReport, rpc.Empty]("collector.report_buckets", rpc.LaneInteractive)
	reportSizes   = rpc.NewMethod[sizeReport, bucketReply]("collector.report_sizes", rpc.LaneInteractive)
	getUsage      = rpc.NewMethod[rpc.Empty, Usage]("collector.get_usage", rpc.LaneInteractive)
)

// deleteLost is answered by the owner of the entry.
var deleteLost = rpc.NewMethod[lostRequest, lostReply]("collector.delete_lost", rpc.LaneInteractive)

// lostRequest names a version, and one of its pieces that is lost.
type lostRequest struct {
	Entry metadatarpc.Entry
	Piece object.Piece
}

// lostReply answers a lostRequest.
type lostReply struct {
	IsDeleted bool
}

// usageReport is the sum of the volume rows of one metadata server's shards.
type usageReport struct {
	Shards []reportedShard
	// CountedAt is a cluster time at or after which each shard had the reported contents.
	CountedAt clustermap.ClusterTime
	// ClearedVolumes lists the condemned volumes of which none of the shards has a row (R22). It depends on no earlier report, and is sorted.
	ClearedVolumes []clustermap.VolumeID
	// ID is random and not 0. If BaseID is 0, Volumes has every volume of which a shard has a row. Otherwise Volumes and RemovedVolumes
	// are the changes since the report with that ID. Both are sorted by ID, and only steer.
	ID, BaseID     uint64
	Volumes        []volumeUsage
	RemovedVolumes []clustermap.VolumeID
	// PlannedAt repeats the latest usageReply, which may be from an earlier controller.
	PlannedAt clustermap.ClusterTime
}

// usageReply answers a usageReport.
type usageReply struct {
	// LacksBase is set if the planner does not have the report BaseID, and has therefore ignored the counts.
	LacksBase bool
	// IsUrgent is set while space is so short that relocation must not yield to clients.
	IsUrgent bool
	// MixedVolumes lists, in ascending order, the volumes out of which the misplaced pointers are to be relocated.
	MixedVolumes []clustermap.VolumeID
	// PlannedAt is the time of the counts from which volumes were last selected for collection.
	PlannedAt clustermap.ClusterTime
}

// reportedShard identifies one state of a shard.
type reportedShard struct {
	ID    clustermap.ShardID
	Epoch clustermap.Version
	// MapVersion is no higher than that of any decision after that state.
	MapVersion clustermap.Version
}

// volumeUsage has a positive count of the bytes that pointers refer to in one volume.
type volumeUsage struct {
	ID        clustermap.VolumeID
	LiveBytes int64
	// ScanEntryCount is the number of entries in the groups that point into the volume, which a scan would read.
	ScanEntryCount int64
	// Lifetime is the longest age at which one of those groups is cut off now, or 0 if none is.
	Lifetime clustermap.ClusterTime
	// MisplacedBytes is the part of LiveBytes whose buckets have another copy count than the volume's class.
	MisplacedBytes int64
	// NeedsThreeCopies is set if a bucket with three copies has a row, whatever its count. Unlike the other fields, it is part of a proof (R39).
	NeedsThreeCopies bool
	// HasCachedObjects is set if a cache has a row, whatever its count.
	HasCachedObjects bool `since:"13"`
}

// bucketReport is the sum of the slots of one metadata server's shards.
type bucketReport struct {
	Server  string
	Shards  []reportedShard
	Buckets []*bucketShare // Sorted by ID.
	// ClearedGroups cover no entry in any of Shards.
	ClearedGroups []groupReference
}

// sizeReport has the bucket sizes of some of one metadata server's shards.
type sizeReport struct {
	Shards []reportedShard
	// ShardSizes has, for each index of Shards, the sizes in that shard, sorted by bucket.
	ShardSizes [][]usage.BucketSize
	// IsPartial is set if a bucket that ShardSizes lacks keeps its last reported size. Otherwise that size is 0.
	IsPartial bool
	// Server is the sender's node name.
	Server string
	// ReadAt is a lower bound on the receiver's Runtime.Now when the sender began to read the sizes, or 0 if the sender knows none.
	ReadAt time.Duration
}

// bucketShare is the part of a bucket in some shards.
type bucketShare struct {
	ID                                    clustermap.BucketID
	ObjectCount, ObjectBytes, UploadBytes int64
	// OldestWrite is usage.Undated if no object is in a group.
	OldestWrite clustermap.ClusterTime
	// Slots is set for a cache.
	Slots usage.Histogram
	// RefreshedBefore is the write time below which every marked object of a cache has been refreshed.
	RefreshedBefore clustermap.ClusterTime
	// UploadSlots has the unfinished uploads of a cache, by the time of their last write.
	UploadSlots usage.Histogram
	// UnconvertedBytes is that of BucketUsage, if the bucket has CopyCount copies.
	UnconvertedBytes int64
	CopyCount        int
}

// hitMark records that the version of Key that was written or refreshed at WrittenAt has been read.
type hitMark struct {
	WrittenAt clustermap.ClusterTime
	Key       string
}

// storedMarks is the content of a markFile.
type storedMarks struct {
	Marks []hitMark
}

// groupReference identifies a group at one value of its cutoff.
type groupReference struct {
	Bucket clustermap.BucketID
	Prefix string
	Cutoff clustermap.ClusterTime
}

// bucketReply answers a sizeReport.
type bucketReply struct {
	// Sizes may omit buckets without a quota if the report was partial.
	Sizes []usage.BucketSize
	// IsComplete is set if Sizes has a recent count of every shard. Otherwise Sizes continues the last such total, or is empty.
	IsComplete bool
	// RepliedAt is the sender's Runtime.Now. If IsComplete is set, Age is the time since the least recent report of a server in Sizes was read.
	RepliedAt, Age time.Duration
	// RemainingDeferral is how long a starting server of cluster version 12 defers quota refusals. It is set unless IsComplete is.
	RemainingDeferral time.Duration
}

// Usage describes every bucket, as of about a second ago.
type Usage struct {
	Buckets []BucketUsage // Sorted by ID.
	// IsComplete is clear while some shard is being moved or counted, and is missing from Buckets, or was last counted before a change of a copy count.
	IsComplete bool
}

// BucketUsage describes one bucket.
type BucketUsage struct {
	ID          clustermap.BucketID
	Name        string
	Limits      clustermap.BucketLimits
	ObjectCount int64
	ObjectBytes int64
	// UploadBytes is the size of the parts of unfinished uploads.
	UploadBytes int64
	// UnconvertedBytes is about how much of the objects and parts has another number of copies than Limits asks for.
	UnconvertedBytes int64
	// RetentionAge is the age of the oldest object that a rule or limit will remove, or 0.
	RetentionAge time.Duration
	// EvictedCount and EvictedBytes are those of clustermap.Retention.
	EvictedCount, EvictedBytes int64
}

// uploadReport lists the volumes that hold parts of bodies that a gateway is still receiving.
type uploadReport struct {
	Volumes []clustermap.VolumeID
}
