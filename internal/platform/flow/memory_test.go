package flow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/flow"
)

// memoryModel is a budget of 700 units.
type memoryModel struct {
	*model
	shares    flow.MemoryShares
	freeCount int64
	heldCount map[string]int
}

func runMemoryModel(t *testing.T, body func(*memoryModel)) {
	runModel(t, 1, func(m *model) { body(&memoryModel{model: m, freeCount: 700, heldCount: map[string]int{}}) })
}

// holdUnit returns false if it is refused.
func (m *memoryModel) holdUnit(accessKey string, duration time.Duration) bool {
	account := flow.MemoryAccount{AccessKey: accessKey}
	request := flow.MemoryRequest{Account: account, ByteCount: 1, Take: func(headroomCount int64) bool {
		isFree := m.freeCount > headroomCount
		if isFree {
			m.freeCount--
		}
		return isFree
	}}
	if !m.shares.Reserve(m.runtime, request, m.shares.GetAdmissionTimeout(account, 1000)) {
		return false
	}
	m.heldCount[accessKey]++
	m.runtime.Sleep(duration)
	m.heldCount[accessKey]--
	m.freeCount++
	m.shares.Release(account, 1)
	return true
}

func TestAccessKeysThatWantMoreMemoryConvergeAndLeaveRoom(t *testing.T) {
	runMemoryModel(t, func(m *memoryModel) {
		startFlood := func(accessKey string, clientCount int) {
			for range clientCount {
				m.runtime.Go(func() {
					for m.Now() < 20*time.Second {
						m.holdUnit(accessKey, time.Second+time.Duration(m.GetRandom().Int64N(int64(2*time.Second))))
					}
				})
			}
		}
		startFlood("first", 900)
		m.Sleep(time.Second)
		require.InDelta(t, 525, m.heldCount["first"], 2)
		startFlood("second", 400)
		for range 15 {
			m.Sleep(time.Second)
			startedAt := m.Now()
			require.True(t, m.holdUnit("light", 0))
			require.Less(t, m.Now()-startedAt, time.Millisecond)
		}
		require.InDelta(t, m.heldCount["first"], m.heldCount["second"], 12)
		m.Sleep(10 * time.Second)
		require.EqualValues(t, 700, m.freeCount)
	})
}

func TestBurstWaitsForMemoryAndAnOverloadIsRefusedSooner(t *testing.T) {
	runMemoryModel(t, func(m *memoryModel) {
		send := func() error {
			if !m.holdUnit("key", 1200*time.Millisecond) {
				return flow.ErrRefused
			}
			return nil
		}
		burst := m.offerLoad(22, 10*time.Millisecond, send)
		m.Sleep(3 * time.Second)
		require.Zero(t, burst.refusalCount+burst.pendingCount)
		m.offerLoad(0.25, 6*time.Second, send)
		overload := m.offerLoad(0.25, 3*time.Second, send)
		m.Sleep(3 * time.Second)
		require.Positive(t, overload.refusalCount)
		require.Less(t, overload.longestRefusal, time.Second)
	})
}
