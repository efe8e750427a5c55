package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/role"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/storagerpc"
)

// At the start of a term, the restarted servers count as down at once, and the dead one only after its polls have timed out.
func TestStorageServersRegisterWithANewControllerWhileAnotherIsDead(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			scenario := Scenario{Mode: ModeSingle, GatewayCount: 2, MetadataCount: 3, StorageCount: 3, Options: role.GetDefaultOptions()}
			scenario.Options.Controller.ShardCount, scenario.Options.Storage.ReserveBytes = 3, 0
			require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
				w := &workload{cluster: startCluster(s, scenario, newLogger(s, getLogOutput()))}
				require.NoError(t, w.waitForFormation())
				storageNodes, metadataNodes := w.listNodes(roleStorage), w.listNodes(roleMetadata)
				w.cutPower(storageNodes[0])
				// An owner that keeps calling the dead server, as for the bodies of patches, has a long failure on record before its term.
				for _, n := range metadataNodes {
					n.process.Go(func() {
						for {
							_, _ = storagerpc.GetStatus.Call(n.process.GetEndpoint(), storageNodes[0].getPeer(), time.Second, &storagerpc.StatusRequest{})
							n.process.Sleep(time.Second)
						}
					})
				}
				w.Sleep(outageLimit)

				restartFirst, restartSecond := w.crashNode(storageNodes[1]), w.crashNode(storageNodes[2])
				w.crashNode(metadataNodes[slices.IndexFunc(metadataNodes, func(n *node) bool { return n.metadata.Controller.IsLeading() })])
				w.Sleep(3 * time.Second)
				restartFirst()
				restartSecond()
				w.startAvailabilityProbes()
				w.Sleep(2 * outageLimit)
			}))
		})
	}
}
