package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tenure/internal/backend/placement"
	"tenure/internal/cli/localcluster"
	"tenure/internal/node"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/node/datadir"
)

// upReadyTimeout is generous because backend servers compare their contents at every start.
const upReadyTimeout = 5 * time.Minute

func newUpCommand() *cobra.Command {
	options := localcluster.Options{HasGRPC: true}
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster on this machine until interrupted",
		Long: `Run a cluster on loopback, with one process for each node, until Ctrl-C.

The directory keeps the data, the credentials and the logs. An omitted flag keeps
its value from the previous start. While the cluster is ready, DIR/cluster.json
lists its endpoints, credentials and processes. A process that exits is reported
and not restarted: run its "command" from cluster.json to restart it.

With --from, a new directory is first restored from an archive. After an
interruption, repeat the command.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", defaultDirectory, "directory of the cluster")
	flags.StringVar(&options.Backend, "backend", "", `metadata backend: ordered or widecolumn (default "ordered")`)
	hasTLS := flags.Bool("tls", false, "use mutual TLS between nodes, as a cluster on several machines does")
	from := addNewClusterFlags(command)
	from.addDamageFlag()
	numbers := []struct {
		name, usage                    string
		value                          *int
		defaultValue, minimum, maximum int
	}{
		{"gateways", "number of gateways", &options.Gateways, localcluster.DefaultGatewayCount, 1, 2000},
		{"metadata-servers", "number of metadata servers", &options.MetadataServers, localcluster.DefaultServerCount, 1, 2000},
		{"storage-servers", "number of storage servers", &options.StorageServers, localcluster.DefaultServerCount, 2, 2000},
		{"backend-servers", "number of backend servers", &options.BackendServers, localcluster.DefaultServerCount, 3, placement.MaxServerCount},
		{"base-port", "S3 port of the first gateway; the other gateways' follow, then two ports for each node, and one for each gateway's gRPC",
			&options.BasePort, localcluster.DefaultBasePort, 1, 65000},
	}
	for _, number := range numbers {
		flags.IntVar(number.value, number.name, 0, fmt.Sprintf("%s (default %d)", number.usage, number.defaultValue))
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		for _, number := range numbers {
			if flags.Changed(number.name) && (*number.value < number.minimum || *number.value > number.maximum) {
				return fmt.Errorf("--%s %d is invalid; use %d to %d", number.name, *number.value, number.minimum, number.maximum)
			}
		}
		if flags.Changed("backend") && options.Backend != config.BackendOrdered && options.Backend != config.BackendWideColumn {
			return fmt.Errorf("--backend %q is invalid; use %s or %s", options.Backend, config.BackendOrdered, config.BackendWideColumn)
		}
		if flags.Changed("tls") {
			options.HasTLS = hasTLS
		}
		if err := prepareLocalRestore(&options, from); err != nil {
			return err
		}
		return runLocalCluster(command.Context(), options, from, command.OutOrStdout(), command.ErrOrStderr())
	}
	return command
}

// prepareLocalRestore leaves an existing configuration unchanged, since its directory may hold another cluster.
func prepareLocalRestore(options *localcluster.Options, from *sourceFlags) (err error) {
	if options.IsRestore, err = from.isUsed(); !options.IsRestore {
		return err
	}
	if _, err = os.Stat(filepath.Join(options.Directory, config.FileName)); errors.Is(err, fs.ErrNotExist) {
		options.Configure, _, err = from.prepareSettings()
	}
	return err
}

func runLocalCluster(ctx context.Context, options localcluster.Options, from *sourceFlags, stdout, stderr io.Writer) (err error) {
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it.
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	if options.Executable, err = os.Executable(); err != nil {
		return err
	}
	options.OnExit = func(process *localcluster.Process, err error) {
		if err == nil {
			err = errors.New("exit status 0")
		}
		fmt.Fprintf(stderr, "%s exited (%v) and is not restarted; its log is %s\n", process.Name, err, process.LogPath)
	}
	start := time.Now()
	cluster, err := localcluster.Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	isUsed := func(process *localcluster.Process) bool { return !datadir.IsBlank(process.DataDirectory) }
	if !options.IsRestore && !slices.ContainsFunc(cluster.GetProcesses(config.RoleBackend), isUsed) {
		return fmt.Errorf("%s belongs to an existing cluster, but every backend directory is missing or empty; restore them, or delete %s to start a new cluster", cluster.ConfigPath, cluster.Directory)
	}
	if !slices.ContainsFunc(cluster.GetProcesses(config.RoleBackend), func(process *localcluster.Process) bool {
		isCopy, _ := datadir.IsCopy(process.DataDirectory) // The node reports an error.
		return !isCopy
	}) {
		return fmt.Errorf("%s was copied or unpacked from a backup; run 'tenure restore --config %s' first", cluster.Directory, cluster.Directory)
	}
	if err := cluster.CheckPorts(); err != nil {
		return fmt.Errorf("%w; stop the program that uses the port, or pass another --base-port", err)
	}
	if options.IsRestore {
		if err := cluster.StartProcesses(); err != nil {
			return err
		}
		if err := restoreCluster(ctx, from, cluster.Config, stdout, stderr); err != nil {
			return err
		}
	}
	readyCtx, cancel := context.WithTimeout(ctx, upReadyTimeout)
	defer cancel()
	switch err := cluster.Start(readyCtx); {
	case err == nil:
		if err := cancelInheritedDrains(readyCtx, cluster, stderr); err != nil {
			fmt.Fprintf(stderr, "An added server may be drained; check 'tenure status', and run 'tenure drain NODE --cancel': %v\n", err)
		}
		printClusterSummary(stdout, cluster, time.Since(start))
	case ctx.Err() == nil:
		return err
	}
	<-ctx.Done()
	fmt.Fprintln(stderr, "Stopping. The data stays in", cluster.Directory)
	return nil
}

// cancelInheritedDrains puts each added server in service. It may have the name of a removed one, which the cluster keeps drained.
func cancelInheritedDrains(ctx context.Context, cluster *localcluster.Cluster, progress io.Writer) error {
	if len(cluster.AddedNames) == 0 {
		return nil
	}
	client, closeClient, err := node.ConnectAdmin(ctx, cluster.Config)
	if err != nil {
		return err
	}
	defer closeClient()
	c := adminContext{Client: client, progress: progress}
	status := c.ReadStatus()
	if status.Controller == "" {
		return errors.New(status.FormatProblems())
	}
	for _, name := range cluster.AddedNames {
		if added := status.FindNode(name); added != nil && (added.State == admin.StateDrained || added.State == admin.StateDraining) {
			err = errors.Join(err, cancelDrain(c, name))
		}
	}
	return err
}

func printClusterSummary(output io.Writer, cluster *localcluster.Cluster, elapsed time.Duration) {
	settings := cluster.Config
	scheme, grpcScheme := "http", "grpc"
	if settings.S3.CertificateFile != "" {
		scheme, grpcScheme = "https", "grpcs"
	}
	fmt.Fprintf(output, "Tenure is ready after %.1f s: %d processes, %s backend. Ctrl-C stops it.\n\n", elapsed.Seconds(), len(cluster.Processes), settings.Cluster.Backend)
	for _, endpoint := range cluster.GetEndpoints() {
		fmt.Fprintf(output, "  S3 endpoint  %s://%s\n", scheme, endpoint)
	}
	for _, endpoint := range cluster.GetGRPCEndpoints() {
		fmt.Fprintf(output, "  Bazel cache  %s://%s\n", grpcScheme, endpoint)
	}
	fmt.Fprintf(output, `  Status page  http://%s/ (user admin, password %s)
  Files        %s

Paste this into another terminal. The second create fails with 412 PreconditionFailed.

  export AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s
  export AWS_ENDPOINT_URL=%s://%s AWS_REGION=%s
  s3() { curl -sS -w ' %%{http_code}\n' --aws-sigv4 "aws:amz:$AWS_REGION:s3" -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@"; }
  s3 -X PUT $AWS_ENDPOINT_URL/demo
  s3 -X PUT $AWS_ENDPOINT_URL/demo/key -H 'If-None-Match: *' -d first
  s3 -X PUT $AWS_ENDPOINT_URL/demo/key -H 'If-None-Match: *' -d second
  s3 $AWS_ENDPOINT_URL/demo/key

`, settings.GetNodes(config.RoleGateway)[0].MonitoringAddress, settings.Monitoring.Password, filepath.Join(cluster.Directory, "{cluster.json,tenure.toml,logs}"),
		settings.S3.AccessKey, settings.S3.SecretKey, scheme, cluster.GetEndpoints()[0], settings.S3.Region)
}
