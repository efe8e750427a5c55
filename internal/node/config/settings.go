package config

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// listReaders returns the roles whose behavior depends on key.
func listReaders(key string) []Role {
	switch {
	case strings.HasSuffix(key, "_file") || strings.HasSuffix(key, "_directory"): // Each host resolves the paths for itself.
		return nil
	case key == "cluster.id" || key == "cluster.secret" || key == "cluster.shard_count": // The handshake or the map verifies these.
		return nil
	case key == "tls.enabled" || key == "tls.key" || key == "monitoring.log_level": // The handshake verifies the first two, and no peer depends on the last.
		return nil
	case key == "cluster.backend" || strings.HasPrefix(key, "monitoring.") || strings.HasPrefix(key, "tls."):
		return GetRoles()
	case key == "cluster.repair_rate" || key == "cluster.scrub_period":
		return []Role{RoleStorage, RoleBackend}
	case strings.HasPrefix(key, "s3."):
		return []Role{RoleGateway}
	case key == "collection.interval" || key == "collection.grace_period":
		return []Role{RoleGateway, RoleMetadata}
	}
	return []Role{RoleMetadata}
}

// ListSettings returns, by key, the values that decide how node behaves toward
// clients and other nodes. Equal values have equal text, and a secret is replaced by its digest.
func (c *Config) ListSettings(node Node) map[string]string {
	settings := map[string]string{"node.role": string(node.Role), "node.host": node.Host, "node.zone": node.Zone}
	tables := map[string]any{"cluster": c.Cluster, "s3": c.S3, "collection": c.Collection, "monitoring": c.Monitoring}
	if c.TLS.Enabled {
		tables["tls"] = TLS{Authority: normalizeSecret(c.TLS.Authority), Certificate: normalizeSecret(c.TLS.Certificate)}
	}
	for table, values := range tables {
		for field, value := range reflect.ValueOf(values).Fields() {
			if key := table + "." + getKeyName(field); slices.Contains(listReaders(key), node.Role) {
				settings[key] = formatSetting(key, value.Interface())
			}
		}
	}
	return settings
}

func formatSetting(key string, value any) string {
	switch typed := value.(type) {
	case Duration:
		return typed.GetValue().String()
	case ByteSize:
		if typed != automaticSize {
			return humanize.Comma(typed.GetValue()) + " bytes"
		}
	}
	if IsSecret(key) {
		return fmt.Sprintf("a secret with SHA-256 %.4x", sha256.Sum256(fmt.Append(nil, value)))
	}
	return fmt.Sprint(value)
}

// CheckShardCount returns an error unless cluster.shard_count equals actual, the count in the cluster's map.
func (c *Config) CheckShardCount(actual int) error {
	if c.Cluster.ShardCount == actual {
		return nil
	}
	return fmt.Errorf("cluster.shard_count is %d in the configuration, but the cluster was created with %d shards and keeps them; set it back to %d", c.Cluster.ShardCount, actual, actual)
}
