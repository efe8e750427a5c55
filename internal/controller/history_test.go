package controller_test

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/controller/client"
	"tenure/internal/gateway"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/object"
	"tenure/internal/storage/extent"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagetest"
)

// listStoredAddresses returns the addresses of the written objects that the disk of the server name holds.
func (c *cluster) listStoredAddresses(name string) (addresses []record.Address) {
	for _, key := range c.written {
		if address := c.getAddress(key); c.devices[name].HasRecord(address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (c *cluster) isRegistered(name string) bool {
	return findStorageStatus(c.getStatus(), name).Reachable
}

func (c *cluster) removeAllVolumes() {
	_, err := c.metadata[c.findMember(true)].Submit(func(draft *clustermap.Draft) {
		for volume := range draft.Volumes.IterateVolumes() {
			draft.SealVolume(volume.ID)
			draft.CondemnVolume(volume.ID)
			draft.RemoveVolumes(volume.ID)
		}
	})
	require.NoError(c.t, err)
}

// The map lists none of the volumes on the old disks, as after a deletion that a restore is to undo.
func TestRolledBackDisksWaitUnchangedUnlessTheyShareAHost(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rolledBack []string
		hosts      map[string]string
		mayJoin    bool
		// isInstant restarts the servers before a poll has failed.
		isInstant bool
		// replacementCount is how often the servers get empty disks between the snapshots and the rollback.
		replacementCount int
	}{
		"one":                          {rolledBack: []string{"storage-0"}, mayJoin: true},
		"two of one host":              {rolledBack: []string{"storage-0", "storage-1"}, hosts: map[string]string{"storage-1": "storage-0"}, mayJoin: true},
		"two":                          {rolledBack: []string{"storage-0", "storage-1"}},
		"two at one instant":           {rolledBack: []string{"storage-0", "storage-1"}, isInstant: true},
		"two that were replaced":       {rolledBack: []string{"storage-0", "storage-1"}, replacementCount: 1},
		"two that were replaced often": {rolledBack: []string{"storage-0", "storage-1"}, replacementCount: 3},
		"one that was replaced often":  {rolledBack: []string{"storage-0"}, replacementCount: 3, mayJoin: true},
		"all":                          {rolledBack: []string{"storage-0", "storage-1", "storage-2", "storage-3"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runEmptyCluster(t, 1, func(c *cluster) {
				c.hosts = test.hosts
				c.startProcesses(shape{metadataCount: 1, storageCount: 4, gatewayCount: 1})
				c.waitUntilBalanced(2*time.Second, 1)
				require.NoError(t, c.getClient().CreateBucket(object.Caller{}, bucketName))
				c.writeObjects(40)
				for slices.ContainsFunc(test.rolledBack, func(name string) bool { return len(c.listStoredAddresses(name)) == 0 }) {
					c.writeObjects(40) // The first volumes may omit a server that registered later.
				}
				snapshots, addresses := map[string]storagetest.Snapshot{}, map[string][]record.Address{}
				for _, name := range test.rolledBack {
					c.storage[name].Crash()
					snapshots[name], addresses[name] = c.devices[name].TakeSnapshot(), c.listStoredAddresses(name)
				}
				c.Sleep(3 * time.Second)
				for _, name := range test.rolledBack {
					c.startStorage(name)
				}
				c.Sleep(3 * time.Second)
				for _, name := range test.rolledBack {
					for range test.replacementCount {
						c.storage[name].Crash()
						c.devices[name].Wipe()
						c.startStorage(name)
						c.Sleep(3 * time.Second)
					}
				}
				c.removeAllVolumes()
				c.Sleep(time.Second)
				for _, name := range test.rolledBack {
					c.storage[name].Crash()
					c.devices[name].RollBack(snapshots[name])
				}
				if !test.isInstant {
					c.Sleep(2 * time.Second)
				}
				for _, name := range test.rolledBack {
					restored := c.devices[name].GetDisk()
					c.startStorage(name)
					c.Sleep(4 * c.options.RepairDelay)
					require.Equal(t, test.mayJoin, c.isRegistered(name), name)
					require.Equal(t, test.mayJoin, c.devices[name].GetDisk() != restored, name)
				}
				for _, name := range test.rolledBack {
					require.NotEmpty(t, addresses[name])
					require.Equal(t, !test.mayJoin, slices.ContainsFunc(addresses[name], c.devices[name].HasRecord), name)
				}
			})
		})
	}
}

// The map no longer lists a server that was drained and stopped.
func TestRestoredDisksOfDrainedServersWaitUnchanged(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 1, storageCount: 4, gatewayCount: 1}, func(c *cluster) {
		c.writeObjects(40)
		const name = "storage-0"
		snapshot, addresses := c.devices[name].TakeSnapshot(), c.listStoredAddresses(name)
		require.NoError(t, c.getClient().DrainServer(name))
		c.waitUntilEmpty(name, time.Minute)
		c.storage[name].Crash()
		c.waitForMap(time.Minute, "the server remains", func(current *clustermap.Map) bool { return current.FindStorageServer(name) == nil })
		c.removeAllVolumes()
		for _, process := range slices.Sorted(maps.Keys(c.storage)) {
			c.storage[process].Crash()
		}
		c.devices[name].RollBack(snapshot)
		c.startStorage(name)
		restored := c.devices[name].GetDisk()
		c.Sleep(time.Minute)
		require.Equal(t, addresses, c.listStoredAddresses(name))
		require.Equal(t, restored, c.devices[name].GetDisk())
		// A single old disk is no restore.
		for _, other := range []string{"storage-1", "storage-2", "storage-3"} {
			c.startStorage(other)
		}
		c.waitForMap(time.Minute, "the server has not joined", func(current *clustermap.Map) bool { return current.FindStorageServer(name) != nil })
	})
}

func TestDiskOfAnotherHistoryWaitsUnchangedUntilTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	// The first disk is ahead of the map throughout, and the map overtakes the second.
	for _, versionLead := range []clustermap.Version{1000, 2} {
		runCluster(t, shape{metadataCount: 1, storageCount: 3, gatewayCount: 1}, func(c *cluster) {
			c.writeObjects(20)
			const name = "storage-0"
			addresses, disk := c.listStoredAddresses(name), c.devices[name].GetDisk()
			c.storage[name].Crash()
			disk.MapVersion, disk.TermID, disk.NextVolumeID = c.getMap().Version+versionLead, disk.TermID+1, 1<<30
			require.NoError(t, c.devices[name].SaveDisk(disk))
			c.removeAllVolumes()
			c.startStorage(name)
			c.Sleep(4 * c.options.RepairDelay)
			require.Contains(t, c.getStatus().Refusals[0].Reason, "another history")
			require.Equal(t, disk, c.devices[name].GetDisk())
			require.True(t, c.getMap().Contradicts(disk.GetPosition()), "a starting metadata server must not take the disk for a sign of a rollback")
			require.True(t, slices.ContainsFunc(addresses, c.devices[name].HasRecord))

			require.NoError(t, mapstore.CommitLoss(c.observer, c.backend.Connect(c.observer), &mapstore.Recovery{Abandoned: disk.GetPosition()}, nil))
			c.Sleep(5 * time.Second)
			require.True(t, c.isRegistered(name))
			require.False(t, slices.ContainsFunc(addresses, c.devices[name].HasRecord))
			c.written = nil
			c.removeAllVolumes()
			c.Sleep(2 * time.Second)
			c.writeObjects(1)
			require.GreaterOrEqual(t, c.getMap().Volumes.ListVolumes()[0].ID, disk.NextVolumeID)
		})
	}
}

// With several groups of backend servers, the loss can include a log that the map still names.
func TestShardsOpenAfterTheLossOfTheirLogIsAccepted(t *testing.T) {
	t.Parallel()
	runEmptyCluster(t, 1, func(c *cluster) {
		c.startProcesses(shape{metadataCount: 1, storageCount: 2, gatewayCount: 1})
		c.waitUntilBalanced(2*time.Second, 1)
		require.NoError(t, c.getClient().CreateBucket(object.Caller{}, bucketName))
		c.metadata["metadata-0"].Crash()
		store := c.backend.Connect(c.observer)
		require.NoError(t, commitlog.RetireLog(store, c.getMap().Members[0].Incarnation))
		require.NoError(t, mapstore.CommitLoss(c.observer, store, &mapstore.Recovery{Abandoned: c.getMap().GetPosition()}, nil))
		c.startMetadata("metadata-0")
		c.Sleep(20 * time.Second)
		require.NoError(t, c.putObject(0, bucketName, "key"))
	})
}

// The abandoned history had moved the server to another machine, and given that volumes which the map lists elsewhere.
func TestAcceptedLossAdmitsADiskThatReplacedTheListedOne(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 1, storageCount: 3, gatewayCount: 1}, func(c *cluster) {
		const name = "storage-0"
		disk := c.devices[name].GetDisk()
		c.storage[name].Crash()
		require.NoError(t, c.sendClaim(c.newClaim(name, "elsewhere")))
		disk.ID, disk.MapVersion, disk.TermID = disk.ID+2, c.getMap().Version+1, disk.TermID+1
		require.NoError(t, c.devices[name].SaveDisk(disk))
		require.NoError(t, mapstore.CommitLoss(c.observer, c.backend.Connect(c.observer), &mapstore.Recovery{Abandoned: disk.GetPosition()}, nil))
		c.Sleep(3 * time.Second)
		c.startStorage(name)
		c.Sleep(3 * time.Second)
		require.True(t, c.isRegistered(name))
	})
}

// A gateway that has not read the backend since a restore has the addresses of the present servers, and other incarnations.
func TestRequestFromAnotherHistoryIsNotExecuted(t *testing.T) {
	t.Parallel()
	runCluster(t, shape{metadataCount: 1, storageCount: 2, gatewayCount: 1}, func(c *cluster) {
		c.writeObjects(1)
		abandoned := *c.getMap()
		abandoned.Members, abandoned.Shards = slices.Clone(abandoned.Members), slices.Clone(abandoned.Shards)
		abandoned.Members[0].Incarnation++
		abandoned.Controller++
		for index := range abandoned.Shards {
			abandoned.Shards[index].Owner++
		}
		process, logger := c.StartProcess("abandoned"), slog.New(slog.DiscardHandler)
		endpoint, watcher := process.GetEndpoint(), clustermaptest.NewWatcher(process, &abandoned)
		caller := client.New(endpoint, watcher, client.GetDefaultOptions(), logger)
		data := extent.NewClient(context.Background(), endpoint, watcher, extent.GetDefaultOptions(), logger)
		store := gateway.New(gateway.Dependencies{Endpoint: endpoint, Watcher: watcher, Data: data, Buckets: caller}, gateway.GetDefaultOptions())
		_, err := store.HeadObject(object.Name{Bucket: bucketName, Key: c.written[0]})
		require.ErrorIs(t, err, object.ErrUnavailable)
		require.Error(t, caller.CreateBucket(object.Caller{}, "other"))
		require.Nil(t, c.getMap().FindBucketByName("other"))
	})
}

func TestReplacedDiskReturnsAtAnyAddressWhileRecordsAreMissing(t *testing.T) {
	t.Parallel()
	for _, declaresLoss := range []bool{false, true} {
		runLossScenarios(t, func(c *cluster, first, second string, _ func()) {
			if declaresLoss {
				require.NoError(c.t, c.getClient().DeclareServerLost(first))
				require.NoError(c.t, c.getClient().DeclareServerLost(second))
				c.Sleep(2 * c.options.RepairDelay)
				require.NoError(c.t, c.getClient().CancelDrain(second))
			}
			c.storage[second].Crash()
			c.devices[second].Wipe()
			c.startStorage(second)
			c.Sleep(2 * time.Second)
			c.storage[second].Crash()
			returned := c.newClaim(second, "elsewhere")
			returned.WasRegistered = true
			require.NoError(c.t, c.sendClaim(returned), "declaresLoss=%t", declaresLoss)
		})
	}
}
