package controller_test

import (
	"cmp"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/controller"
	"tenure/internal/controller/client"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/gateway"
	"tenure/internal/metadata"
	"tenure/internal/object"
	"tenure/internal/simulation/backendmodel"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage"
	"tenure/internal/storage/extent"
	"tenure/internal/storage/storagetest"
)

const (
	bucketName = "bucket"
	shardCount = 12
)

type metadataNode struct {
	*simulator.Process
	*controller.Controller
}

type gatewayNode struct {
	*gateway.Gateway
	client  *client.Client
	process *simulator.Process
}

// cluster runs the production metadata servers, storage servers and gateways on virtual time.
type cluster struct {
	*simulator.Simulator
	t        testing.TB
	options  controller.Options
	backend  *backendmodel.FaultInjectingBackend
	observer *simulator.Process
	// newest is the newest map that getMap has read.
	newest   *clustermap.Map
	metadata map[string]metadataNode
	storage  map[string]*simulator.Process
	devices  map[string]*storagetest.Device
	gateways []gatewayNode
	// hosts overrides the host of a process, which is otherwise its name. diskHooks injects disk faults.
	hosts, zones map[string]string
	diskHooks    map[string]storagetest.Hook
	// transferRates overrides the TransferBytesPerSecond of a storage server.
	transferRates map[string]int64
	// ignoresExit has the storage servers that keep running although they are superseded.
	ignoresExit map[string]bool
	// mayCreateMap is that of controller.Dependencies.
	mayCreateMap func() bool
	// written holds the keys whose writes were acknowledged. Each key's body is its name.
	written []string
}

type shape struct{ metadataCount, storageCount, gatewayCount int }

func getDefaultShape() shape { return shape{metadataCount: 3, storageCount: 3, gatewayCount: 2} }

func runEmptyCluster(t testing.TB, seed uint64, test func(*cluster)) {
	t.Helper()
	require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := &cluster{
			Simulator: s, t: t, options: controller.GetDefaultOptions(), backend: backendmodel.NewFaultInjectingBackend(s), observer: s.StartProcess("observer"),
			metadata: map[string]metadataNode{}, storage: map[string]*simulator.Process{}, devices: map[string]*storagetest.Device{},
			hosts: map[string]string{}, zones: map[string]string{}, diskHooks: map[string]storagetest.Hook{},
		}
		c.options.ShardCount, c.options.RepairDelay, c.options.VolumeCapacityBytes = shardCount, 5*time.Second, 1<<20
		test(c)
	}))
}

// limitSeedCount returns seedCount, or 1 with -short.
func limitSeedCount(seedCount uint64) uint64 {
	if testing.Short() {
		return 1
	}
	return seedCount
}

// runCluster calls test once for each of several seeds, on a balanced cluster with one bucket.
func runCluster(t *testing.T, size shape, test func(*cluster)) {
	t.Helper()
	for seed := range limitSeedCount(3) {
		runEmptyCluster(t, seed, func(c *cluster) {
			c.startProcesses(size)
			c.waitUntilBalanced(2*time.Second, size.metadataCount)
			require.NoError(t, c.getClient().CreateBucket(object.Caller{}, bucketName))
			c.Sleep(time.Second + c.DrawDuration(0, time.Second))
			test(c)
		})
	}
}

func (c *cluster) startProcesses(size shape) {
	for index := range size.metadataCount {
		c.startMetadata(fmt.Sprintf("metadata-%d", index))
	}
	for index := range size.storageCount {
		c.startStorage(fmt.Sprintf("storage-%d", index))
	}
	for index := range size.gatewayCount {
		c.startGateway(fmt.Sprintf("gateway-%d", index))
	}
}

func (c *cluster) startProcess(name string) (*simulator.Process, clustermap.Node, *mapstore.Watcher, *slog.Logger) {
	process, logger := c.StartProcess(name), slog.New(slog.DiscardHandler)
	if testing.Verbose() && !c.isLarge() {
		logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				attribute.Value = slog.DurationValue(c.Now())
			}
			return attribute
		}})).With("process", name)
	}
	node, store := clustermap.Node{Name: name, Address: name, Host: cmp.Or(c.hosts[name], name), Zone: c.zones[name]}, c.backend.Connect(process)
	if !strings.HasPrefix(name, "metadata") {
		return process, node, mapstore.NewFollowingWatcher(c.t.Context(), process.GetEndpoint(), node.GetPeer(), store, mapstore.GetDefaultOptions(), logger), logger
	}
	watcher := mapstore.NewWatcher(c.t.Context(), process, store, mapstore.GetDefaultOptions(), logger)
	mapstore.ServeFollowers(c.t.Context(), process.GetEndpoint(), watcher, store)
	return process, node, watcher, logger
}

func (c *cluster) isLarge() bool { return c.options.ShardCount > shardCount }

func (c *cluster) startMetadata(name string) {
	process, node, watcher, logger := c.startProcess(name)
	endpoint, store := process.GetEndpoint(), c.backend.Connect(process)
	server := metadata.Start(c.t.Context(), metadata.Dependencies{Endpoint: endpoint, Backend: store, Watcher: watcher, Logger: logger}, metadata.GetDefaultOptions())
	dependencies := controller.Dependencies{Endpoint: endpoint, Backend: store, Watcher: watcher, Node: node, Owner: server, Logger: logger, Exit: c.Fail}
	dependencies.MayCreateMap = c.mayCreateMap
	c.metadata[name] = metadataNode{Process: process, Controller: controller.Start(c.t.Context(), dependencies, c.options)}
}

func (c *cluster) startStorage(name string) {
	process, node, watcher, logger := c.startProcess(name)
	if c.devices[name] == nil {
		c.devices[name] = storagetest.NewDevice(1 << 30)
	}
	options := storage.GetDefaultOptions()
	options.ReserveBytes, options.PrewriteBytes = 0, 0
	options.TransferBytesPerSecond = cmp.Or(c.transferRates[name], options.TransferBytesPerSecond)
	disk := c.devices[name].Mount(func(operation storagetest.Operation) error {
		if hook := c.diskHooks[name]; hook != nil {
			return hook(operation)
		}
		return nil
	})
	bootID := clustermap.BootID(process.Random())
	dependencies := storage.Dependencies{Endpoint: process.GetEndpoint(), Watcher: watcher, Disk: disk, Name: name, BootID: bootID, Logger: logger}
	server := storage.Start(c.t.Context(), dependencies, options)
	client.New(process.GetEndpoint(), watcher, client.GetDefaultOptions(), logger).StartStorageRegistration(c.t.Context(), client.StorageProcess{
		Node: node, BootID: bootID, Disk: c.devices[name], Server: server, Exit: func(reason error) {
			if !c.ignoresExit[name] {
				c.Fail(reason)
			}
		},
	})
	c.storage[name] = process
}

func (c *cluster) startGateway(name string) {
	process, node, watcher, logger := c.startProcess(name)
	endpoint, options := process.GetEndpoint(), extent.GetDefaultOptions()
	options.CacheBytes = 0
	caller := client.New(endpoint, watcher, client.GetDefaultOptions(), logger)
	data := extent.NewClient(c.t.Context(), endpoint, watcher, options, logger)
	started := gateway.New(gateway.Dependencies{Endpoint: endpoint, Watcher: watcher, Data: data, Buckets: caller}, gateway.GetDefaultOptions())
	caller.StartGatewayRegistration(c.t.Context(), client.GatewayProcess{Node: node, GetUnreachableOwners: started.GetUnreachableOwners, Exit: c.Fail})
	c.gateways = append(c.gateways, gatewayNode{Gateway: started, client: caller, process: process})
}

func (c *cluster) getClient() *client.Client { return c.gateways[0].client }

func (c *cluster) getStatus() *controllerrpc.Status {
	status, err := c.getClient().GetStatus()
	require.NoError(c.t, err)
	return status
}

// getMap returns the newest published map, or an empty one before the first.
func (c *cluster) getMap() *clustermap.Map {
	for {
		// A listed map reads absent while its put is in flight.
		loaded, err := mapstore.LoadMap(c.observer, c.backend.Connect(c.observer), c.newest)
		if errors.Is(err, mapstore.ErrNoMap) {
			return new(clustermap.Map)
		}
		if err == nil {
			c.newest = loaded
			return loaded
		}
		require.ErrorIs(c.t, err, backend.ErrMissing)
	}
}

func (c *cluster) waitForMap(timeout time.Duration, description string, predicate func(*clustermap.Map) bool) {
	c.t.Helper()
	for deadline := c.Now() + timeout; !predicate(c.getMap()); c.Sleep(20 * time.Millisecond) {
		require.Less(c.t, c.Now(), deadline, "%s: members=%+v shard_counts=%v", description, c.getMap().Members, c.getMap().CountShards())
	}
}

// waitUntilBalanced waits until ownerCount members are dedicated, or serve equal shares of all shards.
func (c *cluster) waitUntilBalanced(timeout time.Duration, ownerCount int) {
	c.t.Helper()
	c.waitForMap(timeout, "shards are not balanced", func(current *clustermap.Map) bool {
		counts := slices.Collect(maps.Values(current.CountShards()))
		dedicatedCount := clustermaptest.CountDedicated(current)
		isEven := len(counts)+dedicatedCount == ownerCount && slices.Max(counts)-slices.Min(counts) <= 1
		return isEven && !slices.ContainsFunc(current.Shards, func(shard clustermap.Shard) bool {
			return shard.Releasing || shard.Source.Kind != clustermap.SourceOpened
		})
	})
}

// findMember returns the name of the controller, or of the first other member in order of name.
func (c *cluster) findMember(isController bool) string {
	current := c.getMap()
	var names []string
	for _, member := range current.Members {
		if (member.Incarnation == current.Controller) == isController {
			names = append(names, member.Name)
		}
	}
	return slices.Min(names)
}

func (c *cluster) countShards(name string) int {
	if member := c.getMap().FindMemberByName(name); member != nil {
		return c.newest.CountShards()[member.Incarnation]
	}
	return 0
}

// cutLinks blocks both directions between name and each of others, and returns a function that undoes it.
func (c *cluster) cutLinks(name string, others ...string) (heal func()) {
	forEachLink := func(action func(source, destination string)) {
		for _, other := range others {
			if other != name {
				action(name, other)
				action(other, name)
			}
		}
	}
	forEachLink(c.BlockLink)
	return func() { forEachLink(c.UnblockLink) }
}

func (c *cluster) listAddresses(prefixes ...string) (addresses []string) {
	all := slices.Concat(slices.Sorted(maps.Keys(c.metadata)), slices.Sorted(maps.Keys(c.storage)), []string{backendmodel.Address})
	for index := range c.gateways {
		all = append(all, fmt.Sprintf("gateway-%d", index))
	}
	return slices.DeleteFunc(all, func(address string) bool {
		return !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(address, prefix) })
	})
}

type stringBody struct {
	io.Reader
	content string
}

func (stringBody) GetFingerprint() uint64 { return 0 }

func (b stringBody) GetDigests() ([16]byte, object.Checksum) {
	return md5.Sum([]byte(b.content)), object.Checksum{}
}

func (c *cluster) putObject(gatewayIndex int, bucket, key string) error {
	_, err := c.gateways[gatewayIndex].PutObject(&object.PutInput{
		Write: object.Write{Name: object.Name{Bucket: bucket, Key: key}},
		Body:  stringBody{Reader: strings.NewReader(key), content: key}, Size: int64(len(key)),
	})
	return err
}

// measureOutage writes to every shard through every gateway while action runs.
// It requires every write to succeed, and returns the longest that one took.
func (c *cluster) measureOutage(action func()) (longest time.Duration) {
	c.t.Helper()
	current, stopped, runningCount := c.getMap(), false, 0
	var failure error
	for shard := range clustermap.ShardID(shardCount) {
		runningCount++
		c.Go(func() {
			defer func() { runningCount-- }()
			for !stopped {
				key := fmt.Sprintf("%x", c.GetRandom().Uint64())
				if current.GetShardID(current.FindBucketByName(bucketName).ID, key) != shard {
					continue
				}
				start := c.Now()
				if err := c.putObject(c.GetRandom().IntN(len(c.gateways)), bucketName, key); err != nil {
					failure = err
					return
				}
				longest, c.written = max(longest, c.Now()-start), append(c.written, key)
				c.Sleep(c.DrawDuration(0, 100*time.Millisecond))
			}
		})
	}
	action()
	stopped = true
	require.True(c.t, c.WaitUntil(time.Minute, func() bool { return runningCount == 0 }))
	require.NoError(c.t, failure)
	c.t.Logf("longest write: %s", longest)
	return longest
}

func (c *cluster) readObject(key string) string {
	name := object.Name{Bucket: bucketName, Key: key}
	version, err := c.gateways[0].HeadObject(name)
	require.NoError(c.t, err)
	reader, err := c.gateways[0].OpenObject(name, version, 0, version.Size)
	require.NoError(c.t, err)
	content, err := io.ReadAll(reader)
	require.NoError(c.t, errors.Join(err, reader.Close()))
	return string(content)
}

func (c *cluster) verifyWrittenObjects() {
	c.t.Helper()
	require.NotEmpty(c.t, c.written)
	for _, key := range c.written {
		require.Equal(c.t, key, c.readObject(key))
	}
}

func (c *cluster) sumStatistics(getCount func(controller.Statistics) uint64) (sum int) {
	for _, node := range c.metadata {
		sum += int(getCount(node.GetStatistics()))
	}
	return sum
}

func (c *cluster) countSeals() int {
	return c.sumStatistics(func(statistics controller.Statistics) uint64 { return statistics.SealCount })
}
