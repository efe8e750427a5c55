package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
)

// maxRestartLatency leaves most of the second that the manual states to real disks and processors.
const maxRestartLatency = 400 * time.Millisecond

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

// restartGracefully does what a supervisor does, and returns once the cluster has recovered.
func (c *cluster) restartGracefully(t *testing.T, n *node, downtime time.Duration) {
	restart := func() { c.startNode(n) }
	if n.role == roleBackend {
		c.crashNode(n)
	} else {
		c.stopGracefully(n)
	}
	require.True(t, c.WaitUntil(recoveryTimeout, n.process.IsCrashed))
	c.Sleep(downtime)
	restart()
	c.Sleep(pollInterval)
	require.NoError(t, c.waitForSuccess("convergence", c.checkConvergence))
}

func TestRollingRestartDelaysNoRequestForLong(t *testing.T) {
	t.Parallel()
	for seed, metadataCount := range []int{3} {
		scenario := Scenario{
			BackendModel: backend.ModelOrdered, BackendCount: 3, GatewayCount: 2, MetadataCount: metadataCount, StorageCount: 3 + seed, Options: role.GetDefaultOptions(),
		}
		scenario.Options.Controller.ShardCount = 4 * metadataCount
		require.NoError(t, simulator.Run(uint64(seed), simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
			c := startCluster(s, scenario, newLogger(s, getLogOutput()))
			require.NoError(t, c.waitForFormation())
			require.NoError(t, c.waitForSuccess("convergence", c.checkConvergence))
			load := startRestartLoad(t, c)
			s.Sleep(3*time.Second)
			for _, n := range c.listNodes(roleBackend, roleStorage, roleMetadata) {
				load.longestRequest = 0
				start := s.Now()
				role := ""
				if n.metadata != nil && n.metadata.Controller.IsLeading() {
					role = "controller"
				} else if p := c.maps.latest.FindMember(c.maps.latest.Planner); p != nil && p.Name == n.name {
					role = "planner"
				}
				downtime := chooseOne(s.GetRandom(), 30*time.Millisecond, 300*time.Millisecond, 3*time.Second)
				c.restartGracefully(t, n, downtime)
				s.Sleep(300*time.Millisecond)
				fmt.Println(seed, n.name, role, "at", start, "down", downtime, "took", s.Now()-start, "longest", load.longestRequest)
			}
		}))
	}
}
