package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/admin"
)

// settingsOwner is a role, an access key or a bucket.
type settingsOwner struct {
	description string
	// listSettings returns one item for each of its settings in a map, or none if it does not exist.
	listSettings func(*clustermap.Map) []string
}

// reportChange calls change with the current map, and then prints the settings that were removed and added.
func (o settingsOwner) reportChange(c adminContext, change func(current *clustermap.Map) error) error {
	current, err := c.ReadMap()
	if err != nil {
		return err
	}
	if err := change(current); err != nil {
		return err
	}
	before, after := o.listSettings(current), o.listSettings(c.Watcher.GetMap()) // The watcher's map reflects the change.
	var parts []string
	if removed := subtractItems(before, after); len(removed) > 0 {
		parts = append(parts, "removed "+strings.Join(removed, ", "))
	}
	if added := subtractItems(after, before); len(added) > 0 {
		parts = append(parts, "added "+strings.Join(added, ", "))
	}
	if len(parts) == 0 {
		fmt.Fprintf(c.progress, "%s is unchanged\n", o.description)
	} else {
		fmt.Fprintf(c.progress, "%s: %s\n", o.description, strings.Join(parts, "; "))
	}
	return nil
}

func subtractItems(items, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(items), func(item string) bool { return slices.Contains(removed, item) })
}

func describeRole(name string) settingsOwner {
	return settingsOwner{fmt.Sprintf("role %q", name), func(current *clustermap.Map) (items []string) {
		role := current.FindRole(name)
		if role == nil {
			return nil
		}
		items = append(items, fmt.Sprintf("--issuer %q", role.Issuer), fmt.Sprintf("--audience %q", role.Audience))
		for _, key := range role.IssuerKeys {
			items = append(items, "the stored key "+key.Thumbprint)
		}
		for _, pattern := range role.Subjects {
			items = append(items, fmt.Sprintf("--subject %q", pattern))
		}
		items = slices.Concat(items, formatConditions(role.Conditions), formatGrants(role.Grants))
		return append(items, fmt.Sprint("--max-session-duration ", role.MaxSessionDuration))
	}}
}

func formatConditions(conditions []clustermap.Claim) (items []string) {
	for _, condition := range conditions {
		items = append(items, fmt.Sprintf("--claim %s=%q", condition.Name, condition.Value))
	}
	return items
}

func formatGrants(grants []clustermap.Grant) (items []string) {
	for grant := range slices.Chunk(grants, 1) {
		items = append(items, controllerrpc.Permissions{Grants: grant}.String())
	}
	return items
}

func describeAccessKey(id string) settingsOwner {
	return settingsOwner{fmt.Sprintf("access key %q", id), func(current *clustermap.Map) (items []string) {
		key := current.FindAccessKey(id)
		if key == nil {
			return nil
		}
		if key.Administrator {
			items = append(items, "--admin")
		}
		return slices.Concat(items, formatGrants(key.Grants), []string{"--expires " + controllerrpc.FormatExpiry(key.ExpiresAt)})
	}}
}

func describeBucket(name string) settingsOwner {
	return settingsOwner{fmt.Sprintf("bucket %q", name), func(current *clustermap.Map) (items []string) {
		bucket := cmp.Or(current.FindBucketByName(name), &clustermap.Bucket{})
		addLimit := func(isSet bool, flag string, value any) {
			if isSet {
				items = append(items, fmt.Sprintf("--%s %v", flag, value))
			}
		}
		formatSize := func(byteCount int64) string {
			return fmt.Sprintf("%s (%d bytes)", admin.FormatBytes(byteCount), byteCount)
		}
		limits := &bucket.Limits
		addLimit(limits.CacheBytes > 0, "cache-size", formatSize(limits.CacheBytes))
		addLimit(limits.CacheMinAge > 0, "cache-min-age", limits.CacheMinAge)
		addLimit(limits.ExpireAfter > 0, "expire-after", limits.ExpireAfter)
		addLimit(limits.QuotaBytes > 0, "quota", formatSize(limits.QuotaBytes))
		addLimit(true, "copies", limits.GetCopyCount())
		for _, rule := range bucket.WriteRules {
			items = append(items, fmt.Sprintf("the rule %s for %q", rule.Kind, rule.Prefix))
		}
		for _, prefix := range bucket.PublicPrefixes {
			items = append(items, fmt.Sprintf("the public prefix %q", prefix))
		}
		return items
	}}
}
