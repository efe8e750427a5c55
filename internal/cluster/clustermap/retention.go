package clustermap

import (
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"tenure/internal/platform/clusterversion"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Group
//msgp:replace ClusterTime with:int64
//msgp:replace Version with:uint64
//msgp:replace VolumeClass with:uint8
//msgp:limit arrays:1048576

// EndOfTime is above every cluster time. It is the cutoff of a deleted bucket.
const EndOfTime = ClusterTime(math.MaxInt64)

// DefaultCacheMinAge applies to a cache whose BucketLimits.CacheMinAge is 0.
const DefaultCacheMinAge = 10 * time.Minute

// BucketLimits holds an administrator's limits on one bucket. A field that is 0 is not set.
type BucketLimits struct {
	// CacheBytes declares the bucket a cache, whose oldest objects are evicted above this size.
	CacheBytes int64
	// CacheMinAge is the age below which no object is evicted.
	CacheMinAge time.Duration
	// ExpireAfter is the age at which every object of the bucket expires.
	ExpireAfter time.Duration
	// QuotaBytes is the size above which writes are refused.
	QuotaBytes int64
	// CopyCount is the number of copies of each body. GetCopyCount applies the default.
	CopyCount int `msg:",omitempty"`
}

// Retention is the state of a bucket's expiry and eviction, which the collector derives from its rules and limits.
type Retention struct {
	Groups []Group // Sorted by Prefix.
	// GroupsChangedAt is the version of the map that last added or removed a group.
	GroupsChangedAt Version
	// GroupRemovedAt is that of the map that last removed one, from format 8 on. An archive may still hold entries that the group covered (R50).
	GroupRemovedAt Version `msg:",omitempty"`
	// MarkBefore is the write time below which a hit marks an object of a cache, and
	// RefreshBefore that below which a marked object is moved to the present.
	MarkBefore, RefreshBefore ClusterTime
	// EvictedCount and EvictedBytes sum the objects that the cache size has removed, according to the counts that each cutoff was planned from.
	EvictedCount int64 `msg:",omitempty"`
	EvictedBytes int64 `msg:",omitempty"`
	// AbortBefore is the highest cutoff that the cache size has required. An upload without a write since then is aborted.
	AbortBefore ClusterTime `msg:",omitempty"`
	// EvictableBefore is the write time below which one round could evict an object that has a lifetime, and so gets no refresh (R53).
	EvictableBefore ClusterTime `msg:",omitempty" since:"13"`
}

// Group is the objects of one bucket whose keys start with Prefix, and that a rule or limit removes by age.
type Group struct {
	Prefix string
	// Cutoff covers the objects that were written before it. It never falls (R20).
	Cutoff ClusterTime
	// Class is the lifetime class of the group's volumes. It is ClassStable once no rule or limit names the group.
	Class VolumeClass
}

// IsActive reports whether a rule or limit still raises the group's cutoff.
func (g *Group) IsActive() bool { return g.Class >= ClassExpiring }

// GetCacheMinAge returns the minimum age that applies.
func (l *BucketLimits) GetCacheMinAge() time.Duration {
	if l.CacheMinAge == 0 {
		return DefaultCacheMinAge
	}
	return l.CacheMinAge
}

// EvictableBeforeVersion is the cluster version from which a map has Retention.EvictableBefore.
const EvictableBeforeVersion clusterversion.Version = 13

// IsEqual reports whether r and other have the same contents.
func (r *Retention) IsEqual(other *Retention) bool {
	return r.GroupsChangedAt == other.GroupsChangedAt && r.MarkBefore == other.MarkBefore && r.RefreshBefore == other.RefreshBefore &&
		r.EvictedCount == other.EvictedCount && r.EvictedBytes == other.EvictedBytes && r.AbortBefore == other.AbortBefore &&
		r.EvictableBefore == other.EvictableBefore && slices.Equal(r.Groups, other.Groups)
}

// IncludesGroups reports whether the sorted groups have the prefix of each of others.
func IncludesGroups(groups, others []Group) bool {
	return !slices.ContainsFunc(others, func(other Group) bool {
		_, isFound := searchSorted(groups, other.Prefix, func(group Group) string { return group.Prefix })
		return !isFound
	})
}

// findLongestGroup returns the index of the last of the sorted groups that key is in, or -1.
func findLongestGroup[Key string | []byte](groups []Group, key Key) int {
	for len(groups) > 0 {
		// A prefix of key sorts no later than key, and is also a prefix of every string between the two.
		last := sort.Search(len(groups), func(index int) bool { return groups[index].Prefix > string(key) }) - 1
		if last < 0 {
			break
		}
		prefix, length := groups[last].Prefix, 0
		for length < min(len(prefix), len(key)) && prefix[length] == key[length] {
			length++
		}
		if length == len(prefix) {
			return last
		}
		groups, key = groups[:last], key[:length]
	}
	return -1
}

// FindGroups returns, of the groups that key is in, the one with the longest prefix and the one with the highest cutoff, or nil.
func FindGroups[Key string | []byte](retention *Retention, key Key) (longest, highest *Group) {
	groups := retention.Groups
	for index := findLongestGroup(groups, key); index >= 0; index = findLongestGroup(groups[:index], key) {
		if longest == nil {
			longest = &groups[index]
		}
		if highest == nil || groups[index].Cutoff >= highest.Cutoff {
			highest = &groups[index]
		}
	}
	return longest, highest
}

// GetCutoff returns the write time below which an object of key in bucket is covered: absent for every purpose
// except the retries of its creator (R20, R21). The cutoff holds for every key that starts with key[:prefixLength].
func GetCutoff[Key string | []byte](current *Map, bucket BucketID, key Key) (cutoff ClusterTime, prefixLength int) {
	if found := current.FindBucket(bucket); found != nil {
		if _, highest := FindGroups(&found.Retention, key); highest != nil {
			return highest.Cutoff, len(highest.Prefix)
		}
	} else if current.IsBucketDeleted(bucket) {
		return EndOfTime, 0
	}
	return 0, 0
}

// IsBucketDeleted reports whether the bucket existed in an earlier map, and does not in m.
func (m *Map) IsBucketDeleted(id BucketID) bool {
	return id != NoBucket && id < m.NextBucketID && m.FindBucket(id) == nil
}

// HasExpiry reports whether a rule or limit gives key a fixed lifetime.
func (b *Bucket) HasExpiry(key string) bool {
	return b.Limits.ExpireAfter > 0 || slices.ContainsFunc(b.LifecycleRules, func(rule LifecycleRule) bool {
		return rule.Enabled && rule.ExpirationDays > 0 && strings.HasPrefix(key, rule.Prefix)
	})
}

// GetVolumeClass returns the class for a body of key in bucket that is not expected to be replaced.
func (m *Map) GetVolumeClass(bucket BucketID, key string) VolumeClass {
	class := ClassStable
	if found := m.FindBucket(bucket); found != nil {
		groups := found.Retention.Groups
		for index := findLongestGroup(groups, key); index >= 0; index = findLongestGroup(groups[:index], key) {
			// A lower class has a shorter lifetime.
			if group := &groups[index]; group.IsActive() && (class == ClassStable || group.Class < class) {
				class = group.Class
			}
		}
		class = class.WithCopyCount(found.Limits.GetCopyCount())
	}
	return class
}

// GetVolatileClass returns the class for a body in bucket that is expected to be replaced.
func (m *Map) GetVolatileClass(bucket BucketID) VolumeClass {
	return ClassVolatile.WithCopyCount(m.GetCopyCount(bucket))
}

// ListUsedClasses reports for each class whether some bucket writes to it.
func (m *Map) ListUsedClasses() (isUsed [ClassCount]bool) {
	for index := range m.Buckets {
		copyCount := m.Buckets[index].Limits.GetCopyCount()
		isUsed[ClassStable.WithCopyCount(copyCount)], isUsed[ClassVolatile.WithCopyCount(copyCount)] = true, true
		for _, group := range m.Buckets[index].Retention.Groups {
			isUsed[group.Class.WithCopyCount(copyCount)] = true
		}
	}
	return isUsed
}
