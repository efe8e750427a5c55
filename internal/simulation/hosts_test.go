package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/simulation/simulator"
	"tenure/internal/tools/history"
)

// hostFaultCase is a fault between or of hosts. hosts[0] has the controller when inject is called.
type hostFaultCase struct {
	name   string
	inject func(c *cluster, hosts []*node) (heal func())
	// failedIndex is the index of the host whose gateway need not serve, or -1.
	failedIndex int
}

func TestSurvivingGatewaysServeDuringEachHostFailure(t *testing.T) {
	t.Parallel()
	var cases []hostFaultCase
	for name, inject := range map[string]func(*cluster, *node) func(){
		"power loss": newHostFault((*cluster).cutPower), "pause": newHostFault((*cluster).pauseNode),
		"isolation": (*cluster).isolateHost, "wipe": (*cluster).wipeHost, "permanent loss": (*cluster).destroyHost,
	} {
		for index := range 2 {
			cases = append(cases, hostFaultCase{fmt.Sprintf("%s of %d", name, index), func(c *cluster, hosts []*node) func() { return inject(c, hosts[index]) }, index})
		}
	}
	runHostFaultCases(t, cases)
}

// runHostFaultCases requires P5 through each gateway of a running host separately, since
// a load balancer keeps sending requests to a gateway that is ready.
func runHostFaultCases(t *testing.T, cases []hostFaultCase) {
	for _, model := range []backend.Model{backend.ModelOrdered, backend.ModelWideColumn} {
		for _, fault := range cases {
			t.Run(fmt.Sprintf("%s/%s", model, fault.name), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(max(*seedCount/200, 1)) {
					require.NoError(t, runHostFault(*firstSeed+seed, model, fault), "seed=%d", *firstSeed+seed)
				}
			})
		}
	}
}

func runHostFault(seed uint64, model backend.Model, fault hostFaultCase) error {
	scenario := Scenario{BackendModel: model, Mode: ModeSingle, ClientTimeout: 3 * time.Second, Options: role.GetDefaultOptions()}
	scenario.setHostCount(3)
	options := &scenario.Options
	options.Controller.ShardCount, options.Controller.RepairDelay, options.Controller.VolumeCapacityBytes = 6, 4*time.Second, 4<<20
	options.Storage.ReserveBytes, options.Extent.CacheBytes = 0, 0
	var w *workload
	err := simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := startCluster(s, scenario, newLogger(s, getLogOutput()))
		if err := c.waitForFormation(); err != nil {
			s.Fail(err)
			return
		}
		hosts := c.listNodes(roleMetadata)
		for !hosts[0].metadata.Controller.IsLeading() {
			hosts = append(hosts[1:], hosts[0])
		}
		w = &workload{cluster: c, etags: map[string]string{}}
		for id, gateway := range c.listNodes(roleGateway) {
			if fault.failedIndex < 0 || gateway.getHost() != hosts[fault.failedIndex].getHost() {
				w.startPinnedClients(id, gateway)
			}
		}
		s.Sleep(time.Second)
		heal := fault.inject(c, hosts)
		s.Sleep(singleFaultDuration + recoveryDelay)
		heal()
		if err := w.checkRecovery(); err != nil {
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

// startPinnedClients writes and reads one key of each shard through gateway. No other client uses those keys,
// so no other gateway's responses hide an outage.
func (w *workload) startPinnedClients(id int, gateway *node) {
	current := w.maps.latest
	isCovered := make([]bool, len(current.Shards))
	for coveredCount := 0; coveredCount < len(isCovered); {
		key := w.generateName(coldPrefix)
		if shard := current.GetShardID(current.FindBucketByName(mainBucket).ID, key); !isCovered[shard] {
			isCovered[shard], coveredCount, w.keys = true, coveredCount+1, append(w.keys, key)
			pinned := &client{workload: w, id: id, pinnedGateway: gateway}
			w.startTask(func() {
				for ; !w.isStopping; w.Sleep(w.DrawDuration(0, time.Second)) {
					_ = pinned.sendUntilDefinite(pinned.newGet(key))
					pinned.sendPut(key)
				}
			})
		}
	}
}
