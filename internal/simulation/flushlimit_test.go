package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

// Each record of the writers exceeds the limit on the unflushed log, so one of them uses all the room that a flush makes.
func TestLargeRecordsStarveNoWriteWhileFlushesAreSlow(t *testing.T) {
	t.Parallel()
	const writerCount = 8
	for name, degradation := range map[string]simulator.Degradation{
		"packet loss": {PacketLossProbability: 0.3}, "queueing delay": {Delay: 100 * time.Millisecond},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("%s seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				scenario := Scenario{Mode: ModeSingle, GatewayCount: 2, MetadataCount: 1, StorageCount: 3, LongKeyProbability: 1, Options: role.GetDefaultOptions()}
				scenario.Options.Controller.ShardCount, scenario.Options.Storage.ReserveBytes, scenario.Options.Metadata.FlushBytes = 1, 0, 1<<10
				require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
					w := &workload{cluster: startCluster(s, scenario, newLogger(s, getLogOutput()))}
					require.NoError(t, w.waitForFormation())
					degradation := degradation
					degradation.Source = w.listNodes(roleMetadata)[0].name
					w.DegradeLinks(degradation)
					w.startAvailabilityProbes()
					for range writerCount {
						w.startTask(w.runLargeRecordWrites)
					}
					w.Sleep(4 * outageLimit)
				}))
			})
		}
	}
}

// runLargeRecordWrites requires P5 for puts with keys and headers of the maximum size.
func (w *workload) runLargeRecordWrites() {
	for gateway := w.chooseNode(roleGateway); !w.isStopping; w.Sleep(w.DrawDuration(0, maxProbeInterval)) {
		w.requireResponse(gateway, "write of a large record", func(gateway *role.Gateway) error {
			_, err := gateway.Store.PutObject(w.newPayloadOfSize(8).newInput(object.Write{Caller: w.newCaller(), Name: getName(w.generateKey(coldPrefix))}))
			return err
		})
	}
}
