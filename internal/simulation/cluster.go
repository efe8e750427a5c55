package simulation

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"tenure/internal/backend"
	backendclient "tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/replication"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/simulation/backendmodel"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/storagetest"
)

const (
	deviceCapacityBytes = 1 << 30
	diskLatency         = 500 * time.Microsecond
)

type roleName string

const (
	roleGateway  roleName = "gateway"
	roleMetadata roleName = "metadata"
	roleStorage  roleName = "storage"
	roleBackend  roleName = "backend"
)

// node is one server. Its name is also its address, unless a fault moves it.
type node struct {
	nodeIdentity
	nodeRelease
	name string
	role roleName
	// host is the node's machine. If it is empty, the node has a machine of its own.
	host string
	// process is the latest process, which may have crashed.
	process *simulator.Process
	// One of these is set once the latest process has started.
	gateway  *role.Gateway
	metadata *role.Metadata
	storage  *role.Storage
	replica  *replication.Server

	device *storagetest.Device
	// diskDelay bounds the extra latency of a disk operation.
	diskDelay            time.Duration
	diskErrorProbability float64
	replicaDisk          *localstore.MemoryDisk
	// busyTime is the CPU time that limitCPU has charged.
	busyTime time.Duration
	// backendClient belongs to the latest process, and is nil with a fault-injecting backend.
	backendClient *backendclient.Client
	witnessStore  memoryWitnessStore
	// needsMergeApproval is set from the end of rollBackBackend until the disk has caught up.
	needsMergeApproval bool
	// pendingRecovery is applied by the next start of a backend server.
	pendingRecovery *replication.Recovery
	// hasFault is set while a single fault is aimed at the node or its host, and healedAt is when the last such fault ended.
	hasFault bool
	healedAt time.Duration
	// restoreSnapshot rolls the node's disk back to an earlier state.
	restoreSnapshot func()
}

func (n *node) getHost() string { return cmp.Or(n.host, n.name) }

func (n *node) isRunning() bool { return !n.process.IsCrashed() }

// cluster runs the production components of every role.
type cluster struct {
	*simulator.Simulator
	scenario Scenario
	logger   *slog.Logger
	nodes    []*node
	topology backend.Topology
	// Exactly one of faultyBackend and monitor is set.
	faultyBackend *backendmodel.FaultInjectingBackend
	monitor       *backendmodel.Monitor
	ledger        *backendmodel.Ledger
	maps          mapChecker
	// lossyStorageNode is the storage server that loses synced data, once one has.
	lossyStorageNode *node
	// secondLossyNode has lost its disk together with lossyStorageNode. No synced data is lost after that.
	secondLossyNode *node
	// lossyBackendNode is the backend server that most recently lost synced data.
	lossyBackendNode *node
	// archive is nil without Scenario.HasBackup.
	archive *simulatedArchive
	// lostHost, if set, never runs again.
	lostHost string
	// delayedStarts is not nil while the backend disks are rolled back, and lists the nodes that start afterwards.
	delayedStarts []*node
	// clients is set once the workload has started, and isFlooded once the run has had its overload.
	clients   *workload
	isFlooded bool
	// isFinalizeRequested is set from the first attempt to finalize the upgrade.
	isFinalizeRequested bool
}

func startCluster(s *simulator.Simulator, scenario Scenario, logger *slog.Logger) *cluster {
	c := newCluster(s, scenario, logger)
	for _, n := range c.nodes {
		c.startNode(n)
	}
	return c
}

// newCluster starts no node.
func newCluster(s *simulator.Simulator, scenario Scenario, logger *slog.Logger) *cluster {
	c := &cluster{Simulator: s, scenario: scenario, logger: logger, topology: backend.Topology{Model: scenario.BackendModel}}
	c.maps = mapChecker{simulator: s, logger: logger, hashes: map[clustermap.Version]uint64{}, latest: &clustermap.Map{}}
	if scenario.BackendModel == "" {
		c.faultyBackend = backendmodel.NewFaultInjectingBackend(s)
		c.ledger = c.faultyBackend.Ledger
	} else {
		c.monitor = backendmodel.NewMonitor(s)
		c.ledger = c.monitor.Ledger
	}
	if scenario.HasBackup {
		c.archive = newSimulatedArchive(c)
	}
	c.addNodes(roleBackend, scenario.BackendCount)
	c.addNodes(roleMetadata, scenario.MetadataCount)
	c.addNodes(roleStorage, scenario.StorageCount)
	c.addNodes(roleGateway, scenario.GatewayCount)
	return c
}

func (c *cluster) addNodes(role roleName, count int) {
	for index := range count {
		n := &node{name: fmt.Sprintf("%s-%d", role, index), role: role}
		if c.scenario.HostCount > 0 {
			n.host = fmt.Sprintf("host-%d", index%c.scenario.HostCount)
		}
		switch role {
		case roleStorage:
			n.device = storagetest.NewDevice(deviceCapacityBytes)
		case roleBackend:
			n.replicaDisk = localstore.NewMemoryDisk()
			c.topology.Servers = append(c.topology.Servers, backend.Server{Name: n.name, Address: n.name, Host: n.getHost()})
		case roleGateway, roleMetadata:
		}
		c.nodes = append(c.nodes, n)
	}
}

// listNodes returns the nodes that have one of roles, apart from those of lostHost.
func (c *cluster) listNodes(roles ...roleName) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !slices.Contains(roles, n.role) || n.getHost() == c.lostHost })
}

// startNode starts a new process on n, unless one is running or its host is lost.
func (c *cluster) startNode(n *node) {
	if n.process != nil && n.isRunning() || n.getHost() == c.lostHost {
		return
	}
	if c.delayedStarts != nil && n.role != roleBackend {
		c.delayedStarts = append(c.delayedStarts, n)
		return
	}
	process := c.StartPeer(n.getPeer())
	n.process, n.gateway, n.metadata, n.storage, n.replica, n.backendClient = process, nil, nil, nil, nil, nil
	openDirectory := c.installRelease(n)
	process.Go(func() {
		if !openDirectory() {
			return
		}
		if err := c.startRole(n); err != nil {
			c.Fail(fmt.Errorf("start %s: %w", n.name, err))
		}
	})
}

func (c *cluster) startRole(n *node) (err error) {
	ctx, process, options := context.Background(), n.process, c.scenario.Options
	environment := role.Environment{
		Endpoint: process.GetEndpoint(), Node: clustermap.Node{Name: n.name, Address: n.getPeer().Address, Host: n.getHost()}, Logger: c.logger.With("node", n.name),
	}
	environment.GetBusyTime = func() time.Duration { return n.busyTime }
	environment.Exit = func(reason error) { c.exitProcess(n, process, reason) }
	if n.role == roleBackend {
		return c.startReplica(ctx, n, environment)
	}
	if environment.Backend, environment.BackendHints, err = c.connectBackend(process); err != nil {
		return err
	}
	c.connectWitnesses(n, &environment)
	switch n.role {
	case roleMetadata:
		if err := c.waitForCurrentBackend(ctx, n, environment); err != nil {
			return err
		}
		if c.archive != nil {
			c.connectArchive(process, &environment)
		}
		n.metadata = role.StartMetadata(ctx, environment, options)
		c.followMaps(n, n.metadata.Watcher)
		c.startValueChecks(n)
	case roleStorage:
		n.storage = role.StartStorage(ctx, environment, n.device.Mount(c.newDiskHook(n)), n.device, options)
		c.followMaps(n, n.storage.Watcher)
	default:
		options.API.ClusterSecret = clusterSecret
		n.gateway = role.StartGateway(ctx, environment, options)
		c.followMaps(n, n.gateway.Watcher)
	}
	return nil
}

func (c *cluster) connectBackend(process *simulator.Process) (backend.Backend, backend.Hints, error) {
	if c.faultyBackend != nil {
		return c.faultyBackend.Connect(process), backend.Hints{}, nil
	}
	client, err := backendclient.New(process.GetEndpoint(), c.topology, backendclient.GetDefaultOptions())
	if err != nil {
		return nil, backend.Hints{}, err
	}
	process.SetFallbackRelays(client.GetDirectory().ListPeers)
	return c.monitor.Wrap(process, client), client.GetHints(max(0, slices.IndexFunc(c.nodes, func(n *node) bool { return n.process == process }))), nil
}

func (c *cluster) newDiskHook(n *node) storagetest.Hook {
	process := n.process
	return func(storagetest.Operation) error {
		process.Sleep(c.DrawDuration(0, diskLatency) + c.DrawSkewedDuration(n.diskDelay))
		if c.DrawChance(n.diskErrorProbability) {
			c.CountFault("disk operation failed")
			return errInjectedDiskFailure
		}
		return nil
	}
}

// callGateway runs call in a gateway's process, and waits up to timeout for it
// to return. After a timeout, call may still be running or may start later.
func (c *cluster) callGateway(n *node, timeout time.Duration, call func(*role.Gateway) error) error {
	gateway, process := n.gateway, n.process
	if gateway == nil || !n.isRunning() {
		return errNoResponse
	}
	result, done := errNoResponse, c.NewSignal()
	process.Go(func() {
		defer done.Notify()
		result = call(gateway)
	})
	done.Wait(timeout)
	return result
}

func (n *node) eraseDisk() {
	n.directory = nil
	if n.role == roleStorage {
		n.device.Wipe()
	} else {
		n.replicaDisk = localstore.NewMemoryDisk()
	}
}

func (n *node) takeSnapshot() {
	if n.role == roleStorage {
		snapshot := n.device.TakeSnapshot()
		n.restoreSnapshot = func() { n.device.RollBack(snapshot) }
	} else {
		snapshot := n.replicaDisk.Clone()
		n.restoreSnapshot = func() { n.replicaDisk = snapshot.Clone() }
	}
}
