package flow_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/flow"
	"tenure/internal/platform/knownissue"
	"tenure/internal/platform/sched"
)

// Each burst leaves a backlog of 1.2 s, whether it arrives at once or for most of that time.
func TestBurstBelowTheDocumentedWaitIsServed(t *testing.T) {
	const backlog = 1200 * time.Millisecond
	for _, duration := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond, time.Second} {
		for _, bottleneck := range []string{"gate", "CPU"} {
			t.Run(fmt.Sprint(bottleneck, ",", duration), func(t *testing.T) {
				runModel(t, 2, func(m *model) {
					send := m.newSender(heavyTenant, 1)
					if bottleneck == "CPU" {
						send = m.newLocalSender(sched.NewSemaphore(m.runtime, 1), heavyTenant)
					}
					for range 2 {
						burst := m.offerLoad(1+float64(backlog)/float64(duration), duration, send)
						m.Sleep(3 * time.Second)
						require.Zero(t, burst.refusalCount+burst.pendingCount)
						require.Greater(t, burst.getP99(), time.Second)
					}
				})
			})
		}
	}
}

// The flood's requests are for one key, and execute in series. So the gateway completes little besides the light tenant's requests.
func TestLightTenantIsNotRefusedBesideAFloodThatHardlyCompletes(t *testing.T) {
	runModel(t, 1, func(m *model) {
		key := sched.NewSemaphore(m.runtime, 1)
		var flood *result
		m.Go(func() {
			flood = m.offerLoad(0.1, 20*time.Second, func() error {
				permit := flow.Permit{Destination: m.gates[0], Tenant: heavyTenant, Cost: 1}
				defer permit.Release()
				err := m.shedder.Admit(&permit, 1, 0, holdTimeout)
				if err == nil {
					key.Acquire(1, sched.Forever)
					m.runtime.Sleep(250 * time.Millisecond)
					key.Release(1)
				}
				return err
			})
		})
		m.Sleep(2 * time.Second)
		light := m.offerLoad(6.0/capacity, 18*time.Second, m.newSender(lightTenants["access key"], 1))
		m.Sleep(holdTimeout)
		require.Positive(t, flood.refusalCount)
		require.Zero(t, light.refusalCount)
		require.Less(t, light.getP99(), time.Second)
	})
}

func TestBurstOnTheCPUIsServedBesideAnotherTenant(t *testing.T) {
	for name, lightTenant := range lightTenants {
		t.Run(name, func(t *testing.T) {
			runModel(t, 1, func(m *model) {
				input := sched.NewSemaphore(m.runtime, 1)
				var light *result
				m.Go(func() { light = m.offerLoad(0.05, 2*time.Second, m.newLocalSender(input, lightTenant)) })
				burst := m.offerLoad(5, 300*time.Millisecond, m.newLocalSender(input, heavyTenant))
				m.Sleep(3 * time.Second)
				require.Zero(t, burst.refusalCount+burst.pendingCount+light.refusalCount)
				require.Greater(t, burst.getP99(), time.Second)
				require.Less(t, light.getP99(), flow.MaxWait)
			})
		})
	}
}

func TestLoneTenantIsShedOnlyBeyondTheWaitOfABurst(t *testing.T) {
	for inputDelay, expectsRefusal := range map[time.Duration]bool{1490 * time.Millisecond: false, 1510 * time.Millisecond: true} {
		runModel(t, 1, func(m *model) {
			var err error
			for end := m.Now() + 3*time.Second; m.Now() < end && err == nil; m.Sleep(10 * time.Millisecond) {
				permit := flow.Permit{Destination: m.gates[0], Cost: 1}
				err = m.shedder.Admit(&permit, 1, inputDelay, sched.Forever)
				permit.Release()
			}
			require.Equal(t, expectsRefusal, errors.Is(err, flow.ErrShed), "inputDelay=%v", inputDelay)
		})
	}
}

// A refusal costs the model a tenth of a request, so it can refuse ten times its capacity.
func TestProcessThatIsOfferedMoreThanItCanRefuseAnswersInTime(t *testing.T) {
	var violation error
	runModel(t, 1, func(m *model) {
		send := m.newLocalSender(sched.NewSemaphore(m.runtime, 1), heavyTenant)
		overload := m.offerLoad(15, 4*time.Second, send)
		m.offerLoad(0.5, 5*time.Second, send)
		after := m.offerLoad(0.5, time.Second, send)
		require.Zero(t, overload.pendingCount+after.refusalCount, "the process must recover when the overload ends")
		require.Less(t, after.getP99(), flow.TargetLatency)
		if overload.longestRefusal > 2*time.Second {
			violation = fmt.Errorf("the longest refusal took %v, expected at most 2s", overload.longestRefusal)
		}
	})
	knownissue.Check(t, 53, violation)
}

// The server answers in rare batches, so no wait has ended when the light tenant's request arrives.
func TestLightTenantIsRecognizedAtTheStartOfAnOverload(t *testing.T) {
	runModel(t, 1, func(m *model) {
		m.batchInterval = time.Second
		m.Sleep(m.batchInterval - m.Now()%m.batchInterval)
		m.offerLoad(1, 200*time.Millisecond, m.newSender(heavyTenant, 1))
		permit := flow.Permit{Destination: m.gates[0], Tenant: lightTenants["access key"], Cost: 1}
		require.NoError(t, m.shedder.Admit(&permit, 1, 0, holdTimeout))
		require.Zero(t, permit.GetWaitTime())
	})
}
