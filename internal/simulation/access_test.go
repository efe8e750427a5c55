package simulation

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/gateway/api"
	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/simulation/simulator"
	"tenure/internal/tools/history"
)

func runAccessScenario(t *testing.T, test func(*client)) {
	t.Parallel()
	scenario := Scenario{GatewayCount: 2, MetadataCount: 3, StorageCount: 2, Options: role.GetDefaultOptions(), ClientTimeout: 20 * time.Second}
	options := &scenario.Options
	options.Controller.ShardCount, options.Controller.ClusterTimeStep = 2, 500*time.Millisecond
	options.Metadata.RequestAgeLimit, options.Controller.StampMargin = 3*time.Second, 3*time.Second
	options.SetRetryWindow(4 * time.Second)
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		c := startCluster(s, scenario, slog.New(slog.DiscardHandler))
		require.NoError(t, c.waitForFormation())
		test(&client{workload: &workload{cluster: c, etags: map[string]string{}, keys: []string{"hot"}}})
	}))
}

func TestGrantBindsItsKeyUntilItIsRevoked(t *testing.T) {
	runAccessScenario(t, func(c *client) {
		round := accessRound{client: new(*c), observer: c}
		round.accessKeyID = "restricted"
		require.True(t, round.checkGrant() && round.checkRevocation())
		// That replay may have reached a gateway that did not know of the revocation yet.
		revokedVersion := c.maps.latest.Version
		require.True(t, c.WaitUntil(recoveryTimeout, func() bool {
			return !slices.ContainsFunc(c.listNodes(roleGateway), func(n *node) bool { return n.gateway.Watcher.GetMap().Version < revokedVersion })
		}))
		require.True(t, round.expectStep("P4: the replay of a put at a gateway that denies it", round.firstPut, nil))
	})
}

// The first attempt of a put waits in a paused gateway until the outcome of its retry has expired (R16).
func TestAttemptInAPausedGatewayIsNotAppliedAgain(t *testing.T) {
	runAccessScenario(t, func(c *client) {
		paused, name := c.listNodes(roleGateway)[0], getName("key")
		c.pinnedGateway = c.listNodes(roleGateway)[1]
		body, attemptCount := c.newPayload(), 0
		put := c.newAPIRequest(history.Operation{RequestID: "put"}, func(request *api.Request, _ *history.Operation) error {
			c.Sleep(5 * time.Second * time.Duration(attemptCount)) // The resumed gateway first gets the latest map.
			attemptCount++
			_, err := request.PutObject(body.newInput(object.Write{Name: name}))
			return err
		})
		paused.process.Pause()
		c.Go(func() { _ = c.deliverAttempt(put, paused, new(put.operation)) })
		require.NoError(t, c.sendAttempt(put))
		require.NoError(t, c.sendCall("delete", func(request *api.Request) error { return request.DeleteObject(&object.Write{Name: name}) }))
		c.Sleep(time.Minute)
		paused.process.Resume()
		c.Sleep(20 * time.Second)
		require.Equal(t, 2, attemptCount)
		require.ErrorIs(t, c.sendCall("", prepareLookup(name)), object.ErrNoSuchKey)
	})
}
