package node

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"os"
	"os/user"
	"slices"
	"strconv"

	"tenure/internal/backend"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/backend/placement"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/roster"
	"tenure/internal/gateway/s3"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
	"tenure/internal/node/role"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/platform/eventloop"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/rpc/tcp"
	"tenure/internal/storage/extent"
)

// scrubDelayDivisor keeps the delay before the first scrub from using much of a short scrub_period.
const scrubDelayDivisor = 20

// sendQueueShareDivisor divides the memory limit for unsent frames. Most of those are bodies that another budget has counted already.
const sendQueueShareDivisor = 4

// Connection is a process's access to the cluster that a configuration describes.
type Connection struct {
	role.Environment
	Options   role.Options
	Transport *tcp.Transport
	loops     *eventloop.Pool
	settings  *config.Config
	placement *placement.Placement
}

// Connect returns a Connection without contacting any node. self is the zero
// Node for an administration command. The caller calls Close.
func Connect(settings *config.Config, self config.Node, logger *slog.Logger) (*Connection, error) {
	return connectWithVersions(settings, self, clusterversion.Options{Supported: clusterversion.GetSupported()}, logger)
}

func connectWithVersions(settings *config.Config, self config.Node, versions clusterversion.Options, logger *slog.Logger) (connection *Connection, err error) {
	transportOptions := tcp.GetDefaultOptions()
	transportOptions.ClusterID, transportOptions.NodeName = settings.Cluster.ID, self.Name
	transportOptions.ConfiguredPeers = listConfiguredPeers(settings, self)
	transportOptions.TimedMethods = timedMethods
	transportOptions.Secret = []byte(settings.Cluster.Secret)
	transportOptions.MaxTotalQueuedBytes = min(transportOptions.MaxTotalQueuedBytes, readMemoryLimit()/sendQueueShareDivisor)
	if transportOptions.TLS, err = settings.TLS.NewConfig(); err != nil {
		return nil, err
	}
	// Linux uses 127.0.0.1 as the source for all of loopback, which would hide which node is calling.
	host, _, _ := net.SplitHostPort(self.GetListenAddress())
	if ip := net.ParseIP(host).To4(); ip.IsLoopback() && host != "127.0.0.1" {
		transportOptions.SourceIP = ip
	}
	if self.Role == config.RoleMetadata {
		transportOptions.ServingLoopCount = getMaxLoopCount(self.Role)
	}
	transportOptions.ReceivesIntoHugePages = self.Role == config.RoleStorage
	loops, err := eventloop.Start(getMaxLoopCount(self.Role))
	if err != nil {
		return nil, err
	}
	transportOptions.ClusterVersion = clusterversion.NewTracker(loops, versions)
	connection = &Connection{Options: buildOptions(settings, self), Transport: tcp.New(loops, transportOptions, logger), loops: loops, settings: settings}
	if connection.placement, err = placement.New(buildTopology(settings)); err != nil {
		return nil, err
	}
	endpoint := rpc.Endpoint{Runtime: loops, Transport: connection.Transport}
	if connection.BackendClient, err = backendclient.New(endpoint, buildTopology(settings), backendclient.GetDefaultOptions()); err != nil {
		return nil, err
	}
	connection.Transport.SetFallbackRelays(connection.BackendClient.GetDirectory().ListPeers)
	connection.Environment = role.Environment{
		Endpoint: endpoint, Backend: connection.BackendClient, BackendClient: connection.BackendClient, Logger: logger,
		Node: clustermap.Node{Name: self.Name, Address: self.Address, Host: self.Host, Zone: self.Zone},
	}
	connection.MetadataServers, connection.StorageServers = connection.listOtherNodes(config.RoleMetadata), connection.listOtherNodes(config.RoleStorage)
	if self.Role == config.RoleMetadata {
		connection.BackendHints = connection.BackendClient.GetHints(getLogOrdinal(settings, self))
	}
	connection.Roster = &roster.Client{
		Endpoint: endpoint, SelfName: self.Name, ExpectsJoinedNodes: !settings.HasNode(self.Name) || !settings.IsLoopbackOnly(),
		ListKeepers: func() []rpc.Peer { return roster.SelectKeepers(connection.BackendClient.GetDirectory()) },
	}
	return connection, nil
}

// listConfiguredPeers returns self if it has a table, the backend servers and then the other nodes.
func listConfiguredPeers(settings *config.Config, self config.Node) (peers []rpc.Peer) {
	if settings.HasNode(self.Name) {
		peers = append(peers, self.GetPeer())
	}
	for _, node := range slices.Concat(settings.GetNodes(config.RoleBackend), settings.Nodes) {
		peers = append(peers, node.GetPeer())
	}
	return peers
}

// Close fails every pending call, and ends the event loops.
func (c *Connection) Close() {
	c.Transport.Close()
	c.loops.Close()
}

func buildOptions(settings *config.Config, self config.Node) role.Options {
	options := role.GetDefaultOptions()
	options.SetLeaseDuration(settings.Cluster.LeaseDuration.GetValue())
	// A first attempt may arrive after its retry, for as long as its signature is accepted (R16).
	options.SetRetryWindow(max(settings.Cluster.RetryWindow.GetValue(), s3.MaxSignatureLifetime))
	options.Metadata.RequestAgeLimit = settings.Cluster.RequestAgeLimit.GetValue()
	options.Metadata.Index.CacheBytes = int(settings.Cluster.IndexCacheSize.GetValue())
	options.Metadata.FitMemoryLimit(readMemoryLimit())
	options.Controller.ShardCount = settings.Cluster.ShardCount
	options.Controller.BucketCopyCount = settings.Cluster.CopyCount
	options.Controller.RepairDelay = settings.Cluster.RepairDelay.GetValue()
	options.Controller.VolumeCapacityBytes, options.Controller.MaxVolumeCapacityBytes = settings.Cluster.GetVolumeSizes()
	options.Storage.ScrubPeriod = settings.Cluster.ScrubPeriod.GetValue()
	options.Storage.ScrubDelay = min(options.Storage.ScrubDelay, options.Storage.ScrubPeriod/scrubDelayDivisor)
	options.Storage.TransferBytesPerSecond = settings.Cluster.RepairRate.GetValue()
	options.Storage.MaxUsedBytes = max(0, self.DiskQuota.GetValue())
	options.Extent.CacheBytes = settings.S3.CacheSize.GetValue()
	options.Collector.Interval = settings.Collection.Interval.GetValue()
	options.Collector.GracePeriod = settings.Collection.GracePeriod.GetValue()
	options.Collector.RelocationBytesPerSecond = settings.Collection.RelocationRate.GetValue()
	options.Collector.RelocationPercent = settings.Collection.RelocationPercent
	options.Controller.DayLength = settings.Collection.DayLength.GetValue()
	return options
}

func buildTopology(settings *config.Config) backend.Topology {
	topology := backend.Topology{Model: backend.Model(settings.Cluster.Backend)}
	for _, node := range settings.GetNodes(config.RoleBackend) {
		topology.Servers = append(topology.Servers, backend.Server{Name: node.Name, Address: node.Address, Host: node.Host, Zone: node.Zone})
	}
	return topology
}

// ConnectAdmin returns an administrator's client for the cluster of settings, and a function that closes it.
func ConnectAdmin(ctx context.Context, settings *config.Config) (client *admin.Client, closeClient func(), err error) {
	connection, err := Connect(settings, config.Node{}, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, nil, err
	}
	var addresses []string
	for _, node := range settings.Nodes {
		addresses = append(addresses, node.Address)
	}
	connection.Transport.ResolveAddresses(addresses) // A slow nameserver must not make the nodes look unreachable.
	connection.Options.ControllerClient.Operator = describeOperator()
	ctx, cancel := context.WithCancel(ctx)
	client = connection.newAdminClient(role.StartFollower(ctx, connection.Environment, connection.Options))
	client.CheckBackend = connection.newWitnessCheck().ConfirmBackend
	client.Data = extent.NewClient(ctx, client.Endpoint, client.Watcher, connection.Options.Extent, client.Logger)
	return client, func() {
		cancel()
		connection.Close()
	}, nil
}

// describeOperator returns "user@host" for the log of administrative changes.
func describeOperator() string {
	name := strconv.Itoa(os.Getuid())
	if current, err := user.Current(); err == nil {
		name = current.Username
	}
	host, _ := os.Hostname()
	return cmp.Or(os.Getenv("SUDO_USER"), name) + "@" + host
}

// newAdminClient returns a client that can read the status. It lacks Data.
func (c *Connection) newAdminClient(follower role.Follower) *admin.Client {
	return &admin.Client{Environment: c.Environment, Follower: follower, Settings: c.settings, Placement: c.placement}
}
