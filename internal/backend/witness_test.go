package backend_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/client"
	"tenure/internal/backend/localstore"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/cluster/witness"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/storagetest"
)

// witnessFixture is the disk of one witness, and a Watcher whose map never changes.
type witnessFixture struct {
	clustermap.Watcher
	current *clustermap.Map
	encoded []byte
	process *simulator.Process
}

const (
	witnessName                                = "storage-0"
	listedBootID      clustermap.BootID        = 7
	memberIncarnation clustermap.IncarnationID = 9
)

func (f *witnessFixture) GetMap() *clustermap.Map            { return f.current }
func (f *witnessFixture) LoadWitnessRecord() ([]byte, error) { return f.encoded, nil }

func (f *witnessFixture) SaveWitnessRecord(encoded []byte) error {
	f.encoded = encoded
	return nil
}

func (f *witnessFixture) startWitness(c *testCluster, bootID clustermap.BootID, diskPosition clustermap.Position) {
	f.process = c.StartProcess(witnessName)
	witness.Serve(witness.ServerDependencies{
		Endpoint: f.process.GetEndpoint(), Watcher: f, Store: f, BootID: bootID, Logger: slog.New(slog.DiscardHandler),
		GetDiskPosition: func() clustermap.Position { return diskPosition },
	})
}

func (f *witnessFixture) startPublisher(t *testing.T, c *testCluster, name string) (*client.Client, *witness.Publisher, *simulator.Process) {
	backendClient, process := c.startClient(name, client.GetDefaultOptions())
	return backendClient, witness.StartPublisher(t.Context(), witness.PublisherDependencies{
		Endpoint: process.GetEndpoint(), Watcher: f, Client: backendClient, GetIncarnation: func() clustermap.IncarnationID { return memberIncarnation },
	}), process
}

// recordWriteAfterSnapshots leaves a stopped witness whose record is the only evidence of "key". The idle client has seen only "old".
func recordWriteAfterSnapshots(t *testing.T, c *testCluster) (f *witnessFixture, idle *client.Client, snapshots map[int]*localstore.MemoryDisk) {
	f = &witnessFixture{current: &clustermap.Map{
		Members:        []clustermap.Member{{Incarnation: memberIncarnation}},
		StorageServers: []clustermap.StorageServer{{Node: clustermap.Node{Name: witnessName, Address: witnessName}, BootID: listedBootID}},
	}}
	f.startWitness(c, listedBootID, clustermap.Position{})
	idle, _, _ = f.startPublisher(t, c, "idle")
	putKeys(t, idle, logPartition, "old")
	c.BlockLink("idle", witnessName)
	c.Sleep(time.Second)
	snapshots = c.cloneDisks(0, 1, 2)
	writer, publisher, process := f.startPublisher(t, c, "writer")
	putKeys(t, writer, logPartition, "key")
	publisher.RecordCommit(memberIncarnation)
	process.Crash()
	f.process.Crash()
	c.UnblockLink("idle", witnessName)
	return f, idle, snapshots
}

func TestRestartedWitnessExposesSnapshotsToARunningClient(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		f, idle, snapshots := recordWriteAfterSnapshots(t, c)
		f.startWitness(c, listedBootID+1, clustermap.Position{})
		current := c.restartAllWithDisks(snapshots)
		c.waitForCatchUp(time.Second)
		c.Sleep(3 * time.Second)
		requireRefusal(t, idle, logPartition, client.ErrRolledBack)
		f.process.Crash()
		requireRefusal(t, idle, logPartition, client.ErrRolledBack)
		c.restartAllWithDisks(current)
		c.waitForCatchUp(time.Second)
		requireKeys(t, idle, logPartition, []string{"key", "old"})
	})
}

// The witness is first of a refused term. It then has a position that the map does not contradict, but only one backend server restarts.
func TestWitnessOfAnAbandonedHistoryDoesNotStopARunningClient(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		f, idle, snapshots := recordWriteAfterSnapshots(t, c)
		refused := clustermap.Position{Version: 30, TermID: 3}
		f.current.RefusedTerms = []clustermap.TermID{refused.TermID}
		f.startWitness(c, listedBootID+1, refused)
		c.restartAllWithDisks(snapshots)
		c.waitForCatchUp(time.Second)
		c.Sleep(3 * time.Second)
		for range 10 {
			requireKeys(t, idle, logPartition, []string{"old"})
		}
		c.Sleep(time.Second)
		f.current.RefusedTerms = nil
		c.servers[0].Crash()
		c.startServer(0)
		c.waitForCatchUp(time.Second)
		for range 10 {
			requireKeys(t, idle, logPartition, []string{"old"})
			c.Sleep(time.Second)
		}
	})
}

// The witness was not reverted with the backend disks, and returns while two backend servers restart, so no controller can refuse its disk.
func TestWitnessOfALaterHistoryBlocksTwoBackendRestartsUntilItStops(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		f, idle, snapshots := recordWriteAfterSnapshots(t, c)
		c.restartAllWithDisks(snapshots)
		c.waitForCatchUp(time.Second)
		c.Sleep(3 * time.Second)
		requireKeys(t, idle, logPartition, []string{"old"})
		f.startWitness(c, listedBootID+1, clustermap.Position{Version: 30, TermID: 3})
		c.Sleep(3 * time.Second)
		for index := range 2 {
			c.servers[index].Crash()
			c.startServer(index)
		}
		c.waitForCatchUp(time.Second)
		c.Sleep(10 * time.Second)
		require.ErrorContains(t, idle.Put(logPartition, "later", nil), witnessName)
		f.process.Crash()
		putKeys(t, idle, logPartition, "later")
	})
}

// The only witness has stopped with the backend servers.
func TestRunningMemberExposesSnapshotsToAnIdleOne(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		f, idle, snapshots := recordWriteAfterSnapshots(t, c)
		reader, _, _ := f.startPublisher(t, c, "reader")
		requireValue(t, reader, logPartition, "key", "key")
		f.current.Members = append(f.current.Members, clustermap.Member{Incarnation: memberIncarnation + 1, Node: clustermap.Node{Name: "reader", Address: "reader"}})
		c.restartAllWithDisks(snapshots)
		c.waitForCatchUp(time.Second)
		requireRefusal(t, idle, logPartition, client.ErrRolledBack)
	})
}

// addSilentWitness publishes a map with a second witness, on another host.
func (f *witnessFixture) addSilentWitness() {
	next := *f.current
	next.StorageServers = append(next.StorageServers, clustermap.StorageServer{Node: clustermap.Node{Name: "storage-1", Address: "storage-1", Host: "other"}})
	f.current = &next
}

// The map has the witness's former address, and only a client that uses the new boots could commit the present one.
func TestRunningClientUsesNewBootsAfterAWitnessHasChangedItsAddress(t *testing.T) {
	t.Parallel()
	runCluster(t, backend.ModelOrdered, 3, 1, func(c *testCluster) {
		f, idle, snapshots := recordWriteAfterSnapshots(t, c)
		f.current.StorageServers[0].Address, f.current.Members[0].Node = "former-address", clustermap.Node{Name: "idle", Address: "idle"}
		f.addSilentWitness()
		startWitness := func(diskID clustermap.DiskID) {
			disk := storagetest.NewDevice(0)
			require.NoError(t, disk.SaveDisk(identity.Disk{ID: diskID}))
			f.startWitness(c, listedBootID+1, clustermap.Position{})
			witness.StartAnnouncing(t.Context(), f.process.GetEndpoint(), f, f.process.GetPeer(), disk)
			c.Sleep(10 * time.Second)
		}
		c.restartAllWithDisks(nil)
		c.waitForCatchUp(time.Second)
		startWitness(f.current.StorageServers[0].DiskID + 1)
		require.ErrorContains(t, idle.Put(logPartition, "later", nil), "no answer: storage-0, storage-1", "an unregistered disk has confirmed the boots")
		f.process.Crash()
		startWitness(f.current.StorageServers[0].DiskID)
		putKeys(t, idle, logPartition, "later")
		c.restartAllWithDisks(snapshots)
		c.waitForCatchUp(time.Second)
		requireRefusal(t, idle, logPartition, client.ErrRolledBack)
	})
}

// The idle client reaches no witness at the addresses in its map. The other member has started since, and confirms the new boots only once it reaches the witnesses.
func TestRunningClientUsesNewBootsThatAnotherMemberHasUsed(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		f, idle, snapshots := recordWriteAfterSnapshots(t, c)
		f.current.Members = append(f.current.Members, clustermap.Member{Incarnation: memberIncarnation + 1, Node: clustermap.Node{Name: "started", Address: "started"}})
		updated := &witnessFixture{current: f.current, encoded: f.encoded}
		f.addSilentWitness()
		f.current.StorageServers[0].Address = "former-address"
		c.restartAllWithDisks(nil)
		c.waitForCatchUp(time.Second)
		started, _, _ := updated.startPublisher(t, c, "started")
		requireValue(t, started, logPartition, "key", "key")
		require.ErrorContains(t, idle.Put(logPartition, "later", nil), "no answer: storage-0, storage-1")
		updated.startWitness(c, listedBootID, clustermap.Position{})
		c.Sleep(3 * time.Second)
		putKeys(t, idle, logPartition, "later")
		c.restartAllWithDisks(snapshots)
		c.waitForCatchUp(time.Second)
		requireRefusal(t, idle, logPartition, client.ErrRolledBack)
	})
}

func TestRunningClientUsesNoNewBootWhileMostWitnessesAreDown(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		f, idle, snapshots := recordWriteAfterSnapshots(t, c)
		f.addSilentWitness()
		current := c.restartAllWithDisks(snapshots)
		c.waitForCatchUp(time.Second)
		require.ErrorContains(t, idle.Put(logPartition, "refused", nil), "no answer: storage-0, storage-1")
		f.startWitness(c, listedBootID+1, clustermap.Position{})
		c.Sleep(3 * time.Second)
		requireRefusal(t, idle, logPartition, client.ErrRolledBack)
		c.restartAllWithDisks(current)
		c.waitForCatchUp(time.Second)
		requireKeys(t, idle, logPartition, []string{"key", "old"})
	})
}

// The started server has used only the snapshots' state. No witness has ever recorded for it.
func TestClientThatStartedWithoutMostWitnessesUsesNoSnapshots(t *testing.T) {
	t.Parallel()
	runOnBothModels(t, 2, func(t *testing.T, c *testCluster) {
		f, started, snapshots := recordWriteAfterSnapshotsBesideANewServer(t, c)
		c.restartAllWithDisks(snapshots)
		c.waitForCatchUp(time.Second)
		_, _, err := started.Get(logPartition, "key", backend.GetOptions{})
		require.ErrorContains(t, err, "no answer: storage-0, storage-1")
		f.startWitness(c, listedBootID+1, clustermap.Position{})
		c.Sleep(3 * time.Second)
		requireRefusal(t, started, logPartition, client.ErrRolledBack)
	})
}

// recordWriteAfterSnapshotsBesideANewServer is recordWriteAfterSnapshots with two silent witnesses, and a client that has never reached one.
func recordWriteAfterSnapshotsBesideANewServer(t *testing.T, c *testCluster) (*witnessFixture, *client.Client, map[int]*localstore.MemoryDisk) {
	c.BlockLink("idle", witnessName)
	f, started, snapshots := recordWriteAfterSnapshots(t, c)
	c.UnblockLink("idle", witnessName)
	f.addSilentWitness()
	return f, started, snapshots
}
