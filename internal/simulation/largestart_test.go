package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

// TestStartAmongManyStorageServersSearchesNoRelay restarts a gateway that needs 5 ms for each message, as for the handshake of a new connection.
// Its start check calls 200 storage servers. If those calls delayed each other, it would take healthy servers for silent (bug 1060).
func TestStartAmongManyStorageServersSearchesNoRelay(t *testing.T) {
	t.Parallel()
	scenario := Scenario{
		BackendModel: backend.ModelOrdered, Options: role.GetDefaultOptions(), BackendCount: 3, MetadataCount: 3, GatewayCount: 2, StorageCount: 200,
	}
	runScaleTest(t, scenario, 0, func(f *scaleFixture) {
		gateway, callCounts := f.listNodes(roleGateway)[0], map[rpc.MethodID]int{}
		f.cutPower(gateway)
		f.DegradeLinks(simulator.Degradation{Destination: gateway.getPeer().Address, MessageCost: 5 * time.Millisecond})
		f.SetRequestObserver(func(message simulator.Message) {
			if message.Source.GetName() == gateway.name {
				callCounts[message.Method]++
			}
		})
		f.startNode(gateway)
		f.Sleep(3 * time.Second)
		require.NotNil(t, gateway.gateway.Watcher.GetMap(), "the first map")
		require.GreaterOrEqual(t, callCounts[rpc.ComputeMethodID("witness.get_record")], 200)
		require.Zero(t, callCounts[rpc.ComputeMethodID("rpc.relay_probe")], "searches for a relay")
	})
}
