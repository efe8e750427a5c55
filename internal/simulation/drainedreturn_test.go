package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/role"
	"tenure/internal/platform/knownissue"
)

// TestRemovedStorageServerRejoinsWhileAnotherIsDown restarts a drained and removed server on its current disk.
func TestRemovedStorageServerRejoinsWhileAnotherIsDown(t *testing.T) {
	const timeout = 30 * time.Second
	scenario := newPlacementScenario(2, 1, 2)
	scenario.StorageCount = 4
	runPlacementSeeds(t, scenario, 1, func(f *placementFixture) {
		servers := f.listNodes(roleStorage)
		drained, other := servers[0], servers[1]
		isListed := func() bool { return f.maps.latest.FindStorageServer(drained.name) != nil }
		f.drainNode(drained)
		f.waitForCondition("the drain is finished", timeout, func() bool {
			return f.maps.latest.IsDrainFinished(f.maps.latest.FindStorageServer(drained.name))
		})
		f.crashNode(drained)
		f.waitForCondition("the drained server is removed", timeout, func() bool { return !isListed() })
		require.NoError(t, f.cancelDrains())

		f.crashNode(other)
		f.startNode(drained)
		f.waitForCondition("the removed server registers while another is down", timeout, isListed)
	})
}

// The disk still has its replicas, so nothing tells it from a snapshot that is the first part of a restore (R32).
func TestStorageServerThatWasDrainedWhileDownRejoinsWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	var violation error
	runCopyTest(t, 1, 4, func(f *copyFixture) {
		drained, other := f.servers[0], f.servers[1]
		isListed := func() bool { return f.maps.latest.FindStorageServer(drained.name) != nil }
		for range 20 {
			require.NoError(t, f.putObject())
		}
		restartDrained := f.cutPower(drained)
		f.requireCall(func(gateway *role.Gateway) error { return gateway.ControllerClient.DrainServer(drained.name) })
		f.waitForCondition("the drained server is removed", func() bool { return !isListed() })
		require.NoError(t, f.cancelDrains())

		restartOther := f.cutPower(other)
		restartDrained()
		if !f.WaitUntil(30*time.Second, isListed) {
			violation = errors.New("a removed storage server did not register on its current disk while another was down")
		}
		restartOther()
		f.waitForCondition("the removed server registers once all others run", isListed)
	})
	knownissue.Check(t, 1222, violation)
}
