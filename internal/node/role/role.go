// Package role assembles the protocol components of each role. Real processes
// and the simulator share it, so it takes every source of I/O as a parameter.
// A backend server is one component: see package replication.
package role

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/cluster/logwitness"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/cluster/roster"
	"tenure/internal/cluster/witness"
	"tenure/internal/controller"
	controllerclient "tenure/internal/controller/client"
	"tenure/internal/gateway"
	"tenure/internal/gateway/api"
	"tenure/internal/metadata"
	"tenure/internal/metadata/archiver"
	"tenure/internal/metadata/breaker"
	"tenure/internal/metadata/collector"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage"
	"tenure/internal/storage/extent"
)

// renewalsPerLease is how many batches an idle owner commits within one lease.
const renewalsPerLease = 8

// patchStorageTimeout limits an owner's read or write of a patched body.
const patchStorageTimeout = 2 * time.Second

// markStoreTimeout limits a stopping owner's wait for the backend to store the marks of cache hits.
const markStoreTimeout = 3 * time.Second

// volumeHandOverTimeout limits a stopping storage server's wait for the replacement of its open volumes, which needs two other hosts.
const volumeHandOverTimeout = time.Second

// Environment is a node's identity and its access to the cluster.
type Environment struct {
	Endpoint rpc.Endpoint
	Backend  backend.Backend
	Node     clustermap.Node
	Logger   *slog.Logger
	// BackendClient is the client behind Backend, and WitnessStore the disk of a storage server. Without them a node keeps no observations for others (R32).
	BackendClient *backendclient.Client
	WitnessStore  witness.Store
	// MetadataServers and StorageServers are the other nodes of the configuration.
	MetadataServers, StorageServers []rpc.Peer
	// Roster has the gateways and metadata servers that the configuration lacks. It may be nil.
	Roster *roster.Client
	// Exit ends a process that has lost its name, or was refused it (R23), or whose history was abandoned (R32). It does not block.
	Exit func(reason error)
	// BackendHints, GetBusyTime and MayCreateMap are used by a metadata server. See controller.Dependencies for the last two.
	BackendHints backend.Hints
	GetBusyTime  func() time.Duration
	// ArchiveAccess is needed by a metadata server once a backup is started.
	ArchiveAccess archiver.Access
	MayCreateMap  func() bool
}

// Options holds the tunables of every component.
type Options struct {
	Watcher          mapstore.Options
	Controller       controller.Options
	ControllerClient controllerclient.Options
	Metadata         metadata.Options
	Storage          storage.Options
	Extent           extent.Options
	Gateway          gateway.Options
	API              api.Options
	Collector        collector.Options
	LogWitness       logwitness.Options
	Archiver         archiver.Options
}

// GetDefaultOptions returns the production options.
func GetDefaultOptions() Options {
	return Options{
		Watcher:          mapstore.GetDefaultOptions(),
		Controller:       controller.GetDefaultOptions(),
		ControllerClient: controllerclient.GetDefaultOptions(),
		Metadata:         metadata.GetDefaultOptions(),
		Storage:          storage.GetDefaultOptions(),
		Extent:           extent.GetDefaultOptions(),
		Gateway:          gateway.GetDefaultOptions(),
		API:              api.GetDefaultOptions(),
		Collector:        collector.GetDefaultOptions(),
		LogWitness:       logwitness.GetDefaultOptions(),
		Archiver:         archiver.GetDefaultOptions(),
	}
}

// SetLeaseDuration sets the lease, and the renewal interval that depends on it.
func (o *Options) SetLeaseDuration(duration time.Duration) {
	o.Controller.LeaseDuration = duration
	o.Metadata.Log.RenewalInterval = duration / renewalsPerLease
}

// SetRetryWindow sets how long the outcomes of object and bucket operations are kept (P4).
func (o *Options) SetRetryWindow(window time.Duration) {
	o.Metadata.RetryWindow, o.Gateway.RetryWindow = window, window
	o.Controller.OutcomeRetention = window
}

// Follower follows the cluster map and can call the controller. Every role in this package has one.
type Follower struct {
	Watcher          *mapstore.Watcher
	ControllerClient *controllerclient.Client
}

// StartFollower starts a Follower that runs until ctx is canceled.
func StartFollower(ctx context.Context, environment Environment, options Options) Follower {
	return newFollower(environment, mapstore.NewWatcher(ctx, environment.Endpoint.Runtime, environment.Backend, getWatcherOptions(environment, options), environment.Logger), options)
}

func getWatcherOptions(environment Environment, options Options) mapstore.Options {
	options.Watcher.ActivateVersion = environment.Endpoint.GetClusterVersion().Activate
	if options.Watcher.Exit = environment.Exit; environment.BackendClient != nil {
		options.Watcher.Layouts = environment.BackendClient.GetDirectory()
	}
	return options.Watcher
}

// startRelayingFollower is StartFollower for a role that takes its maps from the metadata servers.
// actsOnMap reports whether the role uses its argument for more than its own registration.
func startRelayingFollower(ctx context.Context, environment Environment, options Options, actsOnMap func(*clustermap.Map) bool) Follower {
	self, watcherOptions := environment.Node.GetPeer(), getWatcherOptions(environment, options)
	watcher := mapstore.NewFollowingWatcher(ctx, environment.Endpoint, self, environment.Backend, watcherOptions, environment.Logger)
	if environment.BackendClient != nil {
		NewHistoryCheck(environment, options).StartFollowing(ctx, func() bool { return watcher.GetMap() != nil && actsOnMap(watcher.GetMap()) })
	}
	return newFollower(environment, watcher, options)
}

func newFollower(environment Environment, watcher *mapstore.Watcher, options Options) Follower {
	if environment.BackendClient != nil {
		listMembers, listStorageServers := clustermap.ListRelays(watcher)
		environment.BackendClient.GetDirectory().SetHintSources(func() []rpc.Peer { return append(listMembers(), listStorageServers()...) })
	}
	return Follower{Watcher: watcher, ControllerClient: controllerclient.New(environment.Endpoint, watcher, options.ControllerClient, environment.Logger)}
}

// Metadata is a running metadata server.
type Metadata struct {
	Follower
	Server     *metadata.Server
	Controller *controller.Controller
	Collector  *collector.Collector
	runtime    sched.Runtime
	Archiver   *archiver.Archiver
}

// StartMetadata starts an owner, a controller candidate, a collector and an archiver, which run until ctx is canceled.
func StartMetadata(ctx context.Context, environment Environment, options Options) *Metadata {
	store := breaker.New(environment.Endpoint, environment.Backend, environment.Logger)
	environment.Backend = store
	var server atomic.Pointer[metadata.Server]
	options.Watcher.PrepareMap = func(known, next *clustermap.Map) {
		if started := server.Load(); started != nil {
			started.PrepareMap(known, next)
		}
	}
	started := &Metadata{Follower: StartFollower(ctx, environment, options), runtime: environment.Endpoint.Runtime}
	store.Start(ctx, started.Watcher, environment.Node.Name)
	if environment.BackendClient != nil {
		store.StartPacketChecks(ctx, started.Watcher, environment.Node.Name, environment.BackendClient.GetDirectory().ListFirstReplicas)
		environment.BackendClient.GetDirectory().ServeHints()
	}
	identity.ServeWatcher(environment.Endpoint, started.Watcher)
	mapstore.ServeFollowers(ctx, environment.Endpoint, started.Watcher, environment.Backend)
	var recordChange func() bool
	if environment.BackendClient != nil {
		publisher := startPublisher(ctx, environment, started.Watcher, &server, options)
		recordChange = func() bool { return publisher.RecordCommit(publisher.GetIncarnation()) }
		options.Metadata.Log.RecordCommit, options.Metadata.Log.ProtectCommit = publisher.RecordForMap, publisher.ProtectCommit
		options.Metadata.Log.LogWitnesses = logwitness.NewClient(logwitness.ClientDependencies{
			Endpoint: environment.Endpoint, Watcher: started.Watcher, Backend: environment.BackendClient, ClusterWitnesses: publisher,
		}, options.LogWitness)
	}
	patchData := extent.NewClient(ctx, environment.Endpoint, started.Watcher, getPatchExtentOptions(options.Extent), environment.Logger)
	options.Metadata.Index.IsBackupRunning = func() bool { return environment.ArchiveAccess.IsBackupRunning(started.Watcher.GetMap()) }
	started.Server = metadata.Start(ctx, metadata.Dependencies{
		Endpoint: environment.Endpoint, Backend: environment.Backend, BackendHints: environment.BackendHints, Watcher: started.Watcher, Logger: environment.Logger,
		Data: patchData,
	}, options.Metadata)
	server.Store(started.Server)
	options.Controller.RequestAgeLimit = options.Metadata.RequestAgeLimit
	started.Controller = controller.Start(ctx, controller.Dependencies{
		Endpoint: environment.Endpoint, Backend: environment.Backend, Watcher: started.Watcher,
		Node: environment.Node, Owner: started.Server, Logger: environment.Logger, Exit: environment.Exit, GetBusyTime: environment.GetBusyTime,
		RecordChange: recordChange, MayCreateMap: environment.MayCreateMap, LogWitnesses: options.Metadata.Log.LogWitnesses,
	}, options.Controller)
	// The collector reads each body once.
	options.Extent.CacheBytes = 0
	refreshData := extent.NewClient(ctx, environment.Endpoint, started.Watcher, options.Extent, environment.Logger)
	options.Extent.MayUseHeadroom = true
	relocationData := extent.NewClient(ctx, environment.Endpoint, started.Watcher, options.Extent, environment.Logger)
	collector.StartUploadReports(ctx, environment.Endpoint, started.Watcher, func() []clustermap.VolumeID {
		return slices.Concat(patchData.GetStreamingVolumes(), refreshData.GetStreamingVolumes(), relocationData.GetStreamingVolumes())
	}, options.Collector, environment.Logger)
	started.Archiver = archiver.Start(ctx, archiver.Dependencies{
		Access: environment.ArchiveAccess, Endpoint: environment.Endpoint, Watcher: started.Watcher, Owner: started.Server, Data: refreshData,
		SubmitProgress: started.Controller.SubmitBackupProgress, Name: environment.Node.Name, Logger: environment.Logger,
	}, options.Archiver)
	started.Collector = collector.Start(ctx, collector.Dependencies{
		Endpoint: environment.Endpoint, Watcher: started.Watcher, Owner: started.Server, Backend: environment.Backend, Submit: started.Controller.SubmitPlanned,
		Data: relocationData, RefreshData: refreshData, IsPinned: started.Archiver.IsPinned,
		Name: environment.Node.Name, Logger: environment.Logger,
	}, options.Collector)
	return started
}

// startPublisher precedes the start of server, and so its first commit. Until then the Publisher names no incarnation.
func startPublisher(ctx context.Context, environment Environment, watcher clustermap.Watcher, server *atomic.Pointer[metadata.Server], options Options,
) *witness.Publisher {
	return witness.StartPublisher(ctx, witness.PublisherDependencies{
		Endpoint: environment.Endpoint, Watcher: watcher, Client: environment.BackendClient, RepairDelay: options.Controller.RepairDelay,
		MetadataServers: environment.MetadataServers, StorageServers: environment.StorageServers, Roster: environment.Roster, Exit: environment.Exit,
		GetIncarnation: func() clustermap.IncarnationID {
			if started := server.Load(); started != nil {
				return started.GetReport().Incarnation
			}
			return 0
		},
	})
}

// Stop hands the server's shards over within timeout, and then stores what their next owners need. Call it before the process exits.
func (m *Metadata) Stop(timeout time.Duration) error {
	defer m.Collector.Stop(markStoreTimeout)
	err := m.Controller.Stop(timeout)
	// Meanwhile a gateway with an older map gets the version to read, where a refused connection would tell it nothing.
	m.runtime.Sleep(mapstore.MaxPushDelay)
	return err
}

// getPatchExtentOptions returns the options with which an owner reads and writes the bodies of patched objects.
func getPatchExtentOptions(options extent.Options) extent.Options {
	// The owner caches parsed documents instead of bodies. Other writes of a key wait for its patches, so those must fail well within the limit of P5.
	options.CacheBytes, options.OperationTimeout = 0, min(options.OperationTimeout, patchStorageTimeout)
	return options
}

// Storage is a running storage server.
type Storage struct {
	Follower
	Server       *storage.Server
	Registration *controllerclient.StorageRegistration
	// Witness is nil without Environment.WitnessStore.
	Witness *witness.Server
}

// StartStorage starts a storage server on disk, which runs until ctx is canceled.
func StartStorage(ctx context.Context, environment Environment, disk storage.Disk, diskIdentity identity.Store, options Options) *Storage {
	bootID := clustermap.BootID(max(1, environment.Endpoint.Runtime.Random()))
	started := &Storage{Follower: startRelayingFollower(ctx, environment, options, func(current *clustermap.Map) bool {
		listed := current.FindStorageServer(environment.Node.Name)
		return listed != nil && listed.BootID == bootID // R23
	})}
	identity.ServeDisk(environment.Endpoint, diskIdentity)
	if environment.BackendClient != nil {
		environment.BackendClient.GetDirectory().ServeHints()
	}
	if environment.WitnessStore != nil {
		dependencies := witness.ServerDependencies{
			Endpoint: environment.Endpoint, Watcher: started.Watcher, Store: environment.WitnessStore, BootID: bootID, Logger: environment.Logger,
			GetDiskPosition: func() clustermap.Position {
				recorded := diskIdentity.GetDisk()
				return recorded.GetPosition()
			},
		}
		started.Witness = witness.Serve(dependencies)
		started.Witness.StartLossCheck(ctx, environment.BackendClient)
		witness.StartAnnouncing(ctx, environment.Endpoint, started.Watcher, environment.Node.GetPeer(), diskIdentity)
		logwitness.Serve(ctx, logwitness.ServerDependencies{
			Endpoint: environment.Endpoint, Watcher: started.Watcher, Logger: environment.Logger, Name: environment.Node.Name, BootID: bootID,
			GetDiskID: func() clustermap.DiskID { return diskIdentity.GetDisk().ID },
			OpenFile:  func(create bool) (logwitness.File, error) { return disk.OpenJournal(create) },
		}, options.LogWitness)
	}
	started.Server = storage.Start(ctx, storage.Dependencies{
		Endpoint: environment.Endpoint.WithRelays(clustermap.ListRelays(started.Watcher)), // Seals, reads and restores are safe to repeat.
		Watcher:  started.Watcher, Disk: disk, Name: environment.Node.Name, BootID: bootID, Logger: environment.Logger,
	}, options.Storage)
	started.Registration = started.ControllerClient.StartStorageRegistration(ctx, controllerclient.StorageProcess{
		Node: environment.Node, BootID: bootID, Disk: diskIdentity, Server: started.Server, Exit: environment.Exit,
	})
	return started
}

// Stop moves the writes to other servers, and then seals the replicas within timeout. Call it before the process exits.
func (s *Storage) Stop(timeout time.Duration) {
	s.Server.HandOver(volumeHandOverTimeout)
	s.Server.Shutdown(timeout)
}

// Gateway is a running gateway, without a front end.
type Gateway struct {
	Follower
	Data *extent.Client
	// Store trusts its caller. Front ends reach it through API.
	Store        *gateway.Gateway
	API          *api.Service
	Reachability *controllerclient.Reachability
}

// StartGateway starts a gateway, which runs until ctx is canceled.
func StartGateway(ctx context.Context, environment Environment, options Options) *Gateway {
	if environment.BackendClient != nil {
		options.Watcher.CheckFirstMap = NewHistoryCheck(environment, options).CheckFirstMap
	}
	started := &Gateway{Follower: startRelayingFollower(ctx, environment, options, func(*clustermap.Map) bool { return true })}
	options.Extent.LeaseHolderName = environment.Node.Name
	started.Data = extent.NewClient(ctx, environment.Endpoint, started.Watcher, options.Extent, environment.Logger)
	started.Store = gateway.New(gateway.Dependencies{
		Endpoint: environment.Endpoint, Watcher: started.Watcher, Data: started.Data, Buckets: started.ControllerClient,
	}, options.Gateway)
	started.API = api.NewService(started.Store, environment.Endpoint.Runtime, options.API)
	started.Reachability = started.ControllerClient.StartReachabilityChecks(ctx)
	started.ControllerClient.StartGatewayRegistration(ctx, controllerclient.GatewayProcess{
		Node: environment.Node, GetUnreachableOwners: started.Store.GetUnreachableOwners, TakeVolumeRequest: started.Data.TakeVolumeRequest, Exit: environment.Exit,
	})
	identity.ServeWatcher(environment.Endpoint, started.Watcher)
	collector.StartUploadReports(ctx, environment.Endpoint, started.Watcher, started.Data.GetStreamingVolumes, options.Collector, environment.Logger)
	return started
}
