package simulation

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

// TestAcknowledgedRevocationBindsEveryOwner sends requests that a gateway authorized before a revocation, as soon as that has returned (R30).
func TestAcknowledgedRevocationBindsEveryOwner(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Second
	scenario := Scenario{GatewayCount: 2, MetadataCount: 3, StorageCount: 2, Options: role.GetDefaultOptions()}
	scenario.Options.Controller.ShardCount = 6
	key := clustermap.AccessKey{ID: "key", Salt: []byte("salt"), Administrator: true}
	for seed := range uint64(4) {
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
			require.NoError(t, c.waitForFormation())
			stale, current := c.listNodes(roleGateway)[0], c.listNodes(roleGateway)[1]
			caller := object.Caller{AccessKeyID: key.ID, Authorization: clustermap.Authorization{SecretID: key.GetSecret().GetID(key.ID)}}
			require.NoError(t, c.callGateway(stale, timeout, func(gateway *role.Gateway) (err error) {
				if err = gateway.ControllerClient.CreateAccessKey(key); err == nil {
					_, caller.Authorization.MapVersion, err = gateway.Store.FindAccessKey([]byte(key.ID))
				}
				return err
			}))
			require.NoError(t, c.callGateway(current, timeout, func(gateway *role.Gateway) error { return gateway.ControllerClient.DeleteAccessKey(key.ID) }))
			for index := range 16 {
				require.ErrorIs(t, c.callGateway(stale, timeout, func(gateway *role.Gateway) error {
					return gateway.Store.DeleteObject(&object.Write{Caller: caller, Name: getName(fmt.Sprint(index))})
				}), object.ErrAccessRevoked)
			}
			require.ErrorIs(t, c.callGateway(stale, timeout, func(gateway *role.Gateway) error {
				return gateway.Store.SetLifecycleRules(caller, mainBucket, nil)
			}), object.ErrAccessRevoked)
		}))
	}
}
