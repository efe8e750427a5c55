package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
)

// The defaults of Options.
const (
	DefaultBasePort     = 9000
	DefaultGatewayCount = 2
	DefaultServerCount  = 3
	defaultShardCount   = 32
	shardsPerServer     = 4
)

// prepareConfig writes the configuration at path. It keeps an existing file's
// secrets and settings, and generates its nodes anew apart from their names, zones and quotas.
// Only a new file comes with the permit to create the cluster (R24).
func prepareConfig(path string, options Options) (*config.Config, error) {
	settings, err := config.Load(path)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		settings = config.Generate()
		settings.Cluster.Backend = cmp.Or(options.Backend, settings.Cluster.Backend)
		settings.Cluster.ShardCount = max(defaultShardCount, min(shardsPerServer*options.MetadataServers, 1024))
	} else if err != nil {
		return nil, err
	}
	counts := map[config.Role]int{
		config.RoleGateway:  cmp.Or(options.Gateways, len(settings.GetNodes(config.RoleGateway)), DefaultGatewayCount),
		config.RoleMetadata: cmp.Or(options.MetadataServers, len(settings.GetNodes(config.RoleMetadata)), DefaultServerCount),
		config.RoleStorage:  cmp.Or(options.StorageServers, len(settings.GetNodes(config.RoleStorage)), DefaultServerCount),
		config.RoleBackend:  cmp.Or(options.BackendServers, len(settings.GetNodes(config.RoleBackend)), DefaultServerCount),
	}
	if err := checkCompatibility(settings, options.Backend, counts); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	previousNodes := settings.Nodes
	settings.Nodes = buildNodes(settings, counts, cmp.Or(options.BasePort, getBasePort(settings)), options.HasGRPC)
	for _, previous := range previousNodes {
		if index := slices.IndexFunc(settings.Nodes, func(node config.Node) bool { return node.Name == previous.Name }); index >= 0 {
			settings.Nodes[index].DiskQuota, settings.Nodes[index].Zone = previous.DiskQuota, previous.Zone
		}
	}
	if options.HasTLS != nil {
		if settings.TLS.Enabled = *options.HasTLS; settings.TLS.Enabled && settings.TLS.Authority == "" {
			if err := settings.EnableTLS(); err != nil {
				return nil, err
			}
		}
	}
	if options.Configure != nil {
		options.Configure(settings)
	}
	if err := settings.Save(path); err != nil {
		return nil, err
	}
	if settings, err = config.Load(path); err == nil && isNew && !options.IsRestore {
		err = datadir.WriteCreationPermit(settings.GetNodes(config.RoleBackend)[0].DataDirectory)
	}
	return settings, err
}

func getBasePort(settings *config.Config) int {
	for _, gateway := range settings.GetNodes(config.RoleGateway) {
		_, text, _ := net.SplitHostPort(gateway.S3Address)
		if port, err := strconv.Atoi(text); err == nil {
			return port
		}
	}
	return DefaultBasePort
}

// checkCompatibility refuses changes that would make stored data unreachable.
func checkCompatibility(existing *config.Config, backend string, counts map[config.Role]int) error {
	if slices.ContainsFunc(existing.Nodes, func(node config.Node) bool { return node.Host != node.Name }) {
		return errors.New("it was not written by 'tenure up', which would replace its nodes; pass another --dir")
	}
	if backend != "" && backend != existing.Cluster.Backend {
		return fmt.Errorf("the cluster was created with --backend %s, which cannot change; omit the flag or pass another --dir", existing.Cluster.Backend)
	}
	for _, role := range []config.Role{config.RoleStorage, config.RoleBackend} {
		for index, node := range existing.GetNodes(role) {
			if _, err := os.Stat(node.DataDirectory); err == nil && index >= counts[role] {
				return fmt.Errorf("--%s-servers %d omits %s, which may hold data; run 'tenure drain %s' and delete %s first", role, counts[role], node.Name, node.Name, node.DataDirectory)
			}
		}
	}
	return nil
}

// listNodeNames returns the first count names of existing, and after those new ones. A new name is numbered
// above all existing ones, since a missing number belongs to a removed node, which the cluster keeps drained.
func listNodeNames(existing []config.Node, role config.Role, count int) (names []string) {
	highestNumber := 0
	for _, node := range existing {
		number, _ := strconv.Atoi(strings.TrimPrefix(node.Name, string(role)+"-"))
		names, highestNumber = append(names, node.Name), max(highestNumber, number)
	}
	for index := highestNumber; len(names) < count; index++ {
		names = append(names, config.FormatNodeName(role, index))
	}
	return names[:count]
}

func buildNodes(existing *config.Config, counts map[config.Role]int, basePort int, hasGRPC bool) []config.Node {
	const ip = "127.0.0.1"
	var nodes []config.Node
	for _, role := range config.GetRoles() {
		for index, name := range listNodeNames(existing.GetNodes(role), role, counts[role]) {
			port := basePort + counts[config.RoleGateway] + 2*len(nodes)
			node := config.Node{
				Name: name, Role: role, Host: name, DataDirectory: name,
				Address: config.JoinAddress(ip, port), MonitoringAddress: config.JoinAddress(ip, port+1),
			}
			if role == config.RoleGateway {
				node.S3Address = config.JoinAddress(ip, basePort+index)
			}
			nodes = append(nodes, node)
		}
	}
	for index := 0; hasGRPC && index < counts[config.RoleGateway]; index++ {
		nodes[index].GRPCAddress = config.JoinAddress(ip, basePort+counts[config.RoleGateway]+2*len(nodes)+index)
	}
	return nodes
}
