package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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

// The gateway that gets the requests has not yet read the map of the revocation, and neither would the owners have (R30).
func TestAcknowledgedChangeOfARoleBindsEveryOwner(t *testing.T) {
	runAccessScenario(t, func(c *client) {
		gateways := c.listNodes(roleGateway)
		for _, revoke := range roleRevocations {
			round := c.newJobRound()
			require.True(t, round.ensureRole() && round.assumeRole(jobRef, "1"))
			round.pinnedGateway = gateways[0]
			require.NoError(t, round.sendUntilDefinite(round.newStep(round.preparePut(round.getScopedName("before")))))
			round.pinnedGateway = gateways[1]
			require.True(t, revoke(round))
			round.pinnedGateway = gateways[0]
			for index := range 8 {
				require.ErrorIs(t, round.sendUntilDefinite(round.newStep(round.preparePut(round.getScopedName(fmt.Sprint(index))))), errDenied)
			}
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
