package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

// dropLargeMessages drops the messages of over 1,400 bytes from sources to destinations.
func (c *cluster) dropLargeMessages(sources, destinations []string) (restores []func()) {
	for _, source := range sources {
		for _, destination := range destinations {
			restores = append(restores, c.DegradeLinks(simulator.Degradation{Source: source, Destination: destination, MaxMessageBytes: 1400}))
		}
	}
	return restores
}

// No relay reaches such a host with a large request, although it answers every probe.
func TestHostThatDropsLargePacketsLosesItsShardsAndRole(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"inbound", "outbound", "both"} {
		for _, isController := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/is_controller=%v", direction, isController), func(t *testing.T) {
				t.Parallel()
				scenario := Scenario{BackendModel: backend.ModelOrdered, Options: role.GetDefaultOptions()}
				scenario.setHostCount(3)
				scenario.Options.Controller.ShardCount = 6
				require.NoError(t, simulator.Run(*firstSeed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
					c := startCluster(s, scenario, newLogger(s, getLogOutput()))
					require.NoError(t, c.waitForFormation())
					servers := c.listNodes(roleMetadata)
					faultTarget := servers[slices.IndexFunc(servers, func(n *node) bool { return n.metadata.Controller.IsLeading() == isController })]
					inside := c.listHostAddresses(faultTarget.getHost())
					outside := slices.DeleteFunc(c.listAllAddresses(), func(address string) bool { return slices.Contains(inside, address) })
					var restores []func()
					if direction != "outbound" {
						restores = c.dropLargeMessages(outside, inside)
					}
					if direction != "inbound" {
						restores = append(restores, c.dropLargeMessages(inside, outside)...)
					}
					hasDuties := func() bool {
						current := c.maps.latest
						for _, member := range current.Members {
							if member.Address == faultTarget.getPeer().Address && (current.Controller == member.Incarnation || current.CountShards()[member.Incarnation] > 0) {
								return true
							}
						}
						return false
					}
					require.True(t, c.WaitUntil(outageLimit-2*time.Second, func() bool { return !hasDuties() }), "the host keeps its shards or its role")
					require.False(t, c.WaitUntil(time.Minute, hasDuties), "the host has got shards or the role back")
					for _, restore := range restores {
						restore()
					}
					require.True(t, c.WaitUntil(time.Minute, func() bool { return hasDuties() && c.checkOwnership() == nil }), "the host gets no shards after the heal")
				}))
			})
		}
	}
}

// No other server could do better, so the owners keep serving what fits in small packets.
func TestOwnersKeepTheirLeasesIfTheBackendDropsLargePackets(t *testing.T) {
	t.Parallel()
	scenario := Scenario{BackendModel: backend.ModelOrdered, Options: role.GetDefaultOptions()}
	scenario.setHostCount(3)
	scenario.Options.Controller.ShardCount = 6
	require.NoError(t, simulator.Run(*firstSeed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		w := &workload{cluster: startCluster(s, scenario, newLogger(s, getLogOutput())), etags: map[string]string{}}
		require.NoError(t, w.waitForFormation())
		initial, faulty := w.maps.latest, w.listAddresses(roleBackend)[:2]
		w.dropLargeMessages(faulty, w.listAddresses(roleMetadata))
		w.dropLargeMessages(w.listAddresses(roleMetadata), faulty)
		s.Sleep(20 * time.Second)
		require.NoError(t, w.callGateway(w.listNodes(roleGateway)[0], time.Second, func(gateway *role.Gateway) error {
			_, err := gateway.Store.PutObject(w.newPayloadOfSize(8).newInput(object.Write{Caller: w.newCaller(), Name: getName("key")}))
			return err
		}))
		require.Equal(t, initial.Shards, w.maps.latest.Shards)
	}))
}
