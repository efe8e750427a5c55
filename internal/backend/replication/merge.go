package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
)

// errMergeOutdated ends a merge whose purpose no longer exists.
var errMergeOutdated = errors.New("the membership or the layout changed during the merge")

// mergeSource is one boot of another server, from which groups are merged.
type mergeSource struct {
	server *Server
	peer   rpc.Peer
	route  backendrpc.PeerRoute
	// isUrgent lifts Options.FetchBytesPerSecond.
	isUrgent   bool
	isOutdated func() bool
	// omitsCorruptValues lets a group count as merged without the values that the source cannot read.
	omitsCorruptValues bool
}

func callSource[Request, Reply any](p *mergeSource, method rpc.Method[Request, Reply], timeout time.Duration, request *Request) (*Reply, error) {
	if p.server.ctx.Err() != nil {
		return nil, backendrpc.ErrStopped
	}
	if p.isOutdated() {
		return nil, errMergeOutdated
	}
	return method.Call(p.server.relaying, p.peer, timeout, request)
}

// mergeGroups calls onMerged for each group that now holds every value that the
// source held when the call started, or a greater state. It continues after a
// failure that concerns only one group.
func (p *mergeSource) mergeGroups(groups []*group, onMerged func(*group)) error {
	if len(groups) == 0 {
		return nil
	}
	request := &backendrpc.DigestsRequest{Route: p.route, Groups: make([]uint16, len(groups))}
	for index, replica := range groups {
		request.Groups[index] = uint16(replica.id)
	}
	reply, err := callSource(p, backendrpc.GetDigests, p.server.options.PeerTimeout, request)
	if err != nil {
		return err
	}
	if len(reply.Digests) != len(groups) {
		return fmt.Errorf("%s returned %d digests, expected %d", p.peer.Name, len(reply.Digests), len(groups))
	}
	var differentGroups []*group
	for index, replica := range groups {
		if replica.computeDigest() == reply.Digests[index] && replica.getCounts().corruptValues == 0 {
			onMerged(replica)
		} else {
			differentGroups = append(differentGroups, replica)
		}
	}
	var groupErr error
	for _, replica := range differentGroups {
		switch err := p.mergeGroup(replica); {
		case err == nil:
			onMerged(replica)
		case errors.Is(err, backendrpc.ErrCorrupt) || errors.Is(err, backendrpc.ErrDiskFull):
			groupErr = fmt.Errorf("merge group %d from %s: %w", replica.id, p.peer.Name, err)
		default:
			return fmt.Errorf("merge group %d from %s: %w", replica.id, p.peer.Name, err)
		}
	}
	return groupErr
}

// mergeGroup copies the peer's newer values, and sends it tombstones for the
// keys that were deleted here. Only the keys of differing buckets in differing pages are listed.
// A corrupt value or a full disk fails the merge, but only after the last page.
func (p *mergeSource) mergeGroup(replica *group) error {
	var deferredErr error
	request := &backendrpc.DiffRequest{Route: p.route, Group: uint16(replica.id)}
	for pageCount := 1; ; pageCount = min(2*pageCount, maxPageDigestCount) {
		if p.server.endpoint.GetClusterVersion().IsActive(12) {
			request.PageDigests = replica.listPageDigests(request.Start, pageCount)
		}
		request.Buckets = replica.getBuckets()
		page, err := callSource(p, backendrpc.Diff, fetchTimeout, request)
		if err != nil {
			return err
		}
		missingKeys, tombstones := classifyEntries(replica, page.Entries)
		if len(page.Entries) > 0 { // The digests after a differing page are wasted.
			pageCount = 1
		}
		for chunk := range slices.Chunk(tombstones, backendrpc.MaxDeleteKeys) {
			if _, err := callSource(p, backendrpc.Repair, fetchTimeout, &backendrpc.RepairRequest{Route: p.route, Tombstones: chunk}); err != nil {
				return err
			}
		}
		for len(missingKeys) > 0 {
			keyCount, err := p.fetchValues(replica, missingKeys)
			switch {
			case errors.Is(err, backendrpc.ErrCorrupt):
				if keyCount = 1; !p.omitsCorruptValues && !hasSameValue(replica, page.Entries, missingKeys[0]) {
					deferredErr = err
				}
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

// hasSameValue reports whether replica has the value that peerEntries lists for key. Even if that is corrupt, it never reports the key as absent.
func hasSameValue(replica *group, peerEntries []backendrpc.Entry, key string) bool {
	held := replica.getState(key).stamp
	return held.HasValue() && slices.ContainsFunc(peerEntries, func(entry backendrpc.Entry) bool { return entry.Key == key && entry.Stamp.Checksum == held.Checksum })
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
func (p *mergeSource) fetchValues(replica *group, keys []string) (int, error) {
	s := p.server
	if err := s.store.CheckSpace(replica.id.GetClass()); err != nil {
		return 0, err
	}
	reply, err := callSource(p, backendrpc.Fetch, fetchTimeout, &backendrpc.FetchRequest{Route: p.route, Keys: keys})
	if err != nil {
		return 0, err
	}
	if reply.KeyCount < 1 || reply.KeyCount > len(keys) {
		return 0, fmt.Errorf("%s answered for %d keys, expected 1 to %d", p.peer.Name, reply.KeyCount, len(keys))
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
	s.countFetchedValues(target, len(reply.Records), byteCount, p.isUrgent)
	return reply.KeyCount, nil
}

// countFetchedValues also waits for Options.FetchBytesPerSecond, unless isUrgent.
func (s *Server) countFetchedValues(target *group, valueCount int, byteCount int64, isUrgent bool) {
	s.counters.fetchedKeyCount.Add(int64(valueCount))
	s.counters.fetchedBytes.Add(byteCount)
	if target.id.GetClass() == backend.ClassIndex && !isUrgent {
		s.fetchThrottle.WaitForBytes(byteCount)
	}
}
