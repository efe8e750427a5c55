package simulation

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
	"tenure/internal/simulation/simulator"
)

// Between two pauses the owner runs for one round trip, which renews its lease. A write or a release needs several.
func TestOwnerThatIsPausedRepeatedlyKeepsP5(t *testing.T) {
	const pauseDuration, runDuration = 1700 * time.Millisecond, 10 * time.Millisecond
	var violation error
	runPlacementSeeds(t, newNetworkedScenario(3, 24), 1, func(f *placementFixture) {
		f.SetConditions(simulator.Conditions{MinLatency: runDuration / 2, MaxLatency: runDuration})
		stop := f.startLoad(100*time.Millisecond, func(*client) {
			if err := f.callGateway(f.chooseNode(roleGateway), maxOutage, func(gateway *role.Gateway) error {
				write := object.Write{Caller: f.newCaller(), Name: getName(f.generateName(coldPrefix))}
				_, err := gateway.Store.PutObject(f.newPayloadOfSize(8).newInput(write))
				return err
			}); err != nil {
				violation = cmp.Or(violation, fmt.Errorf("P5: a write did not succeed within %v: %w", maxOutage, err))
			}
		})
		owner := f.findMetadataNode(false)
		pauseOwner := func(duration time.Duration) {
			resume := f.pauseNode(owner)
			f.Sleep(duration)
			resume()
		}
		for round := 0; round < 10 && violation == nil; round++ {
			pauseOwner(400 * time.Millisecond) // A stall that the owner survives rules out an early seal.
			f.Sleep(time.Second)
			for end := f.Now() + 30*time.Second; f.Now() < end && violation == nil; f.Sleep(runDuration) {
				pauseOwner(pauseDuration)
			}
			if violation == nil {
				f.WaitUntil(time.Minute, func() bool { return f.checkOwnership() == nil })
			}
		}
		stop()
	})
	knownissue.Check(t, 1370, violation)
}
