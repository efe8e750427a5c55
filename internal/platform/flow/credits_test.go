package flow_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/flow"
)

// creditPool is the receiver of Breakwater (OSDI 2020). It sizes one pool by its own queueing delay, and each reply carries the sender's part.
type creditPool struct {
	size      float64
	updatedAt time.Duration
}

func (p *creditPool) getGrant(m *model) float64 {
	const target = flow.TargetLatency * 4 / 5
	if delay := m.busyUntil - m.Now(); m.Now()-p.updatedAt >= max(delay, m.batchInterval) {
		if p.updatedAt = m.Now(); delay < target {
			p.size = min(p.size+max(16, float64(len(m.gates))), capacity*flow.TargetLatency.Seconds())
		} else {
			p.size *= max(0.5, 1-0.5*float64(delay-target)/float64(target))
		}
	}
	return max(1, p.size/float64(len(m.gates)))
}

// newCreditSender gives a hotShare of the load to the first sender. With a nil pool the gates size their own windows.
func (m *model) newCreditSender(pool *creditPool, hotShare float64) func() error {
	return func() error {
		gate := m.gates[m.GetRandom().IntN(len(m.gates))]
		if m.DrawChance(hotShare) {
			gate = m.gates[0]
		}
		permit := flow.Permit{Destination: gate, Cost: 1}
		if err := permit.Acquire(m.runtime.Now() + holdTimeout); err != nil {
			return err
		}
		if m.execute(1); pool != nil {
			gate.SetCredits(pool.getGrant(m) - 1)
		}
		permit.Release()
		return nil
	}
}

func TestWindowsAgainstCredits(t *testing.T) {
	for _, senderCount := range []int{40, 380} {
		for _, hotShare := range []float64{0, 0.3} {
			for name, pool := range map[string]*creditPool{"windows": nil, "credits": {size: 16}} {
				t.Run(fmt.Sprint(senderCount, "/", hotShare, "/", name), func(t *testing.T) {
					runModel(t, senderCount, func(m *model) {
						m.batchInterval = 25 * time.Millisecond
						send := m.newCreditSender(pool, hotShare)
						m.offerLoad(0.2, 2*time.Second, send)
						below := m.offerLoad(0.9, 10*time.Second, send)
						overload := m.offerLoad(3, 20*time.Second, send)
						m.Sleep(3 * time.Second)
						t.Logf("below: refused=%d p99=%v; overload: goodput=%.2f p99=%v", below.refusalCount, below.getP99(), overload.getGoodput(), overload.getP99())
						require.Positive(t, overload.refusalCount)
					})
				})
			}
		}
	}
}
