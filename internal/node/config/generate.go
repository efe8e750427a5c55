package config

import (
	"crypto/rand"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tenure/internal/node/certificate"
)

// Generate returns a Config with default settings, new secrets, and no nodes.
func Generate() *Config {
	config := getDefaults()
	config.Cluster.ID = strings.ToLower(rand.Text()[:12])
	config.Cluster.Secret = rand.Text() + rand.Text()
	config.S3.AccessKey = GenerateAccessKeyID()
	config.S3.SecretKey = (rand.Text() + rand.Text())[:40]
	config.Monitoring.Password = rand.Text()
	config.TLS.Enabled = false
	return config
}

// GenerateAccessKeyID returns a random ID with the length and alphabet of an AWS access key ID.
func GenerateAccessKeyID() string { return "TN" + rand.Text()[:18] }

// EnableTLS generates certificates, and turns on mutual TLS between nodes.
func (c *Config) EnableTLS() error {
	bundle, err := certificate.Generate()
	c.TLS = TLS{Enabled: true, Authority: string(bundle.Authority), Certificate: string(bundle.Certificate), Key: string(bundle.Key)}
	return err
}

// IsLoopbackOnly reports whether every node has a loopback address.
func (c *Config) IsLoopbackOnly() bool {
	return !slices.ContainsFunc(c.Nodes, func(node Node) bool {
		host, _, _ := net.SplitHostPort(node.Address)
		return host != "localhost" && !net.ParseIP(host).IsLoopback()
	})
}

// Layout places nodes on machines.
type Layout struct {
	// Hosts lists, for each role, one "HOST" or "HOST@ZONE" per node. A host may appear several times.
	Hosts map[Role][]string
	// S3Port is the port of a host's first gateway.
	S3Port int
	// GRPCPort is its counterpart for Bazel's cache protocol, or 0 for none.
	GRPCPort int
	// BasePort is the start of the ports between nodes: each role has a block of
	// 100, in the order of GetRoles, whose upper half holds the monitoring ports.
	BasePort int
	// DataDirectory is the parent of the nodes' data directories.
	DataDirectory string
}

const (
	portsPerRole         = 100
	monitoringPortOffset = 50
)

// BuildNodes returns the nodes of l, named ROLE-1, ROLE-2 and so on.
func (l Layout) BuildNodes() []Node {
	var nodes []Node
	for roleIndex, role := range GetRoles() {
		nodeCounts := map[string]int{}
		for index, entry := range l.Hosts[role] {
			host, zone, _ := strings.Cut(strings.TrimSpace(entry), "@")
			port := l.BasePort + roleIndex*portsPerRole + nodeCounts[host]
			node := Node{
				Name: FormatNodeName(role, index), Role: role, Host: host, Zone: zone,
				Address: JoinAddress(host, port), MonitoringAddress: JoinAddress(host, port+monitoringPortOffset),
			}
			if role == RoleGateway {
				node.S3Address = JoinAddress(host, l.S3Port+nodeCounts[host])
			}
			if role == RoleGateway && l.GRPCPort != 0 {
				node.GRPCAddress = JoinAddress(host, l.GRPCPort+nodeCounts[host])
			}
			if role.IsStateful() {
				node.DataDirectory = filepath.Join(l.DataDirectory, node.Name)
			}
			nodeCounts[host]++
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// FormatNodeName returns the generated name of the node at a zero-based index within its role.
func FormatNodeName(role Role, index int) string { return fmt.Sprintf("%s-%d", role, index+1) }

// JoinAddress returns "host:port".
func JoinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
