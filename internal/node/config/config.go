// Package config defines the configuration file, which is the same on every
// node of a cluster. docs/configuration.md describes each key.
package config

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"tenure/internal/node/certificate"
	"tenure/internal/platform/rpc"
)

// FileName is the name of the configuration file in a directory.
const FileName = "tenure.toml"

// MaxShardCount limits Cluster.ShardCount.
const MaxShardCount = 16384

// Role is the job of a node.
type Role string

// The roles.
const (
	RoleGateway  Role = "gateway"
	RoleMetadata Role = "metadata"
	RoleStorage  Role = "storage"
	RoleBackend  Role = "backend"
)

// GetRoles returns every role, in the order of a request's path.
func GetRoles() []Role { return []Role{RoleGateway, RoleMetadata, RoleStorage, RoleBackend} }

// IsStateful reports whether nodes with the role keep data on disk.
func (r Role) IsStateful() bool { return r == RoleStorage || r == RoleBackend }

// The backend models.
const (
	BackendOrdered    = "ordered"
	BackendWideColumn = "widecolumn"
)

// Config is the content of a configuration file.
type Config struct {
	Cluster    Cluster    `toml:"cluster"`
	S3         S3         `toml:"s3"`
	Collection Collection `toml:"collection" comment:"Reclamation of space, and expiry."`
	Monitoring Monitoring `toml:"monitoring"`
	TLS        TLS        `toml:"tls" comment:"Mutual TLS between nodes."`
	Nodes      []Node     `toml:"node"`
}

// Cluster holds the settings that all roles share.
type Cluster struct {
	ID              string   `toml:"id" comment:"Recorded in every data directory. Only 'tenure restore' changes it."`
	Secret          string   `toml:"secret,omitempty" secret:"true" comment:"Authenticates nodes to each other, and derives the secrets of access keys."`
	Backend         string   `toml:"backend" comment:"ordered or widecolumn. Fixed at the first start."`
	ShardCount      int      `toml:"shard_count" comment:"About ten times the largest number of metadata servers. Fixed at the first start."`
	LeaseDuration   Duration `toml:"lease_duration" comment:"A metadata server that is silent for this long loses its shards."`
	RetryWindow     Duration `toml:"retry_window" comment:"A retry within this time returns the original outcome."`
	RequestAgeLimit Duration `toml:"request_age_limit" comment:"A write that is still undecided this long after it reached a gateway is refused."`
	CopyCount       int      `toml:"copies" comment:"2 or 3: the number of copies of each object in a new bucket. See 'tenure bucket set --copies'."`
	RepairDelay     Duration `toml:"repair_delay" comment:"A storage or backend server that has failed for this long has its data copied elsewhere."`
	ScrubPeriod     Duration `toml:"scrub_period" comment:"Time in which each storage and backend server reads and verifies all that it stores."`
	RepairRate      ByteSize `toml:"repair_rate" comment:"Bytes per second that one storage or backend server receives for repair, drain and catch-up."`
	VolumeSize      ByteSize `toml:"volume_size" comment:"The unit of repair and of space reclamation. auto grows with the data, from 256MiB to 16GiB."`
	IndexCacheSize  ByteSize `toml:"index_cache_size" comment:"Memory of each metadata server's cache of index entries."`
	// SecretsDirectory is omitted unless it is set. See secrets.go.
	SecretsDirectory string `toml:"secrets_directory,omitempty" comment:"Holds one file for each secret, such as cluster.secret."`
}

const automaticSize ByteSize = "auto"

// GetVolumeSizes returns the capacity of the first volumes, and the limit of its growth, which is 0 if VolumeSize is fixed.
func (c Cluster) GetVolumeSizes() (initialBytes, maxBytes int64) {
	if c.VolumeSize == automaticSize {
		return 256 << 20, 16 << 30 // A copy of the latter takes 4 minutes at the default repair_rate.
	}
	return c.VolumeSize.GetValue(), 0
}

// S3 holds the settings of the gateways.
type S3 struct {
	AccessKey       string   `toml:"access_key" comment:"The administrator's credentials. Create keys for clients with 'tenure key create'."`
	SecretKey       string   `toml:"secret_key,omitempty" secret:"true"`
	Region          string   `toml:"region"`
	CacheSize       ByteSize `toml:"cache_size" comment:"Memory of each gateway's cache of bodies."`
	Domain          string   `toml:"domain" comment:"If set, BUCKET.DOMAIN addresses a bucket (virtual-host style)."`
	CertificateFile string   `toml:"certificate_file" comment:"If both are set, gateways serve HTTPS."`
	KeyFile         string   `toml:"key_file"`
	// The remaining keys are omitted unless they are set.
	ProxyTerminatesTLS bool   `toml:"proxy_terminates_tls,omitempty" comment:"Clients reach gateways only through an HTTPS proxy, so Basic authentication is accepted over plain HTTP."`
	AccessLogDirectory string `toml:"access_log_directory,omitempty" comment:"Each gateway logs every request to NAME.jsonl in this directory."`
}

// Collection holds the settings of space reclamation and expiry.
type Collection struct {
	Interval          Duration `toml:"interval" comment:"Time between rounds."`
	GracePeriod       Duration `toml:"grace_period" comment:"Time from a volume's last write until it can be collected."`
	RelocationRate    ByteSize `toml:"relocation_rate" comment:"Live bytes per second that one metadata server copies out of collected volumes."`
	RelocationPercent int      `toml:"relocation_percent" comment:"Pieces that a busy metadata server copies for each 100 requests of clients, unless space is short."`
	// DayLength, if set, replaces 24 hours as the unit of lifecycle rules. It exists for tests, and is fixed at the first start.
	DayLength Duration `toml:"day_length,omitempty"`
}

// Monitoring holds the settings of logs and of every node's HTTP endpoints.
type Monitoring struct {
	Password string `toml:"password,omitempty" secret:"true" comment:"Protects the status page and pprof. The user name is 'admin'."`
	LogLevel string `toml:"log_level" comment:"debug, info, warn or error."`
	Pprof    bool   `toml:"pprof" comment:"Serves /debug/pprof/ on each monitoring_address."`
}

// TLS holds PEM-encoded credentials for connections between nodes.
type TLS struct {
	Enabled     bool   `toml:"enabled"`
	Authority   string `toml:"authority,multiline,omitempty" secret:"true"`
	Certificate string `toml:"certificate,multiline,omitempty" secret:"true"`
	Key         string `toml:"key,multiline,omitempty" secret:"true"`
}

// Node is one process.
type Node struct {
	Name string `toml:"name"`
	Role Role   `toml:"role"`
	// Host and Zone label failure domains.
	Host string `toml:"host"`
	Zone string `toml:"zone,omitempty"`
	// Address is where other nodes connect. ListenAddress, if set, is bound instead of it.
	Address           string `toml:"address"`
	ListenAddress     string `toml:"listen_address,omitempty"`
	MonitoringAddress string `toml:"monitoring_address,omitempty"`
	S3Address         string `toml:"s3_address,omitempty"`
	GRPCAddress       string `toml:"grpc_address,omitempty"`
	DataDirectory     string `toml:"data_dir,omitempty"`
	// DiskQuota, if set, limits the data of a storage or backend server.
	DiskQuota ByteSize `toml:"disk_quota,omitempty"`
	// MaxProcs sets GOMAXPROCS, unless it is 0.
	MaxProcs int `toml:"max_procs,omitempty"`
}

// GetPeer returns the destination of calls to the node.
func (n Node) GetPeer() rpc.Peer { return rpc.Peer{Name: n.Name, Address: n.Address} }

// GetListenAddress returns the address to bind for calls from other nodes.
func (n Node) GetListenAddress() string { return cmp.Or(n.ListenAddress, n.Address) }

// Duration is a string such as "2s". It is parsed during validation, which knows its line.
type Duration string

// GetValue returns the duration of a validated Config.
func (d Duration) GetValue() time.Duration {
	value, _ := time.ParseDuration(string(d))
	return value
}

// ByteSize is a string such as "256MiB".
type ByteSize string

// GetValue returns the byte count, or -1 if s is not a size.
func (s ByteSize) GetValue() int64 {
	value, err := humanize.ParseBytes(string(s))
	// The parser would read "1,5GiB" as 15 GiB, and "256" as bytes.
	if err != nil || value > math.MaxInt64 || strings.Contains(string(s), ",") || value > 0 && !strings.ContainsFunc(string(s), unicode.IsLetter) {
		return -1
	}
	return int64(value)
}

// GetLogLevel returns the log level of a validated Config.
func (m Monitoring) GetLogLevel() (level slog.Level) {
	_ = level.UnmarshalText([]byte(m.LogLevel))
	return level
}

// NewConfig returns the TLS configuration for connections between nodes, or nil if TLS is disabled.
func (t TLS) NewConfig() (config *tls.Config, err error) {
	if t.Enabled {
		config, err = certificate.NewMutualConfig([]byte(t.Authority), []byte(t.Certificate), []byte(t.Key))
	}
	return config, err
}

// getDefaults returns the values of the keys that a file omits.
func getDefaults() *Config {
	return &Config{
		Cluster: Cluster{
			Backend: BackendOrdered, ShardCount: 256, LeaseDuration: "2s", RetryWindow: "1h", RequestAgeLimit: "1h",
			CopyCount: 2, RepairDelay: "1m", ScrubPeriod: "24h", RepairRate: "64MiB", VolumeSize: automaticSize, IndexCacheSize: "256MiB",
		},
		S3:         S3{Region: "us-east-1", CacheSize: "256MiB"},
		Collection: Collection{Interval: "5s", GracePeriod: "30s", RelocationRate: "64MiB", RelocationPercent: 10},
		Monitoring: Monitoring{LogLevel: "info"},
		TLS:        TLS{Enabled: true},
	}
}

// GetNodes returns the nodes that have role, in file order.
func (c *Config) GetNodes(role Role) []Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool { return node.Role != role })
}

// FindNode returns the node with the given role and name.
func (c *Config) FindNode(role Role, name string) (Node, error) {
	var names []string
	for _, node := range c.GetNodes(role) {
		if node.Name == name {
			return node, nil
		}
		names = append(names, node.Name)
	}
	fix := "pass --name with one of: " + strings.Join(names, ", ")
	if !role.IsStateful() {
		fix = "pass --advertise-address to run without a [[node]] table, or " + fix
	}
	return Node{}, fmt.Errorf("the configuration has no %s node named %q; %s", role, name, fix)
}
