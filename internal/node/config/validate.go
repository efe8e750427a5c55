package config

import (
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The smallest numbers of distinct hosts that can hold two copies of data and three of metadata.
const (
	minStorageHosts = 2
	minBackendHosts = 3
)

var (
	namePattern     = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,31}$`)
	labelPattern    = regexp.MustCompile(`^[[:graph:]]+$`)
	hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_]([A-Za-z0-9._-]*[A-Za-z0-9])?$`)
)

// problem is an invalid or missing value.
type problem struct {
	// path is a key such as "cluster.backend" or "node.2.address".
	path    string
	message string
}

func (p problem) Error() string {
	parts := strings.Split(p.path, ".")
	if parts[0] == "node" && len(parts) == 3 {
		return "node." + parts[2] + ": " + p.message
	}
	return p.path + ": " + p.message
}

type validator struct{ problems []problem }

// require records a problem at path unless valid is true, and returns valid.
func (v *validator) require(valid bool, path, format string, arguments ...any) bool {
	if !valid {
		v.problems = append(v.problems, problem{path: path, message: fmt.Sprintf(format, arguments...)})
	}
	return valid
}

func (v *validator) requireDuration(path string, value Duration, minimum, maximum Duration) {
	v.require(value.GetValue() >= minimum.GetValue() && value.GetValue() <= maximum.GetValue(), path,
		"%q is invalid; use a duration with a unit (ms, s, m or h) from %q to %q", value, minimum, maximum)
}

func (v *validator) requireSize(path string, value ByteSize, minimum, maximum ByteSize) {
	v.require(value.GetValue() >= minimum.GetValue() && value.GetValue() <= maximum.GetValue(), path,
		"%q is invalid; use a size with a unit (MiB, GiB or TiB) from %q to %q", value, minimum, maximum)
}

func (v *validator) requireSecret(path, value string, minLength int) {
	v.require(len(value) >= minLength && labelPattern.MatchString(value), path,
		"expected at least %d printable ASCII characters and no spaces, as this key or as the file %s in the secrets directory; "+
			"copy the value that 'tenure init' generated", minLength, path)
}

func (v *validator) requireName(path, value string) {
	const fix = "use 1 to 32 ASCII letters, digits, '.', '_' or '-', starting with a letter or digit"
	if v.require(value != "", path, "is missing or empty; %s", fix) {
		v.require(namePattern.MatchString(value), path, "%q is invalid; %s", value, fix)
	}
}

func (v *validator) requirePath(path, value string) {
	v.require(strings.TrimSpace(value) == value, path, "%q starts or ends with white space; remove it", value)
	v.require(!strings.HasPrefix(value, "~") && !strings.HasPrefix(value, "$"), path, "%q starts with '~' or '$', which is not expanded; write the full path", value)
}

func (c *Config) findProblems() []problem {
	v := &validator{}
	cluster := c.Cluster
	v.requireName("cluster.id", cluster.ID)
	v.requireSecret("cluster.secret", cluster.Secret, 32)
	v.requirePath("cluster.secrets_directory", cluster.SecretsDirectory)
	v.require(cluster.Backend == BackendOrdered || cluster.Backend == BackendWideColumn, "cluster.backend", "%q is invalid; use %q or %q", cluster.Backend, BackendOrdered, BackendWideColumn)
	v.require(cluster.ShardCount >= 1 && cluster.ShardCount <= MaxShardCount, "cluster.shard_count",
		"%d is invalid; use 1 to %d", cluster.ShardCount, MaxShardCount)
	v.requireDuration("cluster.lease_duration", cluster.LeaseDuration, "500ms", "3s") // P5 needs at most 3 s.
	v.requireDuration("cluster.retry_window", cluster.RetryWindow, "10s", "168h")
	v.requireDuration("cluster.request_age_limit", cluster.RequestAgeLimit, "2m", "24h") // A sixteenth of it must exceed a step of cluster time (R16).
	v.require(cluster.CopyCount == 2 || cluster.CopyCount == 3, "cluster.copies", "%d is invalid; use 2 or 3", cluster.CopyCount)
	v.requireDuration("cluster.repair_delay", cluster.RepairDelay, "1s", "168h")
	v.requireDuration("cluster.scrub_period", cluster.ScrubPeriod, "1m", "2160h")
	v.requireSize("cluster.repair_rate", cluster.RepairRate, "1MiB", "64GiB")
	if cluster.VolumeSize != automaticSize {
		v.requireSize("cluster.volume_size", cluster.VolumeSize, "1MiB", "64GiB")
	}
	v.requireSize("cluster.index_cache_size", cluster.IndexCacheSize, "8MiB", "256GiB")

	v.requireName("s3.access_key", c.S3.AccessKey)
	v.requireSecret("s3.secret_key", c.S3.SecretKey, 16)
	v.requireName("s3.region", c.S3.Region)
	v.requireSize("s3.cache_size", c.S3.CacheSize, "0MiB", "1TiB")
	v.require(c.S3.Domain == "" || hostNamePattern.MatchString(c.S3.Domain), "s3.domain", `%q is invalid; use a DNS name without scheme or port, such as "s3.example.com"`, c.S3.Domain)
	v.require((c.S3.CertificateFile == "") == (c.S3.KeyFile == ""), "s3.key_file", "set both certificate_file and key_file, or neither")
	v.requirePath("s3.certificate_file", c.S3.CertificateFile)
	v.requirePath("s3.key_file", c.S3.KeyFile)
	v.requirePath("s3.access_log_directory", c.S3.AccessLogDirectory)

	v.requireDuration("collection.interval", c.Collection.Interval, "100ms", "1h")
	v.requireDuration("collection.grace_period", c.Collection.GracePeriod, c.Collection.Interval, "24h")
	v.requireSize("collection.relocation_rate", c.Collection.RelocationRate, "1MiB", "64GiB")
	v.require(c.Collection.RelocationPercent >= 1 && c.Collection.RelocationPercent <= 100, "collection.relocation_percent", "%d is invalid; use 1 to 100", c.Collection.RelocationPercent)
	if c.Collection.DayLength != "" {
		v.requireDuration("collection.day_length", c.Collection.DayLength, "1s", "24h")
	}

	v.requireSecret("monitoring.password", c.Monitoring.Password, 16)
	v.require(slices.Contains([]string{"debug", "info", "warn", "error"}, c.Monitoring.LogLevel), "monitoring.log_level", "%q is invalid; use debug, info, warn or error", c.Monitoring.LogLevel)
	_, err := c.TLS.NewConfig()
	v.require(err == nil, "tls", "%v; copy the values that 'tenure init' generated, or set enabled = false", err)

	v.checkNodes(c.Nodes)
	if len(v.problems) == 0 {
		v.checkHostCounts(c)
	}
	return v.problems
}

func (v *validator) checkNodes(nodes []Node) {
	users := map[string]string{}
	for index, node := range nodes {
		prefix := fmt.Sprintf("node.%d.", index)
		requireUnique := func(key, scope, value string) {
			user, used := users[scope+"\x00"+value]
			v.require(!used, prefix+key, "%q is already used by node %q; choose another value", value, user)
			users[scope+"\x00"+value] = node.Name
		}
		v.requireName(prefix+"name", node.Name)
		requireUnique("name", "name", node.Name)
		if !v.require(slices.Contains(GetRoles(), node.Role), prefix+"role", "%q is invalid; use gateway, metadata, storage or backend", node.Role) {
			continue
		}
		v.require(labelPattern.MatchString(node.Host), prefix+"host", "%q is invalid; name the machine that runs node %q, without spaces", node.Host, node.Name)
		v.require(len(node.Address+node.Host+node.Zone) <= 255, prefix+"host", "address, host and zone exceed 255 bytes together; shorten them")
		v.require(node.Zone == "" || labelPattern.MatchString(node.Zone), prefix+"zone", "%q is invalid; use a label without spaces", node.Zone)
		v.require(node.MaxProcs >= 0 && node.MaxProcs <= 1024, prefix+"max_procs", "%d is invalid; use 1 to 1024, or omit the key to use every core", node.MaxProcs)
		if v.require(isValidAddress(node.Address, false), prefix+"address", `%q is invalid; use the HOST:PORT that other nodes connect to, such as "10.0.0.1:7100"`, node.Address) {
			requireUnique("address", "address", node.Address)
		}
		for _, entry := range [][2]string{
			{"listen_address", node.GetListenAddress()}, {"monitoring_address", node.MonitoringAddress},
			{"s3_address", node.S3Address}, {"grpc_address", node.GRPCAddress},
		} {
			key, address := entry[0], entry[1]
			if key == "listen_address" && node.ListenAddress == "" {
				users["socket "+node.Host+"\x00"+address] = node.Name
			} else if address != "" && v.require(isValidAddress(address, true), prefix+key, `%q is invalid; use HOST:PORT, or ":PORT" for every interface`, address) {
				requireUnique(key, "socket "+node.Host, address)
			}
		}
		v.require((node.Role == RoleGateway) == (node.S3Address != ""), prefix+"s3_address", "set it for every gateway and for no other role; node %q has role %q", node.Name, node.Role)
		v.require(node.Role == RoleGateway || node.GRPCAddress == "", prefix+"grpc_address", "applies only to gateways; remove it from node %q", node.Name)
		v.require(node.DataDirectory != "" || !node.Role.IsStateful(), prefix+"data_dir", "is missing; set it to a directory that only node %q uses", node.Name)
		v.requirePath(prefix+"data_dir", node.DataDirectory)
		if node.DiskQuota != "" && v.require(node.Role.IsStateful(), prefix+"disk_quota", "applies only to storage and backend nodes; remove it from node %q", node.Name) {
			// A backend server preallocates up to 310 MiB of write-ahead logs.
			v.requireSize(prefix+"disk_quota", node.DiskQuota, map[Role]ByteSize{RoleStorage: "16MiB", RoleBackend: "1GiB"}[node.Role], "4096TiB")
		}
		if node.DataDirectory != "" {
			requireUnique("data_dir", "directory "+node.Host, filepath.Clean(node.DataDirectory))
		}
	}
}

func (v *validator) checkHostCounts(c *Config) {
	minimums := map[Role]int{RoleStorage: minStorageHosts, RoleBackend: minBackendHosts}
	for _, role := range GetRoles() {
		hosts := map[string]bool{}
		for _, node := range c.GetNodes(role) {
			hosts[node.Host] = true
		}
		v.require(len(hosts) >= minimums[role], "node", "%s nodes are on %d distinct hosts; add nodes so that they are on at least %d", role, len(hosts), minimums[role])
	}
}

func isValidAddress(address string, allowWildcard bool) bool {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || port == 0 {
		return false
	}
	ip := net.ParseIP(host)
	if host == "" || ip.IsUnspecified() {
		return allowWildcard
	}
	return ip != nil || hostNamePattern.MatchString(host)
}
