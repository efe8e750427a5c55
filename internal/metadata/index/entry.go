package index

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"tenure/internal/cluster/clustermap"
)

// Kind is the type of a mutation.
type Kind uint8

// The mutation kinds. Their values are part of the stored format.
const (
	// KindSet stores a value.
	KindSet Kind = iota
	// KindSetExpiring stores a value that Flush dates, and that Merge deletes once it is old.
	KindSetExpiring
	// KindDelete stores a tombstone.
	KindDelete
	// kindAbsent is the result of a lookup in a memtable or run that lacks the key. It is never stored in a run.
	kindAbsent
)

// entry is one version of a key.
type entry struct {
	key   []byte
	value []byte
	kind  Kind
	// date is the time of the flush. It is set only in a run, for a KindSetExpiring entry or one with a write time.
	date clustermap.ClusterTime
}

// hashKey returns the hash that memtables, filters and the cache use. It is part of the stored format.
func hashKey(key []byte) uint64 { return xxh3.Hash(key) }

// A record is the in-memory encoding of an undated entry: kind (1 byte), key
// length and value length (4 bytes each), key, value.
const recordHeaderBytes = 9

func getRecordSize(key, value []byte) int { return recordHeaderBytes + len(key) + len(value) }

func appendRecord(destination, key, value []byte, kind Kind) []byte {
	destination = append(destination, byte(kind))
	destination = binary.LittleEndian.AppendUint32(destination, uint32(len(key)))
	destination = binary.LittleEndian.AppendUint32(destination, uint32(len(value)))
	return append(append(destination, key...), value...)
}

func getRecordKey(record []byte) []byte {
	end := recordHeaderBytes + binary.LittleEndian.Uint32(record[1:])
	return record[recordHeaderBytes:end:end]
}

func getRecordValue(record []byte) ([]byte, Kind) {
	start := recordHeaderBytes + binary.LittleEndian.Uint32(record[1:])
	end := start + binary.LittleEndian.Uint32(record[5:])
	return record[start:end:end], Kind(record[0])
}
