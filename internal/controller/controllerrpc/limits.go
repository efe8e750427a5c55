package controllerrpc

import (
	"fmt"

	"tenure/internal/cluster/clustermap"
)

// Limits on the configuration that the map holds. They bound the size of a snapshot.
const (
	MaxBucketCount       = 1000
	MaxAccessKeyCount    = 1000
	MaxServerCount       = 4096 // For each role.
	MaxDrainedNameCount  = 4096
	MaxVolumeCount       = 100_000
	MaxOutcomeCount      = 50_000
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
	return totalBytes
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
