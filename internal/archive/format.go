// Package archive defines the format of a backup, and reads and writes its files. docs/formats/archive.md describes them.
//
// An archive is logical: it has each shard's index entries in sorted runs, and their bodies in packs. It knows no log, volume or server.
// Every file is written once. The package starts no goroutine, and blocks only in calls of a store.Store.
package archive

import (
	"time"

	"tenure/internal/cluster/clustermap"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple Entry Span FileID FileUse
//msgp:replace clustermap.BucketID with:uint32
//msgp:replace clustermap.CreationID with:uint64
//msgp:replace clustermap.Version with:uint64
//msgp:replace clustermap.ClusterTime with:int64
//msgp:limit arrays:1048576

// msgp applies the limit on arrays to byte slices too, so each of those has its own.

// formatVersion is the envelope version of the header and of restore points.
const formatVersion = 1

// Header identifies an archive. It never changes.
type Header struct {
	// ID is random.
	ID uint64
	// ClusterID is cluster.id of the only cluster that writes to the archive.
	ClusterID string
	// CreationID tells that cluster from a later one with the same configuration, whose rounds start again.
	CreationID clustermap.CreationID
	// SecretCheck is the result of ComputeSecretCheck for cluster.secret.
	SecretCheck []byte
}

// Point is the state of the archive after one round of shipping. It is a restore point if IsConsistent is set.
type Point struct {
	// Round is the version of the map with which the round began. It increases, and has gaps.
	Round clustermap.Version
	// Time is the time of the cut, in Unix milliseconds.
	Time int64
	// IsConsistent is set if every shard is at the cut, and has its bodies.
	IsConsistent bool
	// FollowsGap is set if the previous restore point is older by more than BackupSettings.GetMaxAge.
	FollowsGap bool
	// Map is the map of the cut, without servers, volumes, the assignments of shards and the settings of the backup.
	Map clustermap.Map
	// Buckets lists, in ascending order, the buckets of Map that the point includes. Runs may hold entries of others, which are not part of it.
	// From cluster version 13, it also has recently deleted ones, whose objects are only outcomes (R21).
	Buckets []clustermap.BucketID
	// Shards is indexed by ShardID.
	Shards []Shard
	// AddedBytes is the size of the files that were stored for this point.
	AddedBytes int64
	// ScanBefore is the lowest Shard.MapVersion from which changes alone can bring a shard up to date.
	ScanBefore clustermap.Version
	// Policy is that of the backup at the cut.
	Policy *Policy `msg:",omitempty" since:"13"`
}

// Policy has the fields of clustermap.BackupSettings that stay with an archive while its cluster uses another one.
type Policy struct {
	Buckets        []string
	Interval, Keep time.Duration
}

// GetPolicy returns the policy of settings.
func GetPolicy(settings *clustermap.BackupSettings) *Policy {
	return &Policy{Buckets: settings.Buckets, Interval: settings.Interval, Keep: settings.Keep}
}

// Shard is the archived state of one shard.
type Shard struct {
	// Runs is ordered newest first. The entry of a key in a newer run replaces those in older ones.
	Runs []Run
	// MapVersion is that of the cut at which the shard was last shipped, or 0 if it never was or lacks a body that was unreadable.
	MapVersion clustermap.Version
	// Epoch and FlushSequence identify the shard's latest flush before that cut.
	Epoch         clustermap.Version
	FlushSequence uint32
	// MergedAt is the time of the last round that has replaced all runs.
	MergedAt clustermap.ClusterTime
}

// Run is a B-tree of entries.
type Run struct {
	// Root holds a block, and Files a fileList.
	Root, Files Span
	EntryCount  int64
	// BlockBytes is the size of the run's blocks, and BodyBytes that of its entries' bodies.
	BlockBytes, BodyBytes int64
}

// Kind is the type of an Entry. Its values are those of index.Kind.
type Kind uint8

// The kinds.
const (
	KindSet Kind = iota
	KindSetExpiring
	KindDelete
)

// Entry is one entry of a shard's index, whose keys and values docs/formats/log.md describes. The archive has no usage tables.
type Entry struct {
	Key  []byte `msg:",limit=16777216"`
	Kind Kind
	// Value is as in the index. Its pieces name volumes of the archived cluster, and Body replaces them.
	Value []byte `msg:",limit=16777216"`
	// Date is no earlier than the decision that wrote the entry.
	Date clustermap.ClusterTime
	// Bucket is that of an object, a part or an upload, and otherwise clustermap.NoBucket.
	Bucket clustermap.BucketID
	// Body has the bytes of an object or a part, in order. A covered object is only an outcome (R21), and may lack them.
	Body []Span
	// IsLost is set, and Body is empty, if the cluster had lost some of those bytes (R2).
	IsLost bool
}

// Span locates Length bytes at Offset of File. Their checksum follows them.
type Span struct {
	File           FileID
	Offset, Length int64
}

// FileKind separates data by its lifetime.
type FileKind uint8

// The file kinds.
const (
	FilePack     FileKind = iota // Bodies.
	FileRuns                     // Blocks and file lists.
	FileHead                     // One Point, which the cluster may not have committed.
	FileClaim                    // Empty. Round is that of the restore point to continue, and Nonce that of the head. Since version 13.
	FileConflict                 // Empty. Round is that of the last restore point that two writers share. Since version 13.
)

// FileID names a file. Round is that of the Point for which it was written, and Nonce is random.
type FileID struct {
	Kind  FileKind
	Round clustermap.Version
	Nonce uint64
}

// FileUse is the part of a file that one run refers to.
type FileUse struct {
	File FileID
	// End is the least size that File must have, and LiveBytes the total Length of the spans.
	End, LiveBytes int64
	// WrittenBytes is the highest LiveBytes that File has had in this run, or in one that it replaces. Only the release of cluster version 11 reads it.
	WrittenBytes int64
	// SpanCount is the number of the spans, or 0 if it is unknown.
	SpanCount int64 `since:"13"`
}

// fileList is a part of the list of the files that a run's blocks or bodies are in.
type fileList struct {
	Files []FileUse
	// Next holds the next part, unless it is nil.
	Next *Span
}

// block is a node of a run. Above Level 0, each entry has the first key of a block of the next lower level, and its span as Body.
type block struct {
	Level   uint8
	Entries []Entry
}
