package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/knownissue"
)

// TestRemovedStorageServerRejoinsWhileAnotherIsDown restarts a drained and removed server on its current disk.
func TestRemovedStorageServerRejoinsWhileAnotherIsDown(t *testing.T) {
	const timeout = 30 * time.Second
	scenario := newPlacementScenario(2, 1, 2)
	scenario.StorageCount = 4
	var violation error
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
		if !f.WaitUntil(timeout, isListed) {
			violation = errors.New("a removed storage server did not register on its current disk while another was down")
		}
		f.startNode(other)
		f.waitForCondition("the removed server registers once all others run", timeout, isListed)
	})
	knownissue.Check(t, 1222, violation)
}
