package simulation

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

// TestBodySurvivesAnUnknownOutcome loses every reply to a put that the owner commits (R17).
func TestBodySurvivesAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	scenario := Scenario{GatewayCount: 2, MetadataCount: 1, StorageCount: 2, ClientTimeout: time.Minute, Options: role.GetDefaultOptions()}
	scenario.Options.Controller.ShardCount, scenario.Options.Storage.ReserveBytes = 1, 0
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
		require.NoError(t, c.waitForFormation())
		writer, reader := c.listNodes(roleGateway)[0], &client{workload: &workload{cluster: c, etags: map[string]string{}}, gatewayIndex: 1}
		heal := c.cutLinks(c.listAddresses(roleMetadata), append(c.listAddresses(roleStorage), writer.name), true) // Storage servers would relay the reply.
		require.ErrorIs(t, c.callGateway(writer, time.Minute, func(gateway *role.Gateway) error {
			_, err := gateway.Store.PutObject(reader.newPayload().newInput(object.Write{Name: getName("key")}))
			return err
		}), object.ErrUnavailable)
		heal()
		require.NoError(t, reader.checkKey("key"))
	}))
}
