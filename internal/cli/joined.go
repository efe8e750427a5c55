package cli

import (
	"fmt"

	"github.com/spf13/pflag"

	"tenure/internal/node/config"
)

const joinedNodeHelp = `

With --advertise-address the node needs no [[node]] table. With --join it needs no
configuration file either, only --cluster-id and --secrets-directory.`

// addJoinedNodeFlags adds the flags that replace the [[node]] table of a gateway or metadata server.
// buildNode returns nil if they describe no node.
func addJoinedNodeFlags(flags *pflag.FlagSet, role config.Role) (buildNode func(name string) (*config.Node, error)) {
	type nodeFlag struct {
		name, usage string
		field       *string
	}
	node, port := config.Node{Role: role}, role.GetDefaultPort()
	getAddress := addEnvironmentFlag(flags, "advertise-address", fmt.Sprintf("`HOST[:PORT]` to which other nodes connect (default port %d)", port))
	nodeFlags := []nodeFlag{
		{"host", "`label` of the machine (default: its host name)", &node.Host},
		{"zone", "`label` of the rack or zone", &node.Zone},
		{"listen-address", "`address` to bind instead of --advertise-address", &node.ListenAddress},
		{"monitoring-address", "`address` of metrics and health checks (default: 50 ports above the node's)", &node.MonitoringAddress},
	}
	if role == config.RoleGateway {
		nodeFlags = append(nodeFlags,
			nodeFlag{"s3-address", fmt.Sprintf("`address` that serves S3 (default: port %d of the node's)", config.DefaultS3Port), &node.S3Address},
			nodeFlag{"grpc-address", "`address` that serves Bazel's gRPC cache (default: none)", &node.GRPCAddress})
	}
	var getters []func() string
	for _, flag := range nodeFlags {
		getters = append(getters, addEnvironmentFlag(flags, flag.name, flag.usage))
	}
	return func(name string) (*config.Node, error) {
		node.Name, node.Address = name, getAddress()
		for index, flag := range nodeFlags {
			if *flag.field = getters[index](); node.Address == "" && flags.Changed(flag.name) {
				return nil, fmt.Errorf("--%s needs --advertise-address; a node with a [[node]] table takes that setting from there", flag.name)
			}
		}
		if node.Address == "" {
			return nil, nil
		}
		completed, err := config.CompleteJoinedNode(node)
		return &completed, err
	}
}
