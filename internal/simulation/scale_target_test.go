package simulation

import (
	"crypto/md5"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/identity"
	"tenure/internal/cluster/mapstore"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

const (
	// targetVolumeCount is the number of volumes of 30 billion objects, on 400 storage servers.
	targetVolumeCount = 20_000
	paddedVolumeBytes = 1 << 20
	// dedicatedMemberCount is the number of metadata servers from which the controller and the planner own no shards.
	dedicatedMemberCount = 48
)

// scaleFixture is a large cluster under a light load of creates.
type scaleFixture struct {
	*cluster
	t              testing.TB
	longestRequest time.Duration
	createdCount   int
	pendingCount   int
	isStopping     bool
}

func runScaleTest(t testing.TB, scenario Scenario, volumeCount int, test func(*scaleFixture)) {
	t.Helper()
	scenario.Mode, scenario.Options.Controller.RepairDelay = ModeSingle, time.Second
	scenario.Options.Controller.StartupDelay = time.Second // A rebalance after the start would take most of the time.
	scenario.Options.Collector.GracePeriod = time.Hour     // It keeps the padded volumes, which are empty.
	require.NoError(t, simulator.Run(*firstSeed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		f := &scaleFixture{cluster: newCluster(s, scenario, slog.New(slog.DiscardHandler)), t: t}
		for _, n := range f.listNodes(roleBackend) {
			f.startNode(n)
		}
		f.maps.baseMap = f.commitPaddedMap(volumeCount)
		f.scenario.Options.Watcher.BaseMap = f.maps.baseMap
		for _, n := range f.nodes {
			f.startNode(n)
		}
		require.NoError(t, f.waitForFormation())
		require.NoError(t, f.waitForSuccess("the allocation of volumes", f.checkServersHaveVolumes))
		require.NoError(t, f.waitForSuccess("the start of all replicas", f.checkVolumesAreComplete))
		test(f)
	}))
}

func (f *scaleFixture) checkVolumesAreComplete() error {
	statistics := f.findMemberNode(f.maps.latest.GetPlanner()).metadata.Controller.GetStatistics()
	if !statistics.Planning || statistics.DegradedVolumeCount+statistics.UnavailableVolumeCount+statistics.PendingCopyCount > 0 {
		return fmt.Errorf("the planner reports %+v", statistics)
	}
	return nil
}

func (f *scaleFixture) findMemberNode(incarnation clustermap.IncarnationID) *node {
	name := f.maps.latest.FindMember(incarnation).Name
	return f.nodes[slices.IndexFunc(f.nodes, func(n *node) bool { return n.name == name })]
}

// commitPaddedMap commits the first map, in which the storage servers have volumeCount sealed, empty volumes.
func (f *scaleFixture) commitPaddedMap(volumeCount int) *clustermap.Map {
	const creationID = 1
	process := f.StartProcess("padding")
	store, _, err := f.connectBackend(process)
	require.NoError(f.t, err)
	var writer *mapstore.Writer
	require.NoError(f.t, f.waitForSuccess("the start of the backend", func() error {
		writer, err = mapstore.Elect(process, store, 1, nil)
		return err
	}))
	draft, servers := clustermap.NewDraft(writer.GetBase()), f.listNodes(roleStorage)
	draft.CreationID = creationID
	draft.Initialize(f.scenario.Options.Controller.ShardCount)
	for index, n := range servers {
		require.NoError(f.t, identity.Join(n.device, creationID, uint64(index+1)))
		listed := clustermap.Node{Name: n.name, Address: n.getPeer().Address, Host: n.getHost()}
		draft.RegisterStorageServer(clustermap.StorageServer{Node: listed, DiskID: n.device.GetDisk().ID, BootID: 1}, 0)
	}
	for first := range volumeCount {
		second := first + 1 + first/len(servers)%(len(servers)-1)
		draft.AddVolume(clustermap.ClassStable, []string{servers[first%len(servers)].name, servers[second%len(servers)].name}, paddedVolumeBytes)
		draft.SealVolume(draft.NextVolumeID - 1)
	}
	published := new(draft.Map)
	require.NoError(f.t, writer.Commit(published))
	process.Crash()
	return published
}

// startCreates sends a create through the next gateway every interval, whatever the earlier ones take. Each must succeed at its first attempt.
func (f *scaleFixture) startCreates(interval time.Duration) {
	f.startSelectedCreates(interval, func(string) bool { return true })
}

// startSelectedCreates is startCreates for the keys that satisfy isSelected.
func (f *scaleFixture) startSelectedCreates(interval time.Duration, isSelected func(key string) bool) {
	gateways := f.listNodes(roleGateway)
	f.Go(func() {
		for index := 0; !f.isStopping; index++ {
			key := fmt.Sprint("key-", index)
			if !isSelected(key) {
				continue
			}
			f.pendingCount++
			f.Go(func() {
				start := f.Now()
				body := &payload{data: []byte(key), digest: md5.Sum([]byte(key))}
				err := f.callGateway(gateways[index%len(gateways)], time.Minute, func(gateway *role.Gateway) error {
					_, err := gateway.Store.PutObject(body.newInput(object.Write{Name: getName(key), Conditions: object.Conditions{IfNoneMatch: "*"}}))
					return err
				})
				if err != nil {
					f.Fail(fmt.Errorf("create key=%q: %w", key, err))
				}
				f.longestRequest, f.createdCount, f.pendingCount = max(f.longestRequest, f.Now()-start), f.createdCount+1, f.pendingCount-1
			})
			f.Sleep(interval)
		}
	})
}

func (f *scaleFixture) stopCreates() {
	f.isStopping = true
	require.True(f.t, f.WaitUntil(time.Minute, func() bool { return f.pendingCount == 0 }))
}

// loseNodes cuts the power of nodes for good.
func (f *scaleFixture) loseNodes(nodes ...*node) {
	for _, n := range nodes {
		f.cutPower(n)
	}
	f.nodes = slices.DeleteFunc(f.nodes, func(n *node) bool { return slices.Contains(nodes, n) })
}

func (f *scaleFixture) waitForRepair(lost *node) {
	require.NoError(f.t, f.waitForSuccess("the repair", func() error {
		if f.maps.latest.Volumes.RefersTo(lost.name) {
			return fmt.Errorf("map %d has a volume on a lost server", f.maps.latest.Version)
		}
		return nil
	}))
}

// TestTargetClusterRepairsWithoutAnElectionAndSurvivesElevenLosses has the shape for 30 billion objects, and their volumes.
// It runs alone: beside the other tests, the live heap exceeds the memory limit of TestMain, and the garbage collector never rests.
func TestTargetClusterRepairsWithoutAnElectionAndSurvivesElevenLosses(t *testing.T) {
	scenario := Scenario{
		BackendModel: backend.ModelOrdered, Options: role.GetDefaultOptions(),
		GatewayCount: *processCount * 36 / 100, MetadataCount: *processCount * 15 / 100,
		StorageCount: *processCount * 40 / 100, BackendCount: *processCount * 9 / 100,
	}
	scenario.Options.Controller.ShardCount = 2 * *processCount
	runScaleTest(t, scenario, targetVolumeCount**processCount/1000, func(f *scaleFixture) {
		f.startCreates(5 * time.Millisecond)
		before, repaired := f.maps.latest, f.listNodes(roleStorage)[scenario.StorageCount/2]
		f.loseNodes(repaired)
		f.waitForRepair(repaired)
		after := f.maps.latest
		require.Equal(t, []any{before.Terms, before.Planner, before.Members, before.Shards}, []any{after.Terms, after.Planner, after.Members, after.Shards})

		lost := []*node{f.findMemberNode(after.Controller)}
		for _, member := range after.Members {
			if len(lost) <= *processCount/100 && after.CountShards()[member.Incarnation] > 0 && member.Incarnation != after.Controller {
				lost = append(lost, f.findMemberNode(member.Incarnation))
			}
		}
		f.loseNodes(lost...)
		require.NoError(t, f.waitForSuccess("the takeover", f.checkShardsOpened))
		f.stopCreates()
		t.Logf("the longest of %d creates took %v", f.createdCount, f.longestRequest)
		require.LessOrEqual(t, f.longestRequest, 3*time.Second)
	})
}

// measureControllerCalls returns the calls to and from the controller in each second, while a storage server is repaired under load.
func measureControllerCalls(t *testing.T, gatewayCount, storageCount, volumeCount int) (callRate float64) {
	const duration = 6 * time.Second
	scenario := Scenario{Options: role.GetDefaultOptions(), MetadataCount: dedicatedMemberCount, GatewayCount: gatewayCount, StorageCount: storageCount}
	runScaleTest(t, scenario, volumeCount, func(f *scaleFixture) {
		controller, lost := f.findMemberNode(f.maps.latest.Controller).name, f.listNodes(roleStorage)[storageCount/2]
		f.startCreates(20 * time.Millisecond)
		f.Sleep(time.Second)
		f.loseNodes(lost)
		f.SetRequestObserver(func(message simulator.Message) {
			if message.Source.GetName() == controller || message.Destination == controller {
				callRate += 1 / duration.Seconds()
			}
		})
		f.Sleep(duration)
		f.SetRequestObserver(nil)
		require.Zero(t, f.maps.latest.Volumes.CountReplicas(lost.name), "the repair is part of the measurement")
		f.stopCreates()
	})
	t.Logf("%.0f calls/s with gatewayCount=%d storageCount=%d volumeCount=%d", callRate, gatewayCount, storageCount, volumeCount)
	return callRate
}

func TestControllerTrafficGrowsOnlyWithTheMembers(t *testing.T) {
	t.Parallel()
	small, large := measureControllerCalls(t, 12, 12, 60), measureControllerCalls(t, 120, 120, 6000)
	require.Less(t, large, 1.1*small)
}
