package metadata

import (
	"fmt"
	"log/slog"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/metadata/usage"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

// ImportedEntry is an index entry of another cluster.
type ImportedEntry struct {
	Key  []byte
	Kind index.Kind
	// Date is no earlier than the decision that wrote the entry.
	Date clustermap.ClusterTime
	// Stored is the decoded object, part or upload, and nil for any other entry. The importer replaces its pieces.
	Stored *metadatarpc.Entry
	value  []byte
}

// DecodeImportedEntry returns an entry that refers to key and value.
func DecodeImportedEntry(key, value []byte, kind index.Kind, date clustermap.ClusterTime) (ImportedEntry, error) {
	imported := ImportedEntry{Key: key, Kind: kind, Date: date, value: value}
	if len(key) == 0 || key[0] == rangeUsage || kind >= index.KindDelete {
		return imported, fmt.Errorf("import key=%q of kind=%d: %w", key, kind, errMalformedKey)
	}
	if !isCountedKey(key) {
		return imported, nil
	}
	stored, err := decodeEntry(key, value)
	imported.Stored = &stored
	return imported, err
}

// IsCovered reports whether e is an object that current makes absent, and that is only an outcome (R21).
func (e *ImportedEntry) IsCovered(current *clustermap.Map) bool {
	return isObjectKey(e.Key) && isCovered(current, e.Stored.Bucket, e.Stored.Key, &e.Stored.Object)
}

// ShardBuilder writes the index and the usage table of a shard that has never had an owner. It is not safe for concurrent use.
type ShardBuilder struct {
	current  *clustermap.Map
	index    *index.Index
	importer *index.Importer
	// batch is added to total after recountBatchSize entries.
	total, batch usage.Table
	countedCount int
	footprint    usage.Footprint
	encoded      []byte
}

// NewShardBuilder returns a builder for a shard that awaits its restore in current. Every later owner has a higher epoch
// than the builder's values, so it deletes those of a builder that failed (R14).
func NewShardBuilder(runtime sched.Runtime, store backend.Backend, current *clustermap.Map, id clustermap.ShardID) (*ShardBuilder, error) {
	options := index.GetDefaultOptions()
	options.ReadWriteTime, options.DirectoryKeyPrefix, options.CacheBytes = readWriteTime, []byte{rangeObject}, 0
	opened, err := index.NewStore(runtime, store, options, slog.New(slog.DiscardHandler)).Open(id, current.Version, "")
	if err != nil {
		return nil, err
	}
	return &ShardBuilder{current: current, index: opened, importer: opened.NewImporter()}, nil
}

// AddEntry appends entry, whose key is greater than every earlier one.
func (b *ShardBuilder) AddEntry(entry *ImportedEntry) (err error) {
	if entry.Stored == nil {
		return b.importer.AddEntry(entry.Key, entry.value, entry.Kind, entry.Date)
	}
	if isObjectKey(entry.Key) {
		b.encoded = entry.Stored.Object.AppendStored(b.encoded[:0], b.current.ClusterVersion >= object.CompactVersion)
	} else if b.encoded, err = entry.Stored.MarshalMsg(b.encoded[:0]); err != nil {
		return fmt.Errorf("encode index entry %q: %w", entry.Key, err)
	}
	if err := readFootprint(&b.footprint, entry.Key, b.encoded); err != nil {
		return err
	}
	b.batch.AddFootprint(b.current, getCountedKey(entry.Key), &b.footprint, 1)
	if b.countedCount++; b.countedCount%recountBatchSize == 0 {
		b.total.AddTable(&b.batch)
		b.batch.Reset()
	}
	return b.importer.AddEntry(entry.Key, b.encoded, entry.Kind, entry.Date)
}

// Finish returns the manifest of the index. With its usage table, the shard's first owner needs no scan before it enforces quotas or collects (R22).
func (b *ShardBuilder) Finish() (manifest string, err error) {
	if err := b.importer.Finish(); err != nil {
		return "", err
	}
	b.total.AddTable(&b.batch)
	b.total.PruneSlots(b.current)
	(&usageTracker{epoch: b.current.Version}).storeTable(b.index, &b.total, b.current.Version)
	b.index.Freeze()
	if err := b.index.Flush(b.current.ClusterTime, nil); err != nil {
		return "", err
	}
	return b.index.WriteManifest()
}
