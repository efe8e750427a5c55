package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// The ports of `tenure init`, and of a joined node that names none.
const (
	DefaultBasePort = 7000
	DefaultS3Port   = 9000
)

// GetDefaultPort returns the port on which a host's first node with the role is called by other nodes.
func (r Role) GetDefaultPort() int { return DefaultBasePort + slices.Index(GetRoles(), r)*portsPerRole }

// CompleteAddress returns address with defaultPort, unless it has a port or is empty.
func CompleteAddress(address string, defaultPort int) string {
	if _, _, err := net.SplitHostPort(address); err == nil || address == "" {
		return address
	}
	return JoinAddress(strings.Trim(address, "[]"), defaultPort)
}

// CompleteJoinedNode returns the gateway or metadata server node, which has no table, with defaults for all but its Role and Address.
// The error names the flags of the invalid fields.
func CompleteJoinedNode(node Node) (Node, error) {
	node.Address = CompleteAddress(node.Address, node.Role.GetDefaultPort())
	if !isValidAddress(node.Address, false) {
		return Node{}, fmt.Errorf(`--advertise-address: %q is invalid; use the HOST or HOST:PORT that other nodes connect to, such as "10.0.0.1"`, node.Address)
	}
	_, port := splitAddress(node.Address)
	node.ListenAddress = CompleteAddress(node.ListenAddress, port)
	listenHost, listenPort := splitAddress(node.GetListenAddress())
	monitoringPort := listenPort + monitoringPortOffset
	node.MonitoringAddress = CompleteAddress(cmp.Or(node.MonitoringAddress, JoinAddress(listenHost, monitoringPort)), monitoringPort)
	if node.Role == RoleGateway {
		node.S3Address = CompleteAddress(cmp.Or(node.S3Address, JoinAddress(listenHost, DefaultS3Port)), DefaultS3Port)
	}
	hostName, _ := os.Hostname() // The validation reports an empty one.
	node.Name, node.Host = cmp.Or(node.Name, deriveName(node.Role, node.Address)), cmp.Or(node.Host, hostName)
	v := &validator{}
	v.checkNodes([]Node{node})
	var errs []error
	for _, found := range v.problems {
		errs = append(errs, fmt.Errorf("--%s: %s", strings.ReplaceAll(strings.TrimPrefix(found.path, "node.0."), "_", "-"), found.message))
	}
	return node, errors.Join(errs...)
}

func splitAddress(address string) (host string, port int) {
	host, portText, _ := net.SplitHostPort(address)
	port, _ = strconv.Atoi(portText)
	return host, port
}

// deriveName returns a name that only the process at address has, and that its next process there has again.
func deriveName(role Role, address string) string {
	if name := string(role) + "-" + strings.ReplaceAll(address, ":", "-"); namePattern.MatchString(name) {
		return name
	}
	return fmt.Sprintf("%s-%016x", role, xxh3.HashString(address))
}

// HasNode reports whether a [[node]] table has name.
func (c *Config) HasNode(name string) bool {
	return slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.Name == name })
}

// CheckJoinedNode refuses a node without a table that has the name of one. Other nodes would look for it at the table's address.
func (c *Config) CheckJoinedNode(node Node) error {
	if c.HasNode(node.Name) {
		return fmt.Errorf("--name: %q has a [[node]] table; use another name, or start that node with --config and --name only", node.Name)
	}
	return nil
}
