package gateway

import (
	"cmp"
	"strings"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
)

// bucketLifetimeRuleID stands for BucketLimits.ExpireAfter, which is no lifecycle rule.
const bucketLifetimeRuleID = "expire-after"

// FindKnownBucket returns the bucket in the known map, or nil. It reads no newer map.
func (g *Gateway) FindKnownBucket(name string) *clustermap.Bucket {
	if current := g.watcher.GetMap(); current != nil {
		return g.bucketIndex.FindBucket(current, name)
	}
	return nil
}

// GetClusterTime returns that of the known map, or 0 if there is none.
func (g *Gateway) GetClusterTime() clustermap.ClusterTime {
	if current := g.watcher.GetMap(); current != nil {
		return current.ClusterTime
	}
	return 0
}

// FindLifetime returns the shortest lifetime that the known map gives to the object name, or to an upload of it. It reads no newer map.
func (g *Gateway) FindLifetime(name object.Name, isUpload bool) (lifetime object.Lifetime) {
	current := g.watcher.GetMap()
	bucket := g.bucketIndex.FindBucket(current, name.Bucket)
	if bucket == nil {
		return lifetime
	}
	if !isUpload {
		lifetime = object.Lifetime{RuleID: bucketLifetimeRuleID, Milliseconds: bucket.Limits.ExpireAfter.Milliseconds()}
	}
	for index := range bucket.LifecycleRules {
		rule := &bucket.LifecycleRules[index]
		dayCount := rule.ExpirationDays
		if isUpload {
			dayCount = rule.AbortUploadDays
		}
		milliseconds := int64(dayCount) * cmp.Or(current.DayLength, 24*time.Hour).Milliseconds()
		if rule.Enabled && dayCount > 0 && strings.HasPrefix(name.Key, rule.Prefix) && (lifetime.Milliseconds == 0 || milliseconds < lifetime.Milliseconds) {
			lifetime = object.Lifetime{RuleID: rule.ID, Milliseconds: milliseconds}
		}
	}
	return lifetime
}
