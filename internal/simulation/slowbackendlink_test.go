package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/simulation/simulator"
)

// The owner's lease expires, and it joins again at once. Each return of its shards would be another outage.
func TestOwnerWithSlowLinksToTheBackendGetsNoShardsBack(t *testing.T) {
	t.Parallel()
	for index, delay := range []time.Duration{850 * time.Millisecond, time.Second, 1200 * time.Millisecond, 1400 * time.Millisecond} {
		lease, isLeading := time.Duration(3-index/2)*time.Second, index%2 == 1
		t.Run(fmt.Sprintf("delay=%v lease=%v is_leading=%v", delay, lease, isLeading), func(t *testing.T) {
			t.Parallel()
			scenario := Scenario{BackendModel: backend.ModelOrdered, BackendCount: 3, GatewayCount: 2, MetadataCount: 3, StorageCount: 3, Options: role.GetDefaultOptions()}
			scenario.Options.Controller.ShardCount, scenario.Options.Storage.ReserveBytes = 6, 0
			scenario.Options.SetLeaseDuration(lease)
			require.NoError(t, simulator.Run(*firstSeed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
				c := startCluster(s, scenario, newLogger(s, getLogOutput()))
				require.NoError(t, c.waitForFormation())
				servers := c.listNodes(roleMetadata)
				slow := servers[slices.IndexFunc(servers, func(n *node) bool { return n.metadata.Controller.IsLeading() == isLeading })]
				var restorers []func()
				for _, address := range c.listAddresses(roleBackend) {
					restorers = append(restorers, c.DegradeLinks(simulator.Degradation{Source: slow.getPeer().Address, Destination: address, Delay: delay}))
				}
				hasShards := func() bool {
					member := c.maps.latest.FindMemberByName(slow.name)
					return member != nil && c.maps.latest.CountShards()[member.Incarnation] > 0
				}
				require.True(t, c.WaitUntil(time.Minute, func() bool { return !hasShards() }))
				require.False(t, c.WaitUntil(30*time.Second, hasShards))
				for _, restore := range restorers {
					restore()
				}
				require.True(t, c.WaitUntil(outageLimit, hasShards))
			}))
		})
	}
}
