package flow_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/platform/flow"
	"tenure/internal/platform/sched"
	"tenure/internal/simulation/simulator"
)

const (
	// capacity is the cost that the modelled server completes in one second.
	capacity    = 4000
	holdTimeout = 12 * time.Second
)

// model is one server that executes requests in order of arrival, and answers them in batches.
type model struct {
	*simulator.Simulator
	runtime sched.Runtime
	gates   []*flow.Gate
	shedder *flow.Shedder
	// processor is the gateway's CPU, and queuedCount the requests that wait for it in order of arrival.
	processor   *sched.Semaphore
	queuedCount int
	// batchInterval is the time between two batches of answers.
	batchInterval time.Duration
	// baseLatency is added to each request, and takes no capacity.
	baseLatency, busyUntil time.Duration
}

func runModel(t *testing.T, senderCount int, body func(*model)) {
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		m := &model{Simulator: s, runtime: s.StartProcess("gateways"), batchInterval: 5 * time.Millisecond}
		m.shedder, m.processor = flow.NewShedder(m.runtime), sched.NewSemaphore(m.runtime, 1)
		for range senderCount {
			m.gates = append(m.gates, flow.NewGate(m.runtime))
		}
		body(m)
	}))
}

func (m *model) execute(cost int) {
	m.busyUntil = max(m.busyUntil, m.Now()) + time.Duration(cost)*time.Second/capacity
	m.runtime.Sleep(m.busyUntil.Truncate(m.batchInterval) + m.batchInterval + m.baseLatency - m.Now())
}

// result describes the requests of one load.
type result struct {
	duration                   time.Duration
	latencies                  []time.Duration
	refusalCount, pendingCount int
	longestRefusal             time.Duration
}

// getGoodput returns the answers within one second, as a part of the capacity.
func (r *result) getGoodput() float64 {
	slices.Sort(r.latencies)
	count, _ := slices.BinarySearch(r.latencies, time.Second)
	return float64(count) / r.duration.Seconds() / capacity
}

func (r *result) getP99() time.Duration {
	slices.Sort(r.latencies)
	return r.latencies[len(r.latencies)*99/100]
}

// offerLoad sends Poisson arrivals at load times the capacity for duration. It does not wait for their answers.
func (m *model) offerLoad(load float64, duration time.Duration, send func() error) *result {
	r := &result{duration: duration}
	for end := m.Now() + duration; m.Now() < end; m.Sleep(time.Duration(m.GetRandom().ExpFloat64() / load / capacity * 1e9)) {
		r.pendingCount++
		m.runtime.Go(func() {
			start := m.Now()
			if err := send(); err == nil {
				r.latencies = append(r.latencies, m.Now()-start)
			} else if errors.Is(err, flow.ErrRefused) {
				r.refusalCount, r.longestRefusal = r.refusalCount+1, max(r.longestRefusal, m.Now()-start)
			}
			r.pendingCount--
		})
	}
	return r
}

func (m *model) newSender(tenant flow.Tenant, cost int) func() error {
	return func() error {
		return m.sendRequest(m.GetRandom().IntN(len(m.gates)), flow.Permit{Tenant: tenant, Cost: cost}, 0)
	}
}

// sendRequest holds permit for ownLatency after the server's answer.
func (m *model) sendRequest(gateIndex int, permit flow.Permit, ownLatency time.Duration) error {
	permit.Destination = m.gates[gateIndex]
	if err := m.shedder.Admit(&permit, permit.Cost, 0, holdTimeout); err != nil {
		return err
	}
	defer permit.Release()
	if m.execute(permit.Cost); ownLatency > 0 {
		m.runtime.Sleep(ownLatency)
	}
	return nil
}

func TestGateKeepsGoodputAndRecovers(t *testing.T) {
	for name, shape := range map[string]struct {
		senderCount   int
		batchInterval time.Duration
	}{"one sender": {1, 5 * time.Millisecond}, "40 senders": {40, 5 * time.Millisecond}, "large batches": {2, 100 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			runModel(t, shape.senderCount, func(m *model) {
				m.batchInterval = shape.batchInterval
				send := m.newSender(flow.Tenant{}, 1)
				m.offerLoad(0.2, time.Second, send)
				before := m.offerLoad(0.9, 4*time.Second, send)
				for _, load := range []float64{1.5, 3, 10} {
					overload := m.offerLoad(load, 5*time.Second, send)
					m.offerLoad(0.8, 3*time.Second, send)
					after := m.offerLoad(0.8, time.Second, send)
					m.Sleep(time.Second)
					t.Logf("load=%v goodput=%.2f p99=%v longest_refusal=%v p99_after=%v", load, overload.getGoodput(), overload.getP99(), overload.longestRefusal, after.getP99())
					require.Greater(t, overload.getGoodput(), 0.95, "load=%v", load)
					require.Less(t, overload.longestRefusal, time.Second)
					require.Zero(t, after.refusalCount)
					require.Less(t, after.getP99(), before.getP99()*3/2)
				}
				require.Zero(t, before.refusalCount)
			})
		})
	}
}

func TestLatencyThatIsNoQueueingKeepsTheCapacity(t *testing.T) {
	for _, senderCount := range []int{1, 40} {
		for _, initialLoad := range []float64{0, 0.5, 1.5} {
			t.Run(fmt.Sprint(senderCount, " senders, initial load ", initialLoad), func(t *testing.T) {
				runModel(t, senderCount, func(m *model) {
					send := m.newSender(flow.Tenant{}, 1)
					if initialLoad > 0 {
						m.offerLoad(initialLoad, 3*time.Second, send)
					}
					m.baseLatency = 400 * time.Millisecond
					first := m.offerLoad(0.5, 6*time.Second, send)
					below := m.offerLoad(0.9, 4*time.Second, send)
					overload := m.offerLoad(1.5, 12*time.Second, send)
					m.Sleep(3 * time.Second)
					t.Logf("first_refusals=%d goodput=%.2f p99=%v", first.refusalCount, overload.getGoodput(), overload.getP99())
					require.Zero(t, below.refusalCount)
					require.Greater(t, overload.getGoodput(), 0.8)
				})
			})
		}
	}
}

// Each new sender first takes the standing queue for the base latency.
func TestSendersThatJoinAnOverloadDoNotRaiseItsLatency(t *testing.T) {
	runModel(t, 2, func(m *model) {
		send := m.newSender(flow.Tenant{}, 1)
		for range 6 {
			m.offerLoad(2, 3*time.Second, send)
			m.gates = append(m.gates[1:], flow.NewGate(m.runtime))
			require.Less(t, m.busyUntil-m.Now(), 3*flow.TargetLatency)
		}
		m.offerLoad(2, 10*time.Second, send)
		require.Less(t, m.busyUntil-m.Now(), flow.TargetLatency*3/2)
	})
}

// Each of lightTenants differs from heavyTenant at one level.
var (
	heavyTenant  = flow.Tenant{AccessKey: "a", Bucket: "cache", Document: "hot"}
	lightTenants = map[string]flow.Tenant{
		"access key": {AccessKey: "b", Bucket: "cache"}, "bucket": {AccessKey: "a", Bucket: "other"}, "document": {AccessKey: "a", Bucket: "cache"},
	}
)

func TestGateRefusesNoTenantBelowItsShare(t *testing.T) {
	for name, light := range lightTenants {
		for _, heavyCost := range []int{1, 9} {
			t.Run(name, func(t *testing.T) {
				runModel(t, 4, func(m *model) {
					var flood *result
					m.Go(func() { flood = m.offerLoad(3/float64(heavyCost), 5*time.Second, m.newSender(heavyTenant, heavyCost)) })
					m.Sleep(2 * time.Second)
					beside := m.offerLoad(0.4, 3*time.Second, m.newSender(light, 1))
					m.Sleep(2 * time.Second)
					require.Positive(t, flood.refusalCount)
					require.Zero(t, beside.refusalCount)
					require.Less(t, beside.getP99(), time.Second)
				})
			})
		}
	}
}

// The light tenant's requests take longer by themselves, so the flood's gate would shrink theirs to a few permits.
func TestTenantBelowItsShareIsNotRefusedForAFloodAtAnotherGate(t *testing.T) {
	runModel(t, 2, func(m *model) {
		newSender := func(tenant flow.Tenant, gateIndex int, ownLatency time.Duration) func() error {
			return func() error { return m.sendRequest(gateIndex, flow.Permit{Tenant: tenant, Cost: 1}, ownLatency) }
		}
		var flood *result
		m.Go(func() { flood = m.offerLoad(3, 8*time.Second, newSender(heavyTenant, 0, 0)) })
		beside := m.offerLoad(0.12, 8*time.Second, newSender(lightTenants["access key"], 1, 150*time.Millisecond))
		m.Sleep(2 * time.Second)
		require.Greater(t, flood.getGoodput(), 0.8)
		require.Zero(t, beside.refusalCount)
		require.Less(t, beside.getP99(), time.Second)
	})
}

func TestWindowGrowsForCostsAboveItsSize(t *testing.T) {
	runModel(t, 1, func(m *model) {
		const cost = 41
		m.baseLatency = 50 * time.Millisecond
		r := m.offerLoad(0.7/cost, 10*time.Second, m.newSender(flow.Tenant{}, cost))
		require.Zero(t, r.refusalCount)
	})
}

func newAdmission() func() {
	runtime := sched.NewSystem()
	shedder, permit := flow.NewShedder(runtime), &flow.Permit{Destination: flow.NewGate(runtime), Tenant: heavyTenant, Cost: 1}
	return func() {
		if shedder.Admit(permit, 1, 0, sched.Forever) == nil {
			permit.Release()
		}
	}
}

func TestAdmissionBelowTheCapacityDoesNotAllocate(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(100, newAdmission()))
}

func BenchmarkAdmission(b *testing.B) {
	for admit := newAdmission(); b.Loop(); {
		admit()
	}
}

func TestStallIsNotOverload(t *testing.T) {
	runModel(t, 2, func(m *model) {
		m.Schedule(time.Second, func() { m.busyUntil = m.Now() + 3*time.Second })
		r := m.offerLoad(0.1, 6*time.Second, m.newSender(flow.Tenant{}, 1))
		m.Sleep(time.Second)
		require.Greater(t, r.getP99(), 2*time.Second)
		require.Zero(t, r.refusalCount+r.pendingCount)
	})
}

func TestBurstIsNotOverload(t *testing.T) {
	runModel(t, 2, func(m *model) {
		send := m.newSender(flow.Tenant{}, 1)
		burst := m.offerLoad(100, 11*time.Millisecond, send)
		after := m.offerLoad(0.8, 8*time.Second, send)
		m.Sleep(time.Second)
		require.Greater(t, burst.getP99(), time.Second)
		require.Zero(t, burst.refusalCount+after.refusalCount)
	})
}

func TestWaiterGivesUpAtItsDeadline(t *testing.T) {
	runModel(t, 1, func(m *model) {
		gate := m.gates[0]
		limit, _, _ := gate.GetCosts()
		holder, late := flow.Permit{Destination: gate, Cost: limit}, flow.Permit{Destination: gate, Cost: 1}
		require.NoError(t, holder.Acquire(0))
		for _, enter := range []func(time.Duration) error{late.Acquire, late.Continue, late.Resume} {
			require.ErrorIs(t, enter(m.runtime.Now()+time.Second), flow.ErrDeadline)
			late.Release()
		}
		holder.Suspend()
		_, inFlight, waiting := gate.GetCosts()
		require.Zero(t, inFlight+waiting)
	})
}

func TestCrashedTaskLeavesTheQueue(t *testing.T) {
	runModel(t, 1, func(m *model) {
		process := m.StartProcess("crashing")
		gate := flow.NewGate(process)
		for range 100 {
			process.Go(func() { _ = (&flow.Permit{Destination: gate, Cost: 1}).Acquire(holdTimeout) })
		}
		m.Sleep(time.Millisecond)
		process.Crash()
		m.Sleep(time.Millisecond)
		_, _, waiting := gate.GetCosts()
		require.Zero(t, waiting)
	})
}

func TestResumedBacklogIsPacedAndNeverRefused(t *testing.T) {
	runModel(t, 1, func(m *model) {
		send, finishedCount := m.newSender(flow.Tenant{}, 1), 0
		m.offerLoad(0.5, time.Second, send)
		for range capacity / 2 {
			m.runtime.Go(func() {
				permit := flow.Permit{Destination: m.gates[0], Cost: 1}
				if permit.Resume(m.runtime.Now()+holdTimeout) == nil {
					m.execute(1)
					finishedCount++
				}
				permit.Release()
			})
		}
		beside := m.offerLoad(0.5, 3*time.Second, send)
		m.Sleep(time.Second)
		require.Equal(t, capacity/2, finishedCount)
		require.Zero(t, beside.refusalCount)
		require.Less(t, beside.getP99(), flow.TargetLatency/2)
	})
}

// Without other requests, pacing alone would spread this backlog over more than 12 s (bug 1109).
func TestResumedBacklogWithLongRoundTripsUsesTheWindow(t *testing.T) {
	runModel(t, 1, func(m *model) {
		m.baseLatency = 400 * time.Millisecond
		backlog := m.offerLoad(10, 25*time.Millisecond, func() error {
			permit := flow.Permit{Destination: m.gates[0], Cost: 1}
			defer permit.Release()
			require.NoError(t, permit.Resume(m.runtime.Now()+holdTimeout))
			m.execute(1)
			return nil
		})
		m.Sleep(holdTimeout + time.Second)
		t.Logf("request_count=%d longest=%v", len(backlog.latencies), slices.Max(backlog.latencies))
		require.Less(t, slices.Max(backlog.latencies), 7*time.Second)
	})
}

func TestResumedBacklogIsServedByTenant(t *testing.T) {
	runModel(t, 1, func(m *model) {
		resume := func(tenant flow.Tenant) {
			permit := flow.Permit{Destination: m.gates[0], Tenant: tenant, Cost: 1}
			require.NoError(t, permit.Resume(m.runtime.Now()+holdTimeout))
			m.execute(1)
			permit.Release()
		}
		for range capacity {
			m.runtime.Go(func() { resume(heavyTenant) })
		}
		m.Sleep(time.Millisecond)
		start := m.Now()
		resume(lightTenants["access key"])
		require.Less(t, m.Now()-start, flow.TargetLatency)
		m.Sleep(holdTimeout)
	})
}

func TestResumedBacklogIsRefusedDuringItsTenantsOverload(t *testing.T) {
	runModel(t, 1, func(m *model) {
		m.Go(func() { m.offerLoad(3, 5*time.Second, m.newSender(heavyTenant, 1)) })
		backlog := m.offerLoad(100, 50*time.Millisecond, func() error {
			permit := flow.Permit{Destination: m.gates[0], Tenant: heavyTenant, Cost: 1}
			defer permit.Release()
			err := permit.Resume(m.runtime.Now() + holdTimeout)
			if err == nil {
				m.execute(1)
			}
			return err
		})
		m.Sleep(3 * time.Second)
		require.Positive(t, backlog.refusalCount)
		require.Zero(t, backlog.pendingCount)
	})
}

func TestSheddingEndsWhenTheDelayStaysBelowMaxWait(t *testing.T) {
	runModel(t, 1, func(m *model) {
		countRefusals := func(inputDelay time.Duration) (refusalCount int) {
			for end := m.Now() + 2*flow.MaxWait; m.Now() < end; m.Sleep(10 * time.Millisecond) {
				permit := flow.Permit{Destination: m.gates[0], Cost: 1}
				if errors.Is(m.shedder.Admit(&permit, 1, inputDelay, sched.Forever), flow.ErrShed) {
					refusalCount++
				}
				permit.Release()
			}
			return refusalCount
		}
		require.Positive(t, countRefusals(3*flow.MaxWait)+countRefusals(3*flow.MaxWait)) // The delay exceeds that of a burst.
		require.Positive(t, countRefusals(2*flow.MaxWait))
		require.Positive(t, countRefusals(flow.MaxWait/2))
		require.Zero(t, countRefusals(flow.MaxWait/2))
	})
}

func TestPauseOfTheProcessIsNotOverload(t *testing.T) {
	runModel(t, 1, func(m *model) {
		input := sched.NewSemaphore(m.runtime, 1)
		m.runtime.Go(func() {
			input.Acquire(1, sched.Forever)
			m.runtime.Sleep(3 * time.Second)
			input.Release(1)
		})
		r := m.offerLoad(0.1, 5*time.Second, m.newLocalSender(input, heavyTenant))
		require.Greater(t, r.getP99(), 2*time.Second)
		require.Zero(t, r.refusalCount)
	})
}

// newLocalSender models a process whose CPU spends a tenth of a request's cost on its headers, and the rest only if it is admitted.
// As on an event loop, input passes that of others if its sender's latest request was below its share.
func (m *model) newLocalSender(input *sched.Semaphore, tenant flow.Tenant) func() error {
	wasBelowShare := false
	return func() error {
		arrivedAt := m.Now()
		var backlogDelay time.Duration
		if !wasBelowShare {
			m.queuedCount++
			listedCount := m.queuedCount
			input.Acquire(1, sched.Forever)
			defer input.Release(1)
			backlogDelay, m.queuedCount = (m.Now()-arrivedAt)*time.Duration(m.queuedCount)/time.Duration(listedCount), m.queuedCount-1
		}
		m.processor.Acquire(1, sched.Forever)
		defer m.processor.Release(1)
		permit := flow.Permit{Destination: m.gates[0], Tenant: tenant, Cost: 1, BacklogDelay: backlogDelay}
		defer permit.Release()
		err := m.shedder.Admit(&permit, 1, m.Now()-arrivedAt, holdTimeout)
		wasBelowShare = permit.IsBelowShare()
		if m.runtime.Sleep(time.Second / capacity / 10); err == nil {
			m.runtime.Sleep(time.Second / capacity * 9 / 10)
		}
		return err
	}
}

func TestShedderRefusesNoTenantBelowItsShare(t *testing.T) {
	for name, lightTenant := range lightTenants {
		t.Run(name, func(t *testing.T) {
			runModel(t, 1, func(m *model) {
				input := sched.NewSemaphore(m.runtime, 1)
				heavy, light := m.newLocalSender(input, heavyTenant), m.newLocalSender(input, lightTenant)
				before := m.offerLoad(0.9, 2*time.Second, heavy)
				var beside *result
				m.Go(func() { beside = m.offerLoad(0.2, 5*time.Second, light) })
				overload := m.offerLoad(3, 5*time.Second, heavy)
				m.offerLoad(0.8, 2*time.Second, heavy)
				after := m.offerLoad(0.8, time.Second, heavy)
				m.Sleep(time.Second)
				require.Zero(t, before.refusalCount+beside.refusalCount+after.refusalCount)
				require.Less(t, beside.getP99(), time.Second)
				require.Greater(t, overload.getGoodput()+beside.getGoodput(), 0.72)
				require.Less(t, after.getP99(), before.getP99()*3/2)
			})
		})
	}
}
