package backend_test

import (
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/backend/placement"
	"tenure/internal/backend/replication"
	"tenure/internal/platform/clusterversion"
	"tenure/internal/simulation/simulator"
)

const syncDuration = 500 * time.Microsecond

var growthSeedCount = flag.Uint64("growth-seed-count", 3, "seeds of the test that injects faults while slots move")

var (
	models           = []backend.Model{backend.ModelOrdered, backend.ModelWideColumn}
	controlPartition = backend.Partition{Class: backend.ClassControl, Name: "cluster"}
	logPartition     = backend.Partition{Class: backend.ClassLog, Name: "5f3a9c0d11e2b478"}
	indexPartition   = backend.Partition{Class: backend.ClassIndex, Name: "7"}
	allPartitions    = []backend.Partition{controlPartition, logPartition, indexPartition}
)

// testCluster runs the real servers on simulated time, network and disks.
type testCluster struct {
	*simulator.Simulator
	t        testing.TB
	topology backend.Topology
	options  replication.Options
	servers  []*testServer
	// client runs in the process named "client".
	client        *client.Client
	clientProcess *simulator.Process
	// recovery, if set, is that of the servers that start later.
	recovery *replication.Recovery
	// listWitnessed, if set, is that of the servers that start later.
	listWitnessed func(backend.Backend, []string) ([]backendrpc.Observation, error)
	// version is active in the processes that start later.
	version clusterversion.Version
}

type testServer struct {
	*simulator.Process
	disk   *localstore.MemoryDisk
	server *replication.Server
	// exitErr is why the latest process has ended itself.
	exitErr error
}

func buildTopology(model backend.Model, serverCount int) backend.Topology {
	topology := backend.Topology{Model: model}
	for index := range serverCount {
		name := fmt.Sprintf("backend-%02d", index)
		topology.Servers = append(topology.Servers, backend.Server{Name: name, Address: name, Host: name})
	}
	return topology
}

func runCluster(t testing.TB, model backend.Model, serverCount int, seed uint64, test func(c *testCluster)) {
	runClusterAtVersion(t, clusterversion.Latest, model, serverCount, seed, test)
}

func runClusterAtVersion(t testing.TB, version clusterversion.Version, model backend.Model, serverCount int, seed uint64, test func(c *testCluster)) {
	require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := &testCluster{Simulator: s, t: t, topology: buildTopology(model, serverCount), options: replication.GetDefaultOptions(), version: version}
		for index := range serverCount {
			c.servers = append(c.servers, &testServer{disk: localstore.NewMemoryDisk()})
			c.startServer(index)
		}
		c.client, c.clientProcess = c.startClient("client", client.GetDefaultOptions())
		c.waitForCatchUp(time.Second)
		test(c)
		for index, node := range c.servers {
			require.NoError(t, node.exitErr, "seed=%d server=%d", seed, index)
		}
	}), "seed=%d", seed)
}

// runOnBothModels runs test on three servers, once per model and seed. With -short it runs one seed.
func runOnBothModels(t *testing.T, seedCount uint64, test func(t *testing.T, c *testCluster)) {
	if testing.Short() {
		seedCount = 1
	}
	for _, model := range models {
		t.Run(string(model), func(t *testing.T) {
			t.Parallel()
			for seed := range seedCount {
				runCluster(t, model, 3, seed, func(c *testCluster) { test(t, c) })
			}
		})
	}
}

func (c *testCluster) setVersion(process *simulator.Process) {
	process.SetVersionOptions(clusterversion.Options{Supported: clusterversion.GetSupported(), Active: c.version})
}

// finalizeUpgrade activates clusterversion.Latest in the client and in every server, all of which must run.
func (c *testCluster) finalizeUpgrade() {
	c.version = clusterversion.Latest
	for _, node := range c.servers {
		require.NoError(c.t, node.GetClusterVersion().Activate(c.version))
	}
	require.NoError(c.t, c.clientProcess.GetClusterVersion().Activate(c.version))
}

func (c *testCluster) startClient(name string, options client.Options) (*client.Client, *simulator.Process) {
	process := c.StartProcess(name)
	c.setVersion(process)
	store, err := client.New(process.GetEndpoint(), c.topology, options)
	require.NoError(c.t, err)
	return store, process
}

func (c *testCluster) tryStartServer(index int) error {
	return c.startProcess(c.servers[index], c.topology, index)
}

// startProcess runs node as the server at index of topology.
func (c *testCluster) startProcess(node *testServer, topology backend.Topology, index int) (err error) {
	description := topology.Servers[index]
	node.Process, node.exitErr = c.StartPeer(description.GetPeer()), nil
	process := node.Process
	c.setVersion(process)
	node.server, err = replication.Start(c.t.Context(), replication.Dependencies{
		Endpoint: node.GetEndpoint(), Topology: topology, Name: description.Name, Store: node.disk.Open(process, syncDuration), Recovery: c.recovery,
		ListWitnessed: c.listWitnessed, Logger: slog.New(slog.DiscardHandler), Exit: func(reason error) {
			node.exitErr = reason
			c.Schedule(0, process.Crash)
		},
	}, c.options)
	return err
}

func (c *testCluster) startServer(index int) { require.NoError(c.t, c.tryStartServer(index)) }

func (c *testCluster) crashServer(index int) {
	c.servers[index].Crash()
	c.servers[index].disk.Crash()
}

// restartServer crashes a server and starts it on disk.
func (c *testCluster) restartServer(index int, disk *localstore.MemoryDisk) {
	c.crashServer(index)
	c.servers[index].disk = disk
	c.startServer(index)
}

func (c *testCluster) getStatus(index int) *backendrpc.Status {
	return new(c.servers[index].server.GetStatus())
}

func (c *testCluster) waitForAllServers(timeout time.Duration, predicate func(status *backendrpc.Status) bool) {
	c.t.Helper()
	isFailing := func(node *testServer) bool { return !node.IsCrashed() && !predicate(new(node.server.GetStatus())) }
	for deadline := c.Now() + timeout; slices.ContainsFunc(c.servers, isFailing); c.Sleep(timeout / 200) {
		if c.Now() > deadline {
			index := slices.IndexFunc(c.servers, isFailing)
			require.Failf(c.t, "timeout", "status after %s: %+v", timeout, c.getStatus(index))
		}
	}
}

func (c *testCluster) waitForCatchUp(timeout time.Duration) {
	c.t.Helper()
	c.waitForAllServers(timeout, (*backendrpc.Status).IsCaughtUp)
}

// isolateServer blocks every link of a server, and returns the function that unblocks them.
func (c *testCluster) isolateServer(index int) (heal func()) {
	name, others := c.servers[index].GetName(), []string{}
	for _, other := range c.topology.Servers {
		if other.Address != name {
			others = append(others, other.Address)
		}
	}
	restoreLinks := c.cutLinks(name, others...)
	c.BlockLink("client", name)
	return func() {
		restoreLinks()
		c.UnblockLink("client", name)
	}
}

// cutLinks blocks both directions between address and each of others, and returns the function that unblocks them.
func (c *testCluster) cutLinks(address string, others ...string) (heal func()) {
	updateLinks := func(update func(source, destination string)) {
		for _, other := range others {
			update(other, address)
			update(address, other)
		}
	}
	updateLinks(c.BlockLink)
	return func() { updateLinks(c.UnblockLink) }
}

// getRoute returns the Route for a raw request to a backend that has moved no slot.
func (c *testCluster) getRoute() backendrpc.Route {
	layout, err := placement.New(c.topology)
	require.NoError(c.t, err)
	return layout.GetRoute(0)
}

// getFromReplica reads key from one replica.
func (c *testCluster) getFromReplica(index int, partition backend.Partition, key string) (*backendrpc.GetReply, error) {
	request := &backendrpc.GetRequest{Route: c.getRoute(), Key: encodeKey(c.t, partition, key)}
	return backendrpc.Get.Call(c.clientProcess.GetEndpoint(), c.topology.Servers[index].GetPeer(), time.Second, request)
}

// getBootIDs returns the boot IDs in a reply of one of three servers.
func (c *testCluster) getBootIDs(index int) backendrpc.BootIDs {
	reply, err := c.getFromReplica(index, logPartition, "absent")
	require.NoError(c.t, err)
	return reply.BootIDs
}

// putOnReplica writes key to one replica, as a put that then fails does.
func (c *testCluster) putOnReplica(index int, partition backend.Partition, key string, version uint64, value string) {
	request := newPutRequest(c.getRoute(), encodeKey(c.t, partition, key), version, value)
	_, err := backendrpc.Put.Call(c.clientProcess.GetEndpoint(), c.topology.Servers[index].GetPeer(), time.Second, request)
	require.NoError(c.t, err)
}
