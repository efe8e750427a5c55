package clustermap

import (
	"cmp"
	"slices"
)

// Draft is the successor of a map, under construction. It shares each list with
// its base until a transition changes that list, so callers read the lists of
// Map but change them only through methods. A transition whose precondition
// does not hold changes nothing, so a stale or repeated report is harmless.
type Draft struct {
	Map
	// GrowthLimit applies to AssignShards and RequestReleases, and is no part of the map.
	GrowthLimit GrowthLimit
	base        *Map
}

// NewDraft starts the successor of base.
func NewDraft(base *Map) *Draft {
	draft := &Draft{Map: *base, base: base}
	draft.Version++
	return draft
}

// Initialize creates the shards of the first map. The count never changes afterwards.
func (d *Draft) Initialize(shardCount int) {
	if len(d.Shards) == 0 {
		d.Shards, d.NextVolumeID, d.NextBucketID = make([]Shard, shardCount), 1, 1
	}
}

// IsChanged reports whether the draft differs from its base in more than Version and ClusterTime.
func (d *Draft) IsChanged() bool {
	base := d.base
	return d.Controller != base.Controller || d.ControllerDeficit != base.ControllerDeficit || d.Planner != base.Planner ||
		d.StorageFull != base.StorageFull || d.RequestAgeLimit != base.RequestAgeLimit || d.ClusterVersion != base.ClusterVersion ||
		!isSameList(d.Members, base.Members) || !isSameList(d.Shards, base.Shards) ||
		!isSameList(d.StorageServers, base.StorageServers) || d.Volumes != base.Volumes ||
		!isSameList(d.Buckets, base.Buckets) || !isSameList(d.AccessKeys, base.AccessKeys) || !isSameList(d.Roles, base.Roles) ||
		!isSameList(d.SealedLogs, base.SealedLogs) || !isSameList(d.DrainedNames, base.DrainedNames) ||
		!isSameList(d.Outcomes, base.Outcomes) || d.Backup != base.Backup
}

// ListOnlyAffectedOwners returns nil unless the draft's only changes are those of shards that keep their owner
// and epoch, such as a requested release or a finished open. It then returns those owners, since no other process acts on such a change.
func (d *Draft) ListOnlyAffectedOwners() (owners map[IncarnationID]bool) {
	remainder := *d
	remainder.Shards = d.base.Shards
	if remainder.IsChanged() || d.ClusterTime != d.base.ClusterTime || len(d.Shards) != len(d.base.Shards) || isSameList(d.Shards, d.base.Shards) {
		return nil
	}
	owners = map[IncarnationID]bool{}
	for id, shard := range d.Shards {
		if before := d.base.Shards[id]; before.Owner != shard.Owner || before.Epoch != shard.Epoch {
			return nil
		} else if before != shard {
			owners[shard.Owner] = true
		}
	}
	return owners
}

// SetDrained records or cancels an operator's drain of the servers named name. It outlasts their restarts.
func (d *Draft) SetDrained(name string, drained bool) {
	if drained {
		putSorted(&d.DrainedNames, d.base.DrainedNames, name, getIdentityKey)
	} else {
		removeSorted(&d.DrainedNames, d.base.DrainedNames, name, getIdentityKey)
	}
	for _, member := range d.Members {
		if member.Name == name {
			d.putMember(member)
		}
	}
	if server := d.FindStorageServer(name); server != nil {
		d.putStorageServer(*server)
	}
}

// IsDrained reports whether an operator has drained the servers named name.
func (m *Map) IsDrained(name string) bool {
	_, found := slices.BinarySearch(m.DrainedNames, name)
	return found
}

// CreateBucket adds an empty bucket under an unused name.
func (d *Draft) CreateBucket(name string, createdAt int64) {
	if d.FindBucketByName(name) == nil {
		d.NextBucketID++
		bucket := Bucket{ID: d.NextBucketID - 1, Name: name, CreatedAt: createdAt, Predecessors: d.ListDeletedBuckets(name), ETagHistoryStart: CompleteETagHistory}
		putSorted(&d.Buckets, d.base.Buckets, bucket, getBucketKey)
	}
}

// UpdateBucket replaces the settings of an existing bucket.
func (d *Draft) UpdateBucket(bucket Bucket) {
	if previous := d.FindBucket(bucket.ID); previous != nil {
		d.recordRevocation(!slices.Equal(previous.PublicPrefixes, bucket.PublicPrefixes))
		if previous.Limits.GetCopyCount() != bucket.Limits.GetCopyCount() && bucket.ID < d.base.NextBucketID {
			bucket.CopiesChangedAt = d.Version
		}
		putSorted(&d.Buckets, d.base.Buckets, bucket, getBucketKey)
	}
}

// RemoveBucket removes a condemned bucket, and records the outcome of its deletion.
func (d *Draft) RemoveBucket(id BucketID) {
	if bucket := d.FindBucket(id); bucket != nil && bucket.Condemned {
		d.recordRevocation(len(bucket.PublicPrefixes) > 0)
		d.recordDeletion(bucket)
		removeSorted(&d.Buckets, d.base.Buckets, id, getBucketKey)
	}
}

// PutAccessKey adds or replaces an access key.
func (d *Draft) PutAccessKey(key AccessKey) {
	d.recordRevocation(d.FindAccessKey(key.ID) != nil)
	putSorted(&d.AccessKeys, d.base.AccessKeys, key, getAccessKeyKey)
}

// RemoveAccessKey removes an access key.
func (d *Draft) RemoveAccessKey(id string) {
	d.recordRevocation(d.FindAccessKey(id) != nil)
	removeSorted(&d.AccessKeys, d.base.AccessKeys, id, getAccessKeyKey)
}

// recordRevocation precedes each change of an access key, of a role or of public prefixes.
func (d *Draft) recordRevocation(mayRevoke bool) {
	if mayRevoke {
		d.RevokedAt = d.Version
	}
}

// RecordOutcome records the result of request, unless it has one.
func (d *Draft) RecordOutcome(request Request, errorCode string) {
	if d.FindOutcome(request.ID) == nil {
		putSorted(&d.Outcomes, d.base.Outcomes, Outcome{Request: request, DecidedAt: d.ClusterTime, ErrorCode: errorCode}, getOutcomeKey)
	}
}

// ExpireOutcomes removes the outcomes that were decided before cutoff. That of a bucket's deletion lasts longer.
func (d *Draft) ExpireOutcomes(cutoff ClusterTime) {
	isExpired := func(outcome Outcome) bool { return outcome.DecidedAt.Add(d.getExtraRetention(&outcome)) < cutoff }
	if slices.ContainsFunc(d.Outcomes, isExpired) {
		d.Outcomes = slices.DeleteFunc(unshareList(&d.Outcomes, d.base.Outcomes), isExpired)
	}
}

func putSorted[Item any, Key cmp.Ordered](list *[]Item, base []Item, item Item, getKey func(Item) Key) {
	index, found := searchSorted(unshareList(list, base), getKey(item), getKey)
	if found {
		(*list)[index] = item
	} else {
		*list = slices.Insert(*list, index, item)
	}
}

func removeSorted[Item any, Key cmp.Ordered](list *[]Item, base []Item, key Key, getKey func(Item) Key) {
	if index, found := searchSorted(*list, key, getKey); found {
		*list = slices.Delete(unshareList(list, base), index, index+1)
	}
}
