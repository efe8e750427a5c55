package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
	"tenure/internal/tools/history"
)

const (
	outageLimit      = 10 * time.Second
	quotaObjectBytes = 8 << 10
	quotaObjectCount = 64
)

// lastingCutCase is a cut in a cluster of three hosts. Each host has a gateway and a backend server.
type lastingCutCase struct {
	name                        string
	metadataCount, storageCount int
	// restartsStorage is false if writes need every storage server, or if a starting one cannot reach the backend.
	restartsStorage bool
	cutLinks        func(*cluster) (heal func())
}

// listLastingCutCases has each link and direction of each layout that tolerates the loss of a host, and the cuts between two roles.
func listLastingCutCases() (cases []lastingCutCase) {
	for _, counts := range [][2]int{{3, 3}, {2, 3}, {3, 2}, {2, 2}} {
		addCut := func(source, destination int, isOneWay bool) {
			name := fmt.Sprintf("metadata=%d storage=%d from=%d to=%d one_way=%v", counts[0], counts[1], source, destination, isOneWay)
			cases = append(cases, lastingCutCase{name, counts[0], counts[1], counts[1] > 2, func(c *cluster) func() {
				return c.cutHostLink(fmt.Sprintf("host-%d", source), fmt.Sprintf("host-%d", destination), isOneWay)
			}})
		}
		for first := range 3 {
			second := (first + 1) % 3
			addCut(first, second, true)
			addCut(second, first, true)
			addCut(first, second, false)
		}
	}
	for _, roles := range [][2]roleName{
		{roleGateway, roleMetadata}, {roleGateway, roleStorage}, {roleGateway, roleBackend}, {roleMetadata, roleMetadata},
		{roleMetadata, roleStorage}, {roleStorage, roleStorage}, {roleStorage, roleBackend},
	} {
		cases = append(cases, lastingCutCase{fmt.Sprintf("%s from %s", roles[0], roles[1]), 3, 3, roles != [2]roleName{roleStorage, roleBackend}, func(c *cluster) func() {
			return c.cutLinks(c.listAddresses(roles[0]), c.listAddresses(roles[1]), false)
		}})
	}
	return cases
}

// TestClusterWorksBehindEachLastingCut requires more than requests: the cut lasts while volumes fill and are collected.
func TestClusterWorksBehindEachLastingCut(t *testing.T) {
	t.Parallel()
	for index, cut := range listLastingCutCases() {
		if testing.Short() && index%8 != 0 {
			continue
		}
		t.Run(cut.name, func(t *testing.T) {
			t.Parallel()
			model := []backend.Model{backend.ModelOrdered, backend.ModelWideColumn}[index%2]
			for seed := range uint64(max(*seedCount/200, 1)) {
				require.NoError(t, runLastingCut(*firstSeed+seed, model, cut), "seed=%d", *firstSeed+seed)
			}
		})
	}
}

func runLastingCut(seed uint64, model backend.Model, cut lastingCutCase) error {
	scenario := Scenario{BackendModel: model, Mode: ModeSingle, ClientTimeout: 3 * time.Second, Options: role.GetDefaultOptions()}
	scenario.setHostCount(3)
	scenario.MetadataCount, scenario.StorageCount = cut.metadataCount, cut.storageCount
	options := &scenario.Options
	options.Controller.ShardCount, options.Controller.VolumeCapacityBytes = 6, 256<<10
	options.Collector.Interval, options.Collector.GracePeriod, options.Collector.MinScanYieldBytes = time.Second, 4*time.Second, 0
	options.Storage.ReserveBytes, options.Extent.CacheBytes = 0, 0
	var w *workload
	err := simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		w = &workload{cluster: startCluster(s, scenario, newLogger(s, getLogOutput())), etags: map[string]string{}}
		if err := w.checkLastingCut(cut); err != nil {
			s.Fail(err)
		}
	})
	if err != nil {
		return err
	}
	limits := history.GetDefaultOptions()
	limits.Minimum = history.Counts{AcknowledgedWrites: 50, Reads: 50}
	return history.Check(w.recorder.GetOperations(), limits).GetError()
}

func (w *workload) checkLastingCut(cut lastingCutCase) error {
	if err := w.waitForFormation(); err != nil {
		return err
	}
	for id, gateway := range w.listNodes(roleGateway) {
		w.startPinnedClients(id, gateway)
	}
	patcher := &patchClient{client: client{workload: w, id: len(w.nodes)}}
	patcher.putDocument()
	heal := cut.cutLinks(w.cluster)
	w.startTask(func() {
		for ; !w.isStopping; w.Sleep(time.Second) {
			_ = patcher.sendPatch()
		}
	})
	w.Sleep(outageLimit)
	checks := []func() error{w.checkChangesAndQuotas, w.checkNewVolumesAreCollected}
	if cut.restartsStorage {
		checks = append(checks, w.checkStorageServerCatchesUp, w.checkDrainsCopyVolumes)
	}
	for _, check := range checks {
		if err := check(); err != nil {
			return err
		}
	}
	heal()
	return w.checkRecovery()
}

// checkChangesAndQuotas creates, limits, fills and deletes buckets through each gateway. No call may fail.
func (w *workload) checkChangesAndQuotas() error {
	for _, n := range w.listNodes(roleGateway) {
		err := w.callGateway(n, recoveryTimeout, func(gateway *role.Gateway) error {
			limited, deleted := w.generateName("limited-"), w.generateName("deleted-")
			if err := errors.Join(
				gateway.Store.CreateBucket(w.newCaller(), deleted), gateway.Store.DeleteBucket(w.newCaller(), deleted), gateway.Store.CreateBucket(w.newCaller(), limited),
				gateway.ControllerClient.SetBucketLimits(limited, controllerrpc.LimitsChange{QuotaBytes: new(int64(quotaObjectCount * quotaObjectBytes))}),
			); err != nil {
				return err
			}
			return w.fillQuota(gateway, limited)
		})
		if err != nil {
			return fmt.Errorf("through %s: %w", n.name, err)
		}
	}
	return nil
}

func (w *workload) fillQuota(gateway *role.Gateway, bucket string) error {
	for index := range quotaObjectCount * 5 / 4 {
		_, err := gateway.Store.PutObject(w.newPayloadOfSize(quotaObjectBytes).newInput(object.Write{Caller: w.newCaller(), Name: object.Name{Bucket: bucket, Key: fmt.Sprint(index)}}))
		if errors.Is(err, object.ErrQuotaExceeded) && index >= quotaObjectCount*3/4 {
			return nil
		} else if err != nil {
			return fmt.Errorf("put %d under a quota of %d objects: %w", index, quotaObjectCount, err)
		}
		w.Sleep(20 * time.Millisecond)
	}
	return fmt.Errorf("a quota of %d objects admitted a quarter more", quotaObjectCount)
}

// checkNewVolumesAreCollected overwrites one key until the map has lost a volume that was allocated meanwhile.
func (w *workload) checkNewVolumesAreCollected() error {
	firstID := w.maps.latest.NextVolumeID
	return w.waitForSuccess("collection", func() error {
		if err := w.callAnyGateway(func(gateway *role.Gateway) error {
			_, err := gateway.Store.PutObject(w.newPayloadOfSize(32 << 10).newInput(object.Write{Caller: w.newCaller(), Name: getName("overwritten")}))
			return err
		}); err != nil {
			w.Fail(err)
		}
		current := w.maps.latest
		for id := firstID; id < current.NextVolumeID; id++ {
			if current.FindVolume(id) == nil {
				return nil
			}
		}
		return fmt.Errorf("all volumes from %d to %d remain", firstID, current.NextVolumeID)
	})
}

// checkDrainsCopyVolumes drains each storage server in turn. With three hosts, each of its volumes has only one possible target.
func (w *workload) checkDrainsCopyVolumes() error {
	for _, n := range w.listNodes(roleStorage) {
		if err := w.callAnyGateway(func(gateway *role.Gateway) error { return gateway.ControllerClient.DrainServer(n.name) }); err != nil {
			return err
		}
		if !w.WaitUntil(outageLimit, func() bool {
			return !w.maps.latest.Volumes.HasVolume(func(volume clustermap.Volume) bool { return volume.HasServer(n.name) })
		}) {
			return fmt.Errorf("%s still has volumes %v after its drain began", n.name, outageLimit)
		}
		if err := w.cancelDrains(); err != nil {
			return err
		}
	}
	return nil
}

// checkStorageServerCatchesUp restarts each storage server, which then needs the other replica of each of its volumes (R18).
func (w *workload) checkStorageServerCatchesUp() error {
	for _, n := range w.listNodes(roleStorage) {
		w.crashNode(n)()
		if err := w.waitForSuccess("the catch-up of "+n.name, func() error {
			if n.storage == nil || !n.storage.Server.GetStatus(false).Ready || n.storage.Server.GetStatistics().CatchingUpVolumes > 0 {
				return errors.New("it is not ready")
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
