package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

// The limits leave most of a second to real disks and processors. A request for a moving shard may wait for the push of a map.
const maxDiskRestartLatency, maxOwnerRestartLatency = 100 * time.Millisecond, 400 * time.Millisecond

// restartLoad creates and reads objects through every gateway, and records the longest request.
type restartLoad struct {
	*client
	longestRequest time.Duration
}

func startRestartLoad(t *testing.T, c *cluster) *restartLoad {
	load := &restartLoad{client: &client{workload: &workload{cluster: c, etags: map[string]string{}}}}
	sendRequest := func(gateway *node, call func(*role.Gateway) error) {
		startTime := c.Now()
		assert.NoError(t, c.callGateway(gateway, recoveryTimeout, call))
		load.longestRequest = max(load.longestRequest, c.Now()-startTime)
	}
	for _, gateway := range c.listNodes(roleGateway) {
		c.Go(func() {
			for ; ; c.Sleep(c.DrawDuration(0, 40*time.Millisecond)) {
				name := getName(load.generateName("restart-"))
				c.Go(func() {
					sendRequest(gateway, func(gateway *role.Gateway) error {
						_, err := gateway.Store.PutObject(load.newPayload().newInput(object.Write{Name: name}))
						return err
					})
				})
			}
		})
	}
	return load
}

// checkSafeToStop is the controller's part of `tenure status --safe-to-stop`, and of `tenure status --wait` for the previous restart.
func (c *cluster) checkSafeToStop(n *node) error {
	if slices.ContainsFunc(c.listNodes(roleBackend), func(n *node) bool { return !n.isCaughtUp() }) {
		return errors.New("a backend server has not caught up")
	}
	return c.callAnyGateway(func(gateway *role.Gateway) error {
		status, err := gateway.ControllerClient.GetStatus()
		if err != nil {
			return err
		}
		isMemberBusy := func(member controllerrpc.MemberStatus) bool {
			return member.Member.Stopping || member.MovingShardCount > 0 || member.Member.Name == n.name && member.StopRisk != ""
		}
		isServerBusy := func(server controllerrpc.StorageStatus) bool {
			return !server.Reachable || server.IncompleteVolumeCount > 0 || server.Server.Name == n.name && server.StopRisk != ""
		}
		if len(status.Members) != c.scenario.MetadataCount || slices.ContainsFunc(status.Members, isMemberBusy) ||
			slices.ContainsFunc(status.StorageServers, isServerBusy) {
			return fmt.Errorf("%s is not safe to stop: %+v", n.name, status)
		}
		return nil
	})
}

// restartGracefully follows the manual's procedure, and returns once the new process is ready.
func (c *cluster) restartGracefully(t *testing.T, n *node, downtime time.Duration) {
	require.NoError(t, c.waitForSuccess("the advice to stop", func() error { return c.checkSafeToStop(n) }))
	if n.role == roleBackend {
		c.crashNode(n)
	} else {
		c.stopGracefully(n)
	}
	require.True(t, c.WaitUntil(recoveryTimeout, n.process.IsCrashed))
	c.Sleep(downtime)
	c.startNode(n)
	require.True(t, c.WaitUntil(recoveryTimeout, func() bool {
		return n.isCaughtUp() || n.storage != nil && n.storage.Server.GetStatus(false).Ready ||
			n.metadata != nil && c.maps.latest.FindMember(n.metadata.Server.GetReport().Incarnation) != nil
	}))
}

func TestRollingRestartDelaysNoRequestForLong(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+uint64(max(*seedCount/50, 1)); seed++ {
		metadataCount := 3
		if seed%4 == 1 {
			metadataCount = separatePlannerMemberCount
		}
		scenario := Scenario{
			BackendModel: backend.ModelOrdered, BackendCount: 3, GatewayCount: 2, MetadataCount: metadataCount, StorageCount: 3 + int(seed%3),
			Options: role.GetDefaultOptions(),
		}
		scenario.Options.Controller.ShardCount = 4 * metadataCount
		require.NoError(t, simulator.Run(seed, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			c := startCluster(s, scenario, newLogger(s, getLogOutput()))
			require.NoError(t, c.waitForFormation())
			require.NoError(t, c.waitForSuccess("convergence", c.checkConvergence))
			load := startRestartLoad(t, c)
			for _, restarted := range []roleName{roleBackend, roleStorage, roleMetadata} {
				for _, n := range c.listNodes(restarted) {
					c.restartGracefully(t, n, chooseOne(s.GetRandom(), 30*time.Millisecond, 300*time.Millisecond, 2*time.Second))
				}
				limit := maxDiskRestartLatency
				if s.Sleep(time.Second); restarted == roleMetadata {
					limit = maxOwnerRestartLatency
				}
				assert.Less(t, load.longestRequest, limit, "seed=%d role=%s", seed, restarted)
				t.Logf("seed=%d role=%s longest_request=%v", seed, restarted, load.longestRequest)
				load.longestRequest = 0
			}
		}))
	}
}
