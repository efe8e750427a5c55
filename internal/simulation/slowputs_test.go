package simulation

import (
	"fmt"
	"testing"
	"time"

	"tenure/internal/simulation/backendmodel"
)

// The member answers every probe, and its lists are fast, so its lease is extended (bug 1102).
func TestMemberWhosePutsOutlastItsLeaseLosesItsShards(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{2500 * time.Millisecond, 2900 * time.Millisecond, time.Hour} {
		for _, isController := range []bool{false, true} {
			t.Run(fmt.Sprintf("delay=%v is_controller=%v", delay, isController), func(t *testing.T) {
				runPlacementTest(t, newNetworkedScenario(3, 6), func(f *placementFixture) {
					slow := f.findMetadataNode(isController)
					f.startAvailabilityProbes()
					f.Sleep(time.Second)
					f.ledger.SetCallObserver(func(call backendmodel.Call) {
						if call.Process == slow.process && call.Operation == backendmodel.OperationPut {
							call.Process.Sleep(delay)
						}
					})
					f.Sleep(2 * maxOutage)
				})
			})
		}
	}
}
