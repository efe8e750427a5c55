package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/simulation/backendmodel"
)

// earlySealLimit bounds the longest write after a sudden stop. The evidence takes 0.63 to 0.75 s.
const earlySealLimit = 1200 * time.Millisecond

// runWithClients calls action once every member has had clients, and has been punctual, for a while. It returns the longest write.
func (c *cluster) runWithClients(action func()) time.Duration {
	return c.measureOutage(func() {
		c.Sleep(c.options.LeaseDuration + c.DrawDuration(0, time.Second))
		action()
	})
}

func TestStoppedMemberIsReplacedBeforeItsLeaseExpires(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*cluster, string){
		"pause": func(c *cluster, faultTarget string) { c.metadata[faultTarget].Pause() },
		"loss of its host": func(c *cluster, faultTarget string) {
			c.metadata[faultTarget].LosePower()
			c.storage["storage-0"].LosePower()
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runForEachFaultTarget(t, func(c *cluster, faultTarget string) {
				require.Less(c.t, c.runWithClients(func() {
					injectFault(c, faultTarget)
					c.waitUntilBalanced(earlySealLimit, 2)
				}), earlySealLimit)
				require.Equal(c.t, 1, c.countSeals())
				c.verifyWrittenObjects()
			})
		})
	}
}

func TestLostHostIsReplacedBeforeItsLeaseExpiresAfterLateAnswers(t *testing.T) {
	t.Parallel()
	runForEachFaultTarget(t, func(c *cluster, faultTarget string) {
		const delay = 300 * time.Millisecond
		require.Less(c.t, c.runWithClients(func() {
			for _, name := range c.listAddresses("metadata") {
				c.metadata[name].Pause()
				c.Sleep(delay)
				c.metadata[name].Resume()
			}
			c.Sleep(time.Second)
			c.metadata[faultTarget].LosePower()
			c.waitUntilBalanced(earlySealLimit, 2)
		}), earlySealLimit)
		require.Equal(c.t, 1, c.countSeals())
		c.verifyWrittenObjects()
	})
}

// In each case, a member with clients is silent for long enough for an early seal.
func TestOnlyASuddenSilenceOfOneMemberIsSealedEarly(t *testing.T) {
	t.Parallel()
	type pausable interface {
		Pause()
		Resume()
	}
	pause := func(c *cluster, duration time.Duration, processes ...pausable) {
		for _, process := range processes {
			process.Pause()
			c.Schedule(duration, process.Resume)
		}
	}
	const silence, delay = 1500 * time.Millisecond, 300 * time.Millisecond
	faults := map[string]func(c *cluster, faultTarget, controller pausable){
		"the member has been late before": func(c *cluster, faultTarget, _ pausable) {
			pause(c, delay, faultTarget)
			c.Sleep(3 * time.Second)
			pause(c, silence, faultTarget)
		},
		"the observer has been late before": func(c *cluster, faultTarget, controller pausable) {
			pause(c, delay, controller)
			c.Sleep(3 * time.Second)
			pause(c, silence, faultTarget)
		},
		"the observer is starved too": func(c *cluster, faultTarget, controller pausable) {
			pause(c, silence, faultTarget)
			c.Sleep(delay)
			pause(c, delay, controller)
		},
		"the arbiters are starved too": func(c *cluster, faultTarget, _ pausable) {
			pause(c, silence, faultTarget)
			for _, name := range c.listAddresses("storage") {
				pause(c, 4*delay, c.storage[name])
			}
		},
		"two members are silent": func(c *cluster, _, _ pausable) {
			for _, name := range c.listAddresses("metadata") {
				if !c.metadata[name].IsLeading() {
					pause(c, silence, c.metadata[name])
				}
			}
		},
		"the backend is slow": func(c *cluster, faultTarget, _ pausable) {
			c.backend.SetCallObserver(func(call backendmodel.Call) { call.Process.Sleep(150 * time.Millisecond) })
			pause(c, silence, faultTarget)
		},
		"its log still grows": func(c *cluster, _, _ pausable) {
			// A longer cut would fail two probes, and the member would be sealed as unreachable.
			c.Schedule(time.Second, c.cutLinks(c.findMember(false), c.listAddresses("metadata", "storage", "gateway")...))
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, getDefaultShape(), func(c *cluster) {
				c.runWithClients(func() {
					injectFault(c, c.metadata[c.findMember(false)], c.metadata[c.findMember(true)])
					c.Sleep(2 * silence)
				})
				require.Zero(t, c.countSeals())
			})
		})
	}
}
