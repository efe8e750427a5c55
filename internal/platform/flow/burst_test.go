package flow_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
