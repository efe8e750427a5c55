package controller_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/backendmodel"
	"tenure/internal/storage/storagerpc"
)

// flushDelay is the time after which every shard has flushed a write.
const flushDelay = 15 * time.Second

type backendValue struct {
	partition backend.Partition
	key       string
	value     []byte
}

// stopAndCopyBackend ends every process, and returns the values of the map, of the logs that the map names, and of the index.
func (c *cluster) stopAndCopyBackend() (values []backendValue) {
	for _, name := range slices.Sorted(maps.Keys(c.metadata)) {
		c.metadata[name].Crash()
	}
	c.Sleep(100 * time.Millisecond)
	current, store := c.getMap(), c.backend.Connect(c.observer)
	partitions := []backend.Partition{{Class: backend.ClassControl, Name: "cluster"}, {Class: backend.ClassControl, Name: "started"}}
	logs := slices.Clone(current.SealedLogs)
	for _, member := range current.Members {
		logs = append(logs, member.Incarnation)
	}
	for _, incarnation := range logs {
		partitions = append(partitions, backend.Partition{Class: backend.ClassLog, Name: incarnation.String()})
	}
	for shard := range current.Shards {
		partitions = append(partitions, backend.Partition{Class: backend.ClassIndex, Name: strconv.Itoa(shard)})
	}
	for _, partition := range partitions {
		keys, err := backend.ListAll(store, partition, "", "")
		require.NoError(c.t, err)
		for _, key := range keys {
			value, isFound, err := store.Get(partition, key, backend.GetOptions{})
			if require.NoError(c.t, err); isFound {
				values = append(values, backendValue{partition, key, value})
			}
		}
	}
	return values
}

// acceptLossOn restarts every process on a backend that has only values.
func (c *cluster) acceptLossOn(values []backendValue, size shape) {
	abandoned := c.getMap().GetPosition()
	var servers []rpc.Peer
	for _, server := range c.getMap().StorageServers {
		if !c.storage[server.Name].IsCrashed() { // The others are absent.
			servers = append(servers, server.GetPeer())
		}
	}
	holders, err := storagerpc.FindVolumeHolders(c.observer.GetEndpoint(), servers)
	require.NoError(c.t, err)
	for _, name := range slices.Sorted(maps.Keys(c.storage)) {
		c.storage[name].Crash()
	}
	c.gateways[0].process.Crash()
	c.backend, c.newest, c.gateways = backendmodel.NewFaultInjectingBackend(c.Simulator), nil, nil
	store := c.backend.Connect(c.observer)
	for _, stored := range values {
		require.NoError(c.t, store.Put(stored.partition, stored.key, stored.value))
	}
	require.NoError(c.t, mapstore.CommitLoss(c.observer, store, &mapstore.Recovery{Abandoned: abandoned}, holders))
	c.startProcesses(size)
	c.waitUntilReopened(size.metadataCount)
}

func (c *cluster) waitUntilReopened(ownerCount int) {
	c.waitForMap(10*time.Second, "a member precedes the loss", func(current *clustermap.Map) bool {
		return !slices.ContainsFunc(current.Members, func(member clustermap.Member) bool { return member.PrecedesLoss })
	})
	c.waitUntilBalanced(10*time.Second, ownerCount)
}

func (c *cluster) writeNewObjects(count int) []string {
	c.writeObjects(count)
	return c.written[len(c.written)-count:]
}

// listPresentKeys also requires that each key which exists is readable.
func (c *cluster) listPresentKeys() (present []string) {
	for _, key := range c.written {
		if _, err := c.gateways[0].HeadObject(object.Name{Bucket: bucketName, Key: key}); err != nil {
			require.ErrorIs(c.t, err, object.ErrNoSuchKey)
			continue
		}
		require.Equal(c.t, key, c.readObject(key))
		present = append(present, key)
	}
	return present
}

func (c *cluster) restartMetadataServers(size shape) {
	for index := range size.metadataCount {
		c.startMetadata(fmt.Sprintf("metadata-%d", index))
	}
}

// With several groups of backend servers, the map, the logs and the index can each be from before or after a rollback (R32).
func TestAcceptedLossGivesUpOnlyWhatTheBackendLacks(t *testing.T) {
	t.Parallel()
	size := shape{metadataCount: 2, storageCount: 2, gatewayCount: 1}
	for combination := range 8 {
		isOld := [...]bool{backend.ClassControl: combination&1 != 0, backend.ClassLog: combination&2 != 0, backend.ClassIndex: combination&4 != 0}
		t.Run(fmt.Sprintf("old_map=%t/old_logs=%t/old_index=%t", isOld[0], isOld[1], isOld[2]), func(t *testing.T) {
			t.Parallel()
			runCluster(t, size, func(c *cluster) {
				earlyKeys := c.writeNewObjects(60)
				c.Sleep(flushDelay)
				earlyTailKeys := c.writeNewObjects(20)
				oldValues := c.stopAndCopyBackend()
				c.restartMetadataServers(size)
				c.storage["storage-0"].Crash() // The later objects are then in volumes that the old map lacks.
				c.startStorage("storage-0")
				flushedKeys := c.writeNewObjects(60)
				c.Sleep(flushDelay)
				tailKeys := c.writeNewObjects(20)
				c.acceptLossOn(slices.Concat(
					slices.DeleteFunc(oldValues, func(stored backendValue) bool { return !isOld[stored.partition.Class] }),
					slices.DeleteFunc(c.stopAndCopyBackend(), func(stored backendValue) bool { return isOld[stored.partition.Class] }),
				), size)

				expected := slices.Clone(earlyKeys)
				if !isOld[backend.ClassIndex] || isOld[backend.ClassLog] {
					expected = append(expected, earlyTailKeys...)
				}
				if !isOld[backend.ClassIndex] {
					expected = append(expected, flushedKeys...)
				}
				if !isOld[backend.ClassControl] && !isOld[backend.ClassLog] {
					expected = append(expected, tailKeys...)
				}
				present := c.listPresentKeys()
				require.Subset(t, present, expected)

				// The next takeover finds the same objects, and again refuses to miss any (R2).
				present = append(present, c.writeNewObjects(20)...)
				c.stopAndCopyBackend()
				c.restartMetadataServers(size)
				require.Equal(t, present, c.listPresentKeys())
				require.False(t, slices.ContainsFunc(c.getMap().Shards, func(shard clustermap.Shard) bool { return shard.Source.PrecedesLoss }))
			})
		})
	}
}

// The last disk of three had skipped some puts. Each batch and each run holds few of the objects.
func TestAcceptedLossOpensShardsOverGaps(t *testing.T) {
	t.Parallel()
	size := shape{metadataCount: 2, storageCount: 2, gatewayCount: 1}
	runCluster(t, size, func(c *cluster) {
		earlyKeys := c.writeNewObjects(200)
		c.Sleep(flushDelay)
		earlyValues := c.stopAndCopyBackend()
		c.restartMetadataServers(size)
		c.writeObjects(60)
		c.Sleep(flushDelay)
		tailKeys := c.writeNewObjects(60)
		c.acceptLossOn(slices.DeleteFunc(c.stopAndCopyBackend(), func(stored backendValue) bool {
			isEarly := slices.ContainsFunc(earlyValues, func(early backendValue) bool { return early.partition == stored.partition && early.key == stored.key })
			return !isEarly && (strings.HasPrefix(stored.key, "log/") || strings.HasPrefix(stored.key, "run-")) && c.DrawChance(0.1)
		}), size)
		present := c.listPresentKeys()
		require.Subset(t, present, earlyKeys)
		require.Greater(t, len(slices.DeleteFunc(present, func(key string) bool { return !slices.Contains(tailKeys, key) })), 0)
		c.writeObjects(40)
	})
}

// Its index may lack values that it has yet to read.
func TestRunningOwnerOpensItsShardsAgainAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	runCluster(t, getDefaultShape(), func(c *cluster) {
		c.writeObjects(40)
		require.NoError(t, mapstore.CommitLoss(c.observer, c.backend.Connect(c.observer), &mapstore.Recovery{Abandoned: c.getMap().GetPosition()}, nil))
		c.waitUntilReopened(getDefaultShape().metadataCount)
		require.Equal(t, c.written, c.listPresentKeys())
	})
}

// No storage server names the later volumes, so they are given up.
func TestAcceptedLossKeepsNoPointerIntoAnUnlistedVolume(t *testing.T) {
	t.Parallel()
	size := shape{metadataCount: 2, storageCount: 2, gatewayCount: 1}
	runCluster(t, size, func(c *cluster) {
		earlyKeys := c.writeNewObjects(20)
		oldValues := c.stopAndCopyBackend()
		c.restartMetadataServers(size)
		c.storage["storage-0"].Crash()
		c.startStorage("storage-0")
		c.writeObjects(20)
		c.Sleep(flushDelay)
		values := c.stopAndCopyBackend()
		c.storage["storage-0"].Crash()
		c.storage["storage-1"].Crash()
		c.acceptLossOn(replaceClass(values, oldValues, backend.ClassControl), size)
		require.Equal(t, earlyKeys, c.listPresentKeys())
	})
}

func replaceClass(values, replacements []backendValue, class backend.Class) []backendValue {
	return slices.Concat(
		slices.DeleteFunc(slices.Clone(values), func(stored backendValue) bool { return stored.partition.Class == class }),
		slices.DeleteFunc(slices.Clone(replacements), func(stored backendValue) bool { return stored.partition.Class != class }),
	)
}

// The batches of a retired log have returned with an old disk. The controller runs for some time before the operator accepts the loss.
func TestRetiredLogIsKeptWhileAShardIsClosed(t *testing.T) {
	t.Parallel()
	size := shape{metadataCount: 2, storageCount: 2, gatewayCount: 1}
	runCluster(t, size, func(c *cluster) {
		c.writeObjects(40)
		oldValues := c.stopAndCopyBackend()
		retiredLog := c.getMap().Members[0].Incarnation
		c.restartMetadataServers(size)
		c.Sleep(2 * flushDelay)
		values := replaceClass(oldValues, c.stopAndCopyBackend(), backend.ClassControl)
		c.backend = backendmodel.NewFaultInjectingBackend(c.Simulator)
		store := c.backend.Connect(c.observer)
		for _, stored := range values {
			require.NoError(t, store.Put(stored.partition, stored.key, stored.value))
		}
		require.NoError(t, store.Put(backend.Partition{Class: backend.ClassControl, Name: "retired"}, retiredLog.String(), nil))
		c.restartMetadataServers(size)
		c.Sleep(2 * flushDelay)
		require.NoError(t, mapstore.CommitLoss(c.observer, store, &mapstore.Recovery{Abandoned: c.getMap().GetPosition()}, nil))
		c.stopAndCopyBackend()
		c.storage["storage-0"].Crash()
		c.storage["storage-1"].Crash()
		c.gateways[0].process.Crash()
		c.newest, c.gateways = nil, nil
		c.startProcesses(size)
		c.waitUntilReopened(size.metadataCount)
		require.Equal(t, c.written, c.listPresentKeys())
	})
}
