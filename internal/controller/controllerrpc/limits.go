package controllerrpc

import (
	"fmt"
	"slices"

	"tenure/internal/cluster/clustermap"
)

// Limits on the configuration that the map holds. Together they keep a snapshot below backend.MaxValueBytes.
const (
	MaxBucketCount       = 1000
	MaxAccessKeyCount    = 1000
	MaxServerCount       = 4096 // For each role.
	MaxDrainedNameCount  = 4096
	MaxVolumeCount       = 100_000
	MaxOutcomeCount      = 50_000
	MaxRuleCount         = 100  // Of each kind, in one bucket; also the grants of one access key.
	MaxSettingBytes      = 4096 // The text in the rules of one kind in one bucket, or in the grants of one access key.
	MaxTotalSettingBytes = 4 << 20
	MaxNameBytes         = 255
	MaxServerNameBytes   = 32
	maxSaltBytes         = 64
	// ruleOverheadBytes bounds the encoded size of a rule or grant without its text.
	ruleOverheadBytes = 80
)

// Validate returns ErrInvalidRequest with the cause if the change can never apply.
func (c *Change) Validate() error {
	if cause := c.findDefect(); cause != "" {
		return fmt.Errorf("%w: %s", ErrInvalidRequest, cause)
	}
	return nil
}

func (c *Change) findDefect() string {
	ruleCount, textBytes := c.measureSettings()
	switch {
	case c.Kind < CreateBucket || c.Kind > DeclareLost:
		return fmt.Sprintf("unknown change kind=%d", c.Kind)
	case c.Request.ID == "" || len(c.Request.ID) > MaxServerNameBytes:
		return fmt.Sprintf("request ID has length=%d", len(c.Request.ID))
	case c.Name == "" || len(c.Name) > MaxNameBytes:
		return fmt.Sprintf("name has length=%d, expected 1 to %d", len(c.Name), MaxNameBytes)
	case (c.Kind == PutAccessKey) != (c.AccessKey != nil):
		return "an access key must accompany exactly the change that stores one"
	case c.AccessKey != nil && (c.AccessKey.ID != c.Name || len(c.AccessKey.Salt) == 0 || len(c.AccessKey.Salt) > maxSaltBytes):
		return fmt.Sprintf("access key needs ID=%q and a salt of 1 to %d bytes", c.Name, maxSaltBytes)
	case ruleCount > MaxRuleCount:
		return fmt.Sprintf("%d rules or grants exceed the limit of %d", ruleCount, MaxRuleCount)
	case textBytes > MaxSettingBytes:
		return fmt.Sprintf("the rules or grants hold %d bytes of text, and the limit is %d", textBytes, MaxSettingBytes)
	case slices.ContainsFunc(c.WriteRules, func(rule clustermap.WriteRule) bool {
		return rule.Kind != clustermap.RuleCreateOnly && rule.Kind != clustermap.RuleConditionalOnly
	}):
		return "a write rule has an unknown kind"
	case slices.ContainsFunc(c.LifecycleRules, func(rule clustermap.LifecycleRule) bool { return rule.ExpirationDays < 0 || rule.AbortUploadDays < 0 }):
		return "a lifecycle rule has a negative number of days"
	}
	return ""
}

func (c *Change) measureSettings() (ruleCount, textBytes int) {
	for _, rule := range c.LifecycleRules {
		ruleCount, textBytes = ruleCount+1, textBytes+len(rule.ID)+len(rule.Prefix)
	}
	for _, rule := range c.WriteRules {
		ruleCount, textBytes = ruleCount+1, textBytes+len(rule.Prefix)
	}
	if c.AccessKey != nil {
		for _, grant := range c.AccessKey.Grants {
			ruleCount, textBytes = ruleCount+1, textBytes+len(grant.Bucket)+len(grant.Prefix)
		}
	}
	return ruleCount, textBytes
}

// ExceedsTotalSettings reports whether the rules and grants of the change and of current together exceed MaxTotalSettingBytes.
func (c *Change) ExceedsTotalSettings(current *clustermap.Map) bool {
	totalBytes := 0
	addSettings := func(settings *Change) {
		ruleCount, textBytes := settings.measureSettings()
		totalBytes += ruleCount*ruleOverheadBytes + textBytes
	}
	if addSettings(c); totalBytes == 0 {
		return false
	}
	for _, bucket := range current.Buckets {
		addSettings(&Change{LifecycleRules: bucket.LifecycleRules, WriteRules: bucket.WriteRules})
	}
	for index := range current.AccessKeys {
		addSettings(&Change{AccessKey: &current.AccessKeys[index]})
	}
	return totalBytes > MaxTotalSettingBytes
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
