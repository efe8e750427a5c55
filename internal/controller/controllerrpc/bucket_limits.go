package controllerrpc

import (
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
)

// MinAgeLimit is the least minimum age or lifetime of a bucket's objects.
const MinAgeLimit = time.Second

// ApplyTo sets the fields of limits that c holds.
func (c *LimitsChange) ApplyTo(limits *clustermap.BucketLimits) {
	copyIfSet(&limits.CacheBytes, c.CacheBytes)
	copyIfSet(&limits.CacheMinAge, c.CacheMinAge)
	copyIfSet(&limits.ExpireAfter, c.ExpireAfter)
	copyIfSet(&limits.QuotaBytes, c.QuotaBytes)
	copyIfSet(&limits.CopyCount, c.CopyCount)
}

func copyIfSet[Value any](target, source *Value) {
	if source != nil {
		*target = *source
	}
}

func (c *LimitsChange) findDefect() string {
	var limits clustermap.BucketLimits
	c.ApplyTo(&limits)
	for _, age := range []time.Duration{limits.CacheMinAge, limits.ExpireAfter} {
		if age != 0 && age < MinAgeLimit {
			return fmt.Sprintf("age=%v is invalid, expected 0 or at least %v", age, MinAgeLimit)
		}
	}
	if size := min(limits.CacheBytes, limits.QuotaBytes); size < 0 {
		return fmt.Sprintf("size=%d is negative", size)
	}
	if c.CopyCount != nil && (limits.CopyCount < clustermap.MinReplicaCount || limits.CopyCount > clustermap.MaxReplicaCount) {
		return fmt.Sprintf("copies=%d is invalid, expected %d or %d", limits.CopyCount, clustermap.MinReplicaCount, clustermap.MaxReplicaCount)
	}
	return ""
}

func (c *LimitsChange) listLogAttributes() (attributes []any) {
	attributes = appendIfSet(attributes, "cache_size", c.CacheBytes)
	attributes = appendIfSet(attributes, "cache_min_age", c.CacheMinAge)
	attributes = appendIfSet(attributes, "expire_after", c.ExpireAfter)
	attributes = appendIfSet(attributes, "copies", c.CopyCount)
	return appendIfSet(attributes, "quota", c.QuotaBytes)
}

func appendIfSet[Value any](attributes []any, name string, value *Value) []any {
	if value == nil {
		return attributes
	}
	return append(attributes, name, fmt.Sprint(*value))
}
