package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/flow"
)

// A write passes its owner's queue once for each round trip of its commit, so it also waits behind requests that were admitted after it.
func TestQueueingBehindLaterRequestsIsNoBaseLatency(t *testing.T) {
	const requestCost, commitRoundTripCount = 8, 2
	runModel(t, 12, func(m *model) {
		m.baseLatency = 70 * time.Millisecond
		var longestLatency time.Duration
		send := func() error {
			permit := flow.Permit{Cost: 1, Destination: m.gates[m.GetRandom().IntN(len(m.gates))]}
			if err := m.shedder.Admit(&permit, permit.Cost, 0, holdTimeout); err != nil {
				return err
			}
			defer permit.Release()
			admittedAt := m.Now()
			m.execute(requestCost)
			for range commitRoundTripCount {
				m.execute(0)
			}
			longestLatency = max(longestLatency, m.Now()-admittedAt)
			return nil
		}
		m.offerLoad(0.8/requestCost, 4*time.Second, send)
		m.offerLoad(3.0/requestCost, 4*time.Second, send)
		require.Less(t, longestLatency, flow.TargetLatency*7/2)
	})
}
