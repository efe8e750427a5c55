package simulation

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/role"
	"tenure/internal/object"
	"tenure/internal/platform/knownissue"
	"tenure/internal/simulation/simulator"
)

// pauseRepeatedly alternates between pauseDuration and runDuration for totalDuration.
func (f *placementFixture) pauseRepeatedly(pauseDuration, runDuration, totalDuration time.Duration, owners ...*node) {
	for end := f.Now() + totalDuration; f.Now() < end; f.Sleep(runDuration) {
		resume := f.injectIntoEach(owners, f.pauseNode)
		f.Sleep(pauseDuration)
		resume()
	}
}

func (f *placementFixture) writeWithinMaxOutage() error {
	if err := f.callGateway(f.chooseNode(roleGateway), maxOutage, func(gateway *role.Gateway) error {
		write := object.Write{Caller: f.newCaller(), Name: getName(f.generateName(coldPrefix))}
		_, err := gateway.Store.PutObject(f.newPayloadOfSize(8).newInput(write))
		return err
	}); err != nil {
		return fmt.Errorf("P5: a write did not succeed within %v: %w", maxOutage, err)
	}
	return nil
}

// Between two pauses the owner runs for one round trip, which renews its lease. A write or a release needs several (bug 1370).
func TestOwnerThatIsPausedRepeatedlyKeepsP5(t *testing.T) {
	t.Parallel()
	const runDuration = 10 * time.Millisecond
	for _, isController := range []bool{false, true} {
		for _, pauseDuration := range []time.Duration{700 * time.Millisecond, 1400 * time.Millisecond, 1700 * time.Millisecond} {
			t.Run(fmt.Sprintf("controller=%v,pause=%v", isController, pauseDuration), func(t *testing.T) {
				runPlacementTest(t, newNetworkedScenario(3, 24), func(f *placementFixture) {
					f.SetConditions(simulator.Conditions{MinLatency: runDuration / 2, MaxLatency: runDuration})
					var longest time.Duration
					f.startLoad(100*time.Millisecond, func(*client) {
						startedAt := f.Now()
						if err := f.writeWithinMaxOutage(); err != nil {
							f.Fail(err)
						}
						longest = max(longest, f.Now()-startedAt)
					})
					for range 2 {
						owner := f.findMetadataNode(isController)
						f.pauseRepeatedly(400*time.Millisecond, time.Second, 1, owner) // A stall that the owner survives rules out an early seal.
						f.pauseRepeatedly(pauseDuration, runDuration, 30*time.Second, owner)
						f.waitUntilEven(time.Minute)
					}
					t.Logf("longest write: %v", longest)
					require.Less(t, longest, 6*time.Second)
				})
			})
		}
	}
}

func TestOwnerThatWorksBetweenItsPausesIsNotSealed(t *testing.T) {
	runPlacementTest(t, newNetworkedScenario(3, 24), func(f *placementFixture) {
		f.pauseRepeatedly(1400*time.Millisecond, time.Second, 20*time.Second, f.findMetadataNode(false))
		f.requireNoSeal()
	})
}

// Its next incarnation joins at once, and would get shards until its pings have been late for another 5 s (bug 1371).
func TestSlowOwnerThatStallsDuringItsReleaseIsSealedAndStaysSlow(t *testing.T) {
	runPlacementTest(t, newNetworkedScenario(3, 24), func(f *placementFixture) {
		f.startCreates(100 * time.Millisecond)
		owner := f.findMetadataNode(false)
		incarnation := owner.metadata.Server.GetReport().Incarnation
		f.DegradeLinks(simulator.Degradation{Source: owner.name, Delay: 150 * time.Millisecond}) // Such late answers rule out an early seal.
		f.waitForCondition("the owner is not slow", evacuationTimeout, func() bool { return f.maps.latest.FindMember(incarnation).Slow })
		f.pauseRepeatedly(1400*time.Millisecond, 0, 1, owner)
		require.Nil(t, f.maps.latest.FindMember(incarnation))
		f.waitForCondition("the owner has not joined", 5*time.Second, func() bool { return f.maps.latest.FindMemberByName(owner.name) != nil })
		require.True(t, f.maps.latest.FindMemberByName(owner.name).Slow)
		f.requireNoMove(10 * time.Second)
	})
}

// No member is sealed for its pauses unless most others are steady.
func TestTwoOfThreeOwnersThatArePausedRepeatedlyKeepP5(t *testing.T) {
	const pauseDuration, runDuration = 1700 * time.Millisecond, 10 * time.Millisecond
	var violation error
	runPlacementSeeds(t, newNetworkedScenario(3, 24), 3, func(f *placementFixture) {
		f.SetConditions(simulator.Conditions{MinLatency: runDuration / 2, MaxLatency: runDuration})
		stop := f.startLoad(100*time.Millisecond, func(*client) {
			if err := f.writeWithinMaxOutage(); err != nil {
				violation = cmp.Or(violation, err)
			}
		})
		owners := []*node{f.findMetadataNode(true), f.findMetadataNode(false)}
		f.pauseRepeatedly(400*time.Millisecond, time.Second, 1, owners...) // A stall that an owner survives rules out an early seal.
		f.pauseRepeatedly(pauseDuration, runDuration, 30*time.Second, owners...)
		stop()
	})
	knownissue.Check(t, 1743, violation)
}
