package collector

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/metadata/usage"
)

const (
	// marginDivisor is the ratio of an age limit, or of a day if that is less, to its margin.
	marginDivisor = 24
	// groupOverheadBytes bounds the encoded size of a group without its prefix.
	groupOverheadBytes = 32
	// A bucket keeps maxInactiveGroupBytes of groups that no rule names, since removing one takes a decision for each entry that it covers.
	maxInactiveGroupBytes = 512
	// maxTotalGroupBytes bounds the groups in the map. Beyond it, new rules wait for the removal of inactive groups.
	maxTotalGroupBytes = 5 << 20
)

// lifetime is the age at which the objects with a prefix expire, in milliseconds, since a time.Duration overflows at 106,752 days.
type lifetime struct {
	prefix string
	// age is above every real age for a cache, and differs between caches.
	age clustermap.ClusterTime
}

func convertDays(current *clustermap.Map, dayCount int32) clustermap.ClusterTime {
	return clustermap.ClusterTime(int64(dayCount) * cmp.Or(current.DayLength, 24*time.Hour).Milliseconds())
}

// getAgeBoundary returns the write time below which an entry is older than age in current. It
// includes a margin, because an entry's WrittenAt is from a map that was published before the write.
func (o *Options) getAgeBoundary(current *clustermap.Map, age clustermap.ClusterTime) clustermap.ClusterTime {
	margin := max(clustermap.ClusterTime(o.MinAgeMargin.Milliseconds()), min(age, convertDays(current, 1))/marginDivisor)
	return max(current.ClusterTime-age-margin, 0)
}

// getHighestCutoff returns the highest cutoff that is the start of a slot, and covers nothing younger than age.
func (o *Options) getHighestCutoff(current *clustermap.Map, age clustermap.ClusterTime) clustermap.ClusterTime {
	first, _ := usage.GetSlotBounds(o.getAgeBoundary(current, age), current.ClusterTime)
	return first
}

// isUploadExpired reports whether current permits the removal of upload.
func (o *Options) isUploadExpired(current *clustermap.Map, upload *metadatarpc.Entry) bool {
	bucket := current.FindBucket(upload.Bucket)
	return current.IsBucketDeleted(upload.Bucket) || bucket != nil && slices.ContainsFunc(bucket.LifecycleRules, func(rule clustermap.LifecycleRule) bool {
		return rule.Enabled && rule.AbortUploadDays > 0 && strings.HasPrefix(upload.Key, rule.Prefix) &&
			upload.Object.WrittenAt < o.getAgeBoundary(current, convertDays(current, rule.AbortUploadDays))
	})
}

// listLifetimes returns the shortest lifetime of each prefix that a rule or limit of bucket names, sorted by prefix.
func listLifetimes(current *clustermap.Map, bucket *clustermap.Bucket) (lifetimes []lifetime) {
	for _, rule := range bucket.LifecycleRules {
		if rule.Enabled && rule.ExpirationDays > 0 {
			lifetimes = append(lifetimes, lifetime{rule.Prefix, convertDays(current, rule.ExpirationDays)})
		}
	}
	if bucket.Limits.ExpireAfter > 0 {
		lifetimes = append(lifetimes, lifetime{"", clustermap.ClusterTime(bucket.Limits.ExpireAfter.Milliseconds())})
	}
	if bucket.Limits.CacheBytes > 0 {
		lifetimes = append(lifetimes, lifetime{"", clustermap.EndOfTime/2 + clustermap.ClusterTime(bucket.ID)})
	}
	slices.SortFunc(lifetimes, func(left, right lifetime) int {
		return cmp.Or(strings.Compare(left.prefix, right.prefix), cmp.Compare(left.age, right.age))
	})
	return slices.CompactFunc(lifetimes, func(left, right lifetime) bool { return left.prefix == right.prefix })
}

func getGroupBytes(prefix string) int { return groupOverheadBytes + len(prefix) }

// listDueGroups returns the inactive groups beyond those that their bucket keeps, which are the latest.
func listDueGroups(current *clustermap.Map) (due []groupReference) {
	for index := range current.Buckets {
		bucket, keptBytes := &current.Buckets[index], 0
		inactive := slices.DeleteFunc(slices.Clone(bucket.Retention.Groups), func(group clustermap.Group) bool { return group.IsActive() })
		slices.SortStableFunc(inactive, func(left, right clustermap.Group) int { return cmp.Compare(right.Cutoff, left.Cutoff) })
		for _, group := range inactive {
			if keptBytes += getGroupBytes(group.Prefix); keptBytes > maxInactiveGroupBytes {
				due = append(due, groupReference{bucket.ID, group.Prefix, group.Cutoff})
			}
		}
	}
	return due
}

// selectGroups returns the set of the groups that isSelected accepts.
func selectGroups(groups []groupReference, isSelected func(groupReference) bool) map[groupReference]bool {
	selected := map[groupReference]bool{}
	for _, group := range groups {
		if isSelected(group) {
			selected[group] = true
		}
	}
	return selected
}

// retentionChange is what one round changes in the Retention of every bucket.
type retentionChange struct {
	options *Options
	// evictions has the plan of each cache.
	evictions map[clustermap.BucketID]eviction
	// clearedGroups cover no entry in any shard.
	clearedGroups map[groupReference]bool
}

// applyChange changes draft, which may be newer than the map of the plan. Each cutoff
// follows from the rules in draft itself, so a rule that was removed raises none (R20).
func (c *retentionChange) applyChange(draft *clustermap.Draft) {
	var ages []clustermap.ClusterTime
	availableBytes := maxTotalGroupBytes
	lifetimes := make([][]lifetime, len(draft.Buckets))
	for index := range draft.Buckets {
		lifetimes[index] = listLifetimes(&draft.Map, &draft.Buckets[index])
		for _, listed := range lifetimes[index] {
			ages = append(ages, listed.age)
		}
		for _, group := range draft.Buckets[index].Retention.Groups {
			availableBytes -= getGroupBytes(group.Prefix)
		}
	}
	slices.Sort(ages)
	ages = slices.Compact(ages)
	for index, bucket := range draft.Buckets {
		next := bucket.Retention
		next.Groups = c.updateGroups(&draft.Map, &bucket, lifetimes[index], ages, &availableBytes)
		if !slices.EqualFunc(next.Groups, bucket.Retention.Groups, func(left, right clustermap.Group) bool { return left.Prefix == right.Prefix }) {
			next.GroupsChangedAt = draft.Version
			if !clustermap.IncludesGroups(next.Groups, bucket.Retention.Groups) {
				next.GroupRemovedAt = draft.Version
			}
		}
		if bucket.Limits.CacheBytes == 0 {
			next.RefreshBefore, next.MarkBefore, next.AbortBefore, next.EvictableBefore = 0, 0, 0, 0
		} else if planned, isPlanned := c.evictions[bucket.ID]; isPlanned && planned.limits == bucket.Limits && len(next.Groups) > 0 && next.Groups[0].Prefix == "" {
			planned.raiseCutoff(&next, c.options.limitEviction(planned.cutoff, &draft.Map, &bucket.Limits))
			next.RefreshBefore, next.MarkBefore = planned.refreshBefore, planned.markBefore
			next.EvictableBefore = 0
			if draft.ClusterVersion >= clustermap.EvictableBeforeVersion && (bucket.Limits.ExpireAfter > 0 || len(bucket.LifecycleRules) > 0) {
				next.EvictableBefore = planned.evictableBefore
			}
		}
		if !next.IsEqual(&bucket.Retention) {
			bucket.Retention = next
			draft.UpdateBucket(bucket)
		}
	}
}

// updateGroups returns a new list with a group for each lifetime. ages lists all lifetimes of the cluster in
// ascending order. Each has its own class of volumes, or shares one with its neighbors if there are too many.
func (c *retentionChange) updateGroups(current *clustermap.Map, bucket *clustermap.Bucket, lifetimes []lifetime, ages []clustermap.ClusterTime, availableBytes *int) []clustermap.Group {
	const classCount = int(clustermap.LifetimeClassCount - clustermap.ClassExpiring)
	groups := slices.Clone(bucket.Retention.Groups)
	for index := range groups {
		groups[index].Class = clustermap.ClassStable
	}
	for _, listed := range lifetimes {
		index, found := slices.BinarySearchFunc(groups, listed.prefix, func(group clustermap.Group, prefix string) int { return strings.Compare(group.Prefix, prefix) })
		if !found {
			if *availableBytes -= getGroupBytes(listed.prefix); *availableBytes < 0 {
				continue
			}
			groups = slices.Insert(groups, index, clustermap.Group{Prefix: listed.prefix})
		}
		rank, _ := slices.BinarySearch(ages, listed.age)
		groups[index].Class = clustermap.ClassExpiring + clustermap.VolumeClass(rank*classCount/max(len(ages), classCount))
		groups[index].Cutoff = max(groups[index].Cutoff, c.options.getHighestCutoff(current, listed.age))
	}
	return slices.DeleteFunc(groups, func(group clustermap.Group) bool {
		return !group.IsActive() && (group.Cutoff == 0 || c.clearedGroups[groupReference{bucket.ID, group.Prefix, group.Cutoff}])
	})
}
