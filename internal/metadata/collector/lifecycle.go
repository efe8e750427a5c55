package collector

import (
	"math"
	"strings"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
)

// noExpiry is the expiry time of an entry that no rule covers.
const noExpiry = clustermap.ClusterTime(math.MaxInt64)

// marginsPerDay sets the margin that is added to an entry's age limit, because
// Object.WrittenAt is from a map that was published before the write.
const marginsPerDay = 24

// getExpiryTime returns the cluster time from which current permits the deletion of
// entry. The entries of a deleted bucket are due at once. A part is deleted only with its upload.
func getExpiryTime(current *clustermap.Map, entry *metadatarpc.Entry, dayLength time.Duration) clustermap.ClusterTime {
	// A bucket at or above NextBucketID is newer than current, not deleted.
	if entry.PartNumber != 0 || entry.Bucket >= current.NextBucketID {
		return noExpiry
	}
	bucket := current.FindBucket(entry.Bucket)
	if bucket == nil {
		return 0
	}
	expiry := noExpiry
	for _, rule := range bucket.LifecycleRules {
		dayCount := rule.ExpirationDays
		if entry.UploadID != "" {
			dayCount = rule.AbortUploadDays
		}
		if rule.Enabled && dayCount > 0 && strings.HasPrefix(entry.Key, rule.Prefix) {
			// In milliseconds, since a time.Duration overflows at 106,752 days.
			ageLimit := clustermap.ClusterTime(int64(dayCount) * dayLength.Milliseconds())
			expiry = min(expiry, entry.Object.WrittenAt.Add(dayLength/marginsPerDay)+ageLimit)
		}
	}
	return expiry
}
