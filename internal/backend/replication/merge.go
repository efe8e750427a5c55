package replication

import (
	"errors"
	"fmt"
	"slices"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
)

// mergeGroup copies the peer's newer values, and sends it tombstones for the
// keys that were deleted here. Only the keys of differing buckets are listed.
// A corrupt value or a full disk fails the merge, but only after the last page.
func (p *peer) mergeGroup(replica *group) error {
	s := p.server
	if !replica.mergeLock.Acquire(1, s.options.FetchTimeout) {
		return fmt.Errorf("wait for the merge from the other peer: %w", rpc.ErrTimeout)
	}
	defer replica.mergeLock.Release(1)
	var deferredErr error
	request := &backendrpc.DiffRequest{Route: p.route, Group: uint16(replica.id), Buckets: replica.getBuckets()}
	for {
		page, err := callPeer(p, backendrpc.Diff, s.options.FetchTimeout, request)
		if err != nil {
			return err
		}
		missingKeys, tombstones := classifyEntries(replica, page.Entries)
		for chunk := range slices.Chunk(tombstones, backendrpc.MaxDeleteKeys) {
			if _, err := callPeer(p, backendrpc.Repair, s.options.FetchTimeout, &backendrpc.RepairRequest{Route: p.route, Tombstones: chunk}); err != nil {
				return err
			}
		}
		for len(missingKeys) > 0 {
			keyCount, err := p.fetchValues(replica, missingKeys)
			switch {
			case errors.Is(err, backendrpc.ErrCorrupt):
				deferredErr, keyCount = err, 1
			case errors.Is(err, backendrpc.ErrDiskFull):
				deferredErr, keyCount = err, len(missingKeys)
			case err != nil:
				return err
			}
			missingKeys = missingKeys[keyCount:]
		}
		if request.Start = page.NextStart; request.Start == "" {
			return deferredErr
		}
	}
}

// classifyEntries returns the keys for which the peer may have a greater value
// than replica, and the local tombstones that supersede the peer's values.
func classifyEntries(replica *group, peerEntries []backendrpc.Entry) (missingKeys []string, tombstones []backendrpc.Entry) {
	for _, entry := range peerEntries {
		local := replica.getState(entry.Key)
		switch order := backendrpc.ComparePrecedence(entry.Stamp, local.stamp); {
		case order > 0, order == 0 && (entry.Stamp != local.stamp || local.isCorrupt):
			missingKeys = append(missingKeys, entry.Key)
		case order < 0 && local.stamp.Deleted:
			tombstones = append(tombstones, backendrpc.Entry{Key: entry.Key, Stamp: local.stamp})
		}
	}
	return missingKeys, tombstones
}

// fetchValues stores the peer's records for a non-empty prefix of keys, and returns its length.
func (p *peer) fetchValues(replica *group, keys []string) (int, error) {
	s := p.server
	if err := s.store.CheckSpace(replica.id.GetClass()); err != nil {
		return 0, err
	}
	reply, err := callPeer(p, backendrpc.Fetch, s.options.FetchTimeout, &backendrpc.FetchRequest{Route: p.route, Keys: keys})
	if err != nil {
		return 0, err
	}
	if reply.KeyCount < 1 || reply.KeyCount > len(keys) {
		return 0, fmt.Errorf("%s answered for %d keys, expected 1 to %d", p.name, reply.KeyCount, len(keys))
	}
	if len(reply.Records) == 0 {
		return reply.KeyCount, nil
	}
	target, err := s.validateRecords(reply.Records)
	if err != nil {
		return 0, err
	}
	if err := s.applyWrite(write{group: target, records: reply.Records}); err != nil {
		return 0, err
	}
	var byteCount int64
	for _, record := range reply.Records {
		byteCount += int64(len(record.Value))
	}
	s.counters.fetchedKeyCount.Add(int64(len(reply.Records)))
	s.counters.fetchedBytes.Add(byteCount)
	if target.id.GetClass() == backend.ClassIndex {
		s.fetchThrottle.WaitForBytes(byteCount)
	}
	return reply.KeyCount, nil
}
