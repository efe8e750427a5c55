package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"tenure/internal/metadata/collector"
	"tenure/internal/node/config"
	"tenure/internal/platform/sched"
)

// nearlyFullShare equals the threshold of the alert TenureQuotaNearlyFull, and overSizeShare that of TenureCacheOverSize.
const (
	nearlyFullShare = 0.9
	overSizeShare   = 1.1
)

// BucketStatus is one element of the output of `tenure bucket list --json`. A limit that is not set is 0.
type BucketStatus struct {
	Name               string  `json:"name"`
	ObjectCount        int64   `json:"objects"`
	ObjectBytes        int64   `json:"bytes"`
	UploadBytes        int64   `json:"upload_bytes"`
	CacheBytes         int64   `json:"cache_size_bytes"`
	CacheMinAgeSeconds float64 `json:"cache_min_age_seconds"`
	ExpireAfterSeconds float64 `json:"expire_after_seconds"`
	QuotaBytes         int64   `json:"quota_bytes"`
	CopyCount          int     `json:"copies"`
	// UnconvertedBytes is about how much of the bucket has another number of copies than CopyCount.
	UnconvertedBytes    int64   `json:"unconverted_bytes"`
	RetentionAgeSeconds float64 `json:"retention_age_seconds"`
	// HitCount and MissCount cover the last hour, at the gateways that answer.
	HitCount  uint64 `json:"hits"`
	MissCount uint64 `json:"misses"`
	// EvictedCount and EvictedBytes cover the life of the bucket.
	EvictedCount int64 `json:"evicted_objects"`
	EvictedBytes int64 `json:"evicted_bytes"`
	// IsComplete is false if the counts lack some shards.
	IsComplete bool `json:"complete"`
}

// ReadBuckets returns every bucket, in order of name. It waits like ReadUsage.
func (c *Client) ReadBuckets() ([]BucketStatus, error) {
	usage, err := c.ReadUsage()
	if err != nil {
		return nil, err
	}
	gateways := slices.DeleteFunc(c.newSnapshot().nodes, func(node nodeSnapshot) bool { return node.Role != config.RoleGateway })
	_ = sched.RunParallel(c.Endpoint.Runtime, len(gateways), probeConcurrency, func(index int) error {
		gateways[index].err = c.probeNode(&gateways[index], nil)
		return nil
	})
	return listBuckets(usage, gateways), nil
}

// listBuckets accepts nil for usage.
func listBuckets(usage *collector.Usage, nodes []nodeSnapshot) []BucketStatus {
	buckets, indexes := []BucketStatus{}, map[uint32]int{}
	if usage == nil {
		return buckets
	}
	for index, bucket := range usage.Buckets {
		limits := bucket.Limits
		if limits.CacheBytes > 0 {
			limits.CacheMinAge = limits.GetCacheMinAge()
		}
		indexes[uint32(bucket.ID)], buckets = index, append(buckets, BucketStatus{
			Name: bucket.Name, ObjectCount: bucket.ObjectCount, ObjectBytes: bucket.ObjectBytes, UploadBytes: bucket.UploadBytes,
			CacheBytes: limits.CacheBytes, CacheMinAgeSeconds: limits.CacheMinAge.Seconds(), ExpireAfterSeconds: limits.ExpireAfter.Seconds(), QuotaBytes: limits.QuotaBytes,
			CopyCount: limits.GetCopyCount(), UnconvertedBytes: bucket.UnconvertedBytes,
			RetentionAgeSeconds: bucket.RetentionAge.Seconds(), EvictedCount: bucket.EvictedCount, EvictedBytes: bucket.EvictedBytes, IsComplete: usage.IsComplete,
		})
	}
	for _, node := range nodes {
		if node.report == nil {
			continue
		}
		for _, lookups := range node.report.Traffic.Lookups {
			if index, found := indexes[lookups.Bucket]; found {
				buckets[index].HitCount, buckets[index].MissCount = buckets[index].HitCount+lookups.HitCount, buckets[index].MissCount+lookups.MissCount
			}
		}
	}
	slices.SortFunc(buckets, func(a, b BucketStatus) int { return strings.Compare(a.Name, b.Name) })
	return buckets
}

// getShares returns the used share of the cache size and of the quota, or 0 for a limit that is not set.
func (b BucketStatus) getShares() (cacheShare, quotaShare float64) {
	if b.CacheBytes > 0 {
		cacheShare = float64(b.ObjectBytes+b.UploadBytes) / float64(b.CacheBytes)
	}
	if b.QuotaBytes > 0 {
		quotaShare = float64(b.ObjectBytes+b.UploadBytes) / float64(b.QuotaBytes)
	}
	return cacheShare, quotaShare
}

// IsAtLimit reports whether the bucket has nearly reached its quota, or is a cache that exceeds its size.
func (b BucketStatus) IsAtLimit() bool {
	cacheShare, quotaShare := b.getShares()
	return quotaShare > nearlyFullShare || cacheShare > overSizeShare
}

// compareByImportance puts the buckets that are at a limit first, and larger buckets before smaller ones.
func compareByImportance(a, b BucketStatus) int {
	if a.IsAtLimit() == b.IsAtLimit() {
		return cmp.Compare(b.ObjectBytes, a.ObjectBytes)
	} else if a.IsAtLimit() {
		return -1
	}
	return 1
}

// FormatCacheSize returns the cache size and its used share, such as "20 TiB (97%)", or "-".
func (b BucketStatus) FormatCacheSize() string {
	share, _ := b.getShares()
	return formatLimit(b.CacheBytes, share)
}

// FormatQuota is FormatCacheSize for the quota.
func (b BucketStatus) FormatQuota() string {
	_, share := b.getShares()
	return formatLimit(b.QuotaBytes, share)
}

func formatLimit(limitBytes int64, share float64) string {
	if limitBytes == 0 {
		return "-"
	}
	return fmt.Sprintf("%s (%.0f%%)", FormatBytes(limitBytes), 100*share)
}

// FormatHitRatio returns the share of reads that found their key, or "-" if there was no read.
func (b BucketStatus) FormatHitRatio() string {
	if b.HitCount+b.MissCount == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(b.HitCount)/float64(b.HitCount+b.MissCount))
}

// FormatEvictions returns the number of evicted objects, or "-" for a bucket that has never been a cache.
func (b BucketStatus) FormatEvictions() string {
	if b.CacheBytes == 0 && b.EvictedCount == 0 {
		return "-"
	}
	return humanize.Comma(b.EvictedCount)
}

// FormatSeconds returns a duration in whole seconds, or "-" for 0.
func FormatSeconds(seconds float64) string {
	if seconds == 0 {
		return "-"
	}
	return time.Duration(seconds * float64(time.Second)).Round(time.Second).String()
}
