package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/role"
	"tenure/internal/object"
)

func TestRoleBindsItsJobsUntilTheyAreRevoked(t *testing.T) {
	runAccessScenario(t, func(c *client) {
		for index, revoke := range roleRevocations {
			round := c.newJobRound()
			require.True(t, round.checkJobs() && round.checkJobRevocation(revoke), "revocation %d", index)
		}
	})
}

// The paused owner lacks the map of the revocation, and would decide a job's request with the earlier one (R30).
func TestChangeOfARoleIsNotAcknowledgedWhileAnOwnerIsPaused(t *testing.T) {
	runAccessScenario(t, func(c *client) {
		for index, revoke := range roleRevocations {
			round, isAcknowledged := c.newJobRound(), false
			require.True(t, round.ensureRole())
			c.Sleep(5 * time.Second)
			current, servers := c.listNodes(roleGateway)[0].gateway.Watcher.GetMap(), c.listNodes(roleMetadata)
			owner := current.Shards[slices.IndexFunc(current.Shards, func(shard clustermap.Shard) bool { return shard.Owner != current.Controller })].Owner
			paused := servers[slices.IndexFunc(servers, func(server *node) bool { return server.process.GetName() == current.FindMember(owner).Name })].process
			paused.Pause()
			c.Go(func() { isAcknowledged = revoke(round) })
			c.Sleep(300 * time.Millisecond)
			require.False(t, isAcknowledged, "revocation %d", index)
			paused.Resume()
			require.True(t, c.WaitUntil(time.Minute, func() bool { return isAcknowledged }))
		}
	})
}

func TestContentRuleAdmitsOnlyTheRightBlob(t *testing.T) {
	runAccessScenario(t, func(c *client) {
		require.NoError(t, c.sendUnrecorded(func(gateway *role.Gateway) error { return gateway.Store.CreateBucket(object.Caller{}, contentBucket) }))
		for range 20 {
			require.True(t, c.checkContentRule())
		}
	})
}
