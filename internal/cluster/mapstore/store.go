// Package mapstore stores cluster maps in the backend: it elects their writer
// (R12), commits and publishes them, and follows the published ones (R13).
//
// A proposal and a published map hold the same record: the deltas that lead to
// the map from its base, an earlier map whose publication has succeeded.
// Snapshots only shorten the chain of records that a reader follows.
package mapstore

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/sched"
)

const (
	// Version 2 added fields, which a reader of version 1 would skip, such as the expiry of an access key.
	oldestFormatVersion = 1
	formatVersion       = 2
	ballotPrefix        = "ballot/"
	proposalPrefix      = "proposal/"
	mapPrefix           = "map/"
	snapshotPrefix      = "snapshot/"
	// snapshotInterval is the number of versions between snapshots.
	snapshotInterval = 128
	loadAttemptCount = 3
	// readConcurrency is the number of records that are read at once. On a saturated backend each round trip takes over 100 ms.
	readConcurrency = 32
)

// ErrNoMap reports that no map has been published yet.
var ErrNoMap = errors.New("no cluster map has been published yet")

func getPartition() backend.Partition {
	return backend.Partition{Class: backend.ClassControl, Name: "cluster"}
}

func formatVersionKey(prefix string, version clustermap.Version) string {
	return prefix + backend.EncodeDescending(uint64(version))
}

// listFirstKey returns the first key under prefix without the prefix, or "" if there is none.
func listFirstKey(store backend.Backend, prefix string) (string, error) {
	keys, err := store.List(getPartition(), prefix, "", 1)
	if err != nil {
		return "", fmt.Errorf("list prefix=%q: %w", prefix, err)
	}
	if len(keys) == 0 {
		return "", nil
	}
	return strings.TrimPrefix(keys[0], prefix), nil
}

// listHighestVersion returns the highest version under prefix, or 0 if there is none.
func listHighestVersion(store backend.Backend, prefix string) (clustermap.Version, error) {
	encoded, err := listFirstKey(store, prefix)
	if encoded == "" {
		return 0, err
	}
	return parseVersion(encoded)
}

func parseVersion(encoded string) (clustermap.Version, error) {
	version, err := backend.DecodeDescending(encoded)
	return clustermap.Version(version), err
}

func encodeValue(value msgp.Marshaler) ([]byte, error) {
	payload, err := value.MarshalMsg(nil)
	if err != nil {
		return nil, fmt.Errorf("encode %T: %w", value, err)
	}
	return envelope.Wrap(formatVersion, payload), nil
}

func decodeValue(encoded []byte, value msgp.Unmarshaler) error {
	payload, err := envelope.Unwrap(formatVersion, encoded)
	if errors.Is(err, envelope.ErrUnsupportedVersion) && encoded[0] == oldestFormatVersion {
		payload, err = envelope.Unwrap(oldestFormatVersion, encoded)
	}
	if err != nil {
		return err
	}
	// Skipping proves that every declared array length is backed by input, before any is allocated.
	if _, err := msgp.Skip(payload); err != nil {
		return err
	}
	_, err = value.UnmarshalMsg(payload)
	return err
}

func readValue(store backend.Backend, key string, value msgp.Unmarshaler) error {
	encoded, err := readEncodedValue(store, key)
	if err != nil {
		return err
	}
	if err := decodeValue(encoded, value); err != nil {
		return fmt.Errorf("decode key=%q: %w", key, err)
	}
	return nil
}

func readRecord(store backend.Backend, key string) (clustermap.Deltas, error) {
	var record clustermap.Deltas
	if err := readValue(store, key, &record); err != nil {
		return nil, err
	}
	if len(record) == 0 || record[0].GetBaseVersion() >= record[0].Version || !strings.HasSuffix(key, backend.EncodeDescending(uint64(record[len(record)-1].Version))) {
		return nil, fmt.Errorf("the %d deltas in key=%q do not end at its version", len(record), key)
	}
	return record, nil
}

// findPresentKey calls read with the keys under prefix that are greater than after, in ascending order, until one
// is not absent. It returns that key, or "" if there is none. A list can return a key whose put is in progress or
// has failed, which a get of other replicas then misses. Such a key may be skipped, unless it was deleted.
func findPresentKey(store backend.Backend, prefix, after string, read func(key string) error) (string, error) {
	for {
		keys, err := store.List(getPartition(), prefix, after, 1)
		if err != nil {
			return "", fmt.Errorf("list prefix=%q: %w", prefix, err)
		} else if len(keys) == 0 {
			return "", nil
		}
		if err := read(keys[0]); !errors.Is(err, backend.ErrMissing) {
			return keys[0], err
		}
		after = keys[0]
	}
}

// resolveRecord returns the map that record leads to, and the deltas that it has read. known is a published map
// (or the map at version 0) whose version is not above the record's.
func resolveRecord(runtime sched.Runtime, store backend.Backend, known *clustermap.Map, record clustermap.Deltas) (*clustermap.Map, clustermap.Deltas, error) {
	target := record[len(record)-1].Version
	// Records are collected only up to an older snapshot than the newest, so a short chain is intact.
	if target-known.Version > snapshotInterval {
		_, err := findPresentKey(store, snapshotPrefix, formatVersionKey(snapshotPrefix, target+1), func(key string) error {
			if key >= formatVersionKey(snapshotPrefix, known.Version) { // It is not newer than known.
				return nil
			}
			snapshot := new(clustermap.Map)
			if err := readValue(store, key, snapshot); err != nil {
				return err
			}
			err := snapshot.CheckIncludes(known.GetPosition())
			known = snapshot
			return err
		})
		if err != nil {
			return nil, nil, err
		}
	}
	records := []clustermap.Deltas{record}
	for base := record[0].GetBaseVersion(); base > known.Version; {
		// The versions below base are read at once, although the chain skips those that were never published.
		highest, count := base, min(int(base-known.Version), readConcurrency)
		parents, errs := make([]clustermap.Deltas, count), make([]error, count)
		_ = sched.RunParallel(runtime, count, count, func(index int) error {
			parents[index], errs[index] = readRecord(store, formatVersionKey(mapPrefix, highest-clustermap.Version(index)))
			return nil
		})
		for index := 0; index < count; index = int(highest - base) {
			if errs[index] != nil {
				return nil, nil, errs[index]
			}
			records, base = append(records, parents[index]), parents[index][0].GetBaseVersion()
		}
	}
	slices.Reverse(records)
	deltas := slices.Concat(records...)
	resolved, err := known.ApplyDeltas(deltas)
	return resolved, deltas, err
}

// LoadMap returns a map at least as new as every map that was published before the call, reading only what known lacks.
// known may be nil. It returns ErrNoMap if there is none, and clustermap.ErrOtherHistory if the backend has a map that contradicts known (R32).
func LoadMap(runtime sched.Runtime, store backend.Backend, known *clustermap.Map) (*clustermap.Map, error) {
	loaded, _, err := loadMapWithDeltas(runtime, store, known)
	return loaded, err
}

// loadMapWithDeltas is LoadMap, and also returns the deltas that it has read, which end at loaded.
func loadMapWithDeltas(runtime sched.Runtime, store backend.Backend, known *clustermap.Map) (loaded *clustermap.Map, deltas clustermap.Deltas, err error) {
	if known == nil {
		known = new(clustermap.Map)
	}
	// Compact can delete what a slow reader needs. The next attempt starts from the snapshot that replaced it.
	for range loadAttemptCount {
		if loaded, deltas, err = loadNewestMap(runtime, store, known); !errors.Is(err, backend.ErrMissing) {
			break
		}
	}
	return loaded, deltas, err
}

func loadNewestMap(runtime sched.Runtime, store backend.Backend, known *clustermap.Map) (*clustermap.Map, clustermap.Deltas, error) {
	record, err := readNewestRecord(store, known.Version)
	switch {
	case err != nil:
		return nil, nil, err
	case record != nil && record[len(record)-1].Version > known.Version:
		return resolveRecord(runtime, store, known, record)
	case record != nil:
		// A lower version proves nothing, since the put of known may be in progress. Another term at that version does.
		if err := known.CheckIncludes(record[len(record)-1].GetPosition()); err != nil {
			return nil, nil, err
		}
	case known.Version == 0:
		return nil, nil, ErrNoMap
	}
	return known, nil, nil
}

// readNewestRecord returns the record of the newest published map, or nil if there is none or it has knownVersion.
func readNewestRecord(store backend.Backend, knownVersion clustermap.Version) (record clustermap.Deltas, err error) {
	isSkipping, version := false, clustermap.Version(0)
	key, err := findPresentKey(store, mapPrefix, "", func(key string) (err error) {
		if version, err = parseVersion(strings.TrimPrefix(key, mapPrefix)); err != nil || version == knownVersion {
			return err
		}
		record, err = readRecord(store, key)
		isSkipping = isSkipping || err != nil
		return err
	})
	if err != nil || !isSkipping {
		return record, err
	}
	if key == "" {
		version = 0
	}
	// The skipped maps were unpublished when they were read, unless Compact had deleted them. That needs a much higher version.
	highest, err := listHighestVersion(store, mapPrefix)
	if err == nil && highest > version+retainedVersionCount {
		err = fmt.Errorf("the maps after version=%d were collected during the read: %w", version, backend.ErrMissing)
	}
	return record, err
}
