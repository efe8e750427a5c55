package clustermap

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// ComputeDelta returns the delta that turns previous into next. Lists that the two maps share are not scanned.
func ComputeDelta(previous, next *Map) Delta {
	delta := Delta{
		CreationID: next.CreationID, Version: next.Version, ClusterTime: next.ClusterTime, Controller: next.Controller,
		ControllerDeficit: next.ControllerDeficit, Planner: next.Planner, ClusterVersion: next.ClusterVersion,
		NextVolumeID: next.NextVolumeID, NextBucketID: next.NextBucketID, ShardCount: uint16(len(next.Shards)), StorageFull: next.StorageFull,
		RequestAgeLimit: next.RequestAgeLimit, MinStamp: next.MinStamp, DayLength: next.DayLength, RevokedAt: next.RevokedAt,
		SkippedVersionCount: next.Version - previous.Version - 1, TermID: next.getTermID(), BaseTermID: previous.getTermID(),
		LossAcceptedAt: next.LossAcceptedAt, LossAcceptedBelow: next.LossAcceptedBelow,
	}
	if next.Backup != previous.Backup && !isDeepEqual(next.Backup, previous.Backup) {
		delta.Backup = next.Backup
	}
	for index, shard := range next.Shards {
		if index >= len(previous.Shards) || previous.Shards[index] != shard {
			delta.Shards = append(delta.Shards, ShardChange{ID: ShardID(index), Shard: shard})
		}
	}
	delta.Members, delta.RemovedMembers = diffSorted(previous.Members, next.Members, getMemberKey, isEqual)
	delta.StorageServers, delta.RemovedStorageServers = diffSorted(previous.StorageServers, next.StorageServers, getStorageServerKey, isEqual)
	for before, after := range next.Volumes.IterateChanges(previous.Volumes) {
		if after == nil {
			delta.RemovedVolumes = append(delta.RemovedVolumes, before.ID)
		} else {
			delta.Volumes = append(delta.Volumes, *after)
		}
	}
	delta.Buckets, delta.RemovedBuckets = diffSorted(previous.Buckets, next.Buckets, getBucketKey, isDeepEqual)
	delta.AccessKeys, delta.RemovedAccessKeys = diffSorted(previous.AccessKeys, next.AccessKeys, getAccessKeyKey, isDeepEqual)
	delta.Roles, delta.RemovedRoles = diffSorted(previous.Roles, next.Roles, getRoleKey, isDeepEqual)
	delta.SealedLogs, delta.RemovedSealedLogs = diffSorted(previous.SealedLogs, next.SealedLogs, getIdentityKey, isEqual)
	delta.FormerDisks, delta.RemovedFormerDisks = diffSorted(previous.FormerDisks, next.FormerDisks, getFormerDiskKey, isEqual)
	delta.LogSeals, delta.RemovedLogSeals = diffSorted(previous.LogSeals, next.LogSeals, getLogSealKey, isEqual)
	delta.RefusedTerms, delta.RemovedRefusedTerms = diffSorted(previous.RefusedTerms, next.RefusedTerms, getIdentityKey, isEqual)
	delta.DrainedNames, delta.RemovedDrainedNames = diffSorted(previous.DrainedNames, next.DrainedNames, getIdentityKey, isEqual)
	delta.Outcomes, delta.RemovedOutcomes = diffSorted(previous.Outcomes, next.Outcomes, getOutcomeKey, isEqual)
	delta.Handoffs, delta.RemovedHandoffs = diffSorted(previous.Handoffs, next.Handoffs, getHandoffKey, isDeepEqual)
	return delta
}

// ApplyDeltas returns the map that results from deltas, skipping those that m
// already includes. It shares with m the unchanged volumes, and every other list that is unchanged.
// It returns ErrOtherHistory unless deltas and m belong to one history (R32).
func (m *Map) ApplyDeltas(deltas Deltas) (*Map, error) {
	for len(deltas) > 0 && deltas[0].Version <= m.Version {
		if err := m.CheckIncludes(deltas[0].GetPosition()); err != nil {
			return nil, err
		}
		deltas = deltas[1:]
	}
	next := *m
	for index := range deltas {
		if err := next.applyScalarsAndShards(m, &deltas[index]); err != nil {
			return nil, err
		}
		next.Volumes = next.Volumes.applyChanges(deltas[index].RemovedVolumes, deltas[index].Volumes)
	}
	next.Members = patchSorted(m.Members, deltas, getMemberKey, func(d *Delta) ([]Member, []IncarnationID) { return d.Members, d.RemovedMembers })
	next.StorageServers = patchSorted(m.StorageServers, deltas, getStorageServerKey, func(d *Delta) ([]StorageServer, []string) { return d.StorageServers, d.RemovedStorageServers })
	next.Buckets = patchSorted(m.Buckets, deltas, getBucketKey, func(d *Delta) ([]Bucket, []BucketID) { return d.Buckets, d.RemovedBuckets })
	next.AccessKeys = patchSorted(m.AccessKeys, deltas, getAccessKeyKey, func(d *Delta) ([]AccessKey, []string) { return d.AccessKeys, d.RemovedAccessKeys })
	next.Roles = patchSorted(m.Roles, deltas, getRoleKey, func(d *Delta) ([]Role, []string) { return d.Roles, d.RemovedRoles })
	next.SealedLogs = patchSorted(m.SealedLogs, deltas, getIdentityKey, func(d *Delta) ([]IncarnationID, []IncarnationID) { return d.SealedLogs, d.RemovedSealedLogs })
	next.FormerDisks = patchSorted(m.FormerDisks, deltas, getFormerDiskKey, func(d *Delta) ([]FormerDisk, []DiskID) { return d.FormerDisks, d.RemovedFormerDisks })
	next.LogSeals = patchSorted(m.LogSeals, deltas, getLogSealKey, func(d *Delta) ([]LogSeal, []IncarnationID) { return d.LogSeals, d.RemovedLogSeals })
	next.RefusedTerms = patchSorted(m.RefusedTerms, deltas, getIdentityKey, func(d *Delta) ([]TermID, []TermID) { return d.RefusedTerms, d.RemovedRefusedTerms })
	next.DrainedNames = patchSorted(m.DrainedNames, deltas, getIdentityKey, func(d *Delta) ([]string, []string) { return d.DrainedNames, d.RemovedDrainedNames })
	next.Outcomes = patchSorted(m.Outcomes, deltas, getOutcomeKey, func(d *Delta) ([]Outcome, []string) { return d.Outcomes, d.RemovedOutcomes })
	next.Handoffs = patchSorted(m.Handoffs, deltas, getHandoffKey, func(d *Delta) ([]Handoff, []uint64) { return d.Handoffs, d.RemovedHandoffs })
	return &next, nil
}

func (m *Map) applyScalarsAndShards(base *Map, delta *Delta) error {
	if err := m.checkBase(delta); err != nil {
		return err
	}
	if m.Version == 0 {
		m.CreationID, m.DayLength, m.Shards = delta.CreationID, delta.DayLength, make([]Shard, delta.ShardCount)
	}
	if delta.CreationID != m.CreationID {
		return fmt.Errorf("delta version=%d has creation ID %016x, and the map has %016x", delta.Version, delta.CreationID, m.CreationID)
	}
	if delta.ShardCount == 0 || int(delta.ShardCount) != len(m.Shards) {
		return fmt.Errorf("delta version=%d has shard_count=%d, and the map has %d", delta.Version, delta.ShardCount, len(m.Shards))
	}
	m.SetTerm(delta.TermID, m.Version)
	m.Version, m.ClusterTime, m.ClusterVersion = delta.Version, delta.ClusterTime, delta.ClusterVersion
	m.Controller, m.ControllerDeficit, m.Planner = delta.Controller, delta.ControllerDeficit, delta.Planner
	m.LossAcceptedAt, m.LossAcceptedBelow = delta.LossAcceptedAt, delta.LossAcceptedBelow
	m.NextVolumeID, m.NextBucketID, m.StorageFull = delta.NextVolumeID, delta.NextBucketID, delta.StorageFull
	m.RequestAgeLimit, m.MinStamp, m.RevokedAt = delta.RequestAgeLimit, delta.MinStamp, delta.RevokedAt
	m.Backup = cmp.Or(delta.Backup, m.Backup)
	for _, change := range delta.Shards {
		if int(change.ID) >= len(m.Shards) {
			return fmt.Errorf("delta version=%d changes shard=%d, and shard_count=%d", delta.Version, change.ID, len(m.Shards))
		}
		unshareList(&m.Shards, base.Shards)[change.ID] = change.Shard
	}
	return nil
}

func isEqual[Item comparable](left, right *Item) bool { return *left == *right }

func isDeepEqual[Item any](left, right *Item) bool { return reflect.DeepEqual(left, right) }

func isSameList[Item any](left, right []Item) bool {
	return len(left) == len(right) && (len(left) == 0 || &left[0] == &right[0])
}

// unshareList replaces *list by a copy if it still aliases base, and returns it.
func unshareList[Item any](list *[]Item, base []Item) []Item {
	if isSameList(*list, base) {
		*list = append(make([]Item, 0, len(base)+len(base)/32), base...)
	}
	return *list
}

func diffSorted[Item any, Key cmp.Ordered](previous, next []Item, getKey func(Item) Key, isEqualItem func(left, right *Item) bool) (changed []Item, removed []Key) {
	if isSameList(previous, next) {
		return nil, nil
	}
	for len(previous) > 0 || len(next) > 0 {
		switch {
		case len(next) == 0 || len(previous) > 0 && getKey(previous[0]) < getKey(next[0]):
			removed, previous = append(removed, getKey(previous[0])), previous[1:]
		case len(previous) == 0 || getKey(next[0]) < getKey(previous[0]):
			changed, next = append(changed, next[0]), next[1:]
		default:
			if !isEqualItem(&previous[0], &next[0]) {
				changed = append(changed, next[0])
			}
			previous, next = previous[1:], next[1:]
		}
	}
	return changed, removed
}

func patchSorted[Item any, Key cmp.Ordered](items []Item, deltas Deltas, getKey func(Item) Key, getChanges func(*Delta) ([]Item, []Key)) []Item {
	latest := map[Key]*Item{} // A nil item is a removal.
	for index := range deltas {
		changed, removed := getChanges(&deltas[index])
		for _, key := range removed {
			latest[key] = nil
		}
		for itemIndex := range changed {
			latest[getKey(changed[itemIndex])] = &changed[itemIndex]
		}
	}
	if len(latest) == 0 {
		return items
	}
	patched := make([]Item, 0, len(items)+len(latest))
	for _, key := range slices.Sorted(maps.Keys(latest)) {
		index, found := searchSorted(items, key, getKey)
		patched, items = append(patched, items[:index]...), items[index:]
		if found {
			items = items[1:]
		}
		if item := latest[key]; item != nil {
			patched = append(patched, *item)
		}
	}
	return append(patched, items...)
}
