package controllerrpc

import (
	"fmt"

	"tenure/internal/cluster/clustermap"
)

// Limits on the configuration that the map holds. They bound the size of a snapshot.
const (
	MaxBucketCount      = 10_000
	MaxAccessKeyCount   = 1000
	MaxRoleCount        = 1000
	MaxRoleBytes        = 32 << 10 // The encoding of one role, with its issuer's keys.
	MaxServerCount      = 4096     // For each role.
	MaxDrainedNameCount = 4096
	MaxVolumeCount      = 250_000 // From this count on, clients cannot write bodies.
	MaxOutcomeCount     = 50_000
	// MaxS3OutcomeCount is the part of MaxOutcomeCount that S3 requests can use, so that they never lock operators out.
	MaxS3OutcomeCount = MaxOutcomeCount - 1000
	// MaxPlaceholderCount keeps writes to absent buckets, which need no administrator, from filling the map.
	// A placeholder stops counting once an administrator creates its bucket.
	MaxPlaceholderCount = 1000
	// MaxID limits the IDs of volumes and of buckets, which have 32 bits and are never reused.
	MaxID                = 4_000_000_000
	MaxRuleCount         = clustermap.MaxRuleCount
	MaxSettingBytes      = 4096 // The text in the rules of one kind in one bucket, or in the grants of one access key.
	MaxTotalSettingBytes = 4 << 20
	MaxNameBytes         = 255
	MaxServerNameBytes   = 32
	maxSaltBytes         = 64
	maxCiphertextBytes   = 256
	// ruleOverheadBytes bounds the encoded size of a rule or grant without its text.
	ruleOverheadBytes = 80
)

// SettingsSize is the size of one list of rules, prefixes or grants.
type SettingsSize struct{ RuleCount, TextBytes int }

// MeasureLifecycleRules returns the size of rules.
func MeasureLifecycleRules(rules []clustermap.LifecycleRule) SettingsSize {
	return measureList(rules, func(rule clustermap.LifecycleRule) int { return len(rule.ID) + len(rule.Prefix) })
}

// MeasureWriteRules returns the size of rules.
func MeasureWriteRules(rules []clustermap.WriteRule) SettingsSize {
	return measureList(rules, func(rule clustermap.WriteRule) int { return len(rule.Prefix) })
}

// MeasurePrefixes returns the size of prefixes.
func MeasurePrefixes(prefixes []string) SettingsSize {
	return measureList(prefixes, func(prefix string) int { return len(prefix) })
}

// MeasureGrants returns the size of grants.
func MeasureGrants(grants []clustermap.Grant) SettingsSize {
	return measureList(grants, func(grant clustermap.Grant) int { return len(grant.Bucket) + len(grant.Prefix) })
}

func measureList[Item any](items []Item, getTextBytes func(Item) int) SettingsSize {
	size := SettingsSize{RuleCount: len(items)}
	for _, item := range items {
		size.TextBytes += getTextBytes(item)
	}
	return size
}

// ExceedsLimit reports whether one list of this size is too large.
func (s SettingsSize) ExceedsLimit() bool {
	return s.RuleCount > MaxRuleCount || s.TextBytes > MaxSettingBytes
}

// GetBytes returns what the list counts toward MaxTotalSettingBytes.
func (s SettingsSize) GetBytes() int { return s.RuleCount*ruleOverheadBytes + s.TextBytes }

// MeasureTotalSettings returns what the rules and grants of current count toward MaxTotalSettingBytes.
func MeasureTotalSettings(current *clustermap.Map) (totalBytes int) {
	for _, bucket := range current.Buckets {
		totalBytes += MeasureLifecycleRules(bucket.LifecycleRules).GetBytes() + MeasureWriteRules(bucket.WriteRules).GetBytes() +
			MeasurePrefixes(bucket.PublicPrefixes).GetBytes()
	}
	for _, key := range current.AccessKeys {
		totalBytes += MeasureGrants(key.Grants).GetBytes()
	}
	for index := range current.Roles {
		totalBytes += current.Roles[index].Msgsize()
	}
	return totalBytes
}

// The values of LimitUsage.Name. They are stable, and docs/monitoring.md lists them.
const (
	LimitVolumes         = "volumes"
	LimitVolumeIDs       = "volume_ids"
	LimitBuckets         = "buckets"
	LimitBucketIDs       = "bucket_ids"
	LimitAccessKeys      = "access_keys"
	LimitRuleBytes       = "rule_bytes"
	LimitRecentChanges   = "recent_changes"
	LimitAbsentBuckets   = "absent_buckets"
	LimitDrainedNames    = "drained_names"
	LimitGateways        = "gateways"
	LimitMetadataServers = "metadata_servers"
	LimitStorageServers  = "storage_servers"
)

// IsReached reports whether the limit refuses what would use more of it.
func (u LimitUsage) IsReached() bool { return u.Used >= u.Maximum }

// MeasureLimits returns the usage of every limit that the controller enforces on the whole cluster.
// Access keys that have expired at nowMilliseconds, a Unix time, do not count.
func MeasureLimits(current *clustermap.Map, gatewayCount int, nowMilliseconds int64) []LimitUsage {
	accessKeyCount, settingBytes := len(current.AccessKeys), MeasureTotalSettings(current)
	for index := range current.AccessKeys {
		if key := &current.AccessKeys[index]; key.IsExpired(nowMilliseconds) {
			accessKeyCount, settingBytes = accessKeyCount-1, settingBytes-MeasureGrants(key.Grants).GetBytes()
		}
	}
	return []LimitUsage{
		{LimitVolumes, int64(current.Volumes.CountVolumes()), MaxVolumeCount},
		{LimitVolumeIDs, int64(current.NextVolumeID), MaxID},
		{LimitBuckets, int64(len(current.Buckets)), MaxBucketCount},
		{LimitBucketIDs, int64(current.NextBucketID), MaxID},
		{LimitAccessKeys, int64(accessKeyCount), MaxAccessKeyCount},
		// Above this maximum, some list of a valid size no longer fits.
		{LimitRuleBytes, int64(settingBytes), int64(MaxTotalSettingBytes - SettingsSize{MaxRuleCount, MaxSettingBytes}.GetBytes())},
		{LimitRecentChanges, int64(len(current.Outcomes)), MaxS3OutcomeCount},
		{LimitAbsentBuckets, int64(current.CountPlaceholders()), MaxPlaceholderCount},
		{LimitDrainedNames, int64(len(current.DrainedNames)), MaxDrainedNameCount},
		{LimitGateways, int64(gatewayCount), MaxServerCount},
		{LimitMetadataServers, int64(len(current.Members)), MaxServerCount},
		{LimitStorageServers, int64(len(current.StorageServers)), MaxServerCount},
	}
}

// ValidateNode returns ErrInvalidRequest with the cause if node cannot be listed in the map.
func ValidateNode(node clustermap.Node) error {
	if node.Name == "" || len(node.Name) > MaxServerNameBytes {
		return fmt.Errorf("%w: server name %q must have 1 to %d bytes", ErrInvalidRequest, node.Name, MaxServerNameBytes)
	}
	if node.Address == "" || node.Host == "" || len(node.Address)+len(node.Host)+len(node.Zone) > MaxNameBytes {
		return fmt.Errorf("%w: server %q needs an address and a host, of at most %d bytes together with its zone", ErrInvalidRequest, node.Name, MaxNameBytes)
	}
	return nil
}
