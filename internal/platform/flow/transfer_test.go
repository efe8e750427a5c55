package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/flow"
)

func TestFullGateAdmitsABoundedCostBesideATransferStep(t *testing.T) {
	runModel(t, 1, func(m *model) {
		gate := m.gates[0]
		initialWindow, _, _ := gate.GetCosts()
		newStep := func() *flow.Permit {
			return &flow.Permit{Destination: gate, Tenant: heavyTenant, Cost: 2 * initialWindow, IsTransferStep: true}
		}
		require.NoError(t, newStep().Join(time.Second))
		require.ErrorIs(t, newStep().Join(time.Second), flow.ErrDeadline)
		var request *flow.Permit
		for range initialWindow {
			request = &flow.Permit{Destination: gate, Cost: 1}
			require.NoError(t, request.Acquire(0))
		}
		excess := flow.Permit{Destination: gate, Cost: 1}
		require.ErrorIs(t, excess.Acquire(time.Second), flow.ErrDeadline)
		m.Schedule(time.Millisecond, request.Release)
		require.NoError(t, excess.Acquire(time.Second))
	})
}

func TestOverloadOfSmallRequestsDoesNotStarveATransfer(t *testing.T) {
	runModel(t, 1, func(m *model) {
		m.Go(func() { m.offerLoad(3, 10*time.Second, m.newSender(heavyTenant, 1)) })
		m.Sleep(time.Second)
		for range 8 {
			step := flow.Permit{Destination: m.gates[0], Cost: 33, IsTransferStep: true}
			require.NoError(t, step.Continue(holdTimeout))
			require.Less(t, step.GetWaitTime(), time.Second)
			m.execute(step.Cost)
			step.Release()
		}
	})
}

func TestSmallRequestsBesideASlowStepDoNotShortenTheWaitOfATransfer(t *testing.T) {
	runModel(t, 1, func(m *model) {
		first := flow.Permit{Destination: m.gates[0], Cost: 128, IsTransferStep: true}
		second := first
		require.NoError(t, first.Join(holdTimeout))
		m.Go(func() {
			for range 30 {
				request := flow.Permit{Destination: m.gates[0], Cost: 1}
				require.NoError(t, request.Acquire(0))
				m.Sleep(200 * time.Millisecond)
				request.Release()
			}
			first.Release()
		})
		require.NoError(t, second.Join(holdTimeout))
	})
}
