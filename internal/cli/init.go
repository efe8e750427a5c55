package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tenure/internal/node/archiverestore"
	"tenure/internal/node/config"
)

// defaultBackendCount limits the backend servers that --hosts places, since more are needed only for the largest loads, and can be added later.
const defaultBackendCount = 9

type initOptions struct {
	path      string
	hosts     []string
	roleHosts map[config.Role]*[]string
	layout    config.Layout
	useTLS    bool
	planned   plannedSize
	from      *sourceFlags
}

func newInitCommand() *cobra.Command {
	settings := config.Generate()
	options := initOptions{roleHosts: map[config.Role]*[]string{}}
	command := &cobra.Command{
		Use:   "init",
		Short: "Write the configuration file of a new cluster",
		Long: `Write the configuration file of a new cluster, with new secrets and certificates.

A host is an IP address or DNS name that every node can reach, optionally followed
by @ZONE. Repeat a host in a role's list to run several nodes of that role on it.
Gateways and metadata servers need no hosts, since they can join later.

The number of shards is fixed at the first start, so state the size that you plan for.`,
		Example: `  tenure init --hosts 10.0.0.1,10.0.0.2,10.0.0.3 --planned-objects 30e9
  tenure init --hosts s1@east,s2@west,s3@north --gateway-hosts g1,g2 --metadata-hosts m1,m2,m3`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.writeConfig(command, settings) },
	}
	flags := command.Flags()
	flags.StringVarP(&options.path, "config", "c", config.FileName, "file to write")
	flags.StringSliceVar(&options.hosts, "hosts", nil, fmt.Sprintf("hosts of every role that has no list of its own; backend servers use the first %d", defaultBackendCount))
	for _, role := range config.GetRoles() {
		options.roleHosts[role] = flags.StringSlice(string(role)+"-hosts", nil, "hosts of the "+string(role)+" nodes")
	}
	flags.StringVar(&settings.Cluster.Backend, "backend", settings.Cluster.Backend, "metadata backend: ordered or widecolumn")
	flags.Float64Var(&options.planned.objectCount, "planned-objects", 0, "the most objects that the cluster will hold, such as 30e9")
	flags.Float64Var(&options.planned.writesPerSecond, "planned-writes", 0, "the most writes per second that the cluster will take")
	flags.IntVar(&settings.Cluster.ShardCount, "shard-count", settings.Cluster.ShardCount, "number of shards; a plan or many metadata hosts raise the default")
	command.MarkFlagsMutuallyExclusive("shard-count", "planned-objects")
	command.MarkFlagsMutuallyExclusive("shard-count", "planned-writes")
	flags.StringVar(&options.layout.DataDirectory, "data-dir", "/var/lib/tenure", "parent of the nodes' data directories")
	flags.IntVar(&options.layout.S3Port, "s3-port", config.DefaultS3Port, "S3 port of a host's first gateway")
	flags.IntVar(&options.layout.GRPCPort, "grpc-port", 0, "port of a host's first gateway for Bazel's cache over gRPC, such as 9092 (default none)")
	flags.IntVar(&options.layout.BasePort, "base-port", config.DefaultBasePort, "first of the 400 ports for calls between nodes and for monitoring")
	flags.BoolVar(&options.useTLS, "tls", false, "use mutual TLS between nodes (default true, unless every host is a loopback address)")
	flags.BoolVar(&settings.Monitoring.Pprof, "pprof", false, "serve pprof on every node")
	options.from = addNewClusterFlags(command)
	for _, name := range []string{"shard-count", "planned-objects", "planned-writes"} {
		command.MarkFlagsMutuallyExclusive("from", name)
	}
	return command
}

func (o *initOptions) writeConfig(command *cobra.Command, settings *config.Config) error {
	if _, err := os.Lstat(o.path); err == nil {
		return fmt.Errorf("%s exists, and a running cluster may depend on its secrets; edit it, or pass another --config", o.path)
	}
	o.layout.Hosts = map[config.Role][]string{}
	for _, role := range config.GetRoles() {
		hosts := *o.roleHosts[role]
		if len(hosts) == 0 {
			if hosts = slices.Clone(o.hosts); role == config.RoleBackend {
				hosts = hosts[:min(len(hosts), defaultBackendCount)]
			}
		}
		if len(hosts) == 0 && role.IsStateful() {
			return fmt.Errorf("no hosts for the %s role; pass --hosts or --%s-hosts, or use 'tenure up' for one machine", role, role)
		}
		o.layout.Hosts[role] = hosts
	}
	settings.Nodes, o.planned.metadataServerCount = o.layout.BuildNodes(), len(o.layout.Hosts[config.RoleMetadata])
	if !command.Flags().Changed("shard-count") {
		var err error
		if settings.Cluster.ShardCount, err = o.planned.chooseShardCount(settings.Cluster.ShardCount); err != nil {
			return err
		}
	}
	creation, err := o.adoptArchivedSettings(settings)
	if err != nil {
		return err
	}
	if o.useTLS || !command.Flags().Changed("tls") && !settings.IsLoopbackOnly() {
		if err := settings.EnableTLS(); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(filepath.Dir(o.path), 0o700); err != nil {
		return err
	}
	if err := settings.Save(o.path); err != nil {
		return err
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Wrote %s. It holds the cluster's secrets. Copy it to every host, and run:\n\n", o.path)
	for _, node := range settings.Nodes {
		fmt.Fprintf(table, "  on %s:\ttenure %s --config %s --name %s\n", node.Host, node.Role, o.path, node.Name)
	}
	fmt.Fprintf(table, "\nThen create the cluster, once and from any host:\n\n  tenure %s --config %s\n", creation, o.path)
	fmt.Fprintf(table, "\nIts count of %s.\nThat count is fixed once the cluster is created; see --planned-objects and --planned-writes.\n",
		describeShardCount(settings.Cluster.ShardCount))
	return table.Flush()
}

// adoptArchivedSettings applies --from, and returns the command that creates the cluster.
func (o *initOptions) adoptArchivedSettings(settings *config.Config) (creation string, err error) {
	if isRestore, err := o.from.isUsed(); !isRestore {
		return "create", err
	}
	configure, pointID, err := o.from.prepareSettings()
	if err != nil {
		return "", err
	}
	configure(settings)
	location, err := o.from.getLocation()
	if creation = "restore --from " + location.URL; location.IsBucket() {
		creation += " --endpoint " + location.Endpoint
	}
	if o.from.command.Flags().Changed("at") {
		creation += " --at " + archiverestore.FormatPointTime(pointID)
	}
	return creation, err
}
