package controllerrpc

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tenure/internal/cluster/clustermap"
)

// Validate returns ErrInvalidRequest with the cause if the change can never apply.
func (c *Change) Validate() error {
	if cause := c.findDefect(); cause != "" {
		return fmt.Errorf("%w: %s", ErrInvalidRequest, cause)
	}
	return nil
}

func (c *Change) findDefect() string {
	needsAccessKey := c.Kind == CreateAccessKey || c.Kind == UpdateAccessKey || c.Kind == RotateAccessKey
	switch {
	case c.Request.ID == "" || len(c.Request.ID) > MaxServerNameBytes:
		return fmt.Sprintf("request ID has length=%d", len(c.Request.ID))
	case c.Name == "" || len(c.Name) > MaxNameBytes:
		return fmt.Sprintf("name has length=%d, expected 1 to %d", len(c.Name), MaxNameBytes)
	case needsAccessKey != (c.AccessKey != nil):
		return "an access key must accompany exactly the changes that store one"
	case needsAccessKey:
		return c.AccessKey.findDefect(c.Kind)
	case (c.Kind == CreateRole || c.Kind == UpdateRole) != (c.Role != nil):
		return "a role must accompany exactly the changes that store one"
	case c.Role != nil:
		return c.Role.findDefect(c.Kind, c.Name)
	case (c.Kind == SetBucketLimits) != (c.Limits != nil):
		return "limits must accompany exactly the change that sets them"
	case c.Limits != nil:
		return c.Limits.findDefect()
	case (c.Kind == StartBackup) != (c.Backup != nil):
		return "settings must accompany exactly the start of a backup"
	case c.Backup != nil:
		return findBackupDefect(c.Backup)
	case c.Kind == SetWriteRule && !c.RuleKind.IsValid():
		return fmt.Sprintf("the write rule has unknown kind=%d", c.RuleKind)
	case slices.ContainsFunc(c.LifecycleRules, func(rule clustermap.LifecycleRule) bool { return rule.ExpirationDays < 0 || rule.AbortUploadDays < 0 }):
		return "a lifecycle rule has a negative number of days"
	}
	return MeasureLifecycleRules(c.LifecycleRules).findDefect()
}

func (c *AccessKeyChange) findDefect(kind ChangeKind) string {
	switch {
	case (c.Secret != nil) != (kind != UpdateAccessKey):
		return "a secret must accompany exactly the creation and the rotation of an access key"
	case c.Secret != nil && (len(c.Secret.Salt) == 0 || len(c.Secret.Salt) > maxSaltBytes || len(c.Secret.Ciphertext) > maxCiphertextBytes):
		return fmt.Sprintf("a secret needs a salt of 1 to %d bytes, and a ciphertext of at most %d", maxSaltBytes, maxCiphertextBytes)
	case c.Overlap < 0 || c.ExpiresAt != nil && *c.ExpiresAt < 0:
		return "the overlap and the expiry must not be negative"
	case c.Permissions != nil:
		return MeasureGrants(c.Permissions.Grants).findDefect()
	}
	return ""
}

func (s SettingsSize) findDefect() string {
	switch {
	case s.RuleCount > MaxRuleCount:
		return fmt.Sprintf("%d rules or grants exceed the limit of %d", s.RuleCount, MaxRuleCount)
	case s.TextBytes > MaxSettingBytes:
		return fmt.Sprintf("the rules or grants hold %d bytes of text, and the limit is %d", s.TextBytes, MaxSettingBytes)
	}
	return ""
}

// ListLogAttributes returns the parameters of the change as alternating names and values. They include no part of a secret.
func (c *Change) ListLogAttributes() []any {
	attributes := []any{"actor", c.Actor, "name", c.Name}
	switch c.Kind {
	case SetLifecycleRules:
		attributes = append(attributes, "rules", c.LifecycleRules)
	case SetWriteRule:
		attributes = append(attributes, "prefix", c.Prefix, "rule", c.RuleKind.String())
	case DeleteWriteRule, SetPublicPrefix, DeletePublicPrefix:
		attributes = append(attributes, "prefix", c.Prefix)
	case SetBucketLimits:
		attributes = append(attributes, c.Limits.listLogAttributes()...)
	case CreateRole, UpdateRole:
		attributes = append(attributes, c.Role.listLogAttributes()...)
	case FinalizeUpgrade:
		attributes = append(attributes, "cluster_version", c.ClusterVersion)
	case StartBackup:
		attributes = append(attributes, "archive", c.Backup.URL, "buckets", c.Backup.Buckets)
		attributes = append(attributes, "interval", c.Backup.Interval.String(), "keep", c.Backup.Keep.String())
	case RotateAccessKey:
		attributes = append(attributes, "overlap", c.AccessKey.Overlap.String())
	}
	if c.AccessKey != nil && c.AccessKey.Permissions != nil {
		attributes = append(attributes, "permissions", c.AccessKey.Permissions.String())
	}
	if c.AccessKey != nil && c.AccessKey.ExpiresAt != nil {
		attributes = append(attributes, "expires", FormatExpiry(*c.AccessKey.ExpiresAt))
	}
	return attributes
}

// FormatExpiry returns expiresAt, in Unix milliseconds, in the form of RFC 3339, or "never" for 0.
func FormatExpiry(expiresAt int64) string {
	if expiresAt == 0 {
		return "never"
	}
	return time.UnixMilli(expiresAt).UTC().Format(time.RFC3339)
}

func (p Permissions) String() string {
	var parts []string
	if p.Administrator {
		parts = append(parts, "admin")
	}
	for _, grant := range p.Grants {
		access := "read"
		if grant.Writable {
			access = "write"
		}
		parts = append(parts, fmt.Sprintf("%s %q", access, grant.Bucket+"/"+grant.Prefix))
	}
	return strings.Join(parts, ", ")
}
